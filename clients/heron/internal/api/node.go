package api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/heron/internal/p2p"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func (s *Server) getHealth(r *request) error {
	syncingStatus, err := r.parseQueryNumber("syncing_status", http.StatusPartialContent, 200, 599)
	if err != nil {
		return err
	}
	status := [...]int{
		syncer.Syncing: int(syncingStatus), syncer.Ready: http.StatusOK, syncer.Diverged: http.StatusServiceUnavailable,
		syncer.UpgradeRequired: http.StatusServiceUnavailable,
	}[s.Core.Sync.RefreshState()]
	if status == http.StatusServiceUnavailable {
		r.writer.Header().Set("Retry-After", "1")
	}
	r.writer.WriteHeader(status)
	return nil
}

func (s *Server) getVersion(r *request) error {
	return r.writeData(object{"version": s.Identity.Client})
}

func (s *Server) getSyncing(r *request) error {
	state, view, nowMs := s.Core.Sync.RefreshState(), s.Core.Chain.GetView(), s.Core.Chain.Clock.NowMs()
	finalized, finalizedEpoch := s.Core.GetReportedFinality(view)
	peerClockMs, backfillSlot := s.Core.Sync.SurveyClocks().PeerClockMs, s.Core.Chain.Archive.GetBackfillSlot(view)
	if state == syncer.Ready { // GetBackfillSlot can wait for the disk (SYNC-RETURN-2).
		state = s.Core.Sync.RefreshState()
	}
	progress := syncer.Progress{Phase: "none", Percent: 100}
	if state == syncer.Syncing {
		progress = s.Core.Fetcher.GetProgress()
	}
	isPinUnavailable := s.Core.Sync.IsPinUnavailable()
	stakes := s.Core.Sync.SurveyStakes()
	if state != syncer.Ready {
		stakes.ReachedStake = 0
	}
	fields := object{
		"sync_distance": formatNumber(uint64(max(0, s.Core.Config.SlotAt(nowMs)-int64(view.Head.Header.GetSlot())))),
		"is_syncing":    state != syncer.Ready, "is_optimistic": false, "el_offline": false, "state": state.String(),
		"phase": progress.Phase, "progress_percent": formatNumber(progress.Percent), "seconds_left": formatNumber(progress.SecondsLeft),
		"clock_ms": formatNumber(uint64(nowMs)), "peer_clock_ms": formatNumber(uint64(peerClockMs)),
		"finalized_epoch": formatNumber(finalizedEpoch), "earliest_slot": formatNumber(view.GetEarliestSlot()), "backfill_slot": formatNumber(backfillSlot),
		"reached_stake": formatNumber(stakes.ReachedStake), "total_stake": formatNumber(stakes.TotalStake), "is_pin_unavailable": isPinUnavailable,
	}
	return r.writeData(addPosition(addPosition(fields, "head_", view.Head.Header.Position), "finalized_", finalized))
}

func (s *Server) getIdentity(r *request) error {
	id := p2p.ToPeerID(s.Identity.PublicKey).String()
	address, err := p2p.ToMultiaddr(s.Identity.PeerAddress)
	if err != nil {
		return err
	}
	fields := object{
		"peer_id": id, "enr": "", "p2p_addresses": []string{address.String() + "/p2p/" + id}, "discovery_addresses": []string{},
		"metadata":   object{"seq_number": "0", "attnets": "0x0000000000000000"},
		"public_key": types.FormatHex(s.Identity.PublicKey[:]), "member": formatNumber(s.Identity.Member),
		"peer_address": s.Identity.PeerAddress, "direct_address": s.Identity.DirectAddress,
	}
	if duplicate := s.GetDuplicateAddress(); duplicate != "" {
		fields["duplicate_address"] = duplicate
	}
	return r.writeData(fields)
}

// parseQueryFilter returns the repeated or comma-separated values of a parameter, or all allowed ones if it is absent.
func (r *request) parseQueryFilter(name string, allowed ...string) ([]string, error) {
	if !r.URL.Query().Has(name) {
		return allowed, nil
	}
	values := strings.Split(strings.Join(r.URL.Query()[name], ","), ",")
	for _, value := range values {
		if !slices.Contains(allowed, value) {
			return nil, newError(rule.CodeMalformedRequest, "%s=%.64q, expected one of %s", name, value, strings.Join(allowed, ", "))
		}
	}
	return values, nil
}

func (s *Server) getPeers(r *request) error {
	states, stateErr := r.parseQueryFilter("state", "disconnected", "connecting", "connected", "disconnecting")
	directions, directionErr := r.parseQueryFilter("direction", "inbound", "outbound")
	if err := cmp.Or(stateErr, directionErr); err != nil {
		return err
	}
	peers := []object{}
	for _, peer := range s.ListPeers() {
		id, direction := p2p.ToPeerID(peer.Key).String(), "inbound"
		if peer.IsOutbound {
			direction = "outbound"
		}
		if !slices.Contains(states, "connected") || !slices.Contains(directions, direction) {
			continue
		}
		peers = append(peers, object{
			"peer_id": id, "enr": "", "last_seen_p2p_address": peer.Address + "/p2p/" + id, "state": "connected",
			"direction": direction, "client": peer.Client, "member": formatNumber(peer.Member), "highest_version": formatNumber(peer.HighestVersion),
		})
	}
	r.writeJSON(http.StatusOK, object{"data": peers, "meta": object{"count": len(peers)}})
	return nil
}

func (s *Server) getPeerCount(r *request) error {
	return r.writeData(object{"connected": formatNumber(uint64(len(s.ListPeers()))), "connecting": "0", "disconnected": "0", "disconnecting": "0"})
}

func (s *Server) getGenesis(r *request) error {
	return r.writeData(object{
		"genesis_time": formatNumber(s.Core.Config.GenesisTime), "genesis_validators_root": s.Core.Chain.Rules.GenesisRoot,
		"genesis_fork_version": "0x00000001",
	})
}

func (s *Server) getConfig(r *request) error {
	config := s.Core.Config
	return r.writeData(object{
		"genesis_time": formatNumber(config.GenesisTime), "slot_duration_ms": formatNumber(config.SlotDurationMs),
		"slots_per_epoch": formatNumber(config.SlotsPerEpoch), "slots_per_checkpoint": formatNumber(config.SlotsPerCheckpoint),
		"max_transfers_per_block": formatNumber(config.MaxTransfersPerBlock), "vote_subnet_count": formatNumber(config.VoteSubnetCount),
		"currency": string(config.Currency[:]), "currency_decimals": formatNumber(uint64(config.CurrencyDecimals)),
		"is_development": config.IsDevelopment, "genesis_root": s.Core.Chain.Rules.GenesisRoot,
	})
}

func (s *Server) getProtocol(r *request) error {
	parameters := s.Core.Chain.GetView().HeadState.GetParameters()
	return r.writeData(object{
		"version": formatNumber(uint64(s.Core.Chain.GetCurrentVersion())), "highest_version": formatNumber(uint64(types.HighestVersion)),
		"upgrade_version": formatNumber(max(parameters.UpgradeVersion, 1)), "upgrade_epoch": formatNumber(s.Core.Config.GetEpoch(parameters.UpgradeSlot)),
		"block_limit":         formatNumber(uint64(parameters.GetBlockLimit(s.Core.Config))),
		"segment_interval_ms": formatNumber(parameters.GetSegmentIntervalMs(s.Core.Config)),
	})
}

func (s *Server) getParticipation(r *request) error {
	if err := s.checkReady(); err != nil {
		return err
	}
	participation, absentGroups := s.Core.Votes.GetParticipation(), []object{}
	for _, entry := range participation.AbsentGroups {
		absentGroups = append(absentGroups,
			object{"group_id": formatNumber(entry.GroupID), "member": formatNumber(entry.Member), "stake": formatNumber(entry.Stake)})
	}
	return r.writeData(object{
		"total_stake": formatNumber(participation.TotalStake), "absent_stake": formatNumber(participation.AbsentStake), "absent_groups": absentGroups,
	})
}
