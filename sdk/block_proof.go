package sdk

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// downloadConcurrency is the number of blocks or state chunks in flight.
const downloadConcurrency = 4

// BlockID names a block.
type BlockID struct {
	Position types.Position
	Root     types.Root
}

func newBlockID(header types.BlockHeader) BlockID {
	return BlockID{header.Position, header.Root()}
}

// Block is a block whose header and body are verified against its root. It is shared, and must not be modified.
type Block struct {
	BlockID
	ParentRoot types.Root
	Height     uint64
	Body       *types.BlockBody
}

// GetBlock returns the block with root, which need not be finalized.
func (v *Verifier) GetBlock(ctx context.Context, client *Client, root types.Root) (Block, error) {
	return v.getVerifiedBlock(ctx, client, root, func(ctx context.Context) (*types.SignedBlock, error) { return client.GetBlockByRoot(ctx, root) })
}

// GetFinalizedBlock is GetBlock for a block that may be only in Options.Archive. It does not prove the finality.
func (v *Verifier) GetFinalizedBlock(ctx context.Context, client *Client, id BlockID) (Block, error) {
	return v.getVerifiedBlock(ctx, client, id.Root, func(ctx context.Context) (*types.SignedBlock, error) { return client.GetFinalizedBlock(ctx, id) })
}

func (v *Verifier) getVerifiedBlock(
	ctx context.Context, client *Client, root types.Root, download func(context.Context) (*types.SignedBlock, error),
) (Block, error) {
	prove := func(ctx context.Context) (Block, error) {
		signed, err := download(ctx)
		if err != nil {
			return Block{}, err
		}
		header, body := &signed.Header, &signed.Body
		if bodyRoot := ssz.HashTreeRoot(body); bodyRoot != header.BodyRoot {
			return Block{}, fmt.Errorf("%s: the block at position=%d has root(body)=%s, expected %s", client.URL(), header.Position, bodyRoot, header.BodyRoot)
		}
		if len(body.Results) != len(body.Transfers) {
			return Block{}, fmt.Errorf("STF-TRANSFER-2: %s: the block at position=%d has %d results, expected %d",
				client.URL(), header.Position, len(body.Results), len(body.Transfers))
		}
		return Block{BlockID{header.Position, root}, header.ParentRoot, header.Height, body}, nil
	}
	return v.blocks.getBlock(ctx, client, root, func() (Block, error) { return TrySources(ctx, client, prove) })
}

// GetRecentTransferCount returns the larger number of transfers of the last two blocks that it has downloaded, as a measure of the network's load.
func (v *Verifier) GetRecentTransferCount() int { return v.blocks.getLargestTransferCount() }

// visitFinalizedBlocks passes every block in from..to to visit. finalized comes from GetFinalizedHeader.
func (v *Verifier) visitFinalizedBlocks(
	ctx context.Context, client *Client, finalized types.BlockHeader, from, to types.Position, visit func(Block) error,
) error {
	to = types.MinPosition(to, finalized.Position)
	for from = types.MaxPosition(from, firstPosition); !from.IsAfter(to); {
		ids, err := v.ListFinalizedBlocks(ctx, client, finalized, from)
		if err != nil {
			return err
		}
		from = ids[len(ids)-1].Position.GetSuccessor()
		ids = slices.DeleteFunc(ids, func(id BlockID) bool { return id.Position.IsAfter(to) })
		for block, err := range v.ReadBlocks(ctx, client, ids) {
			if err == nil {
				err = visit(block)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// GetFinalizedHeader returns the proved header of the node's finalized block, or a zero header if that is the genesis block.
func (v *Verifier) GetFinalizedHeader(ctx context.Context, client *Client) (types.BlockHeader, error) {
	record, err := client.GetLatestFinalityProof(ctx)
	if errors.Is(err, ErrNotFound) {
		return types.BlockHeader{}, nil
	}
	if err != nil {
		return types.BlockHeader{}, err
	}
	isLatestSet, err := v.verifySource(ctx, client, record)
	if err == nil && !isLatestSet {
		err = fmt.Errorf("%s: %w: its latest finality proof has set_number=%d, expected at least %d",
			client.URL(), ErrRetiredSet, record.SetNumber, v.GetPin().SetNumber)
	}
	if err != nil {
		return types.BlockHeader{}, err
	}
	return record.SourceHeader, nil
}
