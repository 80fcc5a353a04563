package sdk

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// maxListedBlocks is the largest number of blocks that ListFinalizedBlocks returns.
	maxListedBlocks = 256
	// downloadConcurrency is the number of blocks or state chunks in flight.
	downloadConcurrency = 4
)

// BlockID names a block.
type BlockID struct {
	Slot uint64
	Root types.Root
}

func newBlockID(header types.BlockHeader) BlockID {
	return BlockID{header.Position.Unreviewed(), header.Root()}
}

// Block is a block whose header and body are verified against its root. It is shared, and must not be modified.
type Block struct {
	BlockID
	ParentRoot types.Root
	Body       *types.BlockBody
}

// GetBlock returns the block with root, which need not be finalized.
func (v *Verifier) GetBlock(ctx context.Context, client *Client, root types.Root) (Block, error) {
	return v.blocks.getBlock(ctx, client, root, func() (Block, error) {
		signed, err := client.GetBlockByRoot(ctx, root)
		if err != nil {
			return Block{}, err
		}
		header, body := &signed.Header, &signed.Body
		if bodyRoot := ssz.HashTreeRoot(body); bodyRoot != header.BodyRoot {
			return Block{}, fmt.Errorf("%s: the block at slot=%d has root(body)=%s, expected %s", client.URL(), header.Position.Unreviewed(), bodyRoot, header.BodyRoot)
		}
		if len(body.Results) != len(body.Transfers) {
			return Block{}, fmt.Errorf("STF-TRANSFER-2: %s: the block at slot=%d has %d results, expected %d", client.URL(), header.Position.Unreviewed(), len(body.Results), len(body.Transfers))
		}
		return Block{BlockID{header.Position.Unreviewed(), root}, header.ParentRoot, body}, nil
	})
}

// ReadBlocks yields GetBlock of each id in order, and downloads a few ahead. It ends after an error.
func (v *Verifier) ReadBlocks(ctx context.Context, client *Client, ids []BlockID) iter.Seq2[Block, error] {
	type download struct {
		block Block
		err   error
	}
	return func(yield func(Block, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		downloadBlock := func(id BlockID) download {
			block, err := v.GetBlock(ctx, client, id.Root)
			return download{block, err}
		}
		for result := range parallel.Map(slices.Values(ids), downloadConcurrency, downloadBlock) {
			if !yield(result.block, result.err) || result.err != nil {
				cancel()
				return
			}
		}
	}
}

// visitFinalizedBlocks passes every block in fromSlot..toSlot to visit. finalized comes from GetFinalizedHeader.
func (v *Verifier) visitFinalizedBlocks(ctx context.Context, client *Client, finalized types.BlockHeader, fromSlot, toSlot uint64, visit func(Block) error) error {
	for fromSlot = max(fromSlot, 1); fromSlot <= min(toSlot, finalized.Position.Unreviewed()); {
		ids, err := v.ListFinalizedBlocks(ctx, client, finalized, fromSlot)
		if err != nil {
			return err
		}
		fromSlot = ids[len(ids)-1].Slot + 1
		ids = slices.DeleteFunc(ids, func(id BlockID) bool { return id.Slot > toSlot })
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
	record, err := v.getFinalizedRecord(ctx, client)
	return record.SourceHeader, err
}

func (v *Verifier) getFinalizedRecord(ctx context.Context, client *Client) (types.FinalizedRecord, error) {
	record, err := client.GetLatestFinalityProof(ctx)
	if errors.Is(err, ErrNotFound) {
		return types.FinalizedRecord{}, nil
	}
	if err != nil {
		return types.FinalizedRecord{}, err
	}
	isLatestSet, err := v.verifySource(ctx, client, record)
	if err == nil && !isLatestSet {
		err = fmt.Errorf("%s: %w: its latest finality proof has set_number=%d, expected at least %d", client.URL(), ErrRetiredSet, record.SetNumber, v.GetPin().SetNumber)
	}
	if err != nil {
		return types.FinalizedRecord{}, err
	}
	return *record, nil
}

// ListFinalizedBlocks returns up to 256 consecutive ancestors of finalized, itself included, starting with the
// first at or after fromSlot. It proves that none is omitted. finalized comes from GetFinalizedHeader.
func (v *Verifier) ListFinalizedBlocks(ctx context.Context, client *Client, finalized types.BlockHeader, fromSlot uint64) ([]BlockID, error) {
	fromSlot = max(fromSlot, 1) // The genesis block is empty.
	if fromSlot > finalized.Position.Unreviewed() {
		return nil, nil
	}
	end := newBlockID(finalized)
	if finalized.Position.Unreviewed() == fromSlot || v.isKnownBefore(finalized.ParentRoot, fromSlot) {
		return []BlockID{end}, nil
	}
	if finalized.Position.Unreviewed()-fromSlot >= maxListedBlocks {
		nearer, err := v.findProvedBlock(ctx, client, fromSlot+maxListedBlocks-1)
		if err != nil {
			return nil, err
		}
		if nearer.Slot < end.Slot {
			end = nearer
		}
	}
	ids, err := v.listAncestors(ctx, client, fromSlot, end)
	if errors.Is(err, ErrHistoryUnavailable) {
		return v.listBlocksBeforeGap(ctx, client, fromSlot, end.Slot, err)
	}
	return ids, err
}

// listBlocksBeforeGap halves the range from fromSlot to endSlot, which gave gapError, until its last block has a proof before the gap.
func (v *Verifier) listBlocksBeforeGap(ctx context.Context, client *Client, fromSlot, endSlot uint64, gapError error) ([]BlockID, error) {
	if _, err := client.GetHeaders(ctx, fromSlot, 1); err != nil {
		return nil, err
	}
	for distance := min(endSlot-fromSlot, maxListedBlocks); distance > 0; distance /= 2 {
		end, err := v.findProvedBlock(ctx, client, fromSlot+distance/2)
		if err != nil && !errors.Is(err, ErrHistoryUnavailable) {
			return nil, err
		}
		if err != nil || end.Slot >= endSlot {
			continue
		}
		ids, err := v.listAncestors(ctx, client, fromSlot, end)
		if !errors.Is(err, ErrHistoryUnavailable) {
			return ids, err
		}
		endSlot = end.Slot
	}
	return nil, fmt.Errorf("%w; the node cannot link slot=%d to a block that the latest validator set has finalized, so add a node that has the missing blocks", gapError, fromSlot)
}

// CheckAncestry proves that the latest validator set has finalized block or a descendant of it.
// It returns ErrConflictingBlock if the node proves the opposite.
func (v *Verifier) CheckAncestry(ctx context.Context, client *Client, block BlockID) error {
	if block.Root == v.chain.GenesisRoot {
		return nil
	}
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return err
	}
	ids, err := v.ListFinalizedBlocks(ctx, client, finalized, block.Slot)
	switch {
	case err != nil:
		return err
	case len(ids) == 0:
		return fmt.Errorf("%s proves finalized slot=%d, expected at least %d", client.URL(), finalized.Position.Unreviewed(), block.Slot)
	case ids[0] != block:
		return fmt.Errorf("%s: %w: %w with slot=%d and root=%s", client.URL(), ErrRetiredSet, ErrConflictingBlock, block.Slot, block.Root)
	}
	return nil
}

func (v *Verifier) isKnownBefore(root types.Root, slot uint64) bool {
	block, isCached := v.blocks.findBlock(root)
	return root == v.chain.GenesisRoot || isCached && block.Slot < slot
}

// findProvedBlock returns a finalized block at or soon after slot. A retired set could sign any
// past, so a block from before the latest set counts only as an ancestor of a later one.
func (v *Verifier) findProvedBlock(ctx context.Context, client *Client, slot uint64) (BlockID, error) {
	v.mutex.Lock()
	waypoints, pin := v.waypoints, v.pin
	v.mutex.Unlock()
	index := slices.IndexFunc(waypoints, func(id BlockID) bool { return id.Slot >= slot })
	if index > 0 {
		return waypoints[index], nil
	}
	// The pin's set may be much older than the pin's slot. The search needs no proof, because its result is verified.
	slot += uint64(sort.Search(int(max(pin.Slot, slot)-slot), func(offset int) bool {
		record, err := client.GetFinalityProof(ctx, slot+uint64(offset))
		return err == nil && record.SetNumber >= pin.SetNumber
	}))
	record, err := client.GetFinalityProof(ctx, slot)
	if err != nil {
		return BlockID{}, err
	}
	isLatestSet, err := v.verifySource(ctx, client, record)
	if err == nil && (!isLatestSet || record.SourceHeader.Position.Unreviewed() < slot) {
		err = fmt.Errorf("%s: the finality proof has slot=%d and set_number=%d, expected at least %d and %d", client.URL(), record.SourceHeader.Position.Unreviewed(), record.SetNumber, slot, pin.SetNumber)
	}
	return newBlockID(record.SourceHeader), err
}

// listAncestors reads every header from fromSlot to end, which is finalized. Of a long range it keeps
// waypoints, so that listing the next blocks does not read the range again.
func (v *Verifier) listAncestors(ctx context.Context, client *Client, fromSlot uint64, end BlockID) ([]BlockID, error) {
	var ids, waypoints []BlockID
	var first types.BlockHeader
	var last BlockID
	count := 0
	for header, err := range client.ReadHeaders(ctx, fromSlot, end.Slot) {
		if err != nil {
			return nil, err
		}
		last = newBlockID(header)
		if count == 0 {
			first = header
		}
		if count < maxListedBlocks {
			ids = append(ids, last)
		}
		if count%maxListedBlocks == 0 {
			waypoints = append(waypoints, last)
		}
		count++
	}
	if last != end {
		return nil, fmt.Errorf("the headers of %s from slot=%d do not lead to the finalized block with root=%s", client.URL(), fromSlot, end.Root)
	}
	if len(waypoints) > 2 {
		v.mutex.Lock()
		v.waypoints = waypoints
		v.mutex.Unlock()
	}
	if first.Position.Unreviewed() == fromSlot || v.isKnownBefore(first.ParentRoot, fromSlot) {
		return ids, nil
	}
	// Only the parent's slot distinguishes empty slots from omitted blocks.
	parent, err := client.GetHeader(ctx, AtRoot(first.ParentRoot))
	if errors.Is(err, ErrNotFound) {
		return nil, fmt.Errorf("%s: %w: it lacks the parent of the block at slot=%d", client.URL(), ErrHistoryUnavailable, first.Position.Unreviewed())
	}
	if err != nil {
		return nil, err
	}
	if parent.Header.Root() != first.ParentRoot || parent.Header.Position.Unreviewed() >= fromSlot {
		return nil, fmt.Errorf("%s: the first header from slot=%d has a parent with slot=%d and root=%s, expected an earlier slot and %s",
			client.URL(), fromSlot, parent.Header.Position.Unreviewed(), parent.Header.Root(), first.ParentRoot)
	}
	return ids, nil
}
