package syncer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// One peer has up to 2 MiB in flight, twice what fills 100 Mbit/s at a round trip of 80 ms.
const (
	chunksPerRequest        = 2
	maxChunkRequestsPerPeer = 4
	maxChunkRequests        = 12
)

// download is the state of an anchor that is being fetched.
type download struct {
	stateRoot types.Root
	manifest  *types.StateManifest
	data      []byte
	doneCount atomic.Uint64
}

// GetDownloadManifest returns the manifest of the state being downloaded if it has stateRoot, else nil.
func (s *Syncer) GetDownloadManifest(stateRoot types.Root) *types.StateManifest {
	if current := s.download.Load(); current != nil && current.stateRoot == stateRoot {
		return current.manifest
	}
	return nil
}

// fetchChunks returns the anchor's concatenated chunks, or nil if the peers cannot supply them all.
// It takes on peers as they connect, because a new node starts with only its boot nodes, which all
// other new nodes ask too. A peer whose request fails is not asked again for this anchor.
func (s *Syncer) fetchChunks(ctx context.Context, anchor *types.CheckpointAnchor) []byte {
	manifest := &anchor.Manifest
	current := &download{stateRoot: anchor.GetAnchorHeader().StateRoot, manifest: manifest, data: make([]byte, manifest.GetDataSize())}
	s.download.Store(current)
	s.setProgress("state", 0, uint64(manifest.GetChunkCount()))
	var missing []uint64
	for index := range manifest.GetChunkCount() {
		if chunk := s.store.GetDownloadedChunk(manifest, index); chunk != nil {
			s.storeChunk(current, index, chunk)
		} else {
			missing = append(missing, uint64(index))
		}
	}
	results, openCount := make(chan chunkResult), 0
	selector := serverSelector{anchor.GetAnchorHeader().Position, map[types.EdKey]int{}, map[types.EdKey]bool{}}
	for {
		for len(missing) > 0 && openCount < maxChunkRequests && ctx.Err() == nil {
			server := selector.selectServer(slices.DeleteFunc(s.listUsable(), func(status wire.PeerStatus) bool { return !s.reputation.mayFetch(&status) }))
			if server == nil {
				break
			}
			batch := missing[:min(len(missing), chunksPerRequest)]
			missing = missing[len(batch):]
			openCount++
			selector.openCounts[server.Key]++
			go func() { results <- s.fetchChunkBatch(ctx, server, current, batch) }()
		}
		if openCount == 0 {
			break
		}
		select {
		case <-s.wake: // A peer may have become live.
		case result := <-results:
			openCount--
			selector.openCounts[result.server.Key]--
			missing = append(missing, result.missing...)
			if result.err != nil {
				selector.hasFailed[result.server.Key] = true
				s.handleFailure(result.server, result.err)
			}
		}
	}
	if len(missing) > 0 {
		return nil
	}
	return current.data
}

// serverSelector spreads the requests of one download over the peers.
type serverSelector struct {
	anchor     types.Position
	openCounts map[types.EdKey]int
	hasFailed  map[types.EdKey]bool
}

// selectServer returns the peer with the fewest open requests, if it may take another. Peers that are
// joining too have only some chunks, so they are asked only if no other is left.
func (s *serverSelector) selectServer(statuses []wire.PeerStatus) *wire.PeerStatus {
	statuses = slices.DeleteFunc(statuses, func(status wire.PeerStatus) bool { return s.hasFailed[status.Key] })
	candidates, joining := partitionByHead(statuses, s.anchor)
	if len(candidates) == 0 {
		candidates = joining
	}
	if len(candidates) == 0 {
		return nil
	}
	best := slices.MinFunc(candidates, func(a, b wire.PeerStatus) int { return s.openCounts[a.Key] - s.openCounts[b.Key] })
	if s.openCounts[best.Key] == maxChunkRequestsPerPeer {
		return nil
	}
	return &best
}

// chunkResult is the outcome of one request. missing has the indices that it did not deliver.
type chunkResult struct {
	server  *wire.PeerStatus
	missing []uint64
	err     error
}

func (s *Syncer) fetchChunkBatch(ctx context.Context, server *wire.PeerStatus, current *download, indices []uint64) chunkResult {
	err := s.peers.Request(ctx, server.Key, wire.RequestChunks, &wire.ChunksRequest{StateRoot: current.stateRoot, Indices: indices}, func(chunk []byte) error {
		if len(indices) == 0 {
			return types.Reject("REQ-CHUNKS-1", types.CodeWrongChunk, "the response has more chunks than the request")
		}
		index := int(indices[0])
		if err := proof.VerifyChunk(current.manifest, index, chunk); err != nil {
			return err
		}
		s.node.ExitOnError(s.store.PutDownloadedChunk(current.manifest, index, chunk))
		s.storeChunk(current, index, chunk)
		indices = indices[1:]
		return nil
	})
	if err == nil && len(indices) > 0 {
		err = errors.New("the response ended before its last chunk")
	}
	return chunkResult{server, indices, err}
}

func (s *Syncer) storeChunk(current *download, index int, chunk []byte) {
	copy(current.data[current.manifest.GetChunk(index).Offset:], chunk)
	s.setProgress("state", current.doneCount.Add(1), uint64(current.manifest.GetChunkCount()))
}
