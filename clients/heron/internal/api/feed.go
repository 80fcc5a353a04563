package api

import (
	"cmp"
	"slices"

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

// feedPage is a page in the making. next follows the last transfer examined.
type feedPage struct {
	member    uint64
	limit     int
	transfers []types.SignedTransfer
	locations []feedLocation
	next      cursor
}

// feedLocation is the part of an item that is not in its transfer.
type feedLocation struct {
	block  *store.Entry
	index  uint32
	result uint8
}

// feedItemBytes is the memory of an item while its page is written: its transfer and location, in slices
// that grow by a quarter, and its hash.
const feedItemBytes = (types.SignedTransferBytes+16)*5/4 + 32

// addBlock reads only the parts that have an item. It reports whether it reached the block's end.
func (p *feedPage) addBlock(database *store.Store, entry *store.Entry, summary *blockSummary) (isAtEnd bool, err error) {
	if p.next.position != entry.Header.Position {
		p.next = cursor{position: entry.Header.Position}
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
	start, err := s.resolveCursor(view, cmp.Or(r.URL.Query().Get("cursor"), "0-0"))
	err = cmp.Or(memberErr, limitErr, err, checkPin(view))
	if err != nil {
		return err
	}
	if memberCount := len(view.FinalizedState.Core.Members); member >= uint64(memberCount) {
		return newError(rule.CodeNotFound, "member=%d, expected below %d", member, memberCount)
	}
	finalized := view.Finalized.Header.Position
	entries, err := s.listChainFrom(start.position, finalized, maxFeedBlocks)
	if err != nil {
		return err
	}
	// The reservation comes first: pages that are built and then discarded would outrun the garbage collector.
	var maxItemCount uint64
	for _, entry := range entries {
		maxItemCount += entry.TransferCount
	}
	if err := r.reserveResponseBytes(feedItemBytes * int(min(maxItemCount, limit))); err != nil {
		return err
	}
	page := &feedPage{member: member, limit: int(limit), next: start}
	if err := s.fillFeedPage(page, view, entries); err != nil {
		return err
	}
	fields := appendValue(appendValue(nil, "next_cursor", s.formatCursor(view, page.next)), "is_complete", page.next.position.IsAfter(finalized))
	fields = appendNumber(appendNumber(fields, "finalized_slot", finalized.GetSlot()), "finalized_position", finalized.Encode())
	return r.writeFeed(page, fields)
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
		page.next = cursor{position: entry.Header.Position.GetSuccessor()}
		readBytes += entry.Length
		if readBytes > maxFeedBytes {
			break
		}
	}
	return nil
}

// writeFeed writes the page's items, and fields beside them.
func (r *request) writeFeed(page *feedPage, fields []byte) error {
	list := r.startList()
	var inclusion store.Inclusion
	for i, hash := range types.HashTransfers(page.transfers) {
		transfer, location := &page.transfers[i].Transfer, page.locations[i]
		inclusion = store.Inclusion{BlockPosition: location.block.Header.Position, BlockRoot: location.block.Root, Index: location.index,
			Result: location.result}
		sender, recipient := transfer.GetAccounts(inclusion.BlockPosition.IsSegment())
		checkedHeight := (transfer.RecipientWord - recipient) >> 32 // Before version 3, the whole word is the recipient.
		list.addObject(func(output []byte) []byte {
			output = appendNumber(appendNumber(output, "sender", sender), "recipient", recipient)
			output = appendNumber(appendNumber(output, "writer", transfer.GetWriter()), "checked_height", checkedHeight)
			output = appendNumber(appendNumber(output, "amount", transfer.Amount), "nonce", transfer.Nonce)
			output = appendNumber(appendHex(output, "previous_hash", transfer.PreviousHash[:]), "expiry_slot", transfer.ExpirySlot)
			return appendStatusFields(appendHex(output, "reference", transfer.Reference[:]), &pool.Status{
				ID: types.TransferID{Sender: sender, Nonce: transfer.Nonce, Hash: hash}, Stage: pool.StageFinalized, Inclusion: &inclusion,
			})
		})
	}
	return list.finishResponse(appendValue(appendValue(fields, "finalized", true), "execution_optimistic", false))
}

// listFeedMembers returns the members of each transfer's sender and, if it counts, its recipient (API-FEED-1).
func listFeedMembers(finalized *state.State, block *types.Block) [][2]uint8 {
	body := &block.Body
	members := make([][2]uint8, len(body.Transfers))
	for index := range members {
		sender, recipient := body.Transfers[index].Transfer.GetAccounts(block.Header.Position.IsSegment())
		switch body.Results[index] {
		case types.ResultSettled, types.ResultInsufficientFunds, types.ResultInactiveMember, types.ResultBlocked:
		default: // The recipient may not exist.
			recipient = sender
		}
		members[index] = [2]uint8{uint8(finalized.Accounts.GetTail(int(sender)).Member), uint8(finalized.Accounts.GetTail(int(recipient)).Member)}
	}
	return members
}
