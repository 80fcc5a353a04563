package syncer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxDownloadPeers = 8
	requestsPerPeer  = 2
	chunksPerRequest = 4
)

// download is the state of an anchor that is being fetched.
type download struct {
	stateRoot types.Root
	manifest  *types.StateManifest
	data      []byte
	isDone    []bool // Each element is written by the one worker that has that index.
	doneCount atomic.Uint64
}

// GetDownloadManifest returns the manifest of the state being downloaded if it has stateRoot, else nil.
func (s *Syncer) GetDownloadManifest(stateRoot types.Root) *types.StateManifest {
	if current := s.download.Load(); current != nil && current.stateRoot == stateRoot {
		return current.manifest
	}
	return nil
}

// jump implements SYNC-JUMP-2 with the first anchor that a peer serves and that can be completed.
func (s *Syncer) jump(ctx context.Context, statuses []wire.PeerStatus) {
	defer s.download.Store(nil)
	for index := range statuses {
		key, headSlot := statuses[index].Key, s.node.GetView().GetHead().Header.Slot
		if statuses[index].FinalizedBoundary <= headSlot {
			continue
		}
		anchor, err := s.fetchAnchor(ctx, key)
		if s.handleFailure(key, err); err != nil || anchor.GetAnchorHeader().Slot <= headSlot {
			continue
		}
		s.logger.Info("joining from a checkpoint", "slot", anchor.GetAnchorHeader().Slot, "chunks", anchor.Manifest.GetChunkCount())
		if block := s.fetchAnchorBlock(ctx, anchor); block != nil {
			if data := s.fetchChunks(ctx, anchor); data != nil {
				s.adoptAnchor(anchor, block, data)
				return
			}
		}
	}
}

func (s *Syncer) adoptAnchor(anchor *types.CheckpointAnchor, block *types.SignedBlock, data []byte) {
	_ = s.node.UpdateChain(func(tree *chain.Chain) error {
		hasJumped, err := tree.Jump(&anchor.Record, block, state.NewFromChunks(&anchor.Manifest, data))
		if hasJumped {
			s.importCount++
		}
		return err
	})
	s.node.CheckFatal(s.store.DeleteDownloadedChunks())
}

func (s *Syncer) fetchAnchor(ctx context.Context, key types.EdKey) (*types.CheckpointAnchor, error) {
	anchor, err := requestOne[types.CheckpointAnchor](ctx, s.peers, key, wire.RequestAnchor, nil)
	if err != nil {
		return nil, err
	}
	if err := s.fetchHandoffs(ctx, key, anchor.Record.SetNumber); err != nil {
		return nil, err
	}
	sets := inspect(s, (*chain.Chain).GetSetHistory)
	return anchor, sets.VerifyAnchor(anchor)
}

// listServers returns the usable peers that may have the anchor.
func (s *Syncer) listServers(anchor *types.CheckpointAnchor) []wire.PeerStatus {
	statuses := s.listUsable()
	slot := anchor.GetAnchorHeader().Slot
	// Peers that are joining too come last, because they have only some chunks.
	return slices.Concat(slices.DeleteFunc(slices.Clone(statuses), func(status wire.PeerStatus) bool { return status.Head.Slot < slot }),
		slices.DeleteFunc(statuses, func(status wire.PeerStatus) bool { return status.Head.Slot >= slot }))
}

func (s *Syncer) fetchAnchorBlock(ctx context.Context, anchor *types.CheckpointAnchor) *types.SignedBlock {
	request := &wire.AncestorsRequest{Root: anchor.GetAnchorHeader().ComputeRoot(), Count: 1}
	for _, status := range s.listServers(anchor) {
		block, err := requestOne[types.SignedBlock](ctx, s.peers, status.Key, wire.RequestAncestors, request)
		if err == nil {
			err = proof.VerifyAnchorBlock(s.verifier, anchor, block)
		}
		if s.handleFailure(status.Key, err); err == nil {
			return block
		}
	}
	return nil
}

// fetchChunks returns the anchor's concatenated chunks, or nil if the peers cannot supply them all.
// A peer whose request fails is not asked again for this anchor.
func (s *Syncer) fetchChunks(ctx context.Context, anchor *types.CheckpointAnchor) []byte {
	manifest := &anchor.Manifest
	current := &download{stateRoot: anchor.GetAnchorHeader().StateRoot, manifest: manifest, data: make([]byte, manifest.GetDataSize()), isDone: make([]bool, manifest.GetChunkCount())}
	s.download.Store(current)
	s.setProgress("state", 0, uint64(len(current.isDone)))
	for index := range current.isDone {
		if chunk := s.store.GetDownloadedChunk(manifest, index); chunk != nil {
			s.storeChunk(current, index, chunk)
		}
	}
	var hasFailed sync.Map
	for ctx.Err() == nil {
		var missing []uint64
		for index, isDone := range current.isDone {
			if !isDone {
				missing = append(missing, uint64(index))
			}
		}
		if len(missing) == 0 {
			return current.data
		}
		servers := slices.DeleteFunc(s.listServers(anchor), func(status wire.PeerStatus) bool { _, found := hasFailed.Load(status.Key); return found })
		if len(servers) == 0 {
			break
		}
		batches := make(chan []uint64, len(missing))
		for batch := range slices.Chunk(missing, chunksPerRequest) {
			batches <- batch
		}
		close(batches)
		var group sync.WaitGroup
		for _, status := range slices.Repeat(servers[:min(len(servers), maxDownloadPeers)], requestsPerPeer) {
			first := <-batches // Taken here, so that the best peers get the first batches.
			group.Go(func() {
				for batch := first; batch != nil; batch = <-batches {
					if err := s.fetchChunkBatch(ctx, status.Key, current, batch); err != nil {
						hasFailed.Store(status.Key, true)
						s.handleFailure(status.Key, err)
						return
					}
				}
			})
		}
		group.Wait()
	}
	return nil
}

func (s *Syncer) fetchChunkBatch(ctx context.Context, key types.EdKey, current *download, indices []uint64) error {
	err := s.peers.Request(ctx, key, wire.RequestChunks, &wire.ChunksRequest{StateRoot: current.stateRoot, Indices: indices}, func(chunk []byte) error {
		if len(indices) == 0 {
			return types.Reject("REQ-CHUNKS-1", "wrong_chunk", "the response has more chunks than the request")
		}
		index := int(indices[0])
		if err := proof.VerifyChunk(current.manifest, index, chunk); err != nil {
			return err
		}
		s.node.CheckFatal(s.store.PutDownloadedChunk(current.manifest, index, chunk))
		s.storeChunk(current, index, chunk)
		indices = indices[1:]
		return nil
	})
	if err == nil && len(indices) > 0 {
		return errors.New("the response ended before its last chunk")
	}
	return err
}

func (s *Syncer) storeChunk(current *download, index int, chunk []byte) {
	start, _ := current.manifest.GetChunkRange(index)
	copy(current.data[start:], chunk)
	current.isDone[index] = true
	s.setProgress("state", current.doneCount.Add(1), uint64(len(current.isDone)))
}
