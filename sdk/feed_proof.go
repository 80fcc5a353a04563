package sdk

import (
	"context"
	"fmt"
	"reflect"

	"puddlewick.example/puddlewick/protocol/types"
)

// GetFeedPage is Client.GetFeedPage, and proves that each item, with its result, is in a finalized
// block and that the cursor stays within the finalized chain. It downloads each block that has an
// item. It cannot prove that the node has omitted nothing.
func (v *Verifier) GetFeedPage(ctx context.Context, client *Client, member uint64, cursor Cursor, limit int) (FeedPage, error) {
	page, err := client.GetFeedPage(ctx, member, cursor, limit)
	if err != nil || page.NextCursor == cursor {
		return page, err
	}
	if err := v.proveFeedPage(ctx, client, page); err != nil {
		// The cause is not wrapped: a missing proof is a failure of this node, not an answer about the feed.
		return FeedPage{}, fmt.Errorf("%s does not prove its feed from cursor=%s: %s", client.URL(), cursor, err.Error())
	}
	return page, nil
}

func (v *Verifier) proveFeedPage(ctx context.Context, client *Client, page FeedPage) error {
	lastSlot := page.NextCursor.Slot // The slot of the last position that the page covers.
	if page.NextCursor.Index == 0 {
		lastSlot--
	}
	if page.NextCursor.Index > types.MaxTransfers {
		return fmt.Errorf("next_cursor=%s, expected an index of at most %d", page.NextCursor, types.MaxTransfers)
	}
	finalized, err := v.getFinalizedHeader(ctx, client, lastSlot)
	if err != nil || len(page.Items) == 0 {
		return err
	}
	headers, err := readAncestors(ctx, client, finalized, page.Items)
	if err != nil {
		return err
	}
	for index := range page.Items {
		item := &page.Items[index]
		header, exists := headers[item.BlockSlot]
		if !exists {
			return fmt.Errorf("item id=%s has block_slot=%d, which has no finalized block", item.ID, item.BlockSlot)
		}
		body, err := v.getBody(ctx, client, header)
		if err != nil {
			return err
		}
		position := *item.Index
		if position >= uint64(len(body.Transfers)) {
			return fmt.Errorf("item id=%s has index=%d, but the block at slot=%d has %d transfers", item.ID, position, header.Slot, len(body.Transfers))
		}
		if expected := newFeedItem(body.Transfers[position].Transfer, header.Slot, header.root, position, body.Results[position]); !reflect.DeepEqual(*item, expected) {
			return fmt.Errorf("item id=%s with status=%q differs from the transfer at %d-%d, which has id=%s and status=%s",
				item.ID, item.Status, header.Slot, position, expected.ID, expected.Status)
		}
	}
	return nil
}

// getFinalizedHeader returns the proved header of a finalized block at or after slot.
func (v *Verifier) getFinalizedHeader(ctx context.Context, client *Client, slot uint64) (types.BlockHeader, error) {
	if slot == 0 {
		return types.BlockHeader{}, nil // The genesis block needs no proof, and has no transfers.
	}
	record, err := client.GetFinalityProof(ctx, slot)
	if err != nil {
		return types.BlockHeader{}, err
	}
	if record.SourceHeader.Slot < slot {
		return types.BlockHeader{}, fmt.Errorf("the finality proof is for slot=%d, expected at least %d", record.SourceHeader.Slot, slot)
	}
	_, err = v.VerifyRecord(ctx, client, record)
	return record.SourceHeader, err
}

// rootedHeader is a header with its root, which is computed once for all the items of a block.
type rootedHeader struct {
	types.BlockHeader
	root types.Root
}

// readAncestors returns, by slot, those of finalized and its ancestors that the ordered items name.
func readAncestors(ctx context.Context, client *Client, finalized types.BlockHeader, items []FeedItem) (map[uint64]rootedHeader, error) {
	isNamed, headers := map[uint64]bool{}, map[uint64]rootedHeader{}
	for index := range items {
		isNamed[items[index].BlockSlot] = true
	}
	err := visitAncestors(ctx, client, finalized, items[0].BlockSlot, func(header types.BlockHeader) {
		if isNamed[header.Slot] {
			headers[header.Slot] = rootedHeader{header, header.Root()}
		}
	})
	return headers, err
}

// getBody returns the body that header commits to.
func (v *Verifier) getBody(ctx context.Context, client *Client, header rootedHeader) (*types.BlockBody, error) {
	if block := v.blocks.findBlock(header.BlockHeader); block != nil {
		return &block.Body, nil
	}
	block, err := getVerifiedBlock(ctx, client, header.root)
	if err != nil {
		return nil, err
	}
	v.blocks.addBlock(block)
	return &block.Body, nil
}
