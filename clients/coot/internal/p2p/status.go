package p2p

import (
	"fmt"
	"math/rand/v2"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const maxTakenStatusesPerSlot = 64

// BroadcastStatus sends the status to all peers, within the rate of NET-STATUS-1.
func (n *Network) BroadcastStatus() { n.statusSignal.Notify() }

// BroadcastStatusIfNoneSent is BroadcastStatus unless there was one in this slot.
func (n *Network) BroadcastStatusIfNoneSent() {
	defer n.lock()()
	if n.lastStatusSlot != n.getClockSlot() {
		n.statusSignal.Notify()
	}
}

func (n *Network) runStatusBroadcasts() {
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.statusSignal:
		}
		unlock := n.lock()
		n.lastStatusSlot = n.getClockSlot()
		for _, current := range n.peers {
			current.wakeSessions()
		}
		unlock()
		time.Sleep(n.config.GetSegmentDuration(timing.StatusInterval))
	}
}

func (n *Network) handleStatus(current *remote, payload []byte) error {
	status, err := wire.Decode[types.Status](payload)
	if err != nil {
		return err
	}
	unlock := n.lock()
	if current.state == sessionDeparting {
		unlock()
		return nil
	}
	isExcessive := current.statusCounter.increment(n.getClockSlot()) == maxTakenStatusesPerSlot*len(current.sessions)+1
	current.status, current.statusAt = status, n.getElapsed()
	current.isEstablished = current.isEstablished || status.IsReady
	current.statusSignal.Notify()
	if current.state == sessionProbed {
		unlock()
		return nil
	}
	delete(n.discovery.unreachedBootNodes, current.key)
	unlock()
	if isExcessive {
		n.penalize(current, minorPenalty, fmt.Errorf("more than %d statuses in one slot", maxTakenStatusesPerSlot))
	}
	n.Exchange.HandleStatus(current.parts, status)
	n.Node.HandleStatus(status)
	return nil
}

// handleSynced notes that the peer has been ready before (NET-STATUS-4).
func (n *Network) handleSynced(current *remote) {
	defer n.lock()()
	current.isEstablished = true
}

func (n *Network) handleBacking(current *remote, payload []byte) error {
	backing, err := wire.Decode[types.Backing](payload)
	if err != nil {
		return err
	}
	defer n.lock()()
	current.isUnbacked = !backing.IsBacked
	return nil
}

func (r *remote) getStatus() wire.PeerStatus {
	return wire.PeerStatus{
		Status: *r.status, Key: r.key, ConnectedAt: r.connectedAt, ReceivedAt: r.statusAt, Member: r.member, Client: r.client,
		IsEstablished: r.isEstablished, IsUnbacked: r.isUnbacked,
	}
}

func (n *Network) hasRecentStatus(current *remote) bool {
	return current.status != nil && n.getElapsed() <= current.statusAt+n.config.GetDuration(timing.PeerLiveness)
}

// ListStatuses returns the live and the unverified peers, in random order.
func (n *Network) ListStatuses() (statuses []wire.PeerStatus) {
	defer n.lock()()
	statuses = make([]wire.PeerStatus, 0, len(n.peers))
	for _, current := range n.peers {
		if (current.state == sessionUnverified || current.state == sessionAuthenticated) && n.hasRecentStatus(current) {
			statuses = append(statuses, current.getStatus())
		}
	}
	rand.Shuffle(len(statuses), func(i, j int) { statuses[i], statuses[j] = statuses[j], statuses[i] })
	return statuses
}

// ListSilentStatuses returns the last status of each authenticated peer that is not live.
func (n *Network) ListSilentStatuses() (statuses []wire.PeerStatus) {
	defer n.lock()()
	for _, current := range n.peers {
		if current.state == sessionAuthenticated && current.status != nil && !n.hasRecentStatus(current) {
			status := current.getStatus()
			status.IsSilent = true
			statuses = append(statuses, status)
		}
	}
	return statuses
}
