package syncer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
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
	target *download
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
	// hedgeWinner has answered the latest hedged request, and gets the next one.
	hedgeWinner atomic.Pointer[Peer]
	// stallShift counts the doublings of stallTimer's duration.
	stallShift atomic.Int64
	// requests holds the indices of each request that no worker has taken. workerCount workers are running.
	requests    chan []int
	workerCount atomic.Int64
	// peersAdded asks for a hedged request without a stall, since new peers may be faster than the open requests.
	peersAdded chan struct{}
	// cancel ends the round.
	cancel context.CancelFunc
}

func (f *Fetcher) downloadChunks(ctx context.Context, target *download) error {
	header, chunks := target.header, target.chunks
	for _, index := range chunks.ListMissing() {
		if data := f.chain.Store.ReadSavedChunk(chunks.GetChunkRoot(index)); data != nil {
			_ = chunks.Add(index, data) // A damaged chunk stays missing.
		}
	}
	d := &chunkDownload{Fetcher: f, target: target}
	for missing := chunks.ListMissing(); len(missing) > 0; missing = chunks.ListMissing() {
		if err := ctx.Err(); err != nil {
			return err
		}
		peers := d.listServers()
		if len(peers) == 0 {
			return fmt.Errorf("no peer serves %d of the %d chunks of state %s", len(missing), chunks.Count(), header.StateRoot)
		}
		d.runRound(ctx, peers[:min(len(peers), maxChunkPeers)], missing)
	}
	return nil
}

func (d *chunkDownload) listServers() []Peer {
	return slices.DeleteFunc(d.listPeersWithFinalized(d.target.header), func(peer Peer) bool {
		_, hasFailed := d.failedPeers.Load(peer)
		return hasFailed
	})
}

func (d *chunkDownload) runRound(ctx context.Context, peers []Peer, missing []int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	round := &chunkRound{
		chunkDownload: d, stallTimer: time.NewTimer(d.machine.getFrameTimeout()), requests: make(chan []int, len(missing)),
		peersAdded: make(chan struct{}, 1), cancel: cancel,
	}
	defer round.stallTimer.Stop()
	workers := round.newWorkers(ctx, peers)
	for indices := range slices.Chunk(missing, min(max(len(missing)/len(workers), 1), wire.MaxChunksPerRequest)) {
		round.requests <- indices
	}
	close(round.requests)
	d.network.RunParallel(append(workers, func() { round.hedgeStalledRequests(ctx) }, func() { round.addLaterPeers(ctx, peers) }))
}

// newWorkers divides the unused share of maxChunkRequests among peers, each of which gets at least one. The last worker ends the round.
func (r *chunkRound) newWorkers(ctx context.Context, peers []Peer) (workers []func()) {
	requestsPerPeer := min(max((maxChunkRequests-int(r.workerCount.Load()))/len(peers), 1), maxChunkRequestsPerPeer)
	for _, peer := range slices.Repeat(peers, requestsPerPeer) {
		r.workerCount.Add(1)
		workers = append(workers, func() {
			r.fetchQueued(&server{Fetcher: r.Fetcher, ctx: ctx, peer: peer})
			if r.workerCount.Add(-1) == 0 {
				r.cancel()
			}
		})
	}
	return workers
}

// addLaterPeers gives workers to servers that are not among joined, until ctx ends. The open requests continue:
// a cancelled response that its server has already queued would occupy the node's link for nothing.
func (r *chunkRound) addLaterPeers(ctx context.Context, joined []Peer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(r.machine.getFrameTimeout()):
		}
		servers := r.listServers()
		added := slices.DeleteFunc(slices.Clone(servers), func(peer Peer) bool { return slices.Contains(joined, peer) })
		if count := min(len(added), maxChunkPeers-(len(servers)-len(added))); count > 0 {
			select {
			case r.peersAdded <- struct{}{}:
			default:
			}
			r.network.RunParallel(append(r.newWorkers(ctx, added[:count]), func() { r.addLaterPeers(ctx, slices.Concat(joined, added[:count])) }))
			return
		}
	}
}

func (r *chunkRound) fetchQueued(source *server) {
	for indices := range r.requests {
		missing := r.target.chunks.ListMissing()
		indices = slices.DeleteFunc(slices.Clone(indices), func(index int) bool { return !slices.Contains(missing, index) })
		if len(indices) > 0 && r.fetchChunks(source, indices) != nil {
			return
		}
	}
	r.idlePeers.Store(source.peer, true)
}

// hedgeStalledRequests asks other members for the missing chunks whenever none arrives or peers are added, until ctx ends (SYNC-FETCH-3).
// The node's own link may be the bottleneck. So it starts with one chunk and doubles that
// count while it outpaces the workers, and otherwise doubles the stall's duration.
func (r *chunkRound) hedgeStalledRequests(ctx context.Context) {
	const maxStallShift = 4
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return
		case <-r.stallTimer.C:
		case <-r.peersAdded:
		}
		for count := 1; r.hedgeLastChunks(ctx, count); count = min(2*count, wire.MaxChunksPerRequest) {
			r.stallShift.Store(0)
		}
		r.stallShift.Store(min(r.stallShift.Load()+1, maxStallShift))
		r.resetStallTimer()
	}
}

// hedgeLastChunks fetches up to count missing chunks, and reports whether the workers got at most half as many others meanwhile.
func (r *chunkRound) hedgeLastChunks(ctx context.Context, count int) (isFaster bool) {
	missing := r.target.chunks.ListMissing()
	if len(missing) == 0 {
		return false
	}
	slices.Reverse(missing) // The workers start at the other end.
	indices := missing[:min(len(missing), count)]
	request := hedgedRequest{Fetcher: r.Fetcher, listPeers: r.listHedgePeers, fetch: func(source *server) error { return r.fetchChunks(source, indices) }}
	source, err := request.runRequests(ctx)
	if err != nil {
		return false
	}
	r.hedgeWinner.Store(&source.peer)
	return len(missing)-len(r.target.chunks.ListMissing())-len(indices) <= len(indices)/2
}

func (r *chunkRound) resetStallTimer() {
	r.stallTimer.Reset(r.machine.getFrameTimeout() << r.stallShift.Load())
}

func (r *chunkRound) fetchChunks(source *server, indices []int) error {
	request := &wire.ChunksRequest{StateRoot: r.target.header.StateRoot}
	for _, index := range indices {
		request.Indices = append(request.Indices, uint64(index))
	}
	reportProgress := func() {
		r.setProgress(PhaseState, uint64(r.target.chunks.Count()-len(r.target.chunks.ListMissing())), uint64(r.target.chunks.Count()))
	}
	reportProgress()
	err := source.sendRequest(wire.RequestChunks, request, len(indices), func(data []byte) error {
		if err := r.target.chunks.Add(indices[0], data); err != nil {
			return rule.Reject(err)
		}
		r.resetStallTimer()
		root := r.target.chunks.GetChunkRoot(indices[0])
		if _, isSaved := r.savedRoots.LoadOrStore(root, true); !isSaved {
			r.chain.Store.SaveChunk(root, data)
		}
		indices = indices[1:]
		reportProgress()
		if len(r.target.chunks.ListMissing()) == 0 {
			r.cancel()
		}
		return nil
	})
	if err == nil && len(indices) > 0 {
		err = wire.ErrUnavailable
	}
	r.target.recordResponse(source.peer, err)
	if err != nil && source.ctx.Err() == nil {
		r.failedPeers.Store(source.peer, true)
	}
	return err
}

// listHedgePeers returns the servers: the latest winner, the idle ones, and the others.
func (r *chunkRound) listHedgePeers() []Peer {
	var idlePeers, otherPeers []Peer
	for _, peer := range r.listServers() {
		if winner := r.hedgeWinner.Load(); winner != nil && *winner == peer {
			idlePeers = slices.Insert(idlePeers, 0, peer)
		} else if _, isIdle := r.idlePeers.Load(peer); isIdle {
			idlePeers = append(idlePeers, peer)
		} else {
			otherPeers = append(otherPeers, peer)
		}
	}
	return append(idlePeers, otherPeers...)
}
