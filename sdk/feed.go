package sdk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Cursor is a position on the finalized chain. It is the same on every node,
// and its text form is SLOT-INDEX. The zero value is the start (API-FEED-1).
type Cursor struct{ Slot, Index uint64 }

func (c Cursor) String() string { return fmt.Sprintf("%d-%d", c.Slot, c.Index) }

// Compare orders cursors as the chain does.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Slot, other.Slot), cmp.Compare(c.Index, other.Index))
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	slotText, indexText, _ := strings.Cut(string(text), "-")
	slot, slotError := strconv.ParseUint(slotText, 10, 64)
	index, indexError := strconv.ParseUint(indexText, 10, 64)
	if slotError != nil || indexError != nil {
		return fmt.Errorf("cursor=%.50q, expected SLOT-INDEX, such as 0-0", text)
	}
	*c = Cursor{slot, index}
	return nil
}

// Reference is a transfer's 16-byte reference, the UETR. Its text form is 0x hex.
type Reference [16]byte

// MarshalText implements encoding.TextMarshaler.
func (r Reference) MarshalText() ([]byte, error) { return []byte(ssz.FormatHex(r[:])), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reference) UnmarshalText(text []byte) error { return ssz.ParseHexInto(r[:], string(text)) }

// FeedItem is a finalized transfer with its result.
type FeedItem struct {
	Sender       uint64    `json:"sender,string"`
	Recipient    uint64    `json:"recipient,string"`
	Amount       uint64    `json:"amount,string"`
	Nonce        uint64    `json:"nonce,string"`
	PreviousHash ShortHash `json:"previous_hash"`
	ExpirySlot   uint64    `json:"expiry_slot,string"`
	Reference    Reference `json:"reference"`
	TransferStatus
	// IsOutgoing and IsIncoming tell whether the feed's member owns the sender and the recipient. Only a proved feed sets them.
	IsOutgoing bool `json:"outgoing,omitempty"`
	IsIncoming bool `json:"incoming,omitempty"`
}

// GetTransfer returns the item's transfer.
func (i *FeedItem) GetTransfer() types.Transfer {
	return types.Transfer{
		Sender: i.Sender, Recipient: i.Recipient, Amount: i.Amount, Nonce: i.Nonce,
		PreviousHash: i.PreviousHash, ExpirySlot: i.ExpirySlot, Reference: i.Reference,
	}
}

// GetNextCursor returns the cursor that resumes the feed after an item of a FeedPage.
func (i *FeedItem) GetNextCursor() Cursor { return Cursor{i.BlockSlot, *i.Index + 1} }

// FeedPage is a part of a member's feed.
type FeedPage struct {
	Items      []FeedItem
	NextCursor Cursor
	// IsComplete reports that the node has reached the end of its finalized chain.
	IsComplete bool
	// FinalizedSlot is that end, in a proved page. Pool.CheckAbsence tells whether the node is behind.
	FinalizedSlot uint64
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
	if err := page.checkOrder(cursor); err != nil {
		return FeedPage{}, c.wrapResponseError(path, err)
	}
	return page, nil
}

func (p *FeedPage) checkOrder(start Cursor) error {
	position := start
	for index := range p.Items {
		item := &p.Items[index]
		if !item.Finalized || item.Index == nil || item.GetNextCursor().Compare(position) <= 0 {
			return fmt.Errorf("API-FEED-1: item id=%s, expected a finalized transfer at or after %s", item.ID, position)
		}
		position = item.GetNextCursor()
	}
	if p.NextCursor.Compare(position) < 0 || p.NextCursor == start && !p.IsComplete {
		return fmt.Errorf("API-FEED-1: next_cursor=%s, expected progress to at least %s", p.NextCursor, position)
	}
	return nil
}

// NewFeedItem describes the transfer at index in the finalized block that has header.
func NewFeedItem(transfer types.Transfer, header types.BlockHeader, index uint64, result uint8) FeedItem {
	return newFeedItem(transfer, header.Position.Unreviewed(), header.Root(), index, result)
}

func newFeedItem(transfer types.Transfer, blockSlot uint64, blockRoot types.Root, index uint64, result uint8) FeedItem {
	status, reason := types.DescribeResult(result)
	return FeedItem{
		Sender: transfer.Sender, Recipient: transfer.Recipient, Amount: transfer.Amount, Nonce: transfer.Nonce,
		PreviousHash: transfer.PreviousHash, ExpirySlot: transfer.ExpirySlot, Reference: transfer.Reference,
		TransferStatus: TransferStatus{
			ID: transfer.ID(), Status: Status(status), Finalized: true, Reason: reason,
			BlockSlot: blockSlot, BlockRoot: blockRoot, Index: &index,
		},
	}
}
