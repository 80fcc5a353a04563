package syncer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxChunkPeers peers are asked in parallel, with maxChunkRequests requests in all. The requests
	// to one peer fill 100 Mbit/s at a round trip of 80 ms, even with one chunk in flight each.
	maxChunkPeers           = 8
	maxChunkRequests        = 16
	maxChunkRequestsPerPeer = 4
)

// chunkDownload fetches the missing chunks of one state.
type chunkDownload struct {
	*Fetcher
	header *types.BlockHeader
	chunks *state.Chunks
	// failedPeers take no part in later rounds.
	failedPeers sync.Map
	// savedRoots keeps two copies of a chunk from being written to one file at once.
	savedRoots sync.Map
}

// chunkRound divides the missing chunks among a few peers.
type chunkRound struct {
	*chunkDownload
	// stallTimer expires when no chunk has arrived for a frame timeout. A slow link makes each of the parallel requests slow, so they share it.
	stallTimer *time.Timer
	// idlePeers have a worker that has found no further request.
	idlePeers sync.Map
}

func (f *Fetcher) downloadChunks(ctx context.Context, header *types.BlockHeader, chunks *state.Chunks) error {
	for _, index := range chunks.ListMissing() {
		if data := f.chain.Store.ReadSavedChunk(chunks.GetChunkRoot(index)); data != nil {
			_ = chunks.Add(index, data) // A damaged chunk stays missing.
		}
	}
	d := &chunkDownload{Fetcher: f, header: header, chunks: chunks}
	for missing := chunks.ListMissing(); len(missing) > 0; missing = chunks.ListMissing() {
		peers := d.listServers()
		if len(peers) == 0 {
			return fmt.Errorf("no peer serves %d of the %d chunks of state %s", len(missing), chunks.Count(), header.StateRoot)
		}
		d.runRound(ctx, peers[:min(len(peers), maxChunkPeers)], missing)
	}
	return nil
}

func (d *chunkDownload) listServers() []Peer {
	return slices.DeleteFunc(d.listPeersWithFinalized(d.header), func(peer Peer) bool {
		_, hasFailed := d.failedPeers.Load(peer)
		return hasFailed
	})
}

func (d *chunkDownload) runRound(ctx context.Context, peers []Peer, missing []int) {
	round := &chunkRound{chunkDownload: d, stallTimer: time.NewTimer(d.machine.getFrameTimeout())}
	defer round.stallTimer.Stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requestsPerPeer := min(maxChunkRequests/len(peers), maxChunkRequestsPerPeer)
	requestLength := min(max(len(missing)/(len(peers)*requestsPerPeer), 1), wire.MaxChunksPerRequest)
	requests := make(chan []int, len(missing))
	for indices := range slices.Chunk(missing, requestLength) {
		requests <- indices
	}
	close(requests)
	var workers []func()
	var runningCount atomic.Int64
	for _, peer := range slices.Repeat(peers, requestsPerPeer) {
		runningCount.Add(1)
		workers = append(workers, func() {
			round.fetchQueued(&server{Fetcher: d.Fetcher, ctx: ctx, peer: peer}, requests)
			if runningCount.Add(-1) == 0 {
				cancel()
			}
		})
	}
	d.network.RunParallel(append(workers, func() {
		defer cancel()
		round.hedgeStalledRequests(ctx)
	}))
}

func (r *chunkRound) fetchQueued(source *server, requests <-chan []int) {
	for indices := range requests {
		if err := r.fetchChunks(source, indices); err != nil {
			r.failedPeers.Store(source.peer, true)
			return
		}
	}
	r.idlePeers.Store(source.peer, true)
}

// hedgeStalledRequests asks other members for the missing chunks whenever none arrives, until there is none or ctx ends (SYNC-FETCH-3).
func (r *chunkRound) hedgeStalledRequests(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
		case <-r.stallTimer.C:
		}
		missing := r.chunks.ListMissing()
		if ctx.Err() != nil || len(missing) == 0 {
			return
		}
		slices.Reverse(missing) // The workers start at the other end.
		request := hedgedRequest{Fetcher: r.Fetcher, listPeers: r.listHedgePeers, fetch: func(source *server) error {
			return r.fetchChunks(source, missing[:min(len(missing), wire.MaxChunksPerRequest)])
		}}
		if source, err := request.runRequests(ctx); err == nil {
			r.idlePeers.Store(source.peer, true)
		}
		r.stallTimer.Reset(r.machine.getFrameTimeout())
	}
}

func (r *chunkRound) fetchChunks(source *server, indices []int) error {
	request := &wire.ChunksRequest{StateRoot: r.header.StateRoot}
	for _, index := range indices {
		request.Indices = append(request.Indices, uint64(index))
	}
	reportProgress := func() {
		r.setProgress(PhaseState, uint64(r.chunks.Count()-len(r.chunks.ListMissing())), uint64(r.chunks.Count()))
	}
	reportProgress()
	err := source.sendRequest(wire.RequestChunks, request, len(indices), func(data []byte) error {
		if err := r.chunks.Add(indices[0], data); err != nil {
			return rule.Reject(err)
		}
		r.stallTimer.Reset(r.machine.getFrameTimeout())
		root := r.chunks.GetChunkRoot(indices[0])
		if _, isSaved := r.savedRoots.LoadOrStore(root, true); !isSaved {
			r.chain.Store.SaveChunk(root, data)
		}
		indices = indices[1:]
		reportProgress()
		return nil
	})
	if err == nil && len(indices) > 0 {
		return wire.ErrUnavailable
	}
	return err
}

// listHedgePeers returns the servers, the idle ones first.
func (r *chunkRound) listHedgePeers() []Peer {
	var idlePeers, otherPeers []Peer
	for _, peer := range r.listServers() {
		if _, isIdle := r.idlePeers.Load(peer); isIdle {
			idlePeers = append(idlePeers, peer)
		} else {
			otherPeers = append(otherPeers, peer)
		}
	}
	return append(idlePeers, otherPeers...)
}
