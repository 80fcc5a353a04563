package checker

import (
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
)

// window is a range of the chain's slots, both ends included, with its times.
type window struct {
	fromSlot, toSlot uint64
	interval
}

func (w window) containsTime(timeMs int64) bool         { return w.fromMs <= timeMs && timeMs < w.toMs }
func (w window) containsSlot(slot uint64) bool          { return w.fromSlot <= slot && slot <= w.toSlot }
func (w window) overlapsPeriod(fromMs, toMs int64) bool { return fromMs < w.toMs && w.fromMs <= toMs }

// getMeasures returns the functions that an expectation can bound. One returns NaN
// if the run has nothing for it to measure. docs/implementer/scenario-reference.md defines each.
func getMeasures() map[string]func(*audit, window) float64 {
	measures := map[string]func(*audit, window) float64{
		"block_share":                 (*audit).measureBlockShare,
		"filled_slot_share":           (*audit).measureFilledSlotShare,
		"correct_block_share":         (*audit).measureCorrectBlockShare,
		"finality_delay_slots":        (*audit).measureFinalityDelay,
		"finalized_blocks":            (*audit).countFinalizedBlocks,
		"unfinalized_blocks":          (*audit).countUnfinalizedBlocks,
		"orphaned_blocks":             (*audit).countOrphanedBlocks,
		"convicted_share":             (*audit).measureConvictedShare,
		"set_changes":                 (*audit).countSetChanges,
		"exits":                       (*audit).countExits,
		"banned_peers":                (*audit).countBannedPeers,
		"banned_links":                (*audit).countBannedLinks,
		"grid_frames_per_slot":        (*audit).measureGridFrames,
		"grid_verifications_per_slot": (*audit).measureGridVerifications,
		"fast_certificate_share":      (*audit).measureFastCertificateShare,
		"fast_from_own_vote_share":    (*audit).measureOwnVoteCertificateShare,
		"same_slot_finality_share":    (*audit).measureSameSlotFinality,
		"segments_per_slot":           (*audit).measureSegmentsPerSlot,
		"view_changes":                (*audit).countViewChanges,
		"cpu_use_share":               (*audit).measureCPUUse,
		"forged_votes":                (*audit).countForgedVotes,
		"forged_responses":            func(a *audit, _ window) float64 { return float64(a.Manifest.ForgedResponseCount) },
		"skipped_correct_groups":      (*audit).countSkippedCorrectGroups,
		"correct_missed_certificates": (*audit).measureCorrectMissed,
		"recovered_proposer_share":    (*audit).measureRecoveredProposerShare,
		"finalize_votes":              (*audit).countFinalizeVotes,
		"omitting_blocks_p99":         (*audit).measureOmittingBlocks,
		"ready_share":                 (*audit).measureReadyShare,
		"joiner_resyncs":              (*audit).countJoinerResyncs,
		"compared_state_share":        (*audit).measureComparedStateShare,
		"divergence_report_slots":     (*audit).measureDivergenceReport,
		"catch_up_slots": func(a *audit, w window) float64 {
			return a.getStallMaximum(w, func(s Stall) Number { return s.CatchUpSlots })
		},
		"resume_slots": func(a *audit, w window) float64 {
			return a.getStallMaximum(w, func(s Stall) Number { return s.ResumeSlots })
		},
		"backlog_seconds": func(a *audit, w window) float64 {
			return a.getStallMaximum(w, func(s Stall) Number { return s.BacklogSeconds })
		},
		"protocol_version": func(a *audit, w window) float64 {
			return float64(a.getVersion(a.finalized[a.getHeightAt(w.toSlot)].header.Position.GetSlot()))
		},
		"join_seconds": func(a *audit, w window) float64 { return getQuantile(a.getJoinSeconds(w), 1) },
		"finality_p50_seconds": func(a *audit, w window) float64 {
			return float64(a.summarizeLatency((*transfer).getFinalitySeconds, w.containsTransfer).P50)
		},
		"finality_p99_seconds": func(a *audit, w window) float64 {
			return float64(a.summarizeLatency((*transfer).getFinalitySeconds, w.containsTransfer).P99)
		},
		"finality_maximum_seconds": func(a *audit, w window) float64 {
			return float64(a.summarizeLatency((*transfer).getFinalitySeconds, w.containsTransfer).Max)
		},
		"finality_during_bulk_p99_seconds": (*audit).measureFinalityDuringBulk,
		"inclusion_p99_seconds": func(a *audit, w window) float64 {
			return float64(a.summarizeLatency((*transfer).getInclusionSeconds, w.containsTransfer).P99)
		},
		"inclusion_during_bulk_p99_seconds": (*audit).measureInclusionDuringBulk,
	}
	for name, measure := range getClientMeasures() {
		measures[name] = measure.measureHighest
	}
	return measures
}

// GetMeasureNames returns the names that recording.Expectation.Measure can have, sorted.
func GetMeasureNames() []string { return slices.Sorted(maps.Keys(getMeasures())) }

func (a *audit) newWindow(fromSlot, toSlot uint64) window {
	if toSlot == 0 {
		toSlot = a.Manifest.SlotCount
	}
	fromSlot, toSlot = a.Manifest.BaseSlot+max(fromSlot, 1), a.Manifest.BaseSlot+toSlot
	return window{fromSlot, toSlot, interval{a.config.SlotStartMs(fromSlot), a.config.SlotStartMs(toSlot + 1)}}
}

func (a *audit) checkExpectations() {
	measures := getMeasures()
	a.result.Measures = map[string]Number{}
	names := GetMeasureNames()
	values := slices.Collect(parallel.Map(slices.Values(names), runtime.GOMAXPROCS(0), func(name string) float64 { return measures[name](a, a.newWindow(0, 0)) }))
	for index, name := range names {
		a.result.Measures[name] = Number(values[index])
	}
	for _, expectation := range a.Manifest.Expectations {
		a.countObservation(Expectations)
		a.markExercised(Expectations, true)
		w, value := a.newWindow(expectation.FromSlot, expectation.ToSlot), math.NaN()
		if measure, ok := measures[expectation.Measure]; ok {
			value = measure(a, w)
		}
		relation, isMet := "at most", value <= expectation.Limit
		if expectation.IsMinimum {
			relation, isMet = "at least", value >= expectation.Limit
		}
		description := fmt.Sprintf("%s in slots %d..%d is %s %v",
			expectation.Measure, w.fromSlot-a.Manifest.BaseSlot, w.toSlot-a.Manifest.BaseSlot, relation, expectation.Limit)
		outcome := ExpectationOutcome{Description: description, Value: Number(value), IsMet: isMet}
		if measure, ok := getClientMeasures()[expectation.Measure]; ok {
			outcome.Clients = measure.measureEach(a, w)
		}
		if slices.Contains([]string{"finality_p50_seconds", "finality_p99_seconds", "finality_maximum_seconds"}, expectation.Measure) {
			outcome.FinalityLatency = new(a.summarizeLatency((*transfer).getFinalitySeconds, w.containsTransfer))
		}
		if expectation.Measure == "memory_ratio" {
			outcome.LiveHeaps = map[string]LiveHeap{}
			for _, client := range a.getClientNames() {
				outcome.LiveHeaps[client] = a.compareLiveHeap(w, client)
			}
		}
		a.result.Expectations = append(a.result.Expectations, outcome)
		if !isMet {
			a.addViolation(Expectations, "%s=%s, expected that %s", expectation.Measure, Number(value), description)
		}
	}
}

// getBestChainSlots returns the slots of the best-ranked chain that a node had as its head and that extends the finalized chain.
// A slot's value is false if only backups made its block.
func (a *audit) getBestChainSlots() map[uint64]bool {
	last := a.finalized[len(a.finalized)-1]
	best := last.header
	for _, last := range a.getLastProbes() {
		if header, ok := a.signedHeaders[last.Root]; ok && header.Outranks(best) {
			best = header
		}
	}
	slots := map[uint64]bool{}
	addPosition := func(position types.Position) {
		slots[position.GetSlot()] = slots[position.GetSlot()] || position.IsInitial()
	}
	for header, ok := best, true; ok && header.Position.IsAfter(last.header.Position); header, ok = a.signedHeaders[header.ParentRoot] {
		addPosition(header.Position)
	}
	for position := range a.heightOfPosition {
		addPosition(position)
	}
	return slots
}

// measureBlockShare counts no slot that only backups filled, since that would hide a silent proposer.
func (a *audit) measureBlockShare(w window) float64 { return a.measureSlotShare(w, false) }

func (a *audit) measureFilledSlotShare(w window) float64 { return a.measureSlotShare(w, true) }

func (a *audit) measureSlotShare(w window, countsBackups bool) float64 {
	slotCount := 0
	for slot, hasInitialBlock := range a.getBestChainSlots() {
		if w.containsSlot(slot) && (hasInitialBlock || countsBackups) {
			slotCount++
		}
	}
	return float64(slotCount) / float64(w.toSlot-w.fromSlot+1)
}

// measureFinalityDelay returns the longest time without a newly finalized block, less the normal
// interval between them: slots_per_checkpoint in version 1, and one slot in version 2.
func (a *audit) measureFinalityDelay(w window) (longestSlots float64) {
	previousMs := w.fromMs
	for _, timeMs := range append(slices.Clone(a.finalityTimes[1:]), never) {
		timeMs = min(max(timeMs, w.fromMs), w.toMs)
		normalSlots := 1.0
		if a.getVersion(uint64(a.config.SlotAt(previousMs))) == types.Version1 {
			normalSlots = float64(a.config.SlotsPerCheckpoint)
		}
		longestSlots = max(longestSlots, a.toSlots(timeMs-previousMs)-normalSlots)
		previousMs = timeMs
	}
	return longestSlots
}

// measureSameSlotFinality returns the share of the slots with a finalized block whose first segment a node reported as
// finalized within the slot, and whose last one, which may be made at the slot's end, within lastSegmentGraceMs more.
func (a *audit) measureSameSlotFinality(w window) float64 {
	const lastSegmentGraceMs = 500
	var timelyCount, slotCount float64
	for first, last := range a.listSlotHeights(w) {
		slotCount++
		endMs := a.config.SlotStartMs(a.finalized[first].header.Position.GetSlot() + 1)
		if a.finalityTimes[first] < endMs && a.finalityTimes[last] < endMs+lastSegmentGraceMs {
			timelyCount++
		}
	}
	return timelyCount / slotCount
}

// countFinalizedBlocks counts the slots of which any segment was finalized within the window.
func (a *audit) countFinalizedBlocks(w window) (count float64) {
	for first := range a.listSlotHeights(w) {
		if a.finalityTimes[first] < w.toMs {
			count++
		}
	}
	return count
}

// countUnfinalizedBlocks counts the slots of the heads that nodes served as unfinalized.
func (a *audit) countUnfinalizedBlocks(w window) float64 {
	slots := map[uint64]bool{}
	for _, event := range a.Events {
		if event.Kind == recording.KindProbe && !event.IsFinalized && w.containsSlot(event.Slot) && w.containsTime(event.TimeMs) {
			slots[event.Slot] = true
		}
	}
	return float64(len(slots))
}

// countOrphanedBlocks counts only initial segments: a healthy network also drops the late last segment of a slot.
func (a *audit) countOrphanedBlocks(w window) float64 {
	roots := map[types.Root]bool{}
	lastSlot := a.finalized[len(a.finalized)-1].header.Position.GetSlot()
	for _, event := range a.Events {
		if event.Kind != recording.KindImport || !w.containsSlot(event.Slot) || event.Slot > lastSlot {
			continue
		}
		if _, isFinalized := a.heightOfRoot[event.Root]; !isFinalized && a.signedHeaders[event.Root].Position.IsInitial() {
			roots[event.Root] = true
		}
	}
	return float64(len(roots))
}

func (a *audit) measureConvictedShare(w window) float64 {
	var convictedCount, offenderCount float64
	for groupID, node := range a.getGroupNodes() {
		if a.hasFault(node, recording.ProcessSigner, w.fromMs, w.toMs, recording.Equivocate) {
			offenderCount++
			if groups := a.lastState.Core.Groups; groupID < uint64(len(groups)) && groups[groupID].IsConvicted {
				convictedCount++
			}
		}
	}
	return convictedCount / offenderCount
}

func (a *audit) countForgedVotes(w window) (count float64) {
	nodes := a.getGroupNodes()
	for index := range a.Signatures {
		if signature := &a.Signatures[index]; w.containsSlot(signature.GetSlot()) && a.isForForgedBlock(nodes[signature.GroupID], signature) {
			count++
		}
	}
	return count
}

// countFinalizeVotes counts one vote for each group and slot, however many segments the slot has.
func (a *audit) countFinalizeVotes(w window) float64 {
	voters := map[[2]uint64]bool{}
	for index := range a.Signatures {
		if signature := &a.Signatures[index]; w.containsSlot(signature.GetSlot()) && signature.IsFinalizeVote() {
			voters[[2]uint64{signature.GroupID, signature.GetSlot()}] = true
		}
	}
	return float64(len(voters))
}

// measureCPUUse returns the share of the cores' time in which the machine was busy.
func (a *audit) measureCPUUse(w window) float64 {
	usedMs := a.Manifest.MachineCPUMs
	if uint64(len(usedMs)) <= w.toSlot+1 {
		return math.NaN()
	}
	cpuMs := float64(usedMs[w.toSlot+1] - usedMs[w.fromSlot])
	return cpuMs / float64(w.toMs-w.fromMs) / float64(a.Manifest.CoreCount)
}

// measureReadyShare returns the share of the nodes that were ready at some time in the window.
func (a *audit) measureReadyShare(w window) float64 {
	var readyCount float64
	for _, probes := range a.probes {
		if slices.ContainsFunc(probes, func(probe recording.Event) bool {
			return probe.State == recording.StateReady && w.containsTime(probe.TimeMs)
		}) {
			readyCount++
		}
	}
	return readyCount / float64(len(a.probes))
}

// countSetChanges returns the promotions that were finalized from the window's start to the end of the run.
func (a *audit) countSetChanges(w window) float64 {
	return float64(a.lastState.Core.Sets.SetNumber - a.setsByRoot[a.finalized[a.getHeightAt(w.fromSlot-1)].header.SetsRoot].SetNumber)
}

// countExits counts the start-up of the network as part of the first slot.
func (a *audit) countExits(w window) (count float64) {
	if w.fromSlot == a.Manifest.BaseSlot+1 {
		w.fromMs = 0
	}
	for _, event := range a.Events {
		if event.Kind == recording.KindExit && w.containsTime(event.TimeMs) {
			count++
		}
	}
	return count
}

// countJoinerResyncs counts the times that a new node went from ready to syncing without a restart.
func (a *audit) countJoinerResyncs(w window) (count float64) {
	for index, node := range a.Manifest.Nodes {
		var previous recording.Event
		for _, probe := range a.probes[index] {
			if !node.IsJoiner || probe.State == recording.StateUnreachable {
				continue
			}
			if previous.State == recording.StateReady && probe.State == recording.StateSyncing &&
				w.containsTime(probe.TimeMs) && !a.hasStarted(index, previous.StartMs, probe.TimeMs) {
				count++
			}
			previous = probe
		}
	}
	return count
}

// measureComparedStateShare returns the share of the pairs of an initial node and a finalized epoch whose state was downloaded.
func (a *audit) measureComparedStateShare(w window) float64 {
	firstEpoch, lastEpoch := a.config.Epoch(w.fromSlot-1)+1, a.config.Epoch(min(w.toSlot, a.finalized[len(a.finalized)-1].header.Position.GetSlot()))
	downloads := map[[2]uint64]bool{}
	for _, event := range a.Events {
		if event.Kind == recording.KindStateDigest && firstEpoch <= event.Epoch && event.Epoch <= lastEpoch && !a.Manifest.Nodes[event.Node].IsJoiner {
			downloads[[2]uint64{uint64(event.Node), event.Epoch}] = true
		}
	}
	nodeCount := len(slices.DeleteFunc(slices.Clone(a.Manifest.Nodes), func(node recording.Node) bool { return node.IsJoiner }))
	return float64(len(downloads)) / (float64(nodeCount) * max(float64(lastEpoch)+1-float64(firstEpoch), 0))
}

// measureDivergenceReport returns the longest time from the slot of the first finalized block under
// a diverge fault until an affected node was seen to report itself as diverged.
func (a *audit) measureDivergenceReport(w window) float64 {
	var delays []float64
	for _, fault := range a.Manifest.Faults {
		if fault.Action != recording.Diverge || !w.containsTime(fault.StartMs) {
			continue
		}
		height := min(a.getHeightAt(uint64(a.config.SlotAt(fault.StartMs)))+1, len(a.finalized)-1)
		fromMs := a.config.SlotStartMs(a.finalized[height].header.Position.GetSlot())
		for _, node := range fault.Nodes {
			delay := math.Inf(1)
			if index := slices.IndexFunc(a.probes[node], func(probe recording.Event) bool {
				return probe.TimeMs >= fault.StartMs && probe.State == recording.StateDiverged
			}); index >= 0 {
				delay = max(a.toSlots(a.probes[node][index].TimeMs-fromMs), 0)
			}
			delays = append(delays, delay)
		}
	}
	return getQuantile(delays, 1)
}

// getStallMaximum returns the highest value among the stalls that end in the window.
func (a *audit) getStallMaximum(w window, getValue func(Stall) Number) float64 {
	var values []float64
	for index, stall := range a.stalls {
		if w.containsTime(stall.toMs) {
			value := getValue(a.result.Stalls[index])
			if !value.IsFinite() {
				return math.Inf(1)
			}
			values = append(values, float64(value))
		}
	}
	return getQuantile(values, 1)
}
