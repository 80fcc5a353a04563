package sdk

import (
	"context"
	"fmt"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// ShortHash is the first 8 bytes of a transfer's hash. Its text form is 0x hex.
type ShortHash [8]byte

// MarshalText implements encoding.TextMarshaler.
func (h ShortHash) MarshalText() ([]byte, error) { return []byte(ssz.FormatHex(h[:])), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *ShortHash) UnmarshalText(text []byte) error { return ssz.ParseHexInto(h[:], string(text)) }

// Account is an account in the state after the block at Position. Balance is in minor units.
type Account struct {
	Index        uint64         `json:"index,string"`
	Member       uint64         `json:"member,string"`
	PublicKey    types.EdKey    `json:"public_key"`
	Balance      uint64         `json:"balance,string"`
	Nonce        uint64         `json:"nonce,string"`
	PreviousHash ShortHash      `json:"previous_hash"`
	Slot         uint64         `json:"slot,string"`
	Position     types.Position `json:"position"`
	// Height is zero from a node that lacks version 3.
	Height    uint64 `json:"height,string"`
	Finalized bool   `json:"finalized"`
	// Freshness is set only in a proved account.
	Freshness
}

// GetAccount returns an account of the node's finalized state, or ErrNotFound. Neither is proved, and both may be old: see Pool.GetAccount.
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
	result.Data.Position = resolvePosition(result.Data.Position, result.Data.Slot)
	result.Data.Freshness = Freshness{} // A node must not be able to claim it.
	return *result.Data, err
}

// accountChunk is a chunk of CHECKPOINT-CHUNK-1.
type accountChunk []types.Account

func (accountChunk) Limit() uint64 { return types.ChunkElements }

// GetAccountChunk returns the accounts from chunkIndex * types.ChunkElements on, in the
// state that has manifest. It checks them against the manifest (CHECKPOINT-3).
func (c *Client) GetAccountChunk(ctx context.Context, state ID, manifest *types.StateManifest, chunkIndex uint64) ([]types.Account, error) {
	if count := uint64(len(manifest.AccountChunkRoots)); chunkIndex >= count {
		return nil, fmt.Errorf("%w: account chunk=%d, expected an index below %d", ErrNotFound, chunkIndex, count)
	}
	chunk, err := c.GetChunk(ctx, state, uint64(len(manifest.ValidatorChunkRoots))+chunkIndex)
	if err != nil {
		return nil, err
	}
	var accounts accountChunk
	expectedCount, expectedRoot := min(manifest.AccountCount-chunkIndex*types.ChunkElements, types.ChunkElements), manifest.AccountChunkRoots[chunkIndex]
	if ssz.Unmarshal(chunk, &accounts) != nil || uint64(len(accounts)) != expectedCount || proofs.ComputeChunkRoot(accounts) != expectedRoot {
		return nil, fmt.Errorf("CHECKPOINT-3: %s sent a wrong chunk, expected %d accounts with root=%s", c.baseURL, expectedCount, expectedRoot)
	}
	return accounts, nil
}
