package syncer

import (
	"errors"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// isPinRetryPending reports whether a peer has lacked the pin within the last timing.PinRetry.
func (s *Syncer) isPinRetryPending(peer wire.PeerStatus) bool {
	return !s.Chain.IsPinEstablished() && s.reputation.hasLackedPinRecently(peer.Key)
}

func (s *Syncer) hasFinalizedPinEpoch(peer *wire.PeerStatus) bool {
	return s.Chain.Network.GetEpoch(peer.FinalizedHorizon.GetSlot()) >= s.Chain.GetPin().Epoch
}

// recordPinResponse takes the result of a request for the pinned block or for a block of the backfill.
func (f *fetch) recordPinResponse(err error) {
	if f.Chain.IsPinEstablished() {
		return
	}
	f.lacksPin = errors.Is(err, wire.ErrUnavailable) && f.hasFinalizedPinEpoch(&f.peer) && f.peer.EarliestSlot > 1
	if f.lacksPin || err == nil {
		f.reputation.setLacksPin(f.peer.Key, f.lacksPin)
	}
}

// IsPinUnavailable reports whether all peers that should have the pinned block have pruned it (SYNC-PIN-2).
func (s *Syncer) IsPinUnavailable() bool {
	isUnavailable, _ := s.surveyPin()
	return isUnavailable
}

// surveyPin also returns the lowest earliest_slot of the peers that lack the pin, and forgets the disconnected ones.
func (s *Syncer) surveyPin() (isUnavailable bool, earliestSlot uint64) {
	if s.Chain.IsPinEstablished() {
		return false, 0
	}
	peers := slices.Concat(s.Network.ListStatuses(), s.Network.ListSilentStatuses())
	withoutPin := s.reputation.listPeersWithoutPin(peers)
	earliestSlot = math.MaxUint64
	for _, peer := range peers {
		if slices.Contains(withoutPin, peer.Key) {
			isUnavailable, earliestSlot = true, min(earliestSlot, peer.EarliestSlot)
		} else if peer.IsLive() && s.hasFinalizedPinEpoch(&peer) {
			return false, 0
		}
	}
	return isUnavailable, earliestSlot
}

// logUnavailablePin belongs to the goroutine that calls StepBackfill.
func (s *Syncer) logUnavailablePin() {
	isUnavailable, earliestSlot := s.surveyPin()
	if now := s.Clock.Elapsed(); isUnavailable && now >= s.backfill.nextPinLogAt {
		s.backfill.nextPinLogAt = now + s.getDuration(timing.PinLogInterval)
		s.Logger.Error("no peer has the pinned block: set --wss-checkpoint to a newer pin, or add a boot node with that history",
			"pin", s.Chain.GetPin().String(), "earliest_slot", earliestSlot)
	}
}
