package syncer

import (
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

const maxReplaySlots = 64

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
	defer func() {
		if !s.machine.assignTask(s.task, s.peer) { // Another task has started for this server meanwhile.
			s.task.cancel()
		}
	}()
	for _, peer := range peers {
		if !s.machine.assignTask(s.task, peer) {
			continue
		}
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
	block, blockServer, err := s.fetchAnchorBlock(header)
	if err != nil {
		return err
	}
	if err := s.downloadChunks(s.ctx, header, chunks); err != nil {
		return err
	}
	anchorState := chunks.BuildState()
	if err := proof.VerifyAnchorBlock(s.chain.Rules, block, header.Root(), anchorState); err != nil {
		return blockServer.rejectData(err)
	}
	s.chain.TrustAnchorChain(anchor)
	return s.adoptCheckpoint(&anchor.Record, block, anchorState)
}

// fetchAnchorBlock asks this server first, and returns the block with the server that has sent it.
func (s *server) fetchAnchorBlock(header *types.BlockHeader) (*types.Block, *server, error) {
	listPeers := func() []Peer { return append([]Peer{s.peer}, s.listPeersWithFinalized(header)...) }
	var blocks sync.Map
	request := hedgedRequest{Fetcher: s.Fetcher, listPeers: listPeers, fetch: func(source *server) error {
		block, err := source.fetchBlock(header.Root())
		blocks.Store(source, block)
		return err
	}}
	source, err := request.runRequests(s.ctx)
	if err != nil {
		return nil, nil, err
	}
	block, _ := blocks.Load(source)
	return block.(*types.Block), source, nil
}

func (f *Fetcher) listPeersWithFinalized(header *types.BlockHeader) []Peer {
	return f.machine.ListPeers(func(status *wire.Status) bool { return status.FinalizedHorizon.IsAtOrAfter(header.Position) })
}

func (f *Fetcher) adoptCheckpoint(record *types.FinalizedRecord, block *types.Block, anchorState *state.State) error {
	if err := f.chain.AdoptAnchor(record, block, anchorState); err != nil {
		return err
	}
	f.recordBackfill.needsRestart.Store(true)
	f.chain.Logger.Info("checkpoint sync completed", "slot", block.Header.GetSlot(), "root", block.Root, "state_root", block.Header.StateRoot)
	return nil
}
