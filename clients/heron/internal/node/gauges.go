package node

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
)

// registerGauges implements the gauges of NODE-METRICS-1.
func (n *node) registerGauges() {
	c := n.Core
	isState := func(state syncer.State) float64 {
		if c.Sync.GetState() == state {
			return 1
		}
		return 0
	}
	add := n.Metrics.AddGauge
	add("libp2p_peers", "Authenticated peers.", func() float64 { return float64(len(n.ListPeers())) })
	add("beacon_head_slot", "The head's slot.", func() float64 { return float64(c.Chain.GetView().Head.Header.Slot) })
	add("beacon_finalized_epoch", "The finalized epoch.", func() float64 {
		_, epoch := c.GetReportedFinality(c.Chain.GetView())
		return float64(epoch)
	})
	add("puddlewick_finalized_slot", "The finalized block's slot.", func() float64 {
		slot, _ := c.GetReportedFinality(c.Chain.GetView())
		return float64(slot)
	})
	add("beacon_current_justified_epoch", "The epoch of the head's justified slot.", func() float64 {
		return float64(c.Config.Epoch(c.Chain.GetView().Head.Header.JustifiedSlot))
	})
	add("beacon_current_active_validators", "Validators of the head's active set.", func() (count float64) {
		head := &c.Chain.GetView().HeadState.Core
		for _, entry := range head.Sets.Active {
			count += float64(head.Groups[entry.GroupID].ValidatorCount)
		}
		return count
	})
	add("puddlewick_clock_slot", "The slot by the node's clock.", func() float64 { return float64(c.Chain.GetClockSlot()) })
	add("puddlewick_syncing", "1 while the node is syncing.", func() float64 { return isState(syncer.Syncing) })
	add("puddlewick_diverged", "1 while the node is diverged.", func() float64 { return isState(syncer.Diverged) })
	add("puddlewick_peer_clock_offset_seconds", "The peers' median clock minus the node's.", func() float64 {
		return float64(c.Sync.GetPeerClockMs()-c.Chain.Clock.NowMs()) / 1000
	})
	add("puddlewick_signers", "Attached signers.", func() float64 { return float64(c.Signers.GetCount()) })
	add("puddlewick_gossip_subscriptions", "Subscribed topics.", func() float64 { return float64(n.GetSubscriptionCount()) })
	add("puddlewick_pending_transfers", "Queued transfers.", func() float64 { return float64(c.Pool.GetQueuedCount()) })
	n.Metrics.AddUsage(func() []bounded.Usage {
		return slices.Concat(c.GetUsage(), n.GetUsage(), n.api.GetUsage())
	})
}
