package syncer

import (
	"errors"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Intervals of SYNC-PIN-2.
const (
	pinRetrySlots         = 8
	pinErrorIntervalSlots = 32
)

func (s *Scheduler) hasFinalizedPin(status *wire.Status) bool {
	return s.config.GetEpoch(status.FinalizedHorizon.GetSlot()) >= s.Chain.Pin.Epoch
}

func (s *Scheduler) mayHavePrunedPin(status *wire.Status) bool {
	return s.hasFinalizedPin(status) && status.EarliestSlot > 1
}

// recordPinResponse takes the outcome of a request for the pinned header, or for a block of the
// backfill down to it, and reports whether the peer lacks the pin (SYNC-PIN-2).
func (s *Scheduler) recordPinResponse(sender Peer, err error) (lacksPin bool) {
	s.editPeerState(sender.Key, func(peer *peerState) {
		lacksPin = errors.Is(err, wire.ErrUnavailable) && s.mayHavePrunedPin(&peer.status)
		peer.lacksPin, peer.pinRetryAt = lacksPin, s.getNow()+s.config.Slots(pinRetrySlots)
	})
	return lacksPin
}

// isPinRequestDelayed reports whether the peer lacked the pin less than pinRetrySlots ago.
func (s *Scheduler) isPinRequestDelayed(target Peer) (isDelayed bool) {
	s.editPeerState(target.Key, func(peer *peerState) { isDelayed = peer.lacksPin && s.getNow() < peer.pinRetryAt })
	return isDelayed
}

// selectPinBackfillPeers returns the candidates that may be asked now. Without any, it returns the
// peers that seem to have pruned the pin, whose answers tell whether it is unavailable.
func (s *Scheduler) selectPinBackfillPeers(candidates []Peer) []Peer {
	if peers := slices.DeleteFunc(candidates, s.isPinRequestDelayed); len(peers) > 0 {
		return peers
	}
	return slices.DeleteFunc(s.ListPeers(s.mayHavePrunedPin), s.isPinRequestDelayed)
}

// IsPinUnavailable reports whether every peer that should have the pinned block lacks it (SYNC-PIN-2).
func (s *Scheduler) IsPinUnavailable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUnavailable, _ := s.surveyPin()
	return isUnavailable
}

// surveyPin also returns the lowest earliest_slot of the peers that lack the pin.
func (s *Scheduler) surveyPin() (isUnavailable bool, earliestSlot uint64) {
	if !s.Chain.GetView().IsPinPending {
		return false, 0
	}
	earliestSlot = math.MaxUint64
	for _, peer := range s.peers {
		if peer.lacksPin {
			isUnavailable, earliestSlot = true, min(earliestSlot, peer.status.EarliestSlot)
		} else if !peer.IsUnverified && s.isLive(peer.receivedAt) && s.hasFinalizedPin(&peer.status) {
			return false, 0
		}
	}
	return isUnavailable, earliestSlot
}

func (s *Scheduler) logUnavailablePin() {
	if !s.Chain.GetView().IsPinPending {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUnavailable, earliestSlot := s.surveyPin()
	if isUnavailable && s.getNow() >= s.nextPinErrorAt {
		s.nextPinErrorAt = s.getNow() + s.config.Slots(pinErrorIntervalSlots)
		s.Chain.Logger.Error("no peer has the pinned block; set a newer --wss-checkpoint, or add a boot node that has this history",
			"rule", "SYNC-PIN-2", "pin_root", s.Chain.Pin.Root, "pin_epoch", s.Chain.Pin.Epoch, "earliest_slot", earliestSlot)
	}
}
