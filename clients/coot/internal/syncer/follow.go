package syncer

import (
	"context"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// gossipDelaySlots is the time that a ready node gives gossip and the grid (SYNC-FETCH-3).
const gossipDelaySlots = 1.0 / 6

// hint names blocks that a peer has besides its head. Either pointer may be nil.
type hint struct {
	missingParent *types.Root
	certificate   *types.Certificate
	isVerified    bool
}

func (s *Syncer) needsRecord(peer *wire.PeerStatus) bool {
	view := s.Chain.GetView()
	return peer.FinalizedHorizon > view.Horizon && (view.Waiting == nil || peer.FinalizedHorizon > s.Chain.Network.GetHorizon(&view.Waiting.Proof.Data))
}

// isFutureHead is false for the genesis block, even before its slot.
func (s *Syncer) isFutureHead(head *types.BlockHeader) bool {
	return head.Slot > 0 && s.Chain.Network.IsFuture(head.Slot, s.Clock.Now())
}

// isUnusableHead reports whether a head is in the future, failed or a failed descendant.
func (s *Syncer) isUnusableHead(head *types.BlockHeader) bool {
	return s.isFutureHead(head) || s.Chain.Failures.FindFailure(types.ComputeRoot(head)) != nil
}

func (s *Syncer) needsWaitingSource(peer *wire.PeerStatus) bool {
	waiting := s.Chain.GetView().Waiting
	return waiting != nil && peer.FinalizedHorizon >= s.Chain.Network.GetHorizon(&waiting.Proof.Data) && s.Chain.Failures.FindFailure(waiting.Proof.Data.Source.Root) == nil
}

// needsBlocks reports whether a peer has a better head or the waiting proof's source (SYNC-FETCH-2).
func (s *Syncer) needsBlocks(peer *wire.PeerStatus) bool {
	return s.needsWaitingSource(peer) ||
		types.CompareRank(&peer.Head, &s.Chain.GetView().Head.Header) > 0 && !s.isUnusableHead(&peer.Head) && !s.Chain.IsKnown(types.ComputeRoot(&peer.Head))
}

func (s *Syncer) needsFetch(peer *wire.PeerStatus) bool {
	return s.needsRecord(peer) || s.needsBlocks(peer)
}

func (s *Syncer) needsParent(hinted hint) bool {
	return hinted.missingParent != nil && !s.Chain.IsKnown(*hinted.missingParent)
}

func (s *Syncer) needsCertifiedBlock(hinted hint) bool {
	return hinted.certificate != nil && hinted.certificate.Data.Slot > s.Chain.GetView().GetCertifiedSlot() && !s.Chain.IsKnown(hinted.certificate.Data.BlockRoot)
}

func (s *Syncer) editHint(peer types.EdKey, edit func(*hint)) {
	defer s.lock()()
	hinted := s.hints[peer]
	edit(&hinted)
	s.hints[peer] = hinted
	s.Signal.Notify()
}

// listHints returns the hints of peers, and forgets those of other keys.
func (s *Syncer) listHints(peers []wire.PeerStatus) map[types.EdKey]hint {
	defer s.lock()()
	maps.DeleteFunc(s.hints, func(key types.EdKey, _ hint) bool {
		return !slices.ContainsFunc(peers, func(peer wire.PeerStatus) bool { return peer.Key == key })
	})
	return maps.Clone(s.hints)
}

func (s *Syncer) takeHint(peer types.EdKey) hint {
	defer s.lock()()
	defer delete(s.hints, peer)
	return s.hints[peer]
}

// NoteMissingParent asks for a peer's chain, because it has sent a block with an unknown parent (SYNC-HOLD-1).
func (s *Syncer) NoteMissingParent(peer types.EdKey, parentRoot types.Root) {
	s.editHint(peer, func(hinted *hint) { hinted.missingParent = &parentRoot })
}

// HandleLooseCertificate takes a certificate that follows a peer's status (NET-STATUS-3, SYNC-FETCH-4). An error wraps wire.ErrInvalid.
func (s *Syncer) HandleLooseCertificate(peer types.EdKey, certificate *types.Certificate) error {
	data := &certificate.Data
	if data.Slot <= s.Chain.GetView().GetCertifiedSlot() || s.Chain.Network.IsFuture(data.Slot, s.Clock.Now()) {
		return nil
	}
	committee := s.Chain.States.GetCommittee(data.SetsRoot)
	if committee != nil {
		if err := s.Chain.Processor.VerifyCertificate(committee, certificate); err != nil {
			return wire.MarkInvalid(err)
		}
		s.Chain.HandleCertificate(certificate, committee)
	}
	if !s.Chain.IsKnown(data.BlockRoot) {
		s.editHint(peer, func(hinted *hint) { hinted.certificate, hinted.isVerified = certificate, committee != nil })
	}
	return nil
}

// followPeers starts the fetches of a node that is not syncing, after gossip has had its time (SYNC-FETCH-3).
func (s *Syncer) followPeers(ctx context.Context) (wait time.Duration) {
	s.cancelObsoleteFetches()
	peers, previous, delay := s.listPeers(), s.dueAt, s.getDuration(gossipDelaySlots)
	hints := s.listHints(peers)
	s.dueAt, wait = map[types.EdKey]time.Duration{}, s.getDuration(1)
	for _, peer := range peers {
		hinted, now := hints[peer.Key], s.Clock.Elapsed()
		isHinted := s.needsParent(hinted) || s.needsCertifiedBlock(hinted)
		if !isHinted && !s.needsFetch(&peer) {
			continue
		}
		dueAt, wasNeeded := previous[peer.Key]
		switch {
		case dueAt > now:
		case !wasNeeded && !isHinted || s.isDelivering(&peer, hinted):
			dueAt = now + delay
		case s.isSlowMember(peer.Member) && slices.ContainsFunc(s.fetches, func(open *fetch) bool { return open.getTimeUntilSlow() > 0 }):
			// A node that is short of CPU time finds every member slow, and would otherwise fetch from all at once.
			dueAt = now + delay
		case s.getTimeUntilIdle() == 0:
			s.startFetch(ctx, peer, func(f *fetch) {
				f.fetchRecord()
				f.fetchChains()
				// A block that the peer has pruned may have postponed the upgrade (FC-UPGRADE-1).
				if f.lacksHistory && f.GetState() == UpgradeRequired {
					f.syncCheckpointIfDue(checkpointSyncAlways)
				}
			})
			dueAt = now + 3*delay
		}
		if dueAt > now && dueAt <= now+delay && len(s.fetches) == 0 {
			s.awaited.Store(new(peer.Status))
		}
		s.dueAt[peer.Key] = dueAt
		wait = min(wait, max(dueAt-now, s.getTimeUntilIdle()))
	}
	s.repairHandoffs(ctx, peers)
	return wait
}

// isDelivering reports whether gossip is about to make a fetch from a peer unnecessary.
func (s *Syncer) isDelivering(peer *wire.PeerStatus, hinted hint) bool {
	return s.Host.IsArriving(types.ComputeRoot(&peer.Head)) || s.Host.IsArriving(peer.Head.ParentRoot) ||
		hinted.missingParent != nil && s.Host.IsArriving(*hinted.missingParent)
}
