package syncer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/proof"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxReplaySlots = 64
	// maxChunkPeers peers are asked in parallel, with maxChunkRequests requests in all. A stream starts
	// with a window of 256 KiB, so the requests to one peer fill 100 Mbit/s at a round trip of 80 ms.
	maxChunkPeers           = 8
	maxChunkRequests        = 16
	maxChunkRequestsPerPeer = 4
)

// download is the state that a jump is fetching.
type download struct {
	stateRoot types.Root
	chunks    *state.Chunks
}

// FindDownload returns the chunks of the state that is being downloaded, if it has stateRoot (REQ-CHUNKS-2).
func (f *Fetcher) FindDownload(stateRoot types.Root) *state.Chunks {
	if current := f.download.Load(); current != nil && current.stateRoot == stateRoot {
		return current.chunks
	}
	return nil
}

// shouldJump implements SYNC-JUMP-1.
func (f *Fetcher) shouldJump(task *Task) bool {
	waiting := f.chain.GetView().Waiting
	if waiting == nil || f.machine.GetState() != Syncing {
		return false
	}
	view, epochStart := f.chain.GetView(), f.chain.Rules.Config.EpochStart(waiting.Proof.Data.Source.Slot)
	headSlot := view.Head.Header.Slot
	return epochStart > headSlot+maxReplaySlots || epochStart > headSlot && headSlot == 0 || epochStart > view.Horizon && task.IsHistoryUnavailable
}

// jump implements SYNC-JUMP-2 and reports whether the node has jumped.
func (f *Fetcher) jump(ctx context.Context, task *Task) bool {
	defer f.download.Store(nil)
	horizon := f.chain.GetView().Horizon
	for _, peer := range f.machine.ListPeers(func(status *wire.Status) bool { return status.FinalizedHorizon > horizon }) {
		err := f.jumpToAnchorOf(ctx, peer, task)
		if err == nil {
			return true
		}
		f.chain.Logger.Info("cannot jump to a peer's checkpoint", "peer", types.FormatHex(peer[:]), "error", err)
	}
	return false
}

func (f *Fetcher) jumpToAnchorOf(ctx context.Context, peer types.EdKey, task *Task) error {
	anchor, err := requestOne[types.CheckpointAnchor](ctx, f, peer, wire.RequestAnchor, nil)
	if err == nil {
		err = f.fetchHandoffs(ctx, peer, anchor.Record.SetNumber)
	}
	if err != nil {
		return err
	}
	if err := f.chain.Sets.VerifyRecord(&anchor.Record); err != nil {
		return f.reject(peer, err)
	}
	header, chunks, err := proof.VerifyAnchor(&f.chain.Rules.Config, anchor)
	if err != nil {
		return f.reject(peer, err)
	}
	// A node on a branch that no peer can bridge jumps even if its own head is later.
	view := f.chain.GetView()
	if header.Slot <= view.Finalized.Header.Slot || header.Slot <= view.Head.Header.Slot && !task.IsHistoryUnavailable {
		return fmt.Errorf("anchor slot=%d, expected above the head's %d", header.Slot, view.Head.Header.Slot)
	}
	block, err := f.fetchAnchorBlock(ctx, peer, header.Root())
	if err != nil {
		return err
	}
	chunks.Reuse(view.HeadState)
	f.download.Store(&download{header.StateRoot, chunks})
	if err := f.downloadChunks(ctx, header, chunks); err != nil {
		return err
	}
	anchorState := chunks.BuildState()
	if err := proof.VerifyAnchorBlock(f.chain.Rules, block, header.Root(), anchorState); err != nil {
		return f.reject(peer, err)
	}
	return adoptCheckpoint(f.chain, &anchor.Record, block, anchorState)
}

func adoptCheckpoint(c *chain.Chain, record *types.FinalizedRecord, block *types.Block, anchorState *state.State) error {
	if err := c.Jump(record, block, anchorState); err != nil {
		return err
	}
	c.Logger.Info("jumped to a verified checkpoint", "slot", block.Header.Slot, "root", block.Root, "state_root", block.Header.StateRoot)
	return nil
}

func (f *Fetcher) fetchAnchorBlock(ctx context.Context, peer types.EdKey, root types.Root) (block *types.Block, err error) {
	err = f.requestBlocks(ctx, peer, wire.RequestAncestors, &wire.AncestorsRequest{Root: root, Count: 1}, 1, func(received *types.Block) error {
		block = received
		if block.Root != root {
			return rule.Reject(rule.NewError("CHECKPOINT-4", rule.CodeWrongAnchorBlock, "block has root=%s, expected %s", block.Root, root))
		}
		return nil
	})
	if err == nil && block == nil {
		err = wire.ErrUnavailable
	}
	return block, err
}

// downloadChunks fetches the missing chunks in passes. A peer that fails takes no part in later passes.
func (f *Fetcher) downloadChunks(ctx context.Context, header *types.BlockHeader, chunks *state.Chunks) error {
	for _, index := range chunks.ListMissing() {
		if data := f.chain.Store.ReadSavedChunk(chunks.GetChunkRoot(index)); data != nil {
			_ = chunks.Add(index, data) // A damaged chunk stays missing.
		}
	}
	var failedPeers sync.Map
	for missing := chunks.ListMissing(); len(missing) > 0; missing = chunks.ListMissing() {
		peers := slices.DeleteFunc(f.machine.ListPeers(func(status *wire.Status) bool { return status.FinalizedHorizon >= header.Slot }), func(peer types.EdKey) bool {
			_, hasFailed := failedPeers.Load(peer)
			return hasFailed
		})
		if len(peers) == 0 {
			return fmt.Errorf("no peer serves %d of the %d chunks of state %s", len(missing), chunks.Count(), header.StateRoot)
		}
		peers = peers[:min(len(peers), maxChunkPeers)]
		requestsPerPeer := min(maxChunkRequests/len(peers), maxChunkRequestsPerPeer)
		requestLength := min(max(len(missing)/(len(peers)*requestsPerPeer), 1), wire.MaxChunksPerRequest)
		requests := make(chan []int, len(missing))
		for indices := range slices.Chunk(missing, requestLength) {
			requests <- indices
		}
		close(requests)
		var workers []func()
		for _, peer := range slices.Repeat(peers, requestsPerPeer) {
			workers = append(workers, func() {
				for indices := range requests {
					if f.fetchChunks(ctx, peer, header.StateRoot, chunks, indices) != nil {
						failedPeers.Store(peer, true)
						return
					}
				}
			})
		}
		f.network.RunParallel(workers)
	}
	return nil
}

func (f *Fetcher) fetchChunks(ctx context.Context, peer types.EdKey, stateRoot types.Root, chunks *state.Chunks, indices []int) error {
	request := &wire.ChunksRequest{StateRoot: stateRoot}
	for _, index := range indices {
		request.Indices = append(request.Indices, uint64(index))
	}
	f.setProgress(PhaseState, uint64(chunks.Count()-len(chunks.ListMissing())), uint64(chunks.Count()))
	err := f.request(ctx, peer, wire.RequestChunks, request, len(indices), func(data []byte) error {
		if err := chunks.Add(indices[0], data); err != nil {
			return rule.Reject(err)
		}
		f.chain.Store.SaveChunk(chunks.GetChunkRoot(indices[0]), data)
		indices = indices[1:]
		return nil
	})
	if err == nil && len(indices) > 0 {
		return wire.ErrUnavailable
	}
	return err
}

// VerifyBundle verifies an encoded CheckpointBundle, and stores its handoffs.
func VerifyBundle(c *chain.Chain, encoding []byte) (*types.FinalizedRecord, *types.Block, *state.State, error) {
	bundle, err := ssz.Decode[types.CheckpointBundle](encoding)
	if err == nil && bundle.Version != 1 {
		err = rule.NewError("SYNC-BUNDLE-1", rule.CodeMalformed, "version=%d, expected 1", bundle.Version)
	}
	if err == nil {
		err = c.Sets.AddHandoffs(0, &bundle.Handoffs)
	}
	if err == nil {
		err = c.Sets.VerifyRecord(&bundle.Anchor.Record)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	block, anchorState, err := proof.VerifyBundle(c.Rules, bundle)
	return new(bundle.Anchor.Record), block, anchorState, err
}

// ApplyBundle implements SYNC-BUNDLE-1.
func ApplyBundle(c *chain.Chain, encoding []byte) error {
	record, block, anchorState, err := VerifyBundle(c, encoding)
	if err != nil || block.Header.Slot <= c.GetView().Head.Header.Slot {
		return err
	}
	return adoptCheckpoint(c, record, block, anchorState)
}
