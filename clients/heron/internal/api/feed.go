package api

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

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

// isInFeed reports whether a finalized transfer concerns member (API-FEED-1).
func isInFeed(finalized *state.State, member uint64, transfer *types.Transfer, result uint8) bool {
	return finalized.GetAccount(transfer.Sender).Member == member ||
		result != types.ResultExpired && result != types.ResultUnknownRecipient && finalized.GetAccount(transfer.Recipient).Member == member
}

// feedPage is a page in the making. next is the position after the last transfer examined.
type feedPage struct {
	member     uint64
	limit      int
	transfers  []types.SignedTransfer
	inclusions []store.Inclusion
	next       cursor
}

// addBlock reports whether it reached the block's end.
func (p *feedPage) addBlock(finalized *state.State, block *types.Block) bool {
	if p.next.slot != block.Header.Slot {
		p.next = cursor{slot: block.Header.Slot}
	}
	for body := &block.Body; p.next.index < uint64(len(body.Transfers)); p.next.index++ {
		if len(p.transfers) == p.limit {
			return false
		}
		if index := p.next.index; isInFeed(finalized, p.member, &body.Transfers[index].Transfer, body.Results[index]) {
			p.transfers = append(p.transfers, body.Transfers[index])
			p.inclusions = append(p.inclusions, store.Inclusion{BlockSlot: block.Header.Slot, BlockRoot: block.Root, Position: uint32(index), Result: body.Results[index]})
		}
	}
	return true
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
	page, readBytes := &feedPage{member: member, limit: int(limit), next: start}, uint64(0)
	for _, entry := range entries {
		block, err := s.readBlock(entry)
		if err != nil {
			return err
		}
		if !page.addBlock(view.FinalizedState, block) || len(page.transfers) == page.limit && entry.Header.Slot < lastSlot {
			break
		}
		page.next = cursor{slot: entry.Header.Slot + 1}
		readBytes += entry.Length
		if readBytes > maxFeedBytes {
			break
		}
	}
	return r.writeFeed(page, page.next.slot > lastSlot)
}

func (r *request) writeFeed(page *feedPage, isComplete bool) error {
	list := r.startList()
	for i, hash := range types.HashTransfers(page.transfers) {
		transfer := &page.transfers[i].Transfer
		list.addObject(func(output []byte) []byte {
			output = appendNumber(appendNumber(output, "sender", transfer.Sender), "recipient", transfer.Recipient)
			output = appendNumber(appendNumber(output, "amount", transfer.Amount), "nonce", transfer.Nonce)
			output = appendNumber(appendHex(output, "previous_hash", transfer.PreviousHash[:]), "expiry_slot", transfer.ExpirySlot)
			return appendStatusFields(appendHex(output, "reference", transfer.Reference[:]), &pool.Status{
				ID: types.TransferID{Sender: transfer.Sender, Nonce: transfer.Nonce, Hash: hash}, Stage: pool.StageFinalized, Inclusion: &page.inclusions[i],
			})
		})
	}
	fields := appendValue(appendValue(nil, "next_cursor", page.next.String()), "is_complete", isComplete)
	return list.finish(appendValue(appendValue(fields, "finalized", true), "execution_optimistic", false))
}
