package api

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/events"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/p2p"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const keepAliveInterval = 10 * time.Second

func (c *call) getHealth() error {
	syncingStatus, err := c.parseQueryUint("syncing_status", http.StatusPartialContent, 200, 599)
	if err != nil {
		return err
	}
	status := cmp.Or(map[syncer.State]int{syncer.StateSyncing: int(syncingStatus), syncer.StateReady: http.StatusOK}[c.snapshot.State],
		http.StatusServiceUnavailable)
	if status == http.StatusServiceUnavailable {
		c.writer.Header().Set("Retry-After", "1")
	}
	c.writer.WriteHeader(status)
	return nil
}

func (c *call) getVersion() error { return c.writeData(object{"version": c.node.Client}) }

func (c *call) getSyncing() error {
	earliestSlot, backfillSlot := c.snapshot.Store.GetEarliestSlot(), c.node.GetRetentionSlot(c.snapshot)
	nowMs, head, progress := c.node.GetTimeMs(), c.snapshot.GetHead().Header.Position, syncer.Progress{Phase: "none", Percent: 100}
	if c.snapshot.State == syncer.StateSyncing {
		progress = c.node.Syncer.GetProgress()
	}
	finalized, horizon := c.snapshot.GetReportedFinality()
	survey := c.node.SurveyPeers(c.snapshot, nowMs)
	if !c.snapshot.IsReady() {
		survey.ReachedStake = 0
	}
	_, isPinUnavailable := c.node.Syncer.FindPinUnavailability()
	return c.writeData(object{
		"head_slot": jsontext.Uint(head.GetSlot()), "head_position": jsontext.Uint(head.Encoded),
		"sync_distance": jsontext.Uint(max(0, c.node.Network.GetSlotAt(nowMs)-int64(head.GetSlot()))),
		"is_syncing":    c.snapshot.State != syncer.StateReady, "is_optimistic": false, "el_offline": false, "state": c.snapshot.State.String(),
		"phase": progress.Phase, "progress_percent": jsontext.Uint(progress.Percent), "seconds_left": jsontext.Uint(progress.SecondsLeft),
		"clock_ms": jsontext.Uint(nowMs), "peer_clock_ms": jsontext.Uint(c.node.GetPeerClockMs(nowMs)),
		"finalized_slot": jsontext.Uint(finalized.GetSlot()), "finalized_position": jsontext.Uint(finalized.Encoded),
		"finalized_epoch": jsontext.Uint(c.node.Network.GetEpoch(horizon.GetSlot())),
		"earliest_slot":   jsontext.Uint(earliestSlot), "backfill_slot": jsontext.Uint(backfillSlot),
		"reached_stake": jsontext.Uint(survey.ReachedStake), "total_stake": jsontext.Uint(survey.TotalStake),
		"is_pin_unavailable": isPinUnavailable,
	})
}

func (c *call) getIdentity() error {
	hello := c.node.GetHello()
	address, err := p2p.ToMultiaddress(string(hello.PeerAddress))
	if err != nil {
		return err
	}
	identity := object{
		"peer_id": c.node.Host.GetPeerID(), "enr": "", "p2p_addresses": []string{fmt.Sprintf("%s/p2p/%s", address, c.node.Host.GetPeerID())},
		"discovery_addresses": []string{}, "metadata": object{"seq_number": "0", "attnets": "0x0000000000000000"},
		"public_key": jsontext.FormatRoot(c.node.Key), "member": jsontext.Uint(hello.Credential.Credential.Member),
		"peer_address": string(hello.PeerAddress), "direct_address": string(hello.DirectAddress),
	}
	if duplicateAddress := c.node.GetDuplicateAddress(); duplicateAddress != "" {
		identity["duplicate_address"] = duplicateAddress
	}
	return c.writeData(identity)
}

// listQueryValues returns the values of a parameter that may be repeated or comma-separated.
func (c *call) listQueryValues(name string) []string {
	return strings.Split(strings.Join(c.query[name], ","), ",")
}

// parseQueryFilter returns the values that a parameter selects of allowed, or all if it is absent.
func (c *call) parseQueryFilter(name string, allowed ...string) ([]string, error) {
	if len(c.query[name]) == 0 {
		return allowed, nil
	}
	values := c.listQueryValues(name)
	for _, value := range values {
		if !slices.Contains(allowed, value) {
			return nil, failMalformed("%s=%.40q, expected one of %s", name, value, strings.Join(allowed, ", "))
		}
	}
	return values, nil
}

func (c *call) getPeers() error {
	states, stateErr := c.parseQueryFilter("state", "disconnected", "connecting", "connected", "disconnecting")
	directions, directionErr := c.parseQueryFilter("direction", "inbound", "outbound")
	if err := cmp.Or(stateErr, directionErr); err != nil {
		return err
	}
	peers := []object{}
	for _, peer := range c.node.Host.ListPeers() {
		direction := "inbound"
		if peer.IsOutbound {
			direction = "outbound"
		}
		if !slices.Contains(states, "connected") || !slices.Contains(directions, direction) {
			continue
		}
		peers = append(peers, object{
			"peer_id": peer.ID, "enr": "", "last_seen_p2p_address": peer.Address, "state": "connected", "direction": direction,
			"client": peer.Client, "member": jsontext.Uint(peer.Member), "highest_version": jsontext.Uint(peer.HighestVersion),
		})
	}
	return c.writeJSON(object{"data": peers, "meta": object{"count": len(peers)}})
}

func (c *call) getPeerCount() error {
	return c.writeData(object{"connected": jsontext.Uint(len(c.node.Host.ListPeers())), "connecting": "0", "disconnected": "0", "disconnecting": "0"})
}

func (c *call) getGenesis() error {
	network := c.node.Network
	return c.writeData(object{
		"genesis_time": jsontext.Uint(network.GenesisTime), "genesis_validators_root": jsontext.FormatRoot(network.GenesisRoot), "genesis_fork_version": "0x00000001",
	})
}

func (c *call) getConfig() error {
	network := c.node.Network
	return c.writeData(object{
		"genesis_time": jsontext.Uint(network.GenesisTime), "slot_duration_ms": jsontext.Uint(network.SlotDurationMs),
		"slots_per_epoch": jsontext.Uint(network.SlotsPerEpoch), "slots_per_checkpoint": jsontext.Uint(network.SlotsPerCheckpoint),
		"max_transfers_per_block": jsontext.Uint(network.MaxTransfersPerBlock), "vote_subnet_count": jsontext.Uint(network.VoteSubnetCount),
		"currency": string(network.Currency[:]), "currency_decimals": jsontext.Uint(network.CurrencyDecimals), "is_development": network.IsDevelopment,
		"genesis_root": jsontext.FormatRoot(network.GenesisRoot),
	})
}

func (c *call) getProtocol() error {
	upgrade := c.snapshot.HeadSchedule.Upgrade
	return c.writeData(object{
		"version": jsontext.Uint(upgrade.GetVersion(uint64(max(c.node.GetClockSlot(), 0)))), "highest_version": jsontext.Uint(types.LatestVersion),
		"upgrade_version": jsontext.Uint(upgrade.Version), "upgrade_epoch": jsontext.Uint(c.node.Network.GetEpoch(upgrade.Slot)),
		"block_limit":         jsontext.Uint(c.snapshot.GetBlockLimit()),
		"segment_interval_ms": jsontext.Uint(c.snapshot.HeadCore.GetSegmentIntervalMs(c.snapshot.Config)),
	})
}

func (c *call) getParticipation() error {
	if err := c.requireReady(); err != nil {
		return err
	}
	participation, groups := c.node.Votes.GetParticipation(), []object{}
	for _, entry := range participation.AbsentGroups {
		groups = append(groups, object{"group_id": jsontext.Uint(entry.GroupID), "member": jsontext.Uint(entry.Member), "stake": jsontext.Uint(entry.Stake)})
	}
	return c.writeData(object{
		"total_stake": jsontext.Uint(participation.TotalStake), "absent_stake": jsontext.Uint(participation.AbsentStake), "absent_groups": groups,
	})
}

func (c *call) streamEvents() error {
	topics := c.listQueryValues("topics")
	for _, topic := range topics {
		if !events.IsTopic(topic) {
			return failMalformed("topic=%q, expected block, head, head_v2, chain_reorg, finalized_checkpoint or finalized_block", topic)
		}
	}
	isAdmitted := c.eventStreams.TryAcquire(1)
	if !isAdmitted {
		return newHTTPError(http.StatusTooManyRequests, types.CodeRateLimited, "%d event streams are open (API-LIMIT-2)", connlimit.ScaleLimit(maxEventStreams))
	}
	defer c.eventStreams.Release(1)
	subscription, unsubscribe := c.node.Events.Subscribe(topics)
	defer unsubscribe()
	c.writer.Header().Set("Content-Type", "text/event-stream")
	c.writer.Header().Set("Cache-Control", "no-cache")
	controller, keepAlive := http.NewResponseController(c.writer), time.Tick(keepAliveInterval)
	var tokenChecks <-chan time.Time
	if c.hasTLS {
		tokenChecks = time.Tick(c.node.Network.GetDuration(1))
	}
	for isOpen := true; isOpen && controller.Flush() == nil; {
		event := ":\n\n"
		select {
		case <-c.request.Context().Done():
			return nil
		case <-tokenChecks:
			c.snapshot = c.node.EvaluateSnapshot()
			event, isOpen = "", c.authenticateCaller() == nil
		case <-keepAlive:
		case event, isOpen = <-subscription:
		}
		_, _ = io.WriteString(c.writer, event) // The next flush reports a failure.
	}
	return nil
}
