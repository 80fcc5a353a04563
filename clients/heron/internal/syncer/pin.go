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

func (m *Machine) hasFinalizedPin(status *wire.Status) bool {
	return m.config.Epoch(status.FinalizedHorizon) >= m.Chain.Pin.Epoch
}

func (m *Machine) mayHavePrunedPin(status *wire.Status) bool {
	return m.hasFinalizedPin(status) && status.EarliestSlot > 1
}

// recordPinResponse takes the outcome of a request for the pinned header, or for a block of the
// backfill down to it, and reports whether the peer lacks the pin (SYNC-PIN-2).
func (m *Machine) recordPinResponse(sender Peer, err error) (lacksPin bool) {
	m.editPeer(sender.Key, func(peer *peerState) {
		lacksPin = errors.Is(err, wire.ErrUnavailable) && m.mayHavePrunedPin(&peer.status)
		peer.lacksPin, peer.pinRetryAt = lacksPin, m.getNow()+m.config.Slots(pinRetrySlots)
	})
	return lacksPin
}

// isPinRequestDelayed reports whether the peer lacked the pin less than pinRetrySlots ago.
func (m *Machine) isPinRequestDelayed(target Peer) (isDelayed bool) {
	m.editPeer(target.Key, func(peer *peerState) { isDelayed = peer.lacksPin && m.getNow() < peer.pinRetryAt })
	return isDelayed
}

// selectPinBackfillPeers returns the candidates that may be asked now. Without any, it returns the
// peers that seem to have pruned the pin, whose answers tell whether it is unavailable.
func (m *Machine) selectPinBackfillPeers(candidates []Peer) []Peer {
	if peers := slices.DeleteFunc(candidates, m.isPinRequestDelayed); len(peers) > 0 {
		return peers
	}
	return slices.DeleteFunc(m.ListPeers(m.mayHavePrunedPin), m.isPinRequestDelayed)
}

// IsPinUnavailable reports whether every peer that should have the pinned block lacks it (SYNC-PIN-2).
func (m *Machine) IsPinUnavailable() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isUnavailable, _ := m.surveyPin()
	return isUnavailable
}

// surveyPin also returns the lowest earliest_slot of the peers that lack the pin.
func (m *Machine) surveyPin() (isUnavailable bool, earliestSlot uint64) {
	if !m.Chain.GetView().IsPinPending {
		return false, 0
	}
	earliestSlot = math.MaxUint64
	for _, peer := range m.peers {
		if peer.lacksPin {
			isUnavailable, earliestSlot = true, min(earliestSlot, peer.status.EarliestSlot)
		} else if !peer.IsUnverified && m.isRecent(peer) && m.hasFinalizedPin(&peer.status) {
			return false, 0
		}
	}
	return isUnavailable, earliestSlot
}

func (m *Machine) logUnavailablePin() {
	isUnavailable, earliestSlot := m.surveyPin()
	if isUnavailable && m.getNow() >= m.nextPinErrorAt {
		m.nextPinErrorAt = m.getNow() + m.config.Slots(pinErrorIntervalSlots)
		m.Chain.Logger.Error("no peer has the pinned block; set a newer --wss-checkpoint, or add a boot node that has this history",
			"rule", "SYNC-PIN-2", "pin_root", m.Chain.Pin.Root, "pin_epoch", m.Chain.Pin.Epoch, "earliest_slot", earliestSlot)
	}
}
