package syncer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/proof"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxReplaySlots = 64
	// maxChunkPeers peers are asked in parallel, with maxChunkRequests requests in all. The requests
	// to one peer fill 100 Mbit/s at a round trip of 80 ms, even with one chunk in flight each.
	maxChunkPeers           = 8
	maxChunkRequests        = 16
	maxChunkRequestsPerPeer = 4
)

// download is the state that a checkpoint sync is fetching.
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

// shouldSyncCheckpoint reports whether a syncing node should download a checkpoint's state instead of importing blocks (SYNC-JUMP-1).
func (f *Fetcher) shouldSyncCheckpoint(task *Task) bool {
	waiting := f.chain.GetView().Waiting
	if waiting == nil || f.isUpgradeFinalized.Load() || !f.machine.RefreshState().RunsPasses() {
		return false
	}
	view, boundary := f.chain.GetView(), f.chain.Rules.Config.GetEpochBoundary(waiting.Proof.Data.Source.Position)
	head := view.Head.Header.Position
	return boundary.GetSlot() > head.GetSlot()+maxReplaySlots || boundary.IsAfter(head) && head.IsZero() ||
		boundary.IsAfter(view.Finalized.Header.Position) && task.isHistoryUnavailable
}

// syncCheckpoint tries checkpoint sync with each peer, this server first, and reports whether one succeeded (SYNC-JUMP-2).
func (s *server) syncCheckpoint() bool {
	horizon := s.chain.GetView().Horizon
	peers := s.machine.ListPeers(func(status *wire.Status) bool { return status.FinalizedHorizon.IsAfter(horizon) })
	peers = slices.DeleteFunc(peers, s.machine.isAnchorRequestDelayed)
	if index := slices.Index(peers, s.peer); index > 0 {
		peers[0], peers[index] = peers[index], peers[0]
	}
	for _, peer := range peers {
		err := (&server{Fetcher: s.Fetcher, ctx: s.ctx, peer: peer, task: s.task}).syncToAnchor()
		if err == nil {
			return true
		}
		s.chain.Logger.Info("checkpoint sync from a peer failed", "peer", types.FormatHex(peer.Key[:]), "error", err)
		if rule.GetCode(err) == rule.CodeUnsupportedVersion {
			s.isUpgradeFinalized.Store(true)
		}
		if !s.shouldSyncCheckpoint(s.task) {
			break
		}
	}
	return false
}

func (s *server) syncToAnchor() error {
	anchor, err := requestOne[types.CheckpointAnchor](s, wire.RequestAnchor, nil)
	if err == nil {
		err = s.verifyRecord(&anchor.Record, anchor.Headers)
	}
	if err != nil {
		return err
	}
	header, chunks, err := proof.VerifyAnchor(&s.chain.Rules.Config, anchor)
	if err != nil {
		return s.rejectData(err)
	}
	if err := s.checkAnchorAncestry(&anchor.Manifest.Core); err != nil {
		return err
	}
	parameters := state.Parameters{UpgradeVersion: anchor.Manifest.Core.UpgradeVersion, UpgradeSlot: anchor.Manifest.Core.UpgradeSlot}
	if version := parameters.GetVersion(header.GetSlot()); version > types.HighestVersion {
		return rule.NewError("FC-UPGRADE-1", rule.CodeUnsupportedVersion, "the anchor has version=%d, expected at most %d", version, types.HighestVersion)
	}
	if entry := s.chain.FindInTree(header.Root()); entry != nil {
		s.knownAnchor.Store(&entry.Root)
		return fmt.Errorf("the anchor block at position=%d is in the tree, so the node replays from it", header.Position)
	}
	// A node on a branch that no peer can bridge uses checkpoint sync even if its own head is later.
	view := s.chain.GetView()
	if header.Position.IsAtOrBefore(view.Finalized.Header.Position) || header.Position.IsAtOrBefore(view.Head.Header.Position) && !s.task.isHistoryUnavailable {
		return fmt.Errorf("anchor position=%d, expected above the head's %d", header.Position, view.Head.Header.Position)
	}
	chunks.Reuse(view.HeadState)
	isOnlyDownload := s.download.CompareAndSwap(nil, &download{header.StateRoot, chunks})
	if !isOnlyDownload {
		return errors.New("another task started a download while this one was slow")
	}
	defer s.download.Store(nil)
	s.task.isDownloading.Store(true)
	defer s.task.isDownloading.Store(false)
	// A full block takes seconds on a slow link, and copies from further peers would make all time out.
	block, err := s.fetchBlock(header.Root())
	if err != nil {
		return err
	}
	if err := s.downloadChunks(s.ctx, header, chunks); err != nil {
		return err
	}
	anchorState := chunks.BuildState()
	if err := proof.VerifyAnchorBlock(s.chain.Rules, block, header.Root(), anchorState); err != nil {
		return s.rejectData(err)
	}
	s.chain.TrustAnchorChain(anchor)
	return s.adoptCheckpoint(&anchor.Record, block, anchorState)
}

func (f *Fetcher) adoptCheckpoint(record *types.FinalizedRecord, block *types.Block, anchorState *state.State) error {
	if err := f.chain.AdoptAnchor(record, block, anchorState); err != nil {
		return err
	}
	f.recordBackfill.needsRestart.Store(true)
	f.chain.Logger.Info("checkpoint sync completed", "slot", block.Header.GetSlot(), "root", block.Root, "state_root", block.Header.StateRoot)
	return nil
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
		hasFinalized := func(status *wire.Status) bool { return status.FinalizedHorizon.IsAtOrAfter(header.Position) }
		peers := slices.DeleteFunc(f.machine.ListPeers(hasFinalized), func(peer Peer) bool {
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
					if err := f.fetchChunks(ctx, peer, header.StateRoot, chunks, indices); err != nil {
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

func (f *Fetcher) fetchChunks(ctx context.Context, peer Peer, stateRoot types.Root, chunks *state.Chunks, indices []int) error {
	request := &wire.ChunksRequest{StateRoot: stateRoot}
	for _, index := range indices {
		request.Indices = append(request.Indices, uint64(index))
	}
	reportProgress := func() {
		f.setProgress(PhaseState, uint64(chunks.Count()-len(chunks.ListMissing())), uint64(chunks.Count()))
	}
	reportProgress()
	err := (&server{Fetcher: f, ctx: ctx, peer: peer}).sendRequest(wire.RequestChunks, request, len(indices), func(data []byte) error {
		if err := chunks.Add(indices[0], data); err != nil {
			return rule.Reject(err)
		}
		f.chain.Store.SaveChunk(chunks.GetChunkRoot(indices[0]), data)
		indices = indices[1:]
		reportProgress()
		return nil
	})
	if err == nil && len(indices) > 0 {
		return wire.ErrUnavailable
	}
	return err
}
