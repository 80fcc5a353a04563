package sdk

import (
	"context"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// GetFeedPage returns what Client.GetFeedPage should, without using the node's feed. It selects the items
// from every finalized block of the page's range, so a node can neither omit, add nor change one.
// It returns ErrForeignCursor for a cursor that this chain cannot have issued.
func (v *Verifier) GetFeedPage(ctx context.Context, client *Client, member uint64, cursor Cursor, limit int) (FeedPage, error) {
	if limit < 1 {
		return FeedPage{}, fmt.Errorf("limit=%d, expected at least 1", limit)
	}
	requestTime := time.Now()
	if err := v.checkCursorForm(cursor); err != nil {
		return FeedPage{}, err
	}
	if err := v.checkMember(ctx, client, member); err != nil {
		return FeedPage{}, err
	}
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return FeedPage{}, err
	}
	ids, err := v.ListFinalizedBlocks(ctx, client, finalized, cursor.Position)
	if err == nil {
		err = v.checkCursor(ctx, client, cursor, finalized, ids)
	}
	if err != nil {
		return FeedPage{}, err
	}
	cursor.ChainID = NewChainID(v.chain.GenesisRoot)
	page := FeedPage{NextCursor: cursor, Freshness: v.freshness.getFreshness(finalized.Position, requestTime)}
	for block, err := range v.ReadBlocks(ctx, client, ids) {
		if err != nil {
			return FeedPage{}, err
		}
		owners, err := v.GetBlockOwners(ctx, client, block)
		if err != nil {
			return FeedPage{}, err
		}
		isFull := page.appendItems(block, owners, member, limit)
		if isFull {
			return page, nil
		}
	}
	page.IsComplete = types.MaxPosition(page.NextCursor.Position, firstPosition).IsAfter(finalized.Position)
	return page, nil
}

// appendItems adds the member's transfers of block from NextCursor on, and advances NextCursor.
func (p *FeedPage) appendItems(block Block, owners *Owners, member uint64, limit int) (isFull bool) {
	var firstIndex uint64
	chainID := p.NextCursor.ChainID
	if block.Position == p.NextCursor.Position {
		firstIndex = p.NextCursor.Index
	}
	for index := firstIndex; index < uint64(len(block.Body.Transfers)); index++ {
		transfer, result := &block.Body.Transfers[index].Transfer, block.Body.Results[index]
		isOutgoing := owners.GetMember(transfer.Sender) == member
		isIncoming := types.IsInRecipientFeed(result) && owners.GetMember(transfer.Recipient) == member
		if !isOutgoing && !isIncoming {
			continue
		}
		if len(p.Items) == limit {
			p.NextCursor = Cursor{block.Position, index, chainID}
			return true
		}
		item := newFeedItem(*transfer, block.BlockID, index, result)
		item.IsOutgoing, item.IsIncoming = isOutgoing, isIncoming
		item.ChainID = chainID
		p.Items = append(p.Items, item)
	}
	p.NextCursor = Cursor{Position: block.Position.GetSuccessor(), ChainID: chainID}
	return false
}

// checkMember keeps a mistyped index from giving an empty feed.
func (v *Verifier) checkMember(ctx context.Context, client *Client, member uint64) error {
	if member < uint64(v.owners.Load().memberCount) {
		return nil
	}
	if _, err := v.RefreshOwners(ctx, client); err != nil {
		return err
	}
	if table := v.owners.Load(); member >= uint64(table.memberCount) {
		return NewAbsenceError(table.position, fmt.Errorf("%w (%w): member=%d, expected an index below %d at finalized slot=%d",
			ErrUnknownMember, ErrNotFound, member, table.memberCount, table.position.GetSlot()))
	}
	return nil
}
