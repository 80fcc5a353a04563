package node

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/heaplimit"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/metrics"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// readSamples reads the gauges for a scrape.
func (n *node) readSamples() ([]metrics.Sample, []limits.Usage) {
	parts, syncState := n.core, n.core.RefreshState()
	view, now := parts.chain.GetView(), parts.clock.Now()
	head := view.HeadState
	finalized, source := parts.chain.GetReportedFinality(view)
	var activeValidators uint64
	for _, entry := range head.Sets.Active {
		activeValidators += head.Groups[entry.GroupID].ValidatorCount
	}
	isState, summary := map[syncer.State]float64{syncState: 1}, parts.summarizeAbsence(head.Committee)

	samples := []metrics.Sample{
		{Name: "puddlewick_banned_links_total", Help: "Links banned under GRID-BAN-1.", Value: float64(n.links.CountBans()), IsCounter: true},
		{Name: "coot_transfer_signature_checks_total", Help: "Checks of transfers' signatures.",
			Value: float64(parts.chain.Processor.TransferCheckCount.Load()), IsCounter: true},
	}
	add := func(name, help string, value float64) {
		samples = append(samples, metrics.Sample{Name: name, Help: help, Value: value})
	}
	add("libp2p_peers", "Authenticated peers.", float64(len(n.peers.ListPeers())))
	add("beacon_head_slot", "Slot of the head.", float64(head.Position.GetSlot()))
	add("beacon_finalized_epoch", "The finalized epoch.", float64(parts.network.GetEpoch(source.GetSlot())))
	add("beacon_current_justified_epoch", "Epoch of the head state's justified slot.", float64(parts.network.GetEpoch(head.Justified.Position.GetSlot())))
	add("beacon_current_active_validators", "Validators of the head state's active set.", float64(activeValidators))
	add("puddlewick_clock_slot", "Slot of the node's clock.", float64(parts.getClockSlot()))
	add("puddlewick_finalized_slot", "Slot of the finalized block.", float64(finalized.GetSlot()))
	add("puddlewick_syncing", "1 while the node is syncing.", isState[syncer.Syncing])
	add("puddlewick_diverged", "1 while the node is diverged.", isState[syncer.Diverged])
	add("puddlewick_upgrade_required", "1 while the node lacks the current protocol version.", isState[syncer.UpgradeRequired])
	add("puddlewick_protocol_version", "Protocol version of the clock's slot.", float64(head.GetUpgrade().GetVersion(parts.network.GetNonNegativeSlot(now))))
	add("puddlewick_upgrade_version", "The latest scheduled protocol version.", float64(head.GetUpgrade().Version))
	add("puddlewick_highest_version", "The highest protocol version that the node implements.", types.HighestVersion)
	add("puddlewick_peer_clock_offset_seconds", "The members' median clock minus the node's.", float64(int64(parts.GetPeerClockMs())-now.UnixMilli())/1000)
	add("puddlewick_signers", "Attached signers.", float64(parts.signers.CountSigners()))
	add("puddlewick_gossip_subscriptions", "Subscribed topics.", float64(n.peers.CountSubscriptions()))
	add("puddlewick_pending_transfers", "Queued transfers.", float64(parts.pool.CountQueued()))
	add("puddlewick_grid_links", "Nodes to which the grid has a link.", float64(n.links.CountLinks()))
	add("puddlewick_round_trip_seconds", "Round trip to members with two thirds of the stake.", float64(parts.GetRoundTripMs())/1000)
	add("puddlewick_voting_stake_ratio", "Share of the weaker set's stake that is not absent.", summary.GetVotingRatio())
	add("puddlewick_credential_expiry_timestamp_seconds", "Expiry of the credential that the node presents.",
		float64(n.identity.GetCredential().Credential.ExpiryTime))
	add("puddlewick_live_heap_bytes", "Heap that survived the last garbage collection.", float64(heaplimit.GetLiveBytes()))
	for member, groupCount := range summary.groupCounts {
		samples = append(samples, metrics.Sample{
			Name: "puddlewick_absent_groups", Help: "A member's groups that are not voting.", Value: float64(groupCount),
			Labels: map[string]string{"member": fmt.Sprint(member), "name": getMemberName(head, member)},
		})
	}
	return samples, slices.Concat(
		parts.getUsage(), n.store.GetUsage(parts.chain.GetBlockLimit(), head.EstimateBytes()),
		n.peers.GetUsage(), n.api.GetUsage(), n.direct.GetUsage(), []limits.Usage{n.links.GetUsage()},
	)
}
