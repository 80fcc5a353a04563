package syncer

import (
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// pinRetrySlots is the interval of requests to a peer that lacks the pin (SYNC-PIN-2).
const pinRetrySlots = 8

// recordPinResponse takes the result of a request for the pinned header, or for a block of the backfill.
func (s *Syncer) recordPinResponse(status *wire.PeerStatus, err error) {
	pinSlot, isUnestablished := s.node.GetUnestablishedPinSlot()
	switch {
	case !isUnestablished:
	case err == nil:
		s.pinMissTimes.Add(status.Key, time.Time{})
	case errors.Is(err, wire.ErrUnavailable) && status.FinalizedHorizon.GetSlot() >= pinSlot && status.EarliestSlot > 1:
		s.pinMissTimes.Add(status.Key, s.clock.Now())
	}
}

// lacksPin reports whether the pin is not established and the peer's last answer was that it has pruned it.
func (s *Syncer) lacksPin(status *wire.PeerStatus) bool {
	if missedAt, _ := s.pinMissTimes.Get(status.Key); missedAt.IsZero() {
		return false
	}
	_, isUnestablished := s.node.GetUnestablishedPinSlot()
	return isUnestablished
}

func (s *Syncer) isPinRetryDelayed(status *wire.PeerStatus) bool {
	missedAt, _ := s.pinMissTimes.Get(status.Key)
	return s.lacksPin(status) && s.measureSince(missedAt) < pinRetrySlots*s.slotDuration
}

// FindPinUnavailability reports whether no peer has the pinned block, and the lowest earliest_slot of the
// peers that lack it (SYNC-PIN-2).
func (s *Syncer) FindPinUnavailability() (earliestSlot uint64, isUnavailable bool) {
	pinSlot, isUnestablished := s.node.GetUnestablishedPinSlot()
	if !isUnestablished {
		return 0, false
	}
	var earliestSlots []uint64
	for _, status := range append(s.peers.ListStatuses(), s.peers.ListSilentStatuses()...) {
		if s.lacksPin(&status) {
			earliestSlots = append(earliestSlots, status.EarliestSlot)
		} else if status.IsLive && status.FinalizedHorizon.GetSlot() >= pinSlot {
			return 0, false
		}
	}
	if len(earliestSlots) == 0 {
		return 0, false
	}
	return slices.Min(earliestSlots), true
}
