package api

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	maxFeedBlocks = 64
	// maxFeedBytes ends a page early, so that a request over large blocks stays short.
	maxFeedBytes = 64 << 20
)

type cursor struct{ slot, index uint64 }

func (c cursor) String() string { return fmt.Sprintf("%d-%d", c.slot, c.index) }

func parseCursor(text string) (parsed cursor, err error) {
	slotText, indexText, _ := strings.Cut(text, "-")
	var slotErr error
	parsed.slot, slotErr = strconv.ParseUint(slotText, 10, 64)
	parsed.index, err = strconv.ParseUint(indexText, 10, 64)
	if slotErr != nil || err != nil {
		return parsed, newError(rule.CodeMalformedRequest, "cursor=%.80q, expected <slot>-<index>", text)
	}
	return parsed, nil
}

// feedPage is a page in the making. next is the position after the last transfer examined.
type feedPage struct {
	member    uint64
	limit     int
	transfers []types.SignedTransfer
	locations []feedLocation
	next      cursor
}

// feedLocation is the part of an item that is not in its transfer.
type feedLocation struct {
	block    *store.Entry
	position uint32
	result   uint8
}

// feedItemBytes is the memory of an item while its page is written: transfer, location and hash.
const feedItemBytes = types.SignedTransferBytes + 16 + 32

// addBlock reads only the parts that have an item. It reports whether it reached the block's end.
func (p *feedPage) addBlock(database *store.Store, entry *store.Entry, summary *blockSummary) (isAtEnd bool, err error) {
	if p.next.slot != entry.Header.Slot {
		p.next = cursor{slot: entry.Header.Slot}
	}
	parts := database.NewPartReader(entry, summary.partChecksums)
	defer parts.Close()
	for ; p.next.index < entry.TransferCount; p.next.index++ {
		if len(p.transfers) == p.limit {
			return false, nil
		}
		index := p.next.index
		if !slices.Contains(summary.feedMembers[index][:], uint8(p.member)) {
			continue
		}
		part, err := parts.ReadPart(index / types.PartTransfers)
		if err != nil {
			return false, err
		}
		p.transfers = append(p.transfers, part[index%types.PartTransfers])
		p.locations = append(p.locations, feedLocation{entry, uint32(index), summary.results[index]})
	}
	return true, nil
}

func (s *Server) getFeed(r *request) error {
	view := s.Core.Chain.GetView()
	member, memberErr := parseNumber("member", r.PathValue("index"))
	limit, limitErr := r.parseQueryNumber("limit", 1000, 1, maxBatchItems)
	start, err := parseCursor(cmp.Or(r.URL.Query().Get("cursor"), "0-0"))
	err = cmp.Or(memberErr, limitErr, err, checkPin(view))
	if err != nil {
		return err
	}
	if memberCount := len(view.FinalizedState.Core.Members); member >= uint64(memberCount) {
		return newError(rule.CodeNotFound, "member=%d, expected below %d", member, memberCount)
	}
	lastSlot := view.Finalized.Header.Slot
	entries, err := s.listChainFrom(start.slot, lastSlot, maxFeedBlocks)
	if err != nil {
		return err
	}
	page := &feedPage{member: member, limit: int(limit), next: start}
	if err := s.fillFeedPage(page, view, entries); err != nil {
		return err
	}
	if err := r.reserveResponseBytes(feedItemBytes * cap(page.transfers)); err != nil {
		return err
	}
	return r.writeFeed(page, page.next.slot > lastSlot)
}

// fillFeedPage holds one of s.blockReads throughout, which also bounds the pages that are being filled.
func (s *Server) fillFeedPage(page *feedPage, view *chain.View, entries []*store.Entry) error {
	s.blockReads <- struct{}{}
	defer func() { <-s.blockReads }()
	var readBytes uint64
	for _, entry := range entries {
		summary, err := s.loadBlockSummary(entry, view.FinalizedState, false)
		if err != nil {
			return err
		}
		isAtEnd, err := page.addBlock(s.Core.Chain.Store, entry, summary)
		if err != nil {
			return s.describeReadError(entry, err)
		}
		if !isAtEnd || len(page.transfers) == page.limit && entry.Root != view.Finalized.Root {
			break
		}
		page.next = cursor{slot: entry.Header.Slot + 1}
		readBytes += entry.Length
		if readBytes > maxFeedBytes {
			break
		}
	}
	return nil
}

func (r *request) writeFeed(page *feedPage, isComplete bool) error {
	list := r.startList()
	var inclusion store.Inclusion
	for i, hash := range types.HashTransfers(page.transfers) {
		transfer, location := &page.transfers[i].Transfer, page.locations[i]
		inclusion = store.Inclusion{BlockSlot: location.block.Header.Slot, BlockRoot: location.block.Root, Position: location.position, Result: location.result}
		list.addObject(func(output []byte) []byte {
			output = appendNumber(appendNumber(output, "sender", transfer.Sender), "recipient", transfer.Recipient)
			output = appendNumber(appendNumber(output, "amount", transfer.Amount), "nonce", transfer.Nonce)
			output = appendNumber(appendHex(output, "previous_hash", transfer.PreviousHash[:]), "expiry_slot", transfer.ExpirySlot)
			return appendStatusFields(appendHex(output, "reference", transfer.Reference[:]), &pool.Status{
				ID: types.TransferID{Sender: transfer.Sender, Nonce: transfer.Nonce, Hash: hash}, Stage: pool.StageFinalized, Inclusion: &inclusion,
			})
		})
	}
	fields := appendValue(appendValue(nil, "next_cursor", page.next.String()), "is_complete", isComplete)
	return list.finish(appendValue(appendValue(fields, "finalized", true), "execution_optimistic", false))
}

// listFeedMembers returns the members of each transfer's sender and, if it counts, its recipient (API-FEED-1).
func listFeedMembers(finalized *state.State, body *types.BlockBody) [][2]uint8 {
	members := make([][2]uint8, len(body.Transfers))
	for index := range members {
		sender, recipient := body.Transfers[index].Transfer.Sender, body.Transfers[index].Transfer.Recipient
		if result := body.Results[index]; result == types.ResultExpired || result == types.ResultUnknownRecipient {
			recipient = sender
		}
		members[index] = [2]uint8{uint8(finalized.Accounts.GetTail(int(sender)).Member), uint8(finalized.Accounts.GetTail(int(recipient)).Member)}
	}
	return members
}
