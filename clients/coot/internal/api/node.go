package api

import (
	"cmp"
	"net/http"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/p2p"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func (c *call) getHealth() error {
	syncingStatus, err := c.getQueryNumber("syncing_status", http.StatusPartialContent, 200, 599)
	if err != nil {
		return err
	}
	status := [...]int{syncer.Syncing: int(syncingStatus), syncer.Ready: http.StatusOK, syncer.Diverged: http.StatusServiceUnavailable,
		syncer.UpgradeRequired: http.StatusServiceUnavailable}[c.Syncer.RefreshState()]
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		c.writer.Header().Set("Retry-After", "1")
	}
	c.writer.WriteHeader(status)
	return nil
}

func (c *call) getVersion() error { return c.writeData(object{"version": c.Identity.Client}) }

func (c *call) getSyncStatus() error {
	syncState, progress, view, now := c.Syncer.RefreshState(), c.Syncer.GetProgress(), c.Chain.GetView(), c.Identity.Clock.Now()
	if syncState != syncer.Syncing {
		progress = syncer.Progress{Phase: "none", Percent: 100}
	} else if progress.Phase == "none" {
		progress.Phase = "blocks"
	}
	survey := c.Syncer.SurveyPeers()
	if syncState != syncer.Ready {
		survey.ReachedStake = 0
	}
	finalized, source := c.Chain.GetReportedFinality(view)
	return c.writeData(object{
		"head_slot":     formatNumber(view.Head.Header.GetSlot()),
		"sync_distance": formatNumber(uint64(max(0, c.Chain.Network.GetSlotAt(now)-int64(view.Head.Header.GetSlot())))),
		"is_syncing":    syncState != syncer.Ready, "is_optimistic": false, "el_offline": false, "state": syncState.String(),
		"phase": progress.Phase, "progress_percent": formatNumber(progress.Percent), "seconds_left": formatNumber(progress.SecondsLeft),
		"clock_ms": formatNumber(uint64(now.UnixMilli())), "peer_clock_ms": formatNumber(c.GetPeerClockMs()),
		"finalized_slot": formatNumber(finalized.GetSlot()), "finalized_epoch": formatNumber(c.Chain.Network.GetEpoch(source.GetSlot())),
		"earliest_slot": formatNumber(view.GetEarliestSlot()), "backfill_slot": formatNumber(c.Chain.GetRetentionLimit(view)),
		"reached_stake": formatNumber(survey.ReachedStake), "total_stake": formatNumber(survey.TotalStake),
		"head_position": view.Head.Header.Position, "finalized_position": finalized, "is_pin_unavailable": c.Syncer.IsPinUnavailable(),
	})
}

func (c *call) getIdentity() error {
	address, err := p2p.ToMultiaddr(c.Identity.PeerAddress)
	if err != nil {
		return err
	}
	fields := object{
		"peer_id": c.Network.GetPeerID(), "enr": "", "p2p_addresses": []string{address.String() + "/p2p/" + c.Network.GetPeerID()},
		"discovery_addresses": []string{}, "metadata": object{"seq_number": "0", "attnets": "0x0000000000000000"},
		"public_key": c.Identity.GetPublicKey(), "member": formatNumber(c.Identity.GetCredential().Credential.Member),
		"peer_address": c.Identity.PeerAddress, "direct_address": c.Identity.DirectAddress,
	}
	if address := c.GetDuplicateAddress(); address != "" {
		fields["duplicate_address"] = address
	}
	return c.writeData(fields)
}

func (c *call) getPeers() error {
	states, stateErr := c.getQueryList("state", "disconnected", "connecting", "connected", "disconnecting")
	directions, directionErr := c.getQueryList("direction", "inbound", "outbound")
	if err := cmp.Or(stateErr, directionErr); err != nil {
		return err
	}
	peers := []object{}
	for _, peer := range c.Network.ListPeers() {
		direction := "inbound"
		if peer.IsOutbound {
			direction = "outbound"
		}
		if !slices.Contains(states, "connected") || !slices.Contains(directions, direction) {
			continue
		}
		peers = append(peers, object{
			"peer_id": peer.PeerID, "enr": "", "last_seen_p2p_address": peer.Address + "/p2p/" + peer.PeerID, "state": "connected",
			"direction": direction, "client": peer.Client, "member": formatNumber(peer.Member), "highest_version": formatNumber(peer.HighestVersion),
		})
	}
	return c.writeJSON(object{"data": peers, "meta": object{"count": len(peers)}})
}

func (c *call) getPeerCount() error {
	return c.writeData(object{"connected": formatNumber(uint64(len(c.Network.ListPeers()))), "connecting": "0", "disconnected": "0", "disconnecting": "0"})
}

func (c *call) getGenesis() error {
	return c.writeData(object{"genesis_time": formatNumber(c.Chain.Network.GenesisTime),
		"genesis_validators_root": c.Chain.Network.GenesisRoot, "genesis_fork_version": "0x00000001"})
}

func (c *call) getConfig() error {
	config := &c.Chain.Network.Config
	return c.writeData(object{
		"genesis_time": formatNumber(config.GenesisTime), "slot_duration_ms": formatNumber(config.SlotDurationMs),
		"slots_per_epoch": formatNumber(config.SlotsPerEpoch), "slots_per_checkpoint": formatNumber(config.SlotsPerCheckpoint),
		"max_transfers_per_block": formatNumber(config.MaxTransfersPerBlock), "vote_subnet_count": formatNumber(config.VoteSubnetCount),
		"currency": types.GetName(config.Currency[:]), "currency_decimals": formatNumber(uint64(config.CurrencyDecimals)),
		"is_development": config.IsDevelopment, "genesis_root": c.Chain.Network.GenesisRoot,
	})
}

func (c *call) getMetrics() error {
	c.Metrics.ServeHTTP(c.writer, c.Request)
	return nil
}

func (c *call) getProtocol() error {
	network, schedule := c.Chain.Network, c.Chain.GetHeadSchedule()
	upgrade := schedule.Upgrade
	return c.writeData(object{
		"version": formatNumber(upgrade.GetVersion(network.GetNonNegativeSlot(c.Identity.Clock.Now()))), "highest_version": formatNumber(types.HighestVersion),
		"upgrade_version": formatNumber(upgrade.Version), "upgrade_epoch": formatNumber(network.GetEpoch(upgrade.Slot)),
		"block_limit":         formatNumber(uint64(schedule.BlockLimit)),
		"segment_interval_ms": formatNumber(network.GetSegmentIntervalMs(&c.Chain.GetView().HeadState.StateCore)),
	})
}

func (c *call) getParticipation() error {
	if err := c.requireReady(); err != nil {
		return err
	}
	groups, absent := []object{}, c.ListAbsentGroups()
	for _, entry := range absent {
		groups = append(groups, object{"group_id": formatNumber(entry.GroupID), "member": formatNumber(entry.Member), "stake": formatNumber(entry.Stake)})
	}
	share := c.Chain.GetView().HeadState.Committee.ComputeAbsentShare(absent)
	return c.writeData(object{
		"total_stake": formatNumber(share.TotalStake), "absent_stake": formatNumber(share.AbsentStake), "absent_groups": groups,
	})
}
