package checker

import (
	"cmp"
	"net/http"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// minReturnPauseSlots is the shortest pause after which SYNC-RETURN-1 certainly applies.
const minReturnPauseSlots = 6

// maxToleratedStepSlots is the largest clock step to which SYNC-RETURN-1 certainly does not apply.
const maxToleratedStepSlots = 3

// maxProbeAgeSlots is how long a probe counts as evidence of a node's state.
const maxProbeAgeSlots = 2

// fetchMessageCount messages bring a block to a syncing node: a status, a request and its response.
const fetchMessageCount = 3

// checkJoins checks P4: a node that is not ready refuses head queries, has no gossip subscription and
// serves no signer, its first answer after a start, a long pause or a sync is near the head, and no later one is stale.
func (a *audit) checkJoins() {
	notReady := map[string][]interval{}
	for node, probes := range a.probes {
		a.checkRefusals(node, probes)
		a.checkFirstAnswers(node, probes)
		a.checkHeadsAreCurrent(node, probes)
		notReady[a.Manifest.Nodes[node].PublicKey] = a.findNotReadyPeriods(node, probes)
	}
	nodes := a.getGroupNodes()
	for index := range a.Signatures {
		signature := &a.Signatures[index]
		signed := a.getSigningTime(nodes[signature.GroupID], signature)
		listed := a.Manifest.Nodes[nodes[signature.GroupID]].SignerNodes
		for _, key := range signature.NodeKeys {
			a.countObservation(P4)
			if len(listed) > 0 && !slices.ContainsFunc(listed, func(node int) bool { return a.Manifest.Nodes[node].PublicKey == key }) {
				a.addViolation(P4, "group=%d signed for slot=%d with node_key=%s, expected one of its member's nodes=%v (SIGNER-NODES-1)",
					signature.GroupID, signature.GetSlot(), key, listed)
			}
			if slices.ContainsFunc(notReady[key], func(period interval) bool { return period.fromMs < signed.fromMs && signed.toMs < period.toMs }) {
				node := slices.IndexFunc(a.Manifest.Nodes, func(node recording.Node) bool { return node.PublicKey == key })
				a.addViolation(P4, "group=%d signed for slot=%d on a report of %s, which was not ready (SERVE-1)",
					signature.GroupID, signature.GetSlot(), a.describeNode(node, signature.TimeMs))
			}
		}
	}
}

func isNotReady(probe recording.Event) bool {
	return probe.State == recording.StateSyncing || probe.State == recording.StateDiverged || probe.State == recording.StateUpgradeRequired
}

func (a *audit) checkRefusals(node int, probes []recording.Event) {
	subscribedCount, lastReadyMs, usedSteps := 0, int64(0), map[int64]bool{}
	for _, probe := range probes {
		if probe.State == recording.StateReady {
			lastReadyMs = probe.TimeMs
		}
		// The recorder reads the state before and after such an answer. Over more than a slot it can have changed twice.
		if !isNotReady(probe) || probe.TimeMs-probe.StartMs > a.slotMs {
			subscribedCount = 0
			continue
		}
		a.countObservation(P4)
		if a.claimClockStep(node, probe, lastReadyMs, usedSteps) {
			a.checkCaughtUp(node, probe.StartMs, probe)
		} else if probe.HeadStatus != http.StatusServiceUnavailable {
			a.addViolation(P4, "%s answers a head query with status=%d while state=%s, expected 503 (API-READY-1)",
				a.describeNode(node, probe.TimeMs), probe.HeadStatus, probe.State)
		}
		// One probe with subscriptions may fall into the change of state.
		if probe.SubscriptionCount == 0 {
			subscribedCount = 0
			continue
		}
		subscribedCount++
		if subscribedCount == 2 {
			a.addViolation(P4, "%s has subscription_count=%d while syncing, expected 0 (SYNC-STATE-1)", a.describeNode(node, probe.TimeMs), probe.SubscriptionCount)
		}
	}
}

// claimClockStep reports whether a syncing node can have become ready, served a current head and
// returned to syncing within one probe, because a fault stepped its clock at that time (SYNC-RETURN-1).
// A step explains only one answer, so its time is added to usedSteps. It explains none if the node was
// ready (lastReadyMs) in the slot before it or later: then it caused the syncing state that the probe began with.
func (a *audit) claimClockStep(node int, probe recording.Event, lastReadyMs int64, usedSteps map[int64]bool) bool {
	if probe.State != recording.StateSyncing || probe.HeadStatus != http.StatusOK || int64(probe.Slot)+2 < a.config.SlotAt(probe.StartMs) {
		return false
	}
	for _, fault := range a.Manifest.Faults {
		isLargeStep := fault.Action == recording.ClockSkew && max(fault.OffsetMs, -fault.OffsetMs) > maxToleratedStepSlots*a.slotMs
		if !isLargeStep || !fault.Affects(node, recording.ProcessNode) || fault.StartMs > probe.TimeMs {
			continue
		}
		// A fault's start is recorded before the nodes' files are written, and its end afterwards.
		for _, stepMs := range []int64{fault.StartMs, fault.EndMs} {
			if !usedSteps[stepMs] && lastReadyMs < stepMs-a.slotMs && probe.StartMs-a.slotMs <= stepMs && stepMs <= probe.TimeMs+a.slotMs {
				usedSteps[stepMs] = true
				return true
			}
		}
	}
	return false
}

// findNotReadyPeriods returns the periods in which closely spaced probes all found the node not ready.
// A period starts a slot late unless the process is new, because offers may still be in flight.
func (a *audit) findNotReadyPeriods(node int, probes []recording.Event) (periods []interval) {
	var previous recording.Event
	for _, probe := range probes {
		switch {
		case !isNotReady(probe):
		case isNotReady(previous) && probe.TimeMs-previous.StartMs <= a.slotMs:
			periods[len(periods)-1].toMs = probe.StartMs
		case a.hasStarted(node, probe.TimeMs-a.slotMs, probe.StartMs):
			periods = append(periods, interval{probe.TimeMs + a.slotMs/4, probe.StartMs})
		default:
			periods = append(periods, interval{probe.TimeMs + a.slotMs, probe.StartMs})
		}
		previous = probe
	}
	return periods
}

func (a *audit) checkFirstAnswers(node int, probes []recording.Event) {
	// A request sent after a reset's fromMs is answered after its toMs, when the node was not ready.
	var resets []interval
	for _, startMs := range a.starts[node] {
		resets = append(resets, interval{startMs, startMs})
	}
	for _, fault := range a.Manifest.Faults {
		if !a.Manifest.IsExternal && fault.Action == recording.Pause && fault.Affects(node, recording.ProcessNode) &&
			fault.EndMs-fault.StartMs >= minReturnPauseSlots*a.slotMs {
			resets = append(resets, interval{fault.StartMs + maxQueryLagMs, fault.EndMs})
		}
	}
	for _, probe := range probes {
		if isNotReady(probe) {
			resets = append(resets, interval{probe.StartMs, probe.StartMs})
		}
	}
	slices.SortFunc(resets, func(x, y interval) int { return cmp.Compare(x.fromMs, y.fromMs) })
	for _, probe := range probes {
		count := sort.Search(len(resets), func(index int) bool { return resets[index].fromMs > probe.StartMs })
		if probe.State == recording.StateReady && probe.HeadStatus == http.StatusOK && count > 0 {
			a.checkCaughtUp(node, resets[count-1].toMs, probe)
			resets = resets[count:]
		}
	}
}

// checkCaughtUp compares a node's first answer with what most of the nodes that it could reach
// had reported by notReadyMs, the last time at which it was not ready.
// A node whose clock is behind cannot import later blocks, so its clock determines that time.
func (a *audit) checkCaughtUp(node int, notReadyMs int64, answer recording.Event) {
	referenceMs := notReadyMs - a.getClockLagMs(node, notReadyMs-4*a.slotMs, answer.TimeMs)
	fromMs := referenceMs - 4*a.slotMs
	if a.hasFault(node, recording.ProcessNode, fromMs, answer.TimeMs, recording.Diverge) {
		return
	}
	side := a.getSide(node, fromMs, answer.TimeMs)
	getPeerProbes := func(timeMs int64) (probes []recording.Event) {
		for peer := range a.probes {
			if probe, ok := a.getReadyProbe(peer, timeMs); ok && peer != node && a.getSide(peer, fromMs, answer.TimeMs) == side {
				probes = append(probes, probe)
			}
		}
		return probes
	}
	heads, earlier := getPeerProbes(referenceMs), getPeerProbes(referenceMs-2*a.slotMs)
	if len(heads) == 0 || len(earlier) == 0 {
		return
	}
	a.countObservation(P4)
	a.markExercised(P4, true)
	head := a.getMedianHead(heads)
	isExempt := a.hasSyncedMarker(node, notReadyMs) && a.lacksOnlyBlocksInTransit(answer, head.Root, referenceMs, getPeerProbes)
	if answer.Slot+2 < head.Slot && a.signedHeaders[head.Root].Outranks(a.signedHeaders[answer.Root]) && !isExempt {
		a.addViolation(P4, "%s became ready with head_slot=%d, expected within 2 slots of its peers' head_slot=%d (SYNC-READY-2)",
			a.describeNode(node, answer.TimeMs), answer.Slot, head.Slot)
	}
	expected := getMedian(earlier, func(probe recording.Event) uint64 { return probe.GetFinalizedPosition().GetOrder() })
	if answer.GetFinalizedPosition().IsBefore(expected.GetFinalizedPosition()) {
		a.addViolation(P4, "%s became ready with finalized_slot=%d at position=%d, expected at least its peers' %d at position=%d (SYNC-FETCH-1)",
			a.describeNode(node, answer.TimeMs), answer.FinalizedSlot, answer.GetFinalizedPosition(), expected.FinalizedSlot, expected.GetFinalizedPosition())
	}
}

func (a *audit) getMedianHead(probes []recording.Event) recording.Event {
	return getMedian(probes, func(probe recording.Event) uint64 { return a.getHeadPosition(probe).GetOrder() })
}

// getClockLagMs returns the most by which a fault set a node's clock back in fromMs..toMs.
func (a *audit) getClockLagMs(node int, fromMs, toMs int64) (lagMs int64) {
	for _, fault := range a.Manifest.Faults {
		if fault.Action == recording.ClockSkew && fault.Affects(node, recording.ProcessNode) && fault.Overlaps(fromMs, toMs) {
			lagMs = max(lagMs, -fault.OffsetMs)
		}
	}
	return lagMs
}

// hasSyncedMarker reports whether a node was ready before timeMs with the same store. Only such a
// node may become ready without a recent block (SYNC-READY-2, old_head).
func (a *audit) hasSyncedMarker(node int, timeMs int64) bool {
	return slices.ContainsFunc(a.probes[node], func(probe recording.Event) bool {
		return probe.State == recording.StateReady && probe.TimeMs < timeMs && !a.hasLostData(node, recording.ProcessNode, probe.TimeMs, timeMs)
	})
}

// lacksOnlyBlocksInTransit reports whether headRoot descends from the head of answer, and the slot of the first
// block in between began during an injected delay, too shortly before timeMs to fetch it.
// That time is at most the two slots of P4, however many empty slots precede the block.
// It is false if most peers had a better head in time for their statuses to arrive, since the node must then wait (SYNC-READY-2).
func (a *audit) lacksOnlyBlocksInTransit(answer recording.Event, headRoot types.Root, timeMs int64, getPeerProbes func(timeMs int64) []recording.Event) bool {
	wasCurrentAt := func(earlierMs int64) bool {
		return a.getAncestor(headRoot, getLastPosition(uint64(max(a.config.SlotAt(earlierMs), 0)))) == answer.Root
	}
	return slices.ContainsFunc(a.Manifest.Faults, func(fault recording.Fault) bool {
		announced := getPeerProbes(timeMs - fault.PeerDelayMs - a.slotMs/4)
		if len(announced) > 0 && a.signedHeaders[a.getMedianHead(announced).Root].Outranks(a.signedHeaders[answer.Root]) {
			return false
		}
		sentMs := max(timeMs-min(fetchMessageCount*fault.PeerDelayMs, 2*a.slotMs), fault.StartMs)
		return sentMs < timeMs && wasCurrentAt(sentMs) && (fault.EndMs == 0 || !wasCurrentAt(fault.EndMs))
	})
}

// getReadyProbe returns a node's last probe by timeMs, if that is recent and found the node ready.
func (a *audit) getReadyProbe(node int, timeMs int64) (recording.Event, bool) {
	probes := a.probes[node]
	count := sort.Search(len(probes), func(index int) bool { return probes[index].TimeMs > timeMs })
	if count == 0 {
		return recording.Event{}, false
	}
	probe := probes[count-1]
	return probe, probe.State == recording.StateReady && probe.HeadStatus == http.StatusOK && timeMs-probe.TimeMs <= maxProbeAgeSlots*a.slotMs
}

// getMedian sorts values by key and returns the lower median.
func getMedian[T any, K cmp.Ordered](values []T, key func(T) K) T {
	slices.SortFunc(values, func(x, y T) int { return cmp.Compare(key(x), key(y)) })
	return values[(len(values)-1)/2]
}
