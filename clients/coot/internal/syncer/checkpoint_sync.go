package syncer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// anchorState is what the fetches share about checkpoint sync. It is safe for concurrent use.
type anchorState struct {
	running atomic.Pointer[checkpointSync]
	// hasNewAnchor restarts the backfill of records.
	hasNewAnchor   atomic.Bool
	pinnedHeader   atomic.Pointer[types.BlockHeader]
	deferredBundle atomic.Pointer[proof.Bundle]
	// nextConflictLogAt is a monotonic time.
	nextConflictLogAt atomic.Int64
}

// checkpointSync is a verified anchor whose chunks are being downloaded. It is a state.Source of those that have arrived.
type checkpointSync struct {
	anchor *types.CheckpointAnchor
	chunks ChunkStore
	// isTrusted skips the check of each chunk, for a reader that checks the state root.
	isTrusted bool
}

func (j *checkpointSync) GetManifest() *types.StateManifest { return &j.anchor.Manifest }

func (j *checkpointSync) AppendChunk(output []byte, index int) ([]byte, error) {
	chunk := j.chunks.ReadChunk(state.GetChunkRoot(j.GetManifest(), index))
	if _, length := state.GetChunkExtent(j.GetManifest(), index); j.isTrusted && len(chunk) == length {
		return append(output, chunk...), nil
	}
	return append(output, chunk...), state.VerifyChunk(j.GetManifest(), index, chunk)
}

// OpenCheckpointSync returns the chunks of the running checkpoint sync if it is to that state, and otherwise nil (REQ-CHUNKS-2).
func (s *Syncer) OpenCheckpointSync(stateRoot types.Root) state.Source {
	if running := s.anchors.running.Load(); running != nil && running.anchor.GetAnchorHeader().StateRoot == stateRoot {
		return running
	}
	return nil
}

// maxReplaySlots is the distance past which a checkpoint sync replaces a replay (SYNC-JUMP-1).
const maxReplaySlots = 64

// checkpointSyncMode says when a pass prefers checkpoint sync to a replay.
type checkpointSyncMode uint8

const (
	checkpointSyncIfFar checkpointSyncMode = iota
	// checkpointSyncNever follows a pass in which no peer served an anchor, and checkpointSyncAlways one in which none served the blocks.
	checkpointSyncNever
	checkpointSyncAlways
)

// syncCheckpointIfDue runs checkpoint sync from the peer's anchor if the waiting proof calls for it (SYNC-JUMP-1, SYNC-JUMP-2).
func (f *fetch) syncCheckpointIfDue(mode checkpointSyncMode) {
	view, config := f.Chain.GetView(), f.Chain.Network
	base, distance := view.Head.Header.Position, uint64(maxReplaySlots)
	if mode == checkpointSyncAlways || view.Head.Header.Height == 0 {
		base, distance = view.Horizon, 0
	}
	if mode == checkpointSyncNever || view.Waiting == nil || config.GetEpochStart(view.Waiting.Proof.Data.Source.Position).GetSlot() <= base.GetSlot()+distance {
		return
	}
	f.hasDeferred = true
	if !config.GetEpochStart(f.peer.FinalizedHorizon).IsAfter(base) {
		return
	}
	anchor, err := f.fetchAnchor()
	if err != nil {
		return
	}
	f.Chain.NoteAnchor(anchor)
	header := anchor.GetAnchorHeader()
	root := types.ComputeRoot(header)
	if f.Chain.Tree.GetTreeEntry(root) != nil {
		f.cursors.knownAnchor.Store(&root)
	}
	// The view is read again, because the request may have been slow while another fetch applied an anchor.
	view = f.Chain.GetView()
	if !header.Position.IsAfter(types.SelectLater(base, view.Horizon)) || f.Chain.IsKnown(root) {
		f.hasDeferred = false
		return
	}
	err = f.checkAnchorAncestry(anchor, view)
	if err == nil {
		err = f.syncToAnchor(anchor)
	}
	switch {
	case errors.Is(err, chain.ErrFinalizedConflict):
		f.hasRecord, f.hasDeferred = false, false
		f.logConflict(err)
	case err != nil:
		f.Logger.Warn("checkpoint sync failed", "peer", f.peer.Key, "error", err)
	default:
		f.hasAppliedAnchor, f.hasImported, f.hasDeferred = true, true, false
	}
}

// checkAnchorAncestry implements steps 1 and 2 of SYNC-JUMP-4.
func (f *fetch) checkAnchorAncestry(anchor *types.CheckpointAnchor, view *chain.View) error {
	isDecided, err := view.CheckAnchorAncestry(anchor)
	if isDecided {
		return err
	}
	finalized := view.Finalized
	canTestServer := f.peer.EarliestSlot <= finalized.Header.GetSlot()
	if canTestServer {
		err = f.checkBlockServed(finalized.Root)
	}
	anchorPosition := anchor.GetAnchorHeader().Position
	if errors.Is(err, wire.ErrUnavailable) || !canTestServer && f.isUnknownToOverAThird(finalized, anchorPosition) {
		return fmt.Errorf("%w; the peers may instead have a damaged copy of that finalized block", chain.NewConflictError(anchorPosition, finalized))
	}
	return err
}

func (f *fetch) checkBlockServed(root types.Root) error {
	return requestOne(f, wire.RequestAncestors, &types.AncestorsRequest{Root: root, Count: 1}, func(*types.SignedBlock) error { return nil })
}

// isUnknownToOverAThird applies step 2 to one peer of each member that has finalized anchorPosition, in place of a server without that history.
// It requires more than a third of the stake, so that faulty members cannot prevent a sync from pruned servers.
func (f *fetch) isUnknownToOverAThird(finalized *chain.Entry, anchorPosition types.Position) bool {
	committee, lacksBlock := f.Chain.GetView().HeadState.Committee, map[uint64]bool{}
	archives := slices.DeleteFunc(f.Network.ListStatuses(), func(peer wire.PeerStatus) bool {
		return peer.EarliestSlot > finalized.Header.GetSlot() || peer.FinalizedHorizon.IsBefore(anchorPosition)
	})
	mayLackBlock := map[uint64]bool{}
	for _, peer := range archives {
		mayLackBlock[peer.Member] = peer.IsLive()
	}
	isOverAThird := func(members map[uint64]bool) bool {
		return committee.SumMemberStakes(members) > committee.GetTotalStake()/3
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var open []*blockQuery
	finished, isAsked := limits.NewSignal(), map[uint64]bool{}
	for ctx.Err() == nil && isOverAThird(mayLackBlock) && !isOverAThird(lacksBlock) {
		// A slow answer delays no other member's request (SYNC-FETCH-3).
		next := slices.IndexFunc(archives, func(peer wire.PeerStatus) bool { return mayLackBlock[peer.Member] && !isAsked[peer.Member] })
		if next >= 0 && !slices.ContainsFunc(open, func(query *blockQuery) bool { return query.getTimeUntilSlow() > 0 }) {
			isAsked[archives[next].Member] = true
			open = append(open, f.startBlockQuery(ctx, archives[next], finalized.Root, finished))
		}
		f.Clock.Wait(finished, f.getSlowTimeout()/4)
		open = slices.DeleteFunc(open, func(query *blockQuery) bool {
			isDone := query.isDone.Load()
			if isDone {
				lacksBlock[query.peer.Member], mayLackBlock[query.peer.Member] = query.isUnavailable, query.isUnavailable
			}
			return isDone
		})
	}
	return isOverAThird(lacksBlock)
}

// blockQuery asks one peer whether it serves a block. isUnavailable may be read once isDone.
type blockQuery struct {
	*fetch
	isUnavailable bool
}

func (s *Syncer) startBlockQuery(ctx context.Context, peer wire.PeerStatus, root types.Root, finished limits.Signal) *blockQuery {
	query := &blockQuery{fetch: s.newFetch(ctx, peer)}
	s.Host.StartJob(func() {
		query.isUnavailable = errors.Is(query.checkBlockServed(root), wire.ErrUnavailable)
		query.isDone.Store(true)
		finished.Notify()
	})
	return query
}

func (f *fetch) logConflict(cause error) {
	now, dueAt := f.Clock.Elapsed(), f.anchors.nextConflictLogAt.Load()
	if int64(now) >= dueAt && f.anchors.nextConflictLogAt.CompareAndSwap(dueAt, int64(now+f.getDuration(timing.ConflictLogInterval))) {
		f.Logger.Error("refusing an anchor that conflicts with the finalized block", "peer", f.peer.Key, "error", cause)
	}
}

func (f *fetch) fetchAnchor() (anchor *types.CheckpointAnchor, err error) {
	err = requestOne(f, wire.RequestAnchor, nil, func(received *types.CheckpointAnchor) error {
		anchor = received
		if err := f.verifyRecord(&anchor.Record, anchor.Headers); err != nil {
			return err
		}
		return wire.MarkInvalid(proof.VerifyAnchorHeaders(&f.Chain.Network.Config, anchor))
	})
	return anchor, err
}

func (f *fetch) syncToAnchor(anchor *types.CheckpointAnchor) error {
	current := &checkpointSync{anchor: anchor, chunks: f.Chunks}
	if version := anchor.Manifest.Core.GetUpgrade().GetVersion(anchor.GetAnchorHeader().Position.GetSlot()); version > types.HighestVersion &&
		f.RefreshState() == UpgradeRequired {
		return fmt.Errorf("the anchor has version=%d, expected at most %d", version, types.HighestVersion)
	}
	if !f.IsCatchingUp() || !f.anchors.running.CompareAndSwap(nil, current) {
		return errors.New("the node is no longer syncing, or is downloading another state")
	}
	defer f.anchors.running.Store(nil)
	f.Logger.Info("syncing from a checkpoint", "slot", anchor.GetAnchorHeader().Position.GetSlot(), "peer", f.peer.Key)
	block, err := f.downloadCheckpoint(f.ctx, current)
	if err != nil {
		return err
	}
	if f.Chain.Failures.GetDivergence() != nil {
		return errors.New("the node can no longer follow the chain")
	}
	if err := f.Chain.ApplyAnchor(anchor, block, &checkpointSync{anchor, f.Chunks, true}); err != nil {
		return err
	}
	f.anchors.hasNewAnchor.Store(true)
	f.Chunks.DeleteChunks()
	return nil
}
