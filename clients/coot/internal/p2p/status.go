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

// sentStatus describes the latest status that runStatusBroadcasts has caused for a peer.
type sentStatus struct {
	slot     int64
	sentAt   time.Duration
	headRoot types.Root
	// isQueued says that another is due.
	isQueued bool
}

// BroadcastStatus sends the status to all peers, within the rate of NET-STATUS-1.
func (n *Network) BroadcastStatus() { n.queueStatuses(func(*remote) bool { return true }) }

// SendStatusToNextPeer sends the status to the peer that has gone longest without one (SEGMENT-STATUS-2).
func (n *Network) SendStatusToNextPeer() {
	defer n.lock()()
	var next *remote
	for _, current := range n.peers {
		if current.state.isServed() && !current.sentStatus.isQueued && (next == nil || current.sentStatus.sentAt < next.sentStatus.sentAt) {
			next = current
		}
	}
	if next != nil {
		next.sentStatus.isQueued = true
		n.statusSignal.Notify()
	}
}

// CompleteStatuses sends the status to the peers that have had none in this slot, or none with the head.
func (n *Network) CompleteStatuses(headRoot types.Root) {
	slot := n.getClockSlot()
	n.queueStatuses(func(current *remote) bool {
		return current.sentStatus.slot != slot || current.sentStatus.headRoot != headRoot
	})
}

func (n *Network) queueStatuses(isDue func(*remote) bool) {
	defer n.lock()()
	for _, current := range n.peers {
		if isDue(current) {
			current.sentStatus.isQueued = true
			n.statusSignal.Notify()
		}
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
		sent := sentStatus{slot: n.getClockSlot(), sentAt: n.getElapsed(), headRoot: n.Identity.Chain.GetView().Head.Root}
		for _, current := range n.peers {
			if current.sentStatus.isQueued {
				current.sentStatus = sent
				current.wakeSessions()
			}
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
	isExcessive := current.statusCounter.incrementCount(n.getClockSlot()) == maxTakenStatusesPerSlot*len(current.sessions)+1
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
		n.penalizePeer(current, minorPenalty, fmt.Errorf("more than %d statuses in one slot", maxTakenStatusesPerSlot))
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
