package node

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// samplePeerClock stores the members' clock for getRetentionTime, which runs under the chain's write lock and so must not take the network's.
func (n *core) samplePeerClock() {
	if n.chainOptions.RetainEpochs == 0 {
		return
	}
	if statuses := n.ListStatuses(); slices.ContainsFunc(statuses, wire.PeerStatus.IsLive) || !n.IsConfigured() {
		peerClockMs := wire.ComputePeerClockMs(statuses, n.chain.GetView().HeadState.Committee, n.clock)
		origin := time.UnixMilli(int64(peerClockMs)).Add(-n.clock.Elapsed())
		n.peerClockOrigin.Store(&origin)
	}
}

// getRetentionTime returns the later of the node's clock and the members' (NODE-STORE-5).
// On a node that depends on peers, it is unknown until the first sample of this process.
func (n *core) getRetentionTime() (now time.Time, isKnown bool) {
	origin := n.peerClockOrigin.Load()
	if origin == nil {
		return time.Time{}, false
	}
	return slices.MaxFunc([]time.Time{n.clock.Now(), origin.Add(n.clock.Elapsed())}, time.Time.Compare), true
}
