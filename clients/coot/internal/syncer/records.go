package syncer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// maxFetchedHandoffs is the limit of the type Handoffs.
const maxFetchedHandoffs = 1 << 16

// repairHandoffs requests the handoffs below the finalized set that the chain lacks, so that it can serve them (PROOF-HANDOFF-2).
func (s *Syncer) repairHandoffs(ctx context.Context, peers []wire.PeerStatus) {
	view, now := s.Chain.GetView(), s.Clock.Elapsed()
	setNumber := view.FinalizedState.Sets.SetNumber
	if setNumber <= view.Sets.CountHandoffs() || len(peers) == 0 || now < s.follow.nextHandoffRepairAt {
		return
	}
	s.follow.nextHandoffRepairAt = now + s.getDuration(timing.Slot)
	s.startFetch(ctx, peers[int(now/time.Millisecond)%len(peers)], func(f *fetch) {
		_, handoffs := f.fetchHandoffs(setNumber)
		if err := f.Chain.HandleHandoffs(handoffs); err != nil {
			f.Logger.Debug("a peer's handoffs are not stored", "peer", f.peer.Key, "error", err)
		}
	})
}

// fetchHandoffs returns the verified handoffs that the chain lacks below a set, as far as the peer has them, and the history after them.
func (f *fetch) fetchHandoffs(setNumber uint64) (sets *proof.SetHistory, handoffs []types.FinalizedRecord) {
	sets = f.Chain.GetView().Sets
	for err := error(nil); err == nil && sets.CountHandoffs() < setNumber && len(handoffs) < maxFetchedHandoffs; {
		f.setProgress("handoffs", sets.CountHandoffs(), setNumber)
		err = requestOne(f, wire.RequestHandoffs, &types.HandoffsRequest{FirstSetNumber: sets.CountHandoffs()}, func(response *types.Handoffs) error {
			needed := response.Records[:min(uint64(len(response.Records)), setNumber-sets.CountHandoffs())]
			extended, err := sets.AppendHandoffs(f.Chain.Processor.Verifier, needed)
			if err != nil || len(needed) == 0 {
				return cmp.Or(wire.MarkInvalid(err), wire.ErrUnavailable)
			}
			sets, handoffs = extended, append(handoffs, needed...)
			return nil
		})
	}
	return sets, handoffs
}

// verifyRecord verifies a peer's record, and only then stores the handoffs that it needs: retired sets may have forged both.
// headers may contain the pinned block.
func (f *fetch) verifyRecord(record *types.FinalizedRecord, headers []types.BlockHeader) error {
	sets, handoffs := f.fetchHandoffs(record.SetNumber)
	_, err := f.Chain.VerifyRecord(sets, record)
	if code := types.GetCode(err); code == types.CodeUnknownSet || code == types.CodeRetiredSet || code == types.CodeFutureSlot {
		return err
	} else if err != nil {
		return wire.MarkInvalid(err)
	}
	if pin := f.Chain.GetUnfinalizedPin(); pin != nil {
		pinned, err := f.fetchPinnedHeader(pin, append(slices.Clip(headers), record.SourceHeader))
		if err != nil {
			return fmt.Errorf("get the block of --wss-checkpoint: %w", err)
		}
		if err := sets.CheckPinnedBlock(&f.Chain.Network.Config, pinned, record); err != nil {
			f.excludePeer(&f.peer, true, err)
			return err
		}
	}
	return f.Chain.HandleHandoffs(handoffs)
}

// findPinnedHeader returns nil unless the pinned block is known or among headers.
func (s *Syncer) findPinnedHeader(pin *chain.Pin, headers []types.BlockHeader) *types.BlockHeader {
	if entry := s.Chain.Tree.GetEntry(pin.Root); entry != nil {
		return &entry.Header
	}
	for _, header := range headers {
		if types.ComputeRoot(&header) == pin.Root {
			s.anchors.pinnedHeader.Store(&header)
		}
	}
	return s.anchors.pinnedHeader.Load()
}

func (f *fetch) fetchPinnedHeader(pin *chain.Pin, headers []types.BlockHeader) (*types.BlockHeader, error) {
	if pinned := f.findPinnedHeader(pin, headers); pinned != nil {
		return pinned, nil
	}
	if f.isPinRetryPending(f.peer) {
		f.lacksPin = true
		return nil, wire.ErrUnavailable
	}
	err := requestOne(f, wire.RequestAncestors, &types.AncestorsRequest{Root: pin.Root, Count: 1}, func(signed *types.SignedBlock) error {
		if f.findPinnedHeader(pin, []types.BlockHeader{signed.Header}) == nil {
			return fmt.Errorf("%w: a block is not the requested root=%s", wire.ErrInvalid, pin.Root)
		}
		return nil
	})
	f.recordPinResponse(err)
	return f.findPinnedHeader(pin, nil), err
}

// fetchRecord gets a peer's finalized record if it is ahead (SYNC-FETCH-1).
func (f *fetch) fetchRecord() {
	if !f.needsRecord(&f.peer) {
		return
	}
	_, _ = f.requestRecord()
	f.hasRecord = !f.needsRecord(&f.peer)
}

// requestRecord passes the peer's finalized record to the chain, and returns its horizon.
func (f *fetch) requestRecord() (horizon types.Position, err error) {
	err = requestOne(f, wire.RequestRecord, nil, func(record *types.FinalizedRecord) error {
		if err := f.verifyRecord(record, nil); err != nil {
			return err
		}
		horizon = f.Chain.Network.GetHorizon(&record.Proof.Data)
		return f.Chain.HandleRecord(record)
	})
	return horizon, err
}

// ProbePeer reports whether a peer serves a valid record above the finalized horizon (NET-SESSION-5).
// A ready node that lacks the record's source returns to syncing.
func (s *Syncer) ProbePeer(ctx context.Context, peer wire.PeerStatus) bool {
	ownHorizon := s.Chain.GetView().Horizon
	if !peer.FinalizedHorizon.IsAfter(ownHorizon) {
		return false
	}
	horizon, err := s.newFetch(ctx, peer).requestRecord()
	if err != nil || !horizon.IsAfter(ownHorizon) {
		return false
	}
	if s.Chain.GetView().Horizon.IsBefore(horizon) {
		s.returnToSyncing(fmt.Sprintf("a peer with an unverified credential has a record with horizon=%d", horizon))
	}
	return true
}

// ApplyBundle syncs from a verified bundle that is ahead of the head (SYNC-BUNDLE-1).
// If it lacks the block of --wss-checkpoint, it is applied once a peer has served that block, and an error is then passed to Host.Exit.
func (s *Syncer) ApplyBundle(bundle *proof.Bundle) error {
	view := s.Chain.GetView()
	if !bundle.AnchorBlock.Header.Position.IsAfter(view.Head.Header.Position) {
		return nil
	}
	record := &bundle.Anchor.Record
	if _, err := s.Chain.VerifyRecord(bundle.Sets, record); err != nil {
		return err
	}
	if pin := s.Chain.GetUnfinalizedPin(); pin != nil {
		pinned := s.findPinnedHeader(pin, append(slices.Clip(bundle.Anchor.Headers), record.SourceHeader))
		if pinned == nil {
			s.anchors.deferredBundle.Store(bundle)
			return nil
		}
		err := bundle.Sets.CheckPinnedBlock(&s.Chain.Network.Config, pinned, record)
		if epoch := s.Chain.Network.GetEpoch(record.Proof.Data.Source.Position.GetSlot()); err != nil && epoch < pin.Epoch {
			s.Logger.Warn("ignoring a checkpoint bundle that is older than --wss-checkpoint", "bundle_epoch", epoch, "error", err)
			return nil
		}
		if err != nil {
			return err
		}
	}
	if _, err := view.CheckAnchorAncestry(&bundle.Anchor); err != nil {
		return err
	}
	if err := s.Chain.HandleHandoffs(bundle.Handoffs.Records[:record.SetNumber]); err != nil {
		return err
	}
	s.Chain.NoteAnchor(&bundle.Anchor)
	return s.Chain.ApplyAnchor(&bundle.Anchor, bundle.AnchorBlock, bundle)
}

func (s *Syncer) applyDeferredBundle() {
	bundle := s.anchors.deferredBundle.Swap(nil)
	if bundle != nil {
		if err := s.ApplyBundle(bundle); err != nil {
			s.Host.Exit(fmt.Errorf("--checkpoint-bundle: %w", err))
		}
	}
}
