package syncer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/readiness"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// followState belongs to Step. Its times are monotonic.
type followState struct {
	// dueAt has, for each peer whose status calls for a fetch, the time at which a ready node starts it.
	dueAt               map[types.EdKey]time.Duration
	nextHandoffRepairAt time.Duration
}

// hintTable is safe for concurrent use.
type hintTable struct {
	mutex  sync.Mutex
	byPeer map[types.EdKey]hint
}

func (t *hintTable) lock() (unlock func()) {
	t.mutex.Lock()
	return t.mutex.Unlock
}

// hint names blocks that a peer has besides its head. Either pointer may be nil.
type hint struct {
	missingParent *types.Root
	certificate   *types.Certificate
	isVerified    bool
}

func (s *Syncer) needsRecord(peer *wire.PeerStatus) bool {
	view := s.Chain.GetView()
	return peer.FinalizedHorizon.IsAfter(view.Horizon) &&
		(view.Waiting == nil || peer.FinalizedHorizon.IsAfter(s.Chain.Network.GetHorizon(&view.Waiting.Proof.Data)))
}

// isFutureHead is false for the genesis block, even before its slot.
func (s *Syncer) isFutureHead(head *types.BlockHeader) bool {
	return !head.Position.IsZero() && s.Chain.Network.IsFuture(head.Position.GetSlot(), s.Clock.Now())
}

// isUnusableHead reports whether a head is in the future, failed or a failed descendant.
func (s *Syncer) isUnusableHead(head *types.BlockHeader) bool {
	return s.isFutureHead(head) || s.Chain.Failures.HasFailedHeader(head)
}

func (s *Syncer) needsWaitingSource(peer *wire.PeerStatus) bool {
	waiting := s.Chain.GetView().Waiting
	return waiting != nil && !peer.FinalizedHorizon.IsBefore(s.Chain.Network.GetHorizon(&waiting.Proof.Data)) &&
		s.Chain.Failures.FindFailure(waiting.Proof.Data.Source.Root) == nil
}

// needsBlocks reports whether a peer has a better head or the waiting proof's source (SYNC-FETCH-2).
func (s *Syncer) needsBlocks(peer *wire.PeerStatus) bool {
	return s.needsWaitingSource(peer) ||
		types.CompareRank(&peer.Head, &s.Chain.GetView().Head.Header) > 0 && !s.isUnusableHead(&peer.Head) && !s.Chain.IsKnown(types.ComputeRoot(&peer.Head))
}

func (s *Syncer) needsFetch(peer *wire.PeerStatus) bool {
	return s.needsRecord(peer) || s.needsBlocks(peer)
}

// isFutureFetchDue reports whether a current peer has a better head in the future. This node's clock may be slow,
// so that every head that it hears of is, although it can import the blocks before (SYNC-FETCH-2).
func (s *Syncer) isFutureFetchDue(peer *wire.PeerStatus) bool {
	return s.isFutureHead(&peer.Head) && peer.IsLive() && peer.GetAge(s.Clock.Now()) <= s.getDuration(readiness.MaxCurrentAgeSlots) &&
		types.CompareRank(&peer.Head, &s.Chain.GetView().Head.Header) > 0 && !s.reputation.hasMark(peer.Member, markFutureFetch)
}

func (s *Syncer) needsParent(hinted hint) bool {
	return hinted.missingParent != nil && !s.Chain.IsKnown(*hinted.missingParent)
}

func (s *Syncer) needsCertifiedBlock(hinted hint) bool {
	return hinted.certificate != nil && hinted.certificate.Data.GetPosition().IsAfter(s.Chain.GetView().GetCertifiedPosition()) &&
		!s.Chain.IsKnown(hinted.certificate.Data.BlockRoot)
}

func (s *Syncer) editHint(peer types.EdKey, edit func(*hint)) {
	defer s.hints.lock()()
	hinted := s.hints.byPeer[peer]
	edit(&hinted)
	s.hints.byPeer[peer] = hinted
	s.Signal.Notify()
}

// listHints returns the hints of peers, and forgets those of other keys.
func (s *Syncer) listHints(peers []wire.PeerStatus) map[types.EdKey]hint {
	defer s.hints.lock()()
	maps.DeleteFunc(s.hints.byPeer, func(key types.EdKey, _ hint) bool {
		return !slices.ContainsFunc(peers, func(peer wire.PeerStatus) bool { return peer.Key == key })
	})
	return maps.Clone(s.hints.byPeer)
}

func (s *Syncer) takeHint(peer types.EdKey) hint {
	defer s.hints.lock()()
	defer delete(s.hints.byPeer, peer)
	return s.hints.byPeer[peer]
}

// NoteMissingParent asks for a peer's chain, because it has sent a block with an unknown parent (SYNC-HOLD-1).
func (s *Syncer) NoteMissingParent(peer types.EdKey, parentRoot types.Root) {
	s.editHint(peer, func(hinted *hint) { hinted.missingParent = &parentRoot })
}

// HandleUnincludedCertificate takes a certificate that follows a peer's status (NET-STATUS-3, SYNC-FETCH-4). An error wraps wire.ErrInvalid.
func (s *Syncer) HandleUnincludedCertificate(peer types.EdKey, certificate *types.Certificate) error {
	data := &certificate.Data
	if data.IsFinalize() || !data.GetPosition().IsAfter(s.Chain.GetView().GetCertifiedPosition()) || s.Chain.Network.IsFuture(data.GetSlot(), s.Clock.Now()) {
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
	peers, previous := s.listPeers(), s.follow.dueAt
	segmentInterval := s.getDuration(timing.Slot) / time.Duration(s.Chain.GetSegmentLimit())
	delay := min(s.Chain.Network.GetSegmentDuration(timing.GossipDelay), segmentInterval/2)
	hints := s.listHints(peers)
	s.follow.dueAt, wait = map[types.EdKey]time.Duration{}, s.getDuration(timing.Slot)
	for _, peer := range peers {
		hinted, now := hints[peer.Key], s.Clock.Elapsed()
		isHinted := s.needsParent(hinted) || s.needsCertifiedBlock(hinted)
		if !isHinted && !s.needsFetch(&peer) && !s.isFutureFetchDue(&peer) {
			continue
		}
		dueAt, wasNeeded := previous[peer.Key]
		switch {
		case dueAt > now:
		case !wasNeeded && !isHinted || s.isDelivering(&peer, hinted):
			dueAt = now + delay
		case s.reputation.hasMark(peer.Member, markSlow) && slices.ContainsFunc(s.fetches, func(open *fetch) bool { return open.getTimeUntilSlow() > 0 }):
			// A node that is short of CPU time finds every member slow, and would otherwise fetch from all at once.
			dueAt = now + delay
		case s.refreshFetches() == 0:
			s.startFetch(ctx, peer, func(f *fetch) {
				f.fetchRecord()
				f.fetchChains()
				// A block that the peer has pruned may have postponed the upgrade (FC-UPGRADE-1).
				if f.lacksHistory && f.RefreshState() == UpgradeRequired {
					f.syncCheckpointIfDue(checkpointSyncAlways)
				}
			})
			dueAt = now + 3*delay
		}
		if dueAt > now && dueAt <= now+delay && len(s.fetches) == 0 {
			s.awaited.Store(new(peer.Status))
		}
		s.follow.dueAt[peer.Key] = dueAt
		wait = min(wait, max(dueAt-now, s.refreshFetches()))
	}
	s.repairHandoffs(ctx, peers)
	return wait
}

// isDelivering reports whether gossip is about to make a fetch from a peer unnecessary.
func (s *Syncer) isDelivering(peer *wire.PeerStatus, hinted hint) bool {
	return s.Host.IsArriving(types.ComputeRoot(&peer.Head)) || s.Host.IsArriving(peer.Head.ParentRoot) ||
		hinted.missingParent != nil && s.Host.IsArriving(*hinted.missingParent)
}
