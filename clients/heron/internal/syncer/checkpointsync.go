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

const maxReplaySlots = 64

// download is a verified anchor whose block and state a checkpoint sync fetches.
type download struct {
	anchor *types.CheckpointAnchor
	header *types.BlockHeader
	chunks *state.Chunks
	// peer has sent the anchor.
	peer Peer
	// lackingPeers have answered unavailable for the block or a chunk.
	lackingPeers sync.Map
}

// FindDownload returns the chunks of the state that is being downloaded, if it has stateRoot (REQ-CHUNKS-2).
func (f *Fetcher) FindDownload(stateRoot types.Root) *state.Chunks {
	if current := f.download.Load(); current != nil && current.header.StateRoot == stateRoot {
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

func (s *server) fetchVerifiedAnchor() (*download, error) {
	anchor, err := requestOne[types.CheckpointAnchor](s, wire.RequestAnchor, nil)
	if err == nil {
		err = s.verifyRecord(&anchor.Record, anchor.Headers)
	}
	if err != nil {
		return nil, err
	}
	header, chunks, err := proof.VerifyAnchor(&s.chain.Rules.Config, anchor)
	if err != nil {
		return nil, s.rejectData(err)
	}
	if err := s.checkAnchorAncestry(&anchor.Manifest.Core); err != nil {
		return nil, err
	}
	parameters := state.Parameters{UpgradeVersion: anchor.Manifest.Core.UpgradeVersion, UpgradeSlot: anchor.Manifest.Core.UpgradeSlot}
	if version := parameters.GetVersion(header.GetSlot()); version > types.HighestVersion {
		return nil, rule.NewError("FC-UPGRADE-1", rule.CodeUnsupportedVersion, "the anchor has version=%d, expected at most %d", version, types.HighestVersion)
	}
	chunks.Reuse(s.chain.GetView().HeadState)
	return &download{anchor: anchor, header: header, chunks: chunks, peer: s.peer}, nil
}

func (s *server) syncToAnchor() error {
	d, err := s.fetchVerifiedAnchor()
	if err != nil {
		return err
	}
	header := d.header
	if entry := s.chain.FindInTree(header.Root()); entry != nil {
		s.knownAnchor.Store(&entry.Root)
		return fmt.Errorf("the anchor block at position=%d is in the tree, so the node replays from it", header.Position)
	}
	// A node on a branch that no peer can bridge uses checkpoint sync even if its own head is later.
	view := s.chain.GetView()
	if header.Position.IsAtOrBefore(view.Finalized.Header.Position) || header.Position.IsAtOrBefore(view.Head.Header.Position) && !s.task.isHistoryUnavailable {
		return fmt.Errorf("anchor position=%d, expected above the head's %d", header.Position, view.Head.Header.Position)
	}
	isOnlyDownload := s.download.CompareAndSwap(nil, d)
	if !isOnlyDownload {
		return errors.New("another task started a download while this one was slow")
	}
	defer s.download.Store(nil)
	s.task.isDownloading.Store(true)
	defer s.task.isDownloading.Store(false)
	for {
		var later *download
		ctx, cancel := context.WithCancel(s.ctx)
		s.network.RunParallel([]func(){
			func() {
				defer cancel()
				err = s.downloadCheckpoint(ctx, d)
			},
			func() {
				defer cancel()
				later = s.waitForLaterAnchor(ctx, d)
			},
		})
		if err == nil || later == nil {
			return err
		}
		s.chain.Logger.Info("checkpoint sync changes to a later anchor, since peers lack the previous one", "rule", "SYNC-FETCH-3",
			"slot", later.header.GetSlot(), "previous_slot", d.header.GetSlot())
		d = later
		s.download.Store(d)
	}
}

// downloadCheckpoint fetches and adopts d's block and state. It asks the anchor's server first for the block.
func (f *Fetcher) downloadCheckpoint(ctx context.Context, d *download) error {
	listPeers := func() []Peer { return append([]Peer{d.peer}, f.listPeersWithFinalized(d.header)...) }
	block, blockServer, err := fetchHedged(ctx, f, listPeers, func(source *server) (*types.Block, error) {
		block, err := source.fetchBlock(d.header.Root())
		d.recordResponse(source.peer, err)
		return block, err
	})
	if err != nil {
		return err
	}
	if err := f.downloadChunks(ctx, d); err != nil {
		return err
	}
	anchorState := d.chunks.BuildState()
	if err := proof.VerifyAnchorBlock(f.chain.Rules, block, d.header.Root(), anchorState); err != nil {
		return blockServer.rejectData(err)
	}
	f.chain.TrustAnchorChain(d.anchor)
	return f.adoptCheckpoint(&d.anchor.Record, block, anchorState)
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
