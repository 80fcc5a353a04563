package sdk

import (
	"context"
	"fmt"

	"puddlewick.example/puddlewick/reference/ssz"
	"puddlewick.example/puddlewick/reference/types"
)

// ShortHash is the first 8 bytes of a transfer's hash. Its text form is 0x hex.
type ShortHash [8]byte

// MarshalText implements encoding.TextMarshaler.
func (h ShortHash) MarshalText() ([]byte, error) { return []byte(ssz.FormatHex(h[:])), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *ShortHash) UnmarshalText(text []byte) error { return ssz.ParseHexInto(h[:], string(text)) }

// Account is an account in the state at Slot. Balance is in minor units.
type Account struct {
	Index        uint64      `json:"index,string"`
	Member       uint64      `json:"member,string"`
	PublicKey    types.EdKey `json:"public_key"`
	Balance      uint64      `json:"balance,string"`
	Nonce        uint64      `json:"nonce,string"`
	PreviousHash ShortHash   `json:"previous_hash"`
	Slot         uint64      `json:"slot,string"`
	Finalized    bool        `json:"finalized"`
}

// GetAccount returns an account of the finalized state, or ErrNotFound.
func (c *Client) GetAccount(ctx context.Context, index uint64) (Account, error) {
	return c.getAccount(ctx, index, "")
}

// GetHeadAccount returns an account of the head state, which may be reverted.
func (c *Client) GetHeadAccount(ctx context.Context, index uint64) (Account, error) {
	return c.getAccount(ctx, index, "?state=head")
}

func (c *Client) getAccount(ctx context.Context, index uint64, query string) (Account, error) {
	result, err := fetchEnvelope[Account](ctx, c, request{path: fmt.Sprintf("/puddlewick/v1/accounts/%d%s", index, query)})
	result.Data.Finalized = result.Finalized
	return *result.Data, err
}
