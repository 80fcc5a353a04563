package checker

import (
	"iter"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

// maxProbeTimeoutMs is above the time that the recorder waits for a node that does not answer.
const maxProbeTimeoutMs = 20_000

// checkRecording tests that the run ended normally and that every node was observed throughout.
// The other checks add the blocks, signatures and transfers that they find to be missing.
func (a *audit) checkRecording() {
	a.markExercised(Recording, true)
	a.result.GetCheck(Recording).ObservationCount = len(a.Events)
	if !a.Manifest.IsComplete {
		a.addViolation(Recording, "is_complete=false: the run was interrupted or failed")
	}
	for _, defect := range a.Defects {
		a.addViolation(Recording, "%s", defect)
	}
	if len(a.Events) != a.Manifest.EventCount {
		a.addViolation(Recording, "event_count=%d, expected %d", len(a.Events), a.Manifest.EventCount)
	}
	maxGapMs := 2*a.slotMs + maxProbeTimeoutMs
	for index, node := range a.Manifest.Nodes {
		previousMs := node.AddedMs
		checkGap := func(timeMs int64) {
			if timeMs-previousMs > maxGapMs {
				a.addViolation(Recording, "%s was not probed for %d ms, expected at most %d", a.describeNode(index, previousMs), timeMs-previousMs, maxGapMs)
			}
			previousMs = timeMs
		}
		for _, probe := range a.probes[index] {
			checkGap(probe.TimeMs)
		}
		checkGap(a.Manifest.EndMs)
		if len(a.probes[index]) == 0 {
			a.addViolation(Recording, "node=%d has no probe", index)
		}
	}
}

// checkProcesses tests that a process exits only where a fault calls for it, and that every node
// whose faults have ended is ready at the end.
func (a *audit) checkProcesses() {
	a.markExercised(Processes, len(a.Manifest.Faults) > 0)
	for _, event := range a.Events {
		if event.Kind == recording.KindExit && !event.IsExpected {
			a.addViolation(Processes, "the %s process of %s exited with exit_code=%d: %s",
				event.Process, a.describeNode(event.Node, event.TimeMs), event.ExitCode, event.Message)
		}
	}
	for node, last := range a.getLastProbes() {
		a.countObservation(Processes)
		if last.State != recording.StateReady {
			a.addViolation(Processes, "%s ends with state=%s, expected ready", a.describeNode(node, last.TimeMs), last.State)
		}
	}
}

// getLastProbes yields the last probe of each node that no fault affects at the end.
func (a *audit) getLastProbes() iter.Seq2[int, recording.Event] {
	return func(yield func(int, recording.Event) bool) {
		for node, probes := range a.probes {
			if len(probes) > 0 && !a.Manifest.HasOpenFault(node) && !yield(node, probes[len(probes)-1]) {
				return
			}
		}
	}
}
