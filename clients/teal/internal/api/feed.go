package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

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

type feedItem struct {
	Sender        jsontext.Uint  `json:"sender"`
	Recipient     jsontext.Uint  `json:"recipient"`
	Writer        jsontext.Uint  `json:"writer"`
	CheckedHeight jsontext.Uint  `json:"checked_height"`
	Amount        jsontext.Uint  `json:"amount"`
	Nonce         jsontext.Uint  `json:"nonce"`
	PreviousHash  jsontext.Bytes `json:"previous_hash"`
	ExpirySlot    jsontext.Uint  `json:"expiry_slot"`
	Reference     jsontext.Bytes `json:"reference"`
	answer
}

func newFeedItem(inclusion *history.Inclusion) feedItem {
	transfer := &inclusion.Transfer
	parties := transfer.GetParties(inclusion.BlockPosition.IsSegment())
	return feedItem{
		jsontext.Uint(parties.Sender), jsontext.Uint(parties.Recipient), jsontext.Uint(parties.Writer), jsontext.Uint(parties.CheckedHeight),
		jsontext.Uint(transfer.GetAmount()), jsontext.Uint(transfer.GetNonce()),
		transfer[32:40], jsontext.Uint(transfer.GetExpirySlot()), transfer[48:64],
		formatAnswer(&pool.Answer{ID: types.NewTransferID(transfer, transfer.ComputeHash()), Status: pool.StatusFinal, Inclusion: inclusion}),
	}
}

func isInRecipientFeed(result uint8) bool {
	return result == types.ResultSettled || result == types.ResultInsufficientFunds || result == types.ResultInactiveMember || result == types.ResultBlocked
}

// selectMemberTransfers returns the indices, from first on, of at most limit of a finalized block's
// transfers that belong in a member's feed.
func (c *call) selectMemberTransfers(block *types.SignedBlock, member, first uint64, limit int) (indices []int) {
	body := &block.Body
	c.node.Chain.ReadChain(func(tree *chain.Chain, _ *node.Snapshot) {
		isOwned := func(index uint64) bool { return tree.GetFinalizedState().GetAccount(index).GetMember() == member }
		for index := int(min(first, types.MaxTransfers)); index < body.Transfers.Len() && len(indices) < limit; index++ {
			parties := body.Transfers.Get(index).GetParties(block.Header.Position.IsSegment())
			if isOwned(parties.Sender) || isInRecipientFeed(body.Results[index]) && isOwned(parties.Recipient) {
				indices = append(indices, index)
			}
		}
	})
	return indices
}

// getFeed returns one page of the feed (API-FEED-1).
func (c *call) getFeed() error {
	member, memberErr := c.parsePathUint("member")
	next, cursorErr := c.parseCursor(cmp.Or(c.query.Get("cursor"), "0-0"))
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
	finalized := c.snapshot.GetFinalized().Header.Position
	headers, err := c.snapshot.GetHeaders(types.GetLater(next.position, types.NewPlainPosition(1)), finalized, maxFeedBlocks)
	if err != nil {
		return err
	}
	if next.index > 0 && c.snapshot.IsFinalized(next.position) && (len(headers) == 0 || headers[0].Header.Position != next.position) {
		return failForeignIndex(next)
	}
	if err := c.reserveResponse(int(limit) * inclusionBytes); err != nil {
		return err
	}
	page := &feedPage{member: member, limit: int(limit), next: next}
	if err := c.readBlocks(func() error { return c.fillPage(page, headers) }); err != nil {
		return err
	}
	if finalized.IsZero() && !page.next.position.IsAfter(finalized) {
		page.next = cursor{finalized.GetSuccessor(), 0}
	}
	suffix := fmt.Sprintf(`,"finalized":true,"execution_optimistic":false,"next_cursor":"%s","is_complete":%t,"finalized_slot":"%d","finalized_position":"%d"`,
		c.formatCursor(page.next), page.next.position.IsAfter(finalized), finalized.GetSlot(), finalized)
	return c.writeItems(len(page.inclusions), func(output []byte, index int) []byte {
		return appendJSON(output, new(newFeedItem(&page.inclusions[index])))
	}, suffix)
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
		root, position := signed.Header.ComputeRoot(), signed.Header.Position
		block, err := c.feedBlocks.loadBlock(c.snapshot.Store, root)
		if errors.Is(err, chain.ErrNotFound) {
			return history.ErrUnavailable
		} else if err != nil {
			return err
		}
		if position != page.next.position {
			page.next = cursor{position, 0}
		} else if page.next.index > uint64(block.Body.Transfers.Len()) {
			return failForeignIndex(page.next)
		}
		indices := c.selectMemberTransfers(block, page.member, page.next.index, page.limit-len(page.inclusions))
		page.inclusions = slices.Grow(page.inclusions, len(indices))
		for _, index := range indices {
			page.inclusions = append(page.inclusions, history.Inclusion{
				Transfer: *block.Body.Transfers.Get(index), Result: block.Body.Results[index], BlockPosition: position, BlockRoot: root, Index: index,
			})
		}
		if len(page.inclusions) == page.limit {
			page.next.index = uint64(indices[len(indices)-1]) + 1
			return nil
		}
		page.next = cursor{position.GetSuccessor(), 0}
	}
	return nil
}
