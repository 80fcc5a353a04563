package sdk

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Reference is a transfer's 16-byte reference, the UETR. Its text form is 0x hex.
type Reference [16]byte

// MarshalText implements encoding.TextMarshaler.
func (r Reference) MarshalText() ([]byte, error) { return []byte(ssz.FormatHex(r[:])), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reference) UnmarshalText(text []byte) error { return ssz.ParseHexInto(r[:], string(text)) }

// FeedItem is a finalized transfer with its result.
type FeedItem struct {
	Sender        uint64    `json:"sender,string"`
	Recipient     uint64    `json:"recipient,string"`
	Amount        uint64    `json:"amount,string"`
	Nonce         uint64    `json:"nonce,string"`
	PreviousHash  ShortHash `json:"previous_hash"`
	ExpirySlot    uint64    `json:"expiry_slot,string"`
	Reference     Reference `json:"reference"`
	Writer        uint32    `json:"writer,string"`
	CheckedHeight uint32    `json:"checked_height,string"`
	TransferStatus
	// ChainID binds GetNextCursor to the chain.
	ChainID ChainID `json:"-"`
	// IsOutgoing and IsIncoming tell whether the feed's member owns the sender and the recipient. Only a proved feed sets them.
	IsOutgoing bool `json:"outgoing,omitempty"`
	IsIncoming bool `json:"incoming,omitempty"`
}

// GetTransfer returns the item's transfer.
func (i *FeedItem) GetTransfer() types.Transfer {
	return types.Transfer{
		Sender: i.Sender, Recipient: i.Recipient, Amount: i.Amount, Nonce: i.Nonce,
		PreviousHash: i.PreviousHash, ExpirySlot: i.ExpirySlot, Reference: i.Reference, Writer: i.Writer, CheckedHeight: i.CheckedHeight,
	}
}

// GetNextCursor returns the cursor that resumes the feed after an item of a FeedPage.
func (i *FeedItem) GetNextCursor() Cursor { return Cursor{i.BlockPosition, *i.Index + 1, i.ChainID} }

// FeedPage is a part of a member's feed.
type FeedPage struct {
	Items      []FeedItem
	NextCursor Cursor
	// IsComplete reports that the node has reached the end of its finalized chain.
	IsComplete bool
	// Freshness names that end, which may be old. Only a proved page has its FinalizedTime and IsCurrent.
	Freshness
}

// GetFeedPage returns up to limit (1 to MaxBatchSize) finalized transfers from or
// to the accounts of member, starting at cursor. It refuses a page that repeats
// a position or is out of order, but does not verify its content: see Verifier.GetFeedPage.
func (c *Client) GetFeedPage(ctx context.Context, member uint64, cursor Cursor, limit int) (FeedPage, error) {
	path := fmt.Sprintf("/puddlewick/v1/members/%d/transfers?cursor=%s&limit=%d", member, cursor, limit)
	result, err := fetchEnvelope[boundedList[FeedItem]](ctx, c, request{path: path})
	if err != nil {
		return FeedPage{}, err
	}
	if result.NextCursor == nil {
		return FeedPage{}, c.wrapResponseError(path, errors.New("API-FEED-1: no next_cursor"))
	}
	page := FeedPage{Items: *result.Data, NextCursor: *result.NextCursor, IsComplete: result.IsComplete}
	page.FinalizedPosition, page.FinalizedSlot = result.FinalizedPosition, result.FinalizedPosition.GetSlot()
	for index := range page.Items {
		page.Items[index].resolvePosition()
		page.Items[index].ChainID = page.NextCursor.ChainID
	}
	if err := page.checkOrder(cursor); err != nil {
		return FeedPage{}, c.wrapResponseError(path, err)
	}
	return page, nil
}

func (p *FeedPage) checkOrder(start Cursor) error {
	cursor := start
	for index := range p.Items {
		item := &p.Items[index]
		if !item.Finalized || item.Index == nil || item.GetNextCursor().Compare(cursor) <= 0 {
			return fmt.Errorf("API-FEED-1: item id=%s, expected a finalized transfer at or after %s", item.ID, cursor)
		}
		cursor = item.GetNextCursor()
	}
	if p.NextCursor.Compare(cursor) < 0 || p.NextCursor.Compare(start) == 0 && !p.IsComplete {
		return fmt.Errorf("API-FEED-1: next_cursor=%s, expected progress to at least %s", p.NextCursor, cursor)
	}
	return nil
}

// NewFeedItem describes the transfer at index in the finalized block that has header. It has no ChainID.
func NewFeedItem(transfer types.Transfer, header types.BlockHeader, index uint64, result uint8) FeedItem {
	return newFeedItem(transfer, newBlockID(header), index, result)
}

func newFeedItem(transfer types.Transfer, block BlockID, index uint64, result uint8) FeedItem {
	status, reason := types.DescribeResult(result)
	item := FeedItem{
		Amount: transfer.Amount, Nonce: transfer.Nonce, PreviousHash: transfer.PreviousHash, ExpirySlot: transfer.ExpirySlot, Reference: transfer.Reference,
		TransferStatus: TransferStatus{
			ID: transfer.ID(), Status: Status(status), Finalized: true, Reason: reason,
			BlockSlot: block.Position.GetSlot(), BlockPosition: block.Position, BlockRoot: block.Root, Index: &index,
		},
	}
	item.Sender, item.Recipient = transfer.GetAccounts(block.Position)
	if block.Position.IsSegment() { // An earlier block reads those bits as a part of the account.
		item.Writer, item.CheckedHeight = transfer.Writer, transfer.CheckedHeight
	}
	return item
}
