package checker

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

func TestOnlyAClockStepExcusesOneCurrentHeadOfASyncingNode(t *testing.T) {
	const excusedCase = "a step during the probe"
	for name, edit := range map[string]func(*fixture, *recording.Event, *recording.Fault){
		excusedCase:       func(*fixture, *recording.Event, *recording.Fault) {},
		"an old head":     func(_ *fixture, probe *recording.Event, _ *recording.Fault) { probe.Slot = 9 },
		"a diverged node": func(_ *fixture, probe *recording.Event, _ *recording.Fault) { probe.State = recording.StateDiverged },
		"a small step":    func(_ *fixture, _ *recording.Event, step *recording.Fault) { step.OffsetMs = 3000 },
		"another node":    func(_ *fixture, _ *recording.Event, step *recording.Fault) { step.Nodes = []int{killedNode} },
		"another action":  func(_ *fixture, _ *recording.Event, step *recording.Fault) { step.Action = recording.Censor },
		"an earlier step": func(_ *fixture, probe *recording.Event, step *recording.Fault) { step.StartMs = probe.StartMs - 1001 },
		"a later step":    func(_ *fixture, probe *recording.Event, step *recording.Fault) { step.StartMs = probe.TimeMs + 1 },
		"a second answer": func(f *fixture, _ *recording.Event, _ *recording.Fault) {
			f.findProbe(recording.StateReady, steadyNode, 12).State = recording.StateSyncing
		},
		"a node that was ready until the step": func(f *fixture, probe *recording.Event, _ *recording.Fault) {
			earlier := f.findProbe(recording.StateSyncing, steadyNode, 11)
			earlier.State, earlier.HeadStatus, earlier.TimeMs = recording.StateReady, http.StatusOK, probe.StartMs-900
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := loadFixture(t)
			for index := range f.Events {
				if event := &f.Events[index]; event.Kind == recording.KindProbe && event.Node == steadyNode && f.getTime(11) <= event.TimeMs && event.TimeMs < f.getTime(12) {
					event.State, event.HeadStatus = recording.StateSyncing, http.StatusServiceUnavailable
				}
			}
			probe := f.findProbe(recording.StateReady, steadyNode, 12)
			probe.State = recording.StateSyncing
			step := recording.Fault{Action: recording.ClockSkew, Nodes: []int{steadyNode}, Process: recording.ProcessBoth, OffsetMs: 8000, StartMs: probe.StartMs, EndMs: f.getTime(18)}
			edit(f, probe, &step)
			f.Manifest.Faults = append(f.Manifest.Faults, step)
			violations := f.check().GetCheck(P4).Violations
			isReported := slices.ContainsFunc(violations, func(violation string) bool { return strings.Contains(violation, "API-READY-1") })
			if isReported == (name == excusedCase) {
				t.Errorf("violations=%q, expected API-READY-1 to be reported=%t", violations, !isReported)
			}
		})
	}
}
