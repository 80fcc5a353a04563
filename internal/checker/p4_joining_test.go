package checker

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/history"
)

func TestOnlyAClockStepExcusesOneCurrentHeadOfASyncingNode(t *testing.T) {
	const excusedCase = "a step during the probe"
	for name, edit := range map[string]func(*fixture, *history.Event, *history.Fault){
		excusedCase:       func(*fixture, *history.Event, *history.Fault) {},
		"an old head":     func(_ *fixture, probe *history.Event, _ *history.Fault) { probe.Slot = 9 },
		"a diverged node": func(_ *fixture, probe *history.Event, _ *history.Fault) { probe.State = history.StateDiverged },
		"a small step":    func(_ *fixture, _ *history.Event, step *history.Fault) { step.OffsetMs = 3000 },
		"another node":    func(_ *fixture, _ *history.Event, step *history.Fault) { step.Nodes = []int{killedNode} },
		"another action":  func(_ *fixture, _ *history.Event, step *history.Fault) { step.Action = history.Censor },
		"an earlier step": func(_ *fixture, probe *history.Event, step *history.Fault) { step.StartMs = probe.StartMs - 1001 },
		"a later step":    func(_ *fixture, probe *history.Event, step *history.Fault) { step.StartMs = probe.TimeMs + 1 },
		"a second answer": func(f *fixture, _ *history.Event, _ *history.Fault) {
			f.findProbe(history.StateReady, steadyNode, 12).State = history.StateSyncing
		},
		"a node that was ready until the step": func(f *fixture, probe *history.Event, _ *history.Fault) {
			earlier := f.findProbe(history.StateSyncing, steadyNode, 11)
			earlier.State, earlier.HeadStatus, earlier.TimeMs = history.StateReady, http.StatusOK, probe.StartMs-900
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := loadFixture(t)
			for index := range f.Events {
				if event := &f.Events[index]; event.Kind == history.KindProbe && event.Node == steadyNode && f.getTime(11) <= event.TimeMs && event.TimeMs < f.getTime(12) {
					event.State, event.HeadStatus = history.StateSyncing, http.StatusServiceUnavailable
				}
			}
			probe := f.findProbe(history.StateReady, steadyNode, 12)
			probe.State = history.StateSyncing
			step := history.Fault{Action: history.ClockSkew, Nodes: []int{steadyNode}, Process: history.ProcessBoth, OffsetMs: 8000, StartMs: probe.StartMs, EndMs: f.getTime(18)}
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
