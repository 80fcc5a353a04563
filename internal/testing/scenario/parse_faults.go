package scenario

import (
	"cmp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// defaultBusyProcessesPerNode leaves the nodes about a fifth of a machine that they would saturate.
	defaultBusyProcessesPerNode = 4
	maxBusyProcessesPerNode     = 16
	maxDelayMs                  = 600_000
	// maxDurationMs is one day.
	maxDurationMs = 24 * 3600 * 1000
)

// parsedFault is a fault whose node selectors are still text.
type parsedFault struct {
	Fault
	durationMs int64
	values     mapping
}

func (p *parser) parseFaults(node *yaml.Node) error {
	items, err := getItems(node, "faults")
	if err != nil {
		return err
	}
	faults := make([]parsedFault, len(items))
	for index, item := range items {
		faults[index], err = p.parseFault(item)
		if err != nil {
			return err
		}
	}
	slices.SortStableFunc(faults, func(x, y parsedFault) int {
		return cmp.Or(cmp.Compare(x.Slot, y.Slot), cmp.Compare(x.AfterMs, y.AfterMs))
	})
	nodeCount := p.Network.NodeCount
	for _, fault := range faults {
		selections := map[string][]int{}
		for _, key := range []string{"nodes", "first"} {
			if value := fault.values[key]; value != nil && !fault.SelectsProposer {
				selections[key], err = parseSelector(value.Value, p.Network, nodeCount)
				if err != nil {
					return newLineError(value, "%s has %w", key, err)
				}
			}
		}
		fault.Nodes = selections["nodes"]
		hasJoiner := len(fault.Nodes) > 0 && slices.Max(fault.Nodes) >= p.Network.NodeCount
		switch {
		case hasJoiner && fault.Process == recording.ProcessSigner:
			return newLineError(fault.values["nodes"], "nodes=%q includes a node that joined, which has no signer", fault.values["nodes"].Value)
		case fault.Action == recording.Join || fault.Action == recording.DuplicateSigner:
			nodeCount += fault.Count
		case fault.values["first"] != nil:
			// Everything is killed. The signers and the first nodes come back at once.
			p.Faults = append(p.Faults, Fault{Action: recording.Kill, Slot: fault.Slot, Nodes: fault.Nodes, Process: recording.ProcessBoth})
			fault.Action, fault.Process = recording.Kill, recording.ProcessNode
			fault.Nodes = slices.DeleteFunc(slices.Clone(fault.Nodes), func(node int) bool { return slices.Contains(selections["first"], node) })
		}
		p.Faults = append(p.Faults, fault.Fault)
	}
	return nil
}

func (p *parser) parseFault(item *yaml.Node) (f parsedFault, err error) {
	f.values, err = decodeMapping(item, "a fault", map[string]any{
		"slot": &f.Slot, "action": &f.Action, "nodes": new(string), "first": new(string), "duration_slots": &f.DurationSlots, "process": &f.Process,
		"snapshot_slot": &f.SnapshotSlot, "offset_ms": &f.OffsetMs, "count": &f.Count, "member": &f.Member, "boot_nodes": &f.BootNodeCount,
		"epoch": &f.Epoch, "after_ms": &f.AfterMs, "delay_ms": &f.DelayMs, "port": &f.Port, "share": &f.Share, "duration_ms": &f.durationMs,
	})
	if err != nil {
		return f, err
	}
	rules := getActionRules()
	rule, isKnown := rules[f.Action]
	if !isKnown {
		return f, newLineError(cmp.Or(f.values["action"], item), "action=%q, expected one of %s", f.Action, joinKeys(rules))
	}
	required := slices.Concat([]string{"slot", "action"}, rule.required)
	for _, key := range required {
		if f.values[key] == nil {
			return f, newLineError(item, "action=%s lacks the key %s", f.Action, key)
		}
	}
	allowed := slices.Concat(required, rule.optional)
	for pair := range slices.Chunk(item.Content, 2) {
		if !slices.Contains(allowed, pair[0].Value) {
			return f, newLineError(pair[0], "action=%s does not take the key %s, expected only %s", f.Action, pair[0].Value, strings.Join(allowed, ", "))
		}
	}
	hasMs, hasSlots := f.values["duration_ms"] != nil, f.values["duration_slots"] != nil
	if hasMs && hasSlots || !hasMs && !hasSlots && slices.Contains(allowed, "duration_ms") && f.Action != recording.Restart {
		return f, newLineError(item, "action=%s has both or neither of duration_slots and duration_ms, expected one", f.Action)
	}
	if value := f.values["nodes"]; value != nil {
		f.SelectsProposer, f.View, err = parseProposerSelector(value.Value)
		if err != nil {
			return f, newLineError(value, "nodes has %w", err)
		}
	}
	f.Process = cmp.Or(f.Process, rule.process)
	p.Network.UsesFaultBuilds = p.Network.UsesFaultBuilds || rule.usesFaultFile
	if err := p.checkFaultValues(f, item, rule); err != nil {
		return f, err
	}
	f.Member %= p.Network.MemberCount
	if !hasSlots && slices.Contains(allowed, "duration_ms") {
		endMs, slotMs := f.AfterMs+f.durationMs, p.Network.SlotDuration.Milliseconds()
		f.DurationSlots, f.EndAfterMs = uint64(endMs/slotMs), endMs%slotMs
	}
	switch f.Action {
	case recording.Join:
		f.Count = (f.Count*p.Network.NodeCount + p.fileNodeCount - 1) / p.fileNodeCount
	case recording.CPUSpike:
		f.Count = cmp.Or(f.Count, defaultBusyProcessesPerNode)
	case recording.Delay:
		f.Port, p.Network.AdvertisedHost = cmp.Or(f.Port, PortBoth), RelayHost
	case recording.RefuseInbound:
		p.Network.AdvertisedHost = RelayHost
	case recording.DuplicateSigner:
		f.Count, f.DurationSlots = 1, maxSlotCount
	}
	return f, nil
}

func (p *parser) checkFaultValues(f parsedFault, item *yaml.Node, rule actionRule) error {
	values, minSlot := f.values, uint64(1)
	if rule.usesFaultFile || f.Action == recording.RefuseInbound || f.Action == recording.Kill && f.Process == recording.ProcessNode {
		minSlot = 0
	}
	switch {
	case !slices.Contains([]recording.Process{recording.ProcessNode, recording.ProcessSigner, recording.ProcessBoth}, f.Process):
		return newLineError(values["process"], "process=%q, expected node, signer or both", f.Process)
	case values["duration_slots"] != nil && f.DurationSlots > maxSlotCount:
		return newLineError(values["duration_slots"], "duration_slots=%d, expected at most %d", f.DurationSlots, maxSlotCount)
	case f.durationMs < 0 || f.durationMs > maxDurationMs:
		return newLineError(values["duration_ms"], "duration_ms=%d, expected 0 to %d", f.durationMs, maxDurationMs)
	case f.Slot == 0 && (f.AfterMs > 0 || f.SelectsProposer):
		return newLineError(item, "slot=0 with after_ms, nodes=proposer or a backup, expected a later slot: a fault of slot 0 starts before the network")
	case f.SelectsProposer && (f.Action == recording.Rollback || f.Action == recording.LieToBanks || values["first"] != nil):
		return newLineError(values["nodes"], "action=%s with nodes=%s, expected nodes that are known before the run", f.Action, values["nodes"].Value)
	case f.View > 0 && p.Network.ProtocolVersion < types.Version3:
		return newLineError(values["nodes"], "nodes=%s with protocol_version=%d, expected version 3 or later", values["nodes"].Value, p.Network.ProtocolVersion)
	case values["first"] != nil && (values["duration_slots"] == nil || values["after_ms"] != nil || values["process"] != nil):
		return newLineError(item, "action=restart with first, expected duration_slots and neither after_ms nor process")
	case values["snapshot_slot"] != nil && f.SnapshotSlot >= f.Slot:
		return newLineError(values["snapshot_slot"], "snapshot_slot=%d, expected a slot before slot=%d", f.SnapshotSlot, f.Slot)
	case values["count"] != nil && (f.Count < 1 || f.Count > maxJoinCount):
		return newLineError(values["count"], "count=%d, expected 1 to %d", f.Count, maxJoinCount)
	case values["boot_nodes"] != nil && f.BootNodeCount < 1:
		return newLineError(values["boot_nodes"], "boot_nodes=%d, expected at least 1", f.BootNodeCount)
	case f.OffsetMs > maxClockOffsetMs || f.OffsetMs < -maxClockOffsetMs:
		return newLineError(values["offset_ms"], "offset_ms=%d, expected at most %d either way", f.OffsetMs, maxClockOffsetMs)
	case f.Member >= max(p.fileMemberCount, p.Network.MemberCount):
		return newLineError(values["member"], "member=%d, expected 0 to %d", f.Member, max(p.fileMemberCount, p.Network.MemberCount)-1)
	case f.Action == recording.CPUSpike && f.Count > maxBusyProcessesPerNode:
		return newLineError(values["count"], "count=%d, expected 1 to %d", f.Count, maxBusyProcessesPerNode)
	case f.AfterMs < 0 || f.AfterMs >= p.Network.SlotDuration.Milliseconds():
		return newLineError(values["after_ms"], "after_ms=%d, expected a time within a slot of %s", f.AfterMs, p.Network.SlotDuration)
	case !(f.Share >= 0 && f.Share <= 1):
		return newLineError(values["share"], "share=%v, expected 0 to 1", f.Share)
	case f.DelayMs < 0 || f.DelayMs > maxDelayMs:
		return newLineError(values["delay_ms"], "delay_ms=%d, expected 0 to %d", f.DelayMs, maxDelayMs)
	case values["port"] != nil && !slices.Contains([]Port{PortPeer, PortDirect, PortBoth}, f.Port):
		return newLineError(values["port"], "port=%q, expected peer, direct or both", f.Port)
	case f.Action == recording.ScheduleUpgrade && p.Network.ProtocolVersion == types.LatestVersion:
		return newLineError(item, "action=schedule_upgrade with protocol_version=%d, expected an earlier version under network", p.Network.ProtocolVersion)
	case f.Action == recording.ScheduleUpgrade && (f.Epoch < p.getEarliestUpgradeEpoch(f.Slot) || f.Epoch > maxSlotCount):
		return newLineError(values["epoch"], "epoch=%d, expected %d to %d (GOV-UPGRADE-1)", f.Epoch, p.getEarliestUpgradeEpoch(f.Slot), maxSlotCount)
	case f.Action == recording.LieToSigners && !p.Network.HasOwnNodesOnly():
		return newLineError(item, "action=lie_to_signers with nodes=%d members=%d, expected every staked member to run every client, "+
			"as with 12 nodes and 4 members: otherwise correct members' signers use these nodes",
			p.Network.NodeCount, p.Network.MemberCount)
	case f.Action == recording.ChangeSet && values["nodes"] == nil && values["count"] == nil:
		return newLineError(item, "action=change_set changes nothing, expected nodes to remove or a count of groups to add")
	}
	return p.checkSlot(values["slot"], "slot", f.Slot, minSlot)
}

// getEarliestUpgradeEpoch assumes that the block after slot includes the operation.
func (p *parser) getEarliestUpgradeEpoch(slot uint64) uint64 {
	return (slot+1)/p.Network.SlotsPerEpoch + 2
}
