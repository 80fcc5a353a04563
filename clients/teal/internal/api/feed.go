package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/node"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	defaultFeedItems = 1000
	maxFeedBlocks    = 64
	inclusionBytes   = 216
)

type cursor struct{ slot, index uint64 }

func parseCursor(text string) (cursor, error) {
	slotText, indexText, _ := strings.Cut(text, "-")
	slot, slotErr := parseUint("cursor's slot", slotText)
	index, indexErr := parseUint("cursor's index", indexText)
	return cursor{slot, index}, cmp.Or(slotErr, indexErr)
}

type feedItem struct {
	Sender       jsontext.Uint  `json:"sender"`
	Recipient    jsontext.Uint  `json:"recipient"`
	Amount       jsontext.Uint  `json:"amount"`
	Nonce        jsontext.Uint  `json:"nonce"`
	PreviousHash jsontext.Bytes `json:"previous_hash"`
	ExpirySlot   jsontext.Uint  `json:"expiry_slot"`
	Reference    jsontext.Bytes `json:"reference"`
	answer
}

func newFeedItem(inclusion *history.Inclusion) feedItem {
	transfer := &inclusion.Transfer
	return feedItem{
		jsontext.Uint(transfer.GetSender()), jsontext.Uint(transfer.GetRecipient()), jsontext.Uint(transfer.GetAmount()), jsontext.Uint(transfer.GetNonce()),
		transfer[32:40], jsontext.Uint(transfer.GetExpirySlot()), transfer[48:64],
		formatAnswer(&pool.Answer{ID: types.NewTransferID(transfer, transfer.ComputeHash()), Status: pool.StatusFinal, Inclusion: inclusion}),
	}
}

// selectMemberTransfers returns the indices, from first on, of at most limit of a finalized block's
// transfers that belong in a member's feed.
func (c *call) selectMemberTransfers(body *types.BlockBody, member, first uint64, limit int) (indices []int) {
	c.node.Chain.ReadChain(func(tree *chain.Chain, _ *node.Snapshot) {
		isOwned := func(index uint64) bool { return tree.GetFinalizedState().GetAccount(index).GetMember() == member }
		for index := int(min(first, types.MaxTransfers)); index < body.Transfers.Len() && len(indices) < limit; index++ {
			transfer, result := body.Transfers.Get(index), body.Results[index]
			if isOwned(transfer.GetSender()) || result != types.ResultExpired && result != types.ResultUnknownRecipient && isOwned(transfer.GetRecipient()) {
				indices = append(indices, index)
			}
		}
	})
	return indices
}

// getFeed returns one page of the feed (API-FEED-1).
func (c *call) getFeed() error {
	member, memberErr := c.parsePathUint("member")
	next, cursorErr := parseCursor(cmp.Or(c.query.Get("cursor"), "0-0"))
	limit, limitErr := c.parseQueryUint("limit", defaultFeedItems, 1, maxBatchItems)
	if err := cmp.Or(memberErr, cursorErr, limitErr, c.requirePin()); err != nil {
		return err
	}
	var count uint64
	c.node.Chain.ReadChain(func(tree *chain.Chain, _ *node.Snapshot) { count = uint64(len(tree.GetFinalizedState().Core.Members)) })
	if member >= count {
		return failNotFound("member=%d, expected below %d", member, count)
	}
	// The genesis block has no transfers, and a node that lacks its child must not step over the gap.
	finalizedSlot := c.snapshot.GetFinalized().Header.Slot
	headers, err := c.snapshot.GetHeaders(max(next.slot, 1), finalizedSlot, maxFeedBlocks)
	if err != nil {
		return err
	}
	if err := c.reserveResponse(int(limit) * inclusionBytes); err != nil {
		return err
	}
	page := &feedPage{member: member, limit: int(limit), next: next}
	if err := c.readBlocks(func() error { return c.fillPage(page, headers) }); err != nil {
		return err
	}
	if finalizedSlot == 0 && page.next.slot == 0 {
		page.next = cursor{1, 0}
	}
	suffix := fmt.Sprintf(`,"finalized":true,"execution_optimistic":false,"next_cursor":"%d-%d","is_complete":%t`, page.next.slot, page.next.index, page.next.slot > finalizedSlot)
	return writeItems(c, len(page.inclusions), func(index int) feedItem { return newFeedItem(&page.inclusions[index]) }, suffix)
}

// feedPage is a response before it is formatted, which more than doubles its size.
type feedPage struct {
	member     uint64
	limit      int
	inclusions []history.Inclusion
	next       cursor
}

func (c *call) fillPage(page *feedPage, headers []types.SignedBlockHeader) error {
	for _, signed := range headers {
		root, slot := signed.Header.ComputeRoot(), signed.Header.Slot
		block, err := c.feedBlocks.getBlock(c.snapshot.Store, root)
		if errors.Is(err, chain.ErrNotFound) {
			return history.ErrUnavailable
		} else if err != nil {
			return err
		}
		if slot > page.next.slot {
			page.next = cursor{slot, 0}
		}
		indices := c.selectMemberTransfers(&block.Body, page.member, page.next.index, page.limit-len(page.inclusions))
		page.inclusions = slices.Grow(page.inclusions, len(indices))
		for _, index := range indices {
			page.inclusions = append(page.inclusions, history.Inclusion{Transfer: *block.Body.Transfers.Get(index), Result: block.Body.Results[index], BlockSlot: slot, BlockRoot: root, Index: index})
		}
		if len(page.inclusions) == page.limit {
			page.next.index = uint64(indices[len(indices)-1]) + 1
			return nil
		}
		page.next = cursor{slot + 1, 0}
	}
	return nil
}
