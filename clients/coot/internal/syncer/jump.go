package syncer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const maxChunksPerRequest = 16

// jump is a verified anchor whose chunks are being downloaded. It is a state.Source of those that have arrived.
type jump struct {
	anchor *types.CheckpointAnchor
	chunks ChunkStore
	// isTrusted skips the check of each chunk, for a reader that checks the state root.
	isTrusted bool
}

func (j *jump) GetManifest() *types.StateManifest { return &j.anchor.Manifest }

func (j *jump) AppendChunk(output []byte, index int) ([]byte, error) {
	chunk := j.chunks.ReadChunk(state.GetChunkRoot(j.GetManifest(), index))
	if _, length := state.GetChunkExtent(j.GetManifest(), index); j.isTrusted && len(chunk) == length {
		return append(output, chunk...), nil
	}
	return append(output, chunk...), state.VerifyChunk(j.GetManifest(), index, chunk)
}

// OpenJump returns the chunks of the running jump if it is to that state, and otherwise nil (REQ-CHUNKS-2).
func (s *Syncer) OpenJump(stateRoot types.Root) state.Source {
	defer s.lock()()
	if s.jump == nil || s.jump.anchor.GetAnchorHeader().StateRoot != stateRoot {
		return nil
	}
	return s.jump
}

func (s *Syncer) setJump(current *jump) {
	defer s.lock()()
	s.jump = current
}

// jumpToCheckpoint implements SYNC-JUMP-2 with the first peer that serves a useful anchor, and reports success.
func (s *Syncer) jumpToCheckpoint(ctx context.Context) bool {
	for _, peer := range s.listPeers() {
		headSlot := s.Chain.GetView().Head.Header.Slot
		if s.Chain.Network.GetEpochStart(peer.FinalizedBoundary) <= headSlot {
			continue
		}
		var anchor *types.CheckpointAnchor
		err := requestOne(ctx, s, peer.Key, wire.RequestAnchor, nil, func(received *types.CheckpointAnchor) error {
			anchor = received
			return s.verifyWithSet(ctx, peer.Key, &anchor.Record, func() error { return s.Chain.GetView().Sets.VerifyAnchor(s.Chain.Processor.Verifier, anchor) })
		})
		if err == nil && anchor.GetAnchorHeader().Slot > headSlot && s.jumpToAnchor(ctx, anchor, peer) {
			return true
		}
	}
	return false
}

func (s *Syncer) jumpToAnchor(ctx context.Context, anchor *types.CheckpointAnchor, server wire.PeerStatus) bool {
	s.Logger.Info("jumping to a checkpoint", "slot", anchor.GetAnchorHeader().Slot, "peer", server.Key)
	block := s.fetchAnchorBlock(ctx, anchor, server)
	if block == nil {
		return false
	}
	current := &jump{anchor: anchor, chunks: s.Chunks}
	s.setJump(current)
	defer s.setJump(nil)
	if !s.fetchChunks(ctx, current) || s.Chain.Failures.GetDivergence() != nil {
		return false
	}
	if err := s.Chain.Jump(anchor, block, &jump{anchor, s.Chunks, true}); err != nil {
		s.Logger.Warn("the jump failed", "error", err)
		return false
	}
	s.Chunks.DeleteChunks()
	s.fetches.importCount++
	return true
}

func (s *Syncer) fetchAnchorBlock(ctx context.Context, anchor *types.CheckpointAnchor, server wire.PeerStatus) (block *types.Block) {
	request := &types.AncestorsRequest{Root: types.ComputeRoot(anchor.GetAnchorHeader()), Count: 1}
	for _, peer := range slices.Insert(s.listPeers(), 0, server) {
		err := requestOne(ctx, s, peer.Key, wire.RequestAncestors, request, func(signed *types.SignedBlock) error {
			block = types.NewBlock(signed, nil)
			return wire.MarkInvalid(proof.VerifyAnchorBlock(s.Chain.Processor.Verifier, anchor, block))
		})
		if err == nil {
			return block
		}
	}
	return nil
}

// chunkDownload hands out the missing chunks of a jump to parallel requests.
type chunkDownload struct {
	*Syncer
	jump                  *jump
	chunkCount, batchSize int

	downloadMutex sync.Mutex
	missing       []uint64
	storedCount   int
	openRequests  map[types.EdKey]int
	hasFailed     map[types.EdKey]bool
}

// fetchChunks reports whether all chunks are stored. It gives up when every peer has failed once.
func (s *Syncer) fetchChunks(ctx context.Context, current *jump) bool {
	download := &chunkDownload{
		Syncer: s, jump: current, chunkCount: state.CountManifestChunks(current.GetManifest()),
		openRequests: map[types.EdKey]int{}, hasFailed: map[types.EdKey]bool{},
	}
	for index := range download.chunkCount {
		if _, err := current.AppendChunk(nil, index); err != nil {
			download.missing = append(download.missing, uint64(index))
		}
	}
	download.storedCount = download.chunkCount - len(download.missing)
	download.batchSize = min(maxChunksPerRequest, len(download.missing)/(2*s.ChunkRequestCount)+1)
	s.setProgress("state", uint64(download.storedCount), uint64(download.chunkCount))
	work := func() {
		for peer, indices := download.takeBatch(); indices != nil; peer, indices = download.takeBatch() {
			download.fetchBatch(ctx, peer, indices)
		}
	}
	var workers sync.WaitGroup
	for range s.ChunkRequestCount - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
	return download.storedCount == download.chunkCount
}

// takeBatch assigns missing chunks to the peer with the fewest open requests, and returns nil if there is no work or no peer.
func (d *chunkDownload) takeBatch() (chosen types.EdKey, indices []uint64) {
	peers := d.listPeers()
	d.downloadMutex.Lock()
	defer d.downloadMutex.Unlock()
	peers = slices.DeleteFunc(peers, func(peer wire.PeerStatus) bool { return d.hasFailed[peer.Key] })
	if len(peers) == 0 || len(d.missing) == 0 {
		return chosen, nil
	}
	// A peer that has finalized the anchor is preferred to one that may be joining itself.
	getCost := func(peer wire.PeerStatus) int {
		if peer.FinalizedBoundary < d.jump.anchor.GetAnchorHeader().Slot {
			return d.openRequests[peer.Key] + d.ChunkRequestCount
		}
		return d.openRequests[peer.Key]
	}
	chosen = slices.MinFunc(peers, func(left, right wire.PeerStatus) int { return getCost(left) - getCost(right) }).Key
	d.openRequests[chosen]++
	count := min(d.batchSize, len(d.missing))
	indices, d.missing = slices.Clone(d.missing[:count]), d.missing[count:]
	return chosen, indices
}

func (d *chunkDownload) fetchBatch(ctx context.Context, peer types.EdKey, indices []uint64) {
	manifest, remaining := d.jump.GetManifest(), indices
	request := &types.ChunksRequest{StateRoot: d.jump.anchor.GetAnchorHeader().StateRoot, Indices: indices}
	_ = d.request(ctx, peer, wire.RequestChunks, request, func(chunk []byte) error {
		if len(remaining) == 0 {
			return fmt.Errorf("%w: more than the %d chunks that were asked for", wire.ErrInvalid, len(indices))
		}
		if err := state.VerifyChunk(manifest, int(remaining[0]), chunk); err != nil {
			return wire.MarkInvalid(err)
		}
		d.Chunks.WriteChunk(state.GetChunkRoot(manifest, int(remaining[0])), chunk)
		remaining = remaining[1:]
		return nil
	})
	d.downloadMutex.Lock()
	defer d.downloadMutex.Unlock()
	d.openRequests[peer]--
	d.storedCount += len(indices) - len(remaining)
	d.missing, d.hasFailed[peer] = append(d.missing, remaining...), d.hasFailed[peer] || len(remaining) > 0
	d.setProgress("state", uint64(d.storedCount), uint64(d.chunkCount))
}
