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

// download is the state of an anchor that is being fetched.
type download struct {
	stateRoot types.Root
	manifest  *types.StateManifest
	data      []byte
	isStored  []atomic.Bool
	doneCount atomic.Uint64
}

// GetDownloadManifest returns the manifest of the state being downloaded if it has stateRoot, else nil.
func (s *Syncer) GetDownloadManifest(stateRoot types.Root) *types.StateManifest {
	if current := s.download.Load(); current != nil && current.stateRoot == stateRoot {
		return current.manifest
	}
	return nil
}

// fetchChunks returns the anchor's concatenated chunks, or nil if the peers cannot supply them all, and then
// possibly a verified laterAnchor from one that lacks them.
// It takes on peers as they connect, because a new node starts with only its boot nodes, which all
// other new nodes ask too. A peer whose request fails is not asked again for this anchor.
func (s *Syncer) fetchChunks(ctx context.Context, anchor *types.CheckpointAnchor) (data []byte, laterAnchor *types.CheckpointAnchor) {
	manifest := &anchor.Manifest
	current := &download{stateRoot: anchor.GetAnchorHeader().StateRoot, manifest: manifest, data: make([]byte, manifest.GetDataSize()),
		isStored: make([]atomic.Bool, manifest.GetChunkCount())}
	s.download.Store(current)
	s.setProgress("state", 0, uint64(manifest.GetChunkCount()))
	var missing []uint64
	for index := range manifest.GetChunkCount() {
		if chunk := s.store.GetDownloadedChunk(manifest, index); chunk != nil {
			current.isStored[index].Store(true)
			s.storeChunk(current, index, chunk)
		} else {
			missing = append(missing, uint64(index))
		}
	}
	scheduler := chunkScheduler{
		Syncer: s, current: current, anchor: anchor.GetAnchorHeader().Position, missing: missing, hasFailed: map[types.EdKey]bool{},
		results: make(chan *chunkRequest),
	}
	laterAnchor = scheduler.runRequests(ctx)
	if !current.isComplete() {
		return nil, laterAnchor
	}
	return current.data, nil
}

func (d *download) isComplete() bool { return d.doneCount.Load() == uint64(len(d.isStored)) }

// selectMissing returns those of indices that are not stored.
func (d *download) selectMissing(indices []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(indices), func(index uint64) bool { return d.isStored[index].Load() })
}

// fetchChunkBatch stores the chunks of one response as they arrive.
func (s *Syncer) fetchChunkBatch(current *download, request *chunkRequest) error {
	indices := request.indices
	err := request.sendRequest(request.ctx, wire.RequestChunks, &wire.ChunksRequest{StateRoot: current.stateRoot, Indices: indices}, func(chunk []byte) error {
		if len(indices) == 0 {
			return types.Reject("REQ-CHUNKS-1", types.CodeWrongChunk, "the response has more chunks than the request")
		}
		index := int(indices[0])
		if err := proof.VerifyChunk(current.manifest, index, chunk); err != nil {
			return err
		}
		if !current.isStored[index].Swap(true) {
			s.node.ExitOnError(s.store.PutDownloadedChunk(current.manifest, index, chunk))
			s.storeChunk(current, index, chunk)
			request.hasStoredChunk = true
		}
		indices = indices[1:]
		return nil
	})
	if err == nil && len(indices) > 0 {
		err = errors.New("the response ended before its last chunk")
	}
	return err
}

func (s *Syncer) storeChunk(current *download, index int, chunk []byte) {
	copy(current.data[current.manifest.GetChunk(index).Offset:], chunk)
	s.setProgress("state", current.doneCount.Add(1), uint64(current.manifest.GetChunkCount()))
}
