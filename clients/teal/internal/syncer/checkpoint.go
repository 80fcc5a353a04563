package syncer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// syncFromCheckpoint downloads a finalized state, with the first anchor that a peer serves and that can be completed (SYNC-JUMP-2).
func (s *Syncer) syncFromCheckpoint(ctx context.Context, isReplayImpossible bool) {
	defer s.download.Store(nil)
	anchors := hedgedFetch[types.CheckpointAnchor]{Syncer: s, fetchValue: (*fetch).fetchAnchor, listServers: func() []wire.PeerStatus {
		horizon := s.node.GetView().FinalizedHorizon
		return slices.DeleteFunc(s.listUsable(), func(status wire.PeerStatus) bool { return !status.FinalizedHorizon.IsAfter(horizon) })
	}}
	var laterAnchor *types.CheckpointAnchor
	fetchNextAnchor := func() (anchor *types.CheckpointAnchor) {
		if anchor, laterAnchor = laterAnchor, nil; anchor != nil {
			return anchor
		}
		return anchors.fetchNext(ctx)
	}
	for anchor := fetchNextAnchor(); anchor != nil; anchor = fetchNextAnchor() {
		isSupported := anchor.Manifest.Core.GetVersion() <= types.LatestVersion
		if state, _ := s.node.GetSyncState(); state == StateUpgradeRequired && !isSupported {
			continue
		}
		s.anchorRoot.Store(new(anchor.GetAnchorHeader().ComputeRoot()))
		if !inspectChain(s, func(tree *chain.Chain) bool { return tree.CanAdoptAnchor(anchor.GetAnchorHeader(), isReplayImpossible) }) {
			continue
		}
		s.logger.Info("joining from a checkpoint", "slot", anchor.GetAnchorHeader().GetSlot(), "chunks", anchor.Manifest.GetChunkCount())
		block := s.fetchAnchorBlock(ctx, anchor)
		if block == nil {
			continue
		}
		var data []byte
		if data, laterAnchor = s.fetchChunks(ctx, anchor); data != nil {
			s.adoptAnchor(anchor, block, data, isReplayImpossible)
			return
		}
	}
}

// syncPastUpgrade applies SYNC-JUMP-1 in the state upgrade_required, because a block that the node lacks may
// have moved the upgrade (FC-UPGRADE-1).
func (s *Syncer) syncPastUpgrade(ctx context.Context, isReplayImpossible bool) {
	const intervalSlots = 4
	if state, _ := s.node.GetSyncState(); state != StateUpgradeRequired || s.measureSince(s.anchorAskedAt) < intervalSlots*s.slotDuration {
		return
	}
	if inspectChain(s, func(tree *chain.Chain) bool { return ShouldSyncFromCheckpoint(tree, isReplayImpossible) }) {
		s.syncFromCheckpoint(ctx, isReplayImpossible)
		s.anchorAskedAt = s.clock.Now()
	}
}

func (s *Syncer) adoptAnchor(anchor *types.CheckpointAnchor, block *types.SignedBlock, data []byte, isReplayImpossible bool) {
	_ = s.node.UpdateChain(func(tree *chain.Chain) error {
		isAdopted, err := tree.AdoptAnchor(anchor, block, state.NewFromChunks(&anchor.Manifest, data), isReplayImpossible)
		if isAdopted {
			s.importCount.Add(1)
			s.hasNewAnchor.Store(true)
			s.abandonCount = 0
		}
		return err
	})
	s.node.ExitOnError(s.store.DeleteDownloadedChunks())
}

func (f *fetch) fetchAnchor() (*types.CheckpointAnchor, error) {
	anchor, err := requestOne[types.CheckpointAnchor](f, wire.RequestAnchor, nil)
	if err != nil {
		return nil, err
	}
	if err := proof.VerifyAnchorState(&f.verifier.Config, anchor); err != nil {
		return nil, err
	}
	sets, err := f.verifyRecord(&anchor.Record, anchor.Headers...)
	if err != nil {
		return nil, err
	}
	if err := f.checkAnchorDescent(anchor); err != nil {
		return nil, err
	}
	return anchor, f.storeHandoffs(sets)
}

// checkAnchorDescent fails if a verified anchor is shown not to descend from the finalized block (SYNC-JUMP-4).
func (f *fetch) checkAnchorDescent(anchor *types.CheckpointAnchor) error {
	view := f.node.GetView()
	finalized := view.GetFinalized()
	isDecided, err := view.CheckAnchorDescent(anchor)
	if !isDecided && f.status.EarliestSlot <= finalized.Header.GetSlot() {
		err = f.checkBlockAvailable(finalized.Root)
	} else if !isDecided {
		err = f.checkMembersHaveFinalized(f.ctx, view)
	}
	if errors.Is(err, wire.ErrUnavailable) {
		err = fmt.Errorf("%w; the peers may instead have a damaged copy of that block", chain.NewFinalityConflict(&finalized.Header))
	}
	if errors.Is(err, chain.ErrFinalityConflict) {
		f.conflictLogLimiter.Do(func() {
			f.logger.Error("a peer's anchor is refused", "peer", fmt.Sprintf("%#x", f.status.Key), "error", err)
		})
	}
	return err
}

func (f *fetch) checkBlockAvailable(root types.Root) error {
	_, err := requestOne[types.SignedBlock](f, wire.RequestAncestors, &wire.AncestorsRequest{Root: root, Count: 1})
	return err
}

// checkMembersHaveFinalized returns wire.ErrUnavailable if members with more than a third of the stake lack the
// finalized block of view, although their history covers its slot (SYNC-JUMP-4, step 3). It returns as soon as
// the open requests cannot change the result.
func (s *Syncer) checkMembersHaveFinalized(ctx context.Context, view *chain.View) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type response struct {
		member uint64
		err    error
	}
	// Excluded peers count too, because the refusal of their own anchors excludes them.
	statuses, finalized, voters := s.peers.ListStatuses(), view.GetFinalized(), view.HeadSchedule.Committee
	responses, mayLackBlock, lacksBlock := make(chan response, len(statuses)), map[uint64]bool{}, map[uint64]bool{}
	for _, status := range statuses {
		if status.IsLive && status.EarliestSlot <= finalized.Header.GetSlot() && status.FinalizedHorizon.IsAfter(view.FinalizedHorizon) &&
			!mayLackBlock[status.Member] {
			mayLackBlock[status.Member] = true
			current := &fetch{Syncer: s, ctx: ctx, status: &status}
			s.fetches.Go(func() { responses <- response{status.Member, current.checkBlockAvailable(finalized.Root)} })
		}
	}
	for ExceedsThird(SumStake(voters, mayLackBlock), voters.GetActiveStake()) {
		received := <-responses
		lacksBlock[received.member] = errors.Is(received.err, wire.ErrUnavailable)
		mayLackBlock[received.member] = lacksBlock[received.member]
		if ExceedsThird(SumStake(voters, lacksBlock), voters.GetActiveStake()) {
			return wire.ErrUnavailable
		}
	}
	return ctx.Err()
}

// partitionByHead separates the peers whose head has reached anchor from those that are joining too.
func partitionByHead(statuses []wire.PeerStatus, anchor types.Position) (complete, joining []wire.PeerStatus) {
	for _, status := range statuses {
		if !status.Head.Position.IsBefore(anchor) {
			complete = append(complete, status)
		} else {
			joining = append(joining, status)
		}
	}
	return complete, joining
}

func (s *Syncer) fetchAnchorBlock(ctx context.Context, anchor *types.CheckpointAnchor) *types.SignedBlock {
	request := &wire.AncestorsRequest{Root: anchor.GetAnchorHeader().ComputeRoot(), Count: 1}
	blocks := hedgedFetch[types.SignedBlock]{
		Syncer: s,
		listServers: func() []wire.PeerStatus {
			return slices.Concat(partitionByHead(s.listUsable(), anchor.GetAnchorHeader().Position))
		},
		fetchValue: func(f *fetch) (*types.SignedBlock, error) {
			block, err := requestOne[types.SignedBlock](f, wire.RequestAncestors, request)
			if err != nil {
				return nil, err
			}
			return block, proof.VerifyAnchorBlock(s.verifier, anchor, block)
		},
	}
	return blocks.fetchNext(ctx)
}

// AwaitPinnedHeader calls handle once a peer has supplied the pinned block's header, which a bundle
// lacked. It must precede Run.
func (s *Syncer) AwaitPinnedHeader(handle func(*types.BlockHeader)) { s.handlePinnedHeader = handle }

func (s *Syncer) fetchPinnedHeader(ctx context.Context) {
	if s.handlePinnedHeader == nil {
		return
	}
	root, isPending := s.node.GetPendingPin()
	if !isPending {
		s.handlePinnedHeader = nil
		return
	}
	headers := hedgedFetch[types.BlockHeader]{Syncer: s, listServers: s.listUsable, fetchValue: func(f *fetch) (*types.BlockHeader, error) {
		return f.fetchHeader(root, nil)
	}}
	pinned := headers.fetchNext(ctx)
	if pinned != nil {
		s.handlePinnedHeader(pinned)
		s.handlePinnedHeader, s.abandonCount = nil, 0
	}
}
