package api

import (
	"cmp"
	"errors"
	"fmt"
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
	c.node.ReadChain(func(tree *chain.Chain, _ *node.Snapshot) {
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

// getFeed implements API-FEED-1.
func (c *call) getFeed() error {
	member, memberErr := c.parsePathUint("member")
	next, cursorErr := parseCursor(cmp.Or(c.request.URL.Query().Get("cursor"), "0-0"))
	limit, limitErr := c.parseQueryUint("limit", defaultFeedItems, 1, maxBatchItems)
	if err := cmp.Or(memberErr, cursorErr, limitErr, c.requirePin()); err != nil {
		return err
	}
	var count uint64
	c.node.ReadChain(func(tree *chain.Chain, _ *node.Snapshot) { count = uint64(len(tree.GetFinalizedState().Core.Members)) })
	if member >= count {
		return failNotFound("member=%d, expected below %d", member, count)
	}
	// The genesis block has no transfers, and a node that lacks its child must not step over the gap.
	finalizedSlot := c.snapshot.GetFinalized().Header.Slot
	headers, err := c.snapshot.GetHeaders(max(next.slot, 1), finalizedSlot, maxFeedBlocks)
	if err != nil {
		return err
	}
	items := []feedItem{}
	for _, signed := range headers {
		root, slot := signed.Header.ComputeRoot(), signed.Header.Slot
		block, err := c.snapshot.Store.GetBlock(root)
		if errors.Is(err, chain.ErrNotFound) {
			return history.ErrUnavailable
		} else if err != nil {
			return err
		}
		if slot > next.slot {
			next = cursor{slot, 0}
		}
		indices := c.selectMemberTransfers(&block.Body, member, next.index, int(limit)-len(items))
		for _, index := range indices {
			items = append(items, newFeedItem(&history.Inclusion{Transfer: *block.Body.Transfers.Get(index), Result: block.Body.Results[index], BlockSlot: slot, BlockRoot: root, Index: index}))
		}
		if len(items) == int(limit) {
			next.index = uint64(indices[len(indices)-1]) + 1
			break
		}
		next = cursor{slot + 1, 0}
	}
	if finalizedSlot == 0 && next.slot == 0 {
		next = cursor{1, 0}
	}
	body := withFinality(items, true)
	body["next_cursor"], body["is_complete"] = fmt.Sprintf("%d-%d", next.slot, next.index), next.slot > finalizedSlot
	return c.writeJSON(body)
}
