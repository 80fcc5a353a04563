package checker

import (
	"net/http"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// A ready node's head may lack a finalized block for maxStaleSlots: the four of SYNC-RETURN-1 (c), and
// as many for the proof to arrive. Network timeouts do not shrink with the slot, hence minStaleLimitMs.
const (
	maxStaleSlots   = 8
	minStaleLimitMs = 8000
)

// checkHeadsAreCurrent compares every head that a node serves with its own finalized block and with the network's.
func (a *audit) checkHeadsAreCurrent(node int, probes []recording.Event) {
	limitMs := max(maxStaleSlots*a.slotMs, minStaleLimitMs)
	for _, probe := range probes {
		if probe.State != recording.StateReady || probe.HeadStatus != http.StatusOK {
			continue
		}
		a.countObservation(P4)
		head := a.getHeadPosition(probe)
		if claim, ok := a.getPrecedingClaim(node, probe.StartMs, probe.TimeMs); ok && head.IsBefore(a.finalized[claim.height].header.Position) {
			a.addViolation(P4, "%s serves head_slot=%d root=%s, expected at least its own finalized_slot=%d root=%s",
				a.describeNode(node, probe.TimeMs), probe.Slot, probe.Root, claim.slot, a.finalized[claim.height].root)
			continue
		}
		fromMs := probe.StartMs - limitMs
		finalizedCount := sort.Search(len(a.finalityTimes), func(height int) bool { return a.finalityTimes[height] > fromMs })
		expected := a.finalized[max(finalizedCount-1, 0)].header.Position
		if head.IsBefore(expected) && a.hasFollowedChain(node, fromMs, probe.TimeMs) && a.isNextBlockServed(head, fromMs, probe.TimeMs) {
			a.addViolation(P4, "%s stays ready with head_slot=%d at position=%d, expected at least slot=%d at position=%d, "+
				"which the network finalized over %d ms earlier (SYNC-RETURN-1)",
				a.describeNode(node, probe.TimeMs), probe.Slot, head, expected.GetSlot(), expected, limitMs)
		}
	}
}

// getHeadPosition returns the position of a probe's head. If no log has that header in that slot, it returns the slot's last position.
func (a *audit) getHeadPosition(probe recording.Event) types.Position {
	if header, isSigned := a.signedHeaders[probe.Root]; isSigned && header.Position.GetSlot() == probe.Slot {
		return header.Position
	}
	return getLastPosition(probe.Slot)
}

// isNextBlockServed reports whether, throughout fromMs..toMs, some running node had the first finalized block after
// head, which must exist. While every node that has it is down, the others cannot distinguish that from a stall
// (SYNC-READY-2). A node that is not ready counts by its finalized block, because it still serves peers (SYNC-STATE-1).
func (a *audit) isNextBlockServed(head types.Position, fromMs, toMs int64) bool {
	next := a.finalized[a.getHeightUpTo(head)+1].header.Position
	var servedTimes []int64
	for _, probes := range a.probes {
		for _, probe := range probes {
			if !types.MaxPosition(a.getHeadPosition(probe), probe.GetFinalizedPosition()).IsBefore(next) {
				servedTimes = append(servedTimes, probe.TimeMs)
			}
		}
	}
	slices.Sort(servedTimes)
	servedUntilMs := fromMs + a.slotMs // Probes lag a new head by up to a slot.
	for _, timeMs := range servedTimes {
		if timeMs > servedUntilMs {
			break
		}
		servedUntilMs = max(servedUntilMs, timeMs+maxProbeAgeSlots*a.slotMs)
	}
	return servedUntilMs >= toMs
}

// hasFollowedChain reports whether a node was ready throughout fromMs..toMs, without a fault that keeps blocks from it.
func (a *audit) hasFollowedChain(node int, fromMs, toMs int64) bool {
	isPartitioned := a.getSide(node, fromMs, toMs) != ""
	if isPartitioned || a.hasStarted(node, fromMs, toMs) || a.hasLostData(node, recording.ProcessNode, fromMs, toMs) ||
		a.hasFault(node, recording.ProcessNode, fromMs, toMs, recording.Kill, recording.Pause, recording.ClockSkew, recording.Diverge, recording.FullDisk) {
		return false
	}
	probes := a.probes[node]
	firstIndex := sort.Search(len(probes), func(index int) bool { return probes[index].TimeMs > fromMs }) - 1
	if firstIndex < 0 {
		return false
	}
	for _, probe := range probes[firstIndex:] {
		if probe.State != recording.StateReady {
			return false
		}
		if probe.TimeMs >= toMs {
			break
		}
	}
	return true
}
