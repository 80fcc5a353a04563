package syncer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const maxChunksPerRequest = 16

// download gets a checkpoint's chunks and its block from several peers at once. The block counts as the item after the last chunk.
type download struct {
	*Syncer
	target     *checkpointSync
	chunkCount int
	// finished is notified when a request ends.
	finished  limits.Signal
	requests  []*itemRequest
	hasFailed map[types.EdKey]bool
	// isAskedForAnchor has the members that were asked whether target is outdated.
	isAskedForAnchor map[uint64]bool
	isOutdated       atomic.Bool

	storeMutex sync.Mutex
	isStored   []atomic.Bool
	block      atomic.Pointer[types.Block]
}

type itemRequest struct {
	*fetch
	indices []uint64
}

// downloadCheckpoint stores all chunks and returns the anchor block. It gives up when every peer has failed once,
// or when only slow ones serve a checkpoint that correct peers have deleted.
func (s *Syncer) downloadCheckpoint(ctx context.Context, target *checkpointSync) (*types.Block, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunkCount := state.CountManifestChunks(target.GetManifest())
	d := &download{Syncer: s, target: target, chunkCount: chunkCount, finished: limits.NewSignal(),
		hasFailed: map[types.EdKey]bool{}, isAskedForAnchor: map[uint64]bool{}, isStored: make([]atomic.Bool, chunkCount+1)}
	for index := range chunkCount {
		_, err := target.AppendChunk(nil, index)
		d.isStored[index].Store(err == nil)
	}
	for ctx.Err() == nil {
		d.removeEndedRequests()
		unassigned, missingCount, activeCount := d.listUnassigned()
		s.setProgress("state", uint64(len(d.isStored)-missingCount), uint64(len(d.isStored)))
		if missingCount == 0 {
			return d.block.Load(), nil
		}
		if len(unassigned) > 0 && activeCount < s.ChunkRequestCount && d.startRequest(ctx, unassigned) {
			continue
		}
		if len(d.requests) == 0 || activeCount == 0 && d.isOutdated.Load() {
			return nil, fmt.Errorf("no peer serves %d of the checkpoint's %d items", missingCount, len(d.isStored))
		}
		if activeCount == 0 {
			d.checkForLaterAnchor(ctx)
		}
		s.Clock.Wait(d.finished, s.getSlowTimeout()/4)
	}
	return nil, ctx.Err()
}

func (d *download) removeEndedRequests() {
	d.requests = slices.DeleteFunc(d.requests, func(request *itemRequest) bool {
		isDone := request.isDone.Load()
		if isDone && slices.ContainsFunc(request.indices, func(index uint64) bool { return !d.isStored[index].Load() }) {
			d.hasFailed[request.peer.Key] = true
		}
		return isDone
	})
}

// listUnassigned returns the missing items that no request is delivering. A slow request stays open, but does not count.
// Its items are repeated only after all others have been requested, or slow servers would all send the same ones.
func (d *download) listUnassigned() (unassigned []uint64, missingCount, activeCount int) {
	isAssigned, isRequested := map[uint64]bool{}, map[uint64]bool{}
	for _, request := range d.requests {
		for _, index := range request.indices {
			isRequested[index] = true
		}
		if request.isDone.Load() || request.getTimeUntilSlow() > 0 {
			activeCount++
			for _, index := range request.indices {
				isAssigned[index] = true
			}
		}
	}
	for index := range uint64(len(d.isStored)) {
		if d.isStored[index].Load() {
			continue
		}
		missingCount++
		if !isAssigned[index] {
			unassigned = append(unassigned, index)
		}
	}
	if unrequested := slices.DeleteFunc(slices.Clone(unassigned), func(index uint64) bool { return isRequested[index] }); len(unrequested) > 0 {
		unassigned = unrequested
	}
	return unassigned, missingCount, activeCount
}

// selectPeer returns a peer of the member with the fewest open requests, or nil.
func (d *download) selectPeer() *wire.PeerStatus {
	openCounts, isSlow := map[uint64]int{}, map[uint64]bool{}
	for _, request := range d.requests {
		openCounts[request.peer.Member]++
		isSlow[request.peer.Member] = isSlow[request.peer.Member] || request.getTimeUntilSlow() == 0
	}
	peers := slices.DeleteFunc(d.listPeers(), func(peer wire.PeerStatus) bool { return d.hasFailed[peer.Key] || isSlow[peer.Member] })
	if len(peers) == 0 {
		return nil
	}
	// A peer that has finalized the anchor is preferred to one that may be joining itself.
	getCost := func(peer wire.PeerStatus) int {
		if peer.FinalizedHorizon.IsBefore(d.target.anchor.GetAnchorHeader().Position) {
			return openCounts[peer.Member] + d.ChunkRequestCount
		}
		return openCounts[peer.Member]
	}
	return new(slices.MinFunc(peers, func(left, right wire.PeerStatus) int { return getCost(left) - getCost(right) }))
}

// startRequest asks for the first unassigned items, and reports whether there was a peer to ask.
func (d *download) startRequest(ctx context.Context, unassigned []uint64) bool {
	peer := d.selectPeer()
	if peer == nil {
		return false
	}
	request, fetchItems := &itemRequest{d.newFetch(ctx, *peer), unassigned[len(unassigned)-1:]}, d.fetchBlock
	if request.indices[0] != uint64(d.chunkCount) {
		request.indices, fetchItems = unassigned[:min(len(unassigned), maxChunksPerRequest, d.chunkCount/(2*d.ChunkRequestCount)+1)], d.fetchChunks
	}
	d.runRequest(request, fetchItems)
	return true
}

// checkForLaterAnchor asks a peer that lacks the checkpoint for its own. A server keeps two (REQ-CHUNKS-2),
// so a member that offers an older one would be its only source, and could make the download as slow as it likes.
func (d *download) checkForLaterAnchor(ctx context.Context) {
	isLater := func(source types.Position) bool {
		return d.Chain.Network.GetEpoch(source.GetSlot()) >= d.Chain.Network.GetEpoch(d.target.anchor.Record.Proof.Data.Source.Position.GetSlot())+2
	}
	for _, slow := range d.requests {
		d.reputation.markMember(slow.peer.Member, markSlow)
	}
	for _, peer := range d.listPeers() {
		if d.hasFailed[peer.Key] && !d.isAskedForAnchor[peer.Member] && isLater(peer.FinalizedHorizon) {
			d.isAskedForAnchor[peer.Member] = true
			d.runRequest(&itemRequest{fetch: d.newFetch(ctx, peer)}, func(request *itemRequest) {
				if anchor, err := request.fetchAnchor(); err == nil && isLater(anchor.Record.Proof.Data.Source.Position) {
					d.isOutdated.Store(true)
				}
			})
			return
		}
	}
}

func (d *download) runRequest(request *itemRequest, fetchItems func(*itemRequest)) {
	d.requests = append(d.requests, request)
	d.Host.StartJob(func() {
		fetchItems(request)
		request.isDone.Store(true)
		d.finished.Notify()
	})
}

func (d *download) fetchBlock(request *itemRequest) {
	anchor := d.target.anchor
	_ = request.sendRequest(request.ctx, wire.RequestAncestors,
		&types.AncestorsRequest{Root: types.ComputeRoot(anchor.GetAnchorHeader()), Count: 1}, func(payload []byte) error {
			block, err := types.DecodeBlock(payload)
			if err == nil {
				err = proof.VerifyAnchorBlock(d.Chain.Processor.Verifier, anchor, block)
			}
			if err != nil {
				return wire.MarkInvalid(err)
			}
			d.block.Store(block)
			d.isStored[d.chunkCount].Store(true)
			return wire.ErrStop
		})
}

func (d *download) fetchChunks(request *itemRequest) {
	manifest, remaining := d.target.GetManifest(), request.indices
	message := &types.ChunksRequest{StateRoot: d.target.anchor.GetAnchorHeader().StateRoot, Indices: request.indices}
	_ = request.sendRequest(request.ctx, wire.RequestChunks, message, func(chunk []byte) error {
		if len(remaining) == 0 {
			return fmt.Errorf("%w: more than the %d chunks that were asked for", wire.ErrInvalid, len(request.indices))
		}
		index := int(remaining[0])
		if err := state.VerifyChunk(manifest, index, chunk); err != nil {
			return wire.MarkInvalid(err)
		}
		d.storeChunk(index, chunk)
		remaining = remaining[1:]
		return nil
	})
}

// storeChunk writes a chunk once, also if a slow request delivers it while the checkpoint sync reads it.
func (d *download) storeChunk(index int, chunk []byte) {
	d.storeMutex.Lock()
	defer d.storeMutex.Unlock()
	if !d.isStored[index].Load() {
		d.Chunks.WriteChunk(state.GetChunkRoot(d.target.GetManifest(), index), chunk)
		d.isStored[index].Store(true)
	}
}
