package node

import (
	runtimemetrics "runtime/metrics"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// registerGauges implements the gauges of NODE-METRICS-1.
func (n *node) registerGauges() {
	c := n.core
	isState := func(state syncer.State) float64 {
		if c.Sync.RefreshState() == state {
			return 1
		}
		return 0
	}
	add := n.metrics.AddGauge
	add("libp2p_peers", "Authenticated peers.", func() float64 { return float64(len(n.ListPeers())) })
	add("beacon_head_slot", "The head's slot.", func() float64 { return float64(c.Chain.GetView().Head.Header.GetSlot()) })
	add("beacon_finalized_epoch", "The finalized epoch.", func() float64 {
		_, epoch := c.GetReportedFinality(c.Chain.GetView())
		return float64(epoch)
	})
	add("puddlewick_finalized_slot", "The finalized block's slot.", func() float64 {
		position, _ := c.GetReportedFinality(c.Chain.GetView())
		return float64(position.GetSlot())
	})
	add("beacon_current_justified_epoch", "The epoch of the head's justified slot.", func() float64 {
		return float64(c.Config.GetEpoch(c.Chain.GetView().Head.Header.JustifiedPosition.GetSlot()))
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
		return float64(c.Sync.SurveyClocks().PeerClockMs-c.Chain.Clock.NowMs()) / 1000
	})
	add("puddlewick_signers", "Attached signers.", func() float64 { return float64(c.Signers.GetCount()) })
	add("puddlewick_gossip_subscriptions", "Subscribed topics.", func() float64 { return float64(n.GetSubscriptionCount()) })
	add("puddlewick_pending_transfers", "Queued transfers.", func() float64 { return float64(c.Pool.GetQueuedCount()) })
	add("puddlewick_upgrade_required", "1 while the chain has a protocol version that this program lacks.", func() float64 {
		return isState(syncer.UpgradeRequired)
	})
	add("puddlewick_protocol_version", "The protocol version of the current slot.", func() float64 { return float64(c.Chain.GetCurrentVersion()) })
	add("puddlewick_upgrade_version", "The latest scheduled protocol version.", func() float64 {
		return float64(max(c.Chain.GetView().HeadState.Core.UpgradeVersion, 1))
	})
	add("puddlewick_highest_version", "The highest protocol version of this program.", func() float64 { return float64(types.HighestVersion) })
	add("puddlewick_round_trip_seconds", "The round trip to members with two thirds of the stake.", func() float64 {
		return float64(c.Links.GetRoundTripMs()) / 1000
	})
	add("puddlewick_grid_links", "Links of the vote grid.", func() float64 { return float64(n.direct.Links.GetCount()) })
	add("puddlewick_voting_stake_ratio", "The share of the stake that is not absent, in the active or the pending set, whichever is lower.", func() float64 {
		return c.Votes.GetParticipation().GetVotingRatio()
	})
	add("puddlewick_credential_expiry_timestamp_seconds", "When the node's credential expires.", func() float64 { return float64(n.getCredentialExpiry()) })
	add("puddlewick_live_heap_bytes", "The heap that survived the last garbage collection.", func() float64 {
		samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
		runtimemetrics.Read(samples)
		return float64(samples[0].Value.Uint64())
	})
	n.metrics.AddLabelledGauge("puddlewick_absent_groups", "Groups that are not voting.", []string{"member", "name"}, func(report func(float64, ...string)) {
		participation := c.Votes.GetParticipation()
		for member, count := range participation.CountAbsentByMember() {
			report(float64(count), strconv.FormatUint(member, 10), participation.Members[member].FormatName())
		}
	})
	n.metrics.AddUsage(func() []bounded.Usage {
		return slices.Concat(c.GetUsage(), n.GetUsage(), n.direct.GetUsage(), n.api.GetUsage())
	})
}

// getCredentialExpiry returns the Unix time at which the presented credential expires.
func (n *node) getCredentialExpiry() uint64 {
	return n.identity.BuildHello().Credential.Credential.ExpiryTime
}
