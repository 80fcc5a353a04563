package checker

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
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
				if event := &f.Events[index]; event.Kind == recording.KindProbe && event.Node == steadyNode &&
					f.getTime(11) <= event.TimeMs && event.TimeMs < f.getTime(12) {
					event.State, event.HeadStatus = recording.StateSyncing, http.StatusServiceUnavailable
				}
			}
			probe := f.findProbe(recording.StateReady, steadyNode, 12)
			probe.State = recording.StateSyncing
			step := recording.Fault{Action: recording.ClockSkew, Nodes: []int{steadyNode},
				Process: recording.ProcessBoth, OffsetMs: 8000, StartMs: probe.StartMs, EndMs: f.getTime(18)}
			edit(f, probe, &step)
			f.Manifest.Faults = append(f.Manifest.Faults, step)
			violations := f.checkHistory().GetCheck(P4).Violations
			isReported := slices.ContainsFunc(violations, func(violation string) bool { return strings.Contains(violation, "API-READY-1") })
			if isReported == (name == excusedCase) {
				t.Errorf("violations=%q, expected API-READY-1 to be reported=%t", violations, !isReported)
			}
		})
	}
}

func TestAnswerDuringAClockStepIsAFirstAnswer(t *testing.T) {
	step := recording.Fault{Action: recording.ClockSkew, Nodes: []int{0}, Process: recording.ProcessBoth, OffsetMs: 8000, StartMs: 30_000}
	for finalizedSlot, expectedCount := range map[uint64]int{27: 0, 5: 1} {
		recorded := &recording.History{Manifest: recording.Manifest{Nodes: make([]recording.Node, 2), Faults: []recording.Fault{step}}}
		a := &audit{History: recorded, config: types.Config{SlotDurationMs: 1000}, slotMs: 1000, result: newResult(recorded), probes: [][]recording.Event{
			{{State: recording.StateSyncing, HeadStatus: http.StatusOK, Slot: 29, FinalizedSlot: finalizedSlot, StartMs: 30_000, TimeMs: 30_050}},
			{{State: recording.StateReady, HeadStatus: http.StatusOK, Slot: 27, FinalizedSlot: 27, TimeMs: 28_000}},
		}}
		a.checkRefusals(0, a.probes[0])
		if check := a.result.GetCheck(P4); check.ViolationCount != expectedCount {
			t.Errorf("finalized_slot=%d: violations=%q, expected %d", finalizedSlot, check.Violations, expectedCount)
		}
	}
}

func TestFirstHeadMayLackOnlyBlocksThatADelayWithholds(t *testing.T) {
	// The chain has blocks in slots 4, 5, 30 and 31, and another branch has one in slot 6. Slots last 1,000 ms.
	headers := map[types.Root]types.BlockHeader{
		{4}: {Position: types.NewPlainPosition(4), Height: 1}, {5}: {Position: types.NewPlainPosition(5), Height: 2, ParentRoot: types.Root{4}},
		{6}:  {Position: types.NewPlainPosition(6), Height: 2, ParentRoot: types.Root{4}},
		{30}: {Position: types.NewPlainPosition(30), Height: 3, ParentRoot: types.Root{5}},
		{31}: {Position: types.NewPlainPosition(31), Height: 4, ParentRoot: types.Root{30}},
	}
	const newNodeCase, announcedCase = "a node that was never ready", "a block that the peers had over one delay earlier"
	newSkew := func(offsetMs int64) []recording.Fault {
		return []recording.Fault{{Action: recording.ClockSkew, Nodes: []int{0}, Process: recording.ProcessBoth, OffsetMs: offsetMs}}
	}
	delay := recording.Fault{PeerDelayMs: 1200}
	for _, test := range []struct {
		name                   string
		headSlot, peerHeadSlot byte
		notReadyMs             int64
		faults                 []recording.Fault
		expectedCount          int
	}{
		{"one block in transit", 5, 30, 30_600, []recording.Fault{delay}, 0},
		{"two blocks in transit", 5, 31, 31_100, []recording.Fault{delay}, 0},
		{newNodeCase, 5, 30, 30_600, []recording.Fault{delay}, 1},
		{"a wiped node", 5, 30, 30_600, []recording.Fault{delay,
			{Action: recording.Wipe, Nodes: []int{0}, Process: recording.ProcessNode, StartMs: 9000, EndMs: 9000}}, 1},
		{"no delay on the peer port", 5, 30, 30_600, []recording.Fault{{}}, 1},
		{"a block older than three delays", 5, 30, 31_200, []recording.Fault{{PeerDelayMs: 400}}, 1},
		{"an older block before the one in transit", 5, 31, 32_100, []recording.Fault{delay}, 1},
		{"a missing block before the empty slots", 4, 30, 30_600, []recording.Fault{delay}, 1},
		{"a head on another branch", 6, 30, 30_600, []recording.Fault{delay}, 1},
		{"a delay that has ended", 5, 30, 30_600, []recording.Fault{{PeerDelayMs: 1200, EndMs: 29_000}}, 1},
		{"a delay that began after the block", 5, 30, 30_600, []recording.Fault{{PeerDelayMs: 1200, StartMs: 30_300}}, 1},
		{"a block older than two slots in a longer delay", 5, 30, 32_000, []recording.Fault{{PeerDelayMs: 9000}}, 1},
		{announcedCase, 5, 30, 31_100, []recording.Fault{{PeerDelayMs: 400}}, 1},
		{"the same block when the peers have only just got it", 5, 30, 31_100, []recording.Fault{{PeerDelayMs: 400}}, 0},
		{"a clock that is ahead", 5, 30, 30_600, newSkew(8000), 1},
		{"a clock that is behind, before the block", 5, 30, 30_600, newSkew(-2000), 0},
		{"a clock that is behind, with a head that is older still", 1, 30, 30_600, newSkew(-2000), 1},
	} {
		recorded := &recording.History{Manifest: recording.Manifest{Nodes: make([]recording.Node, 2), Faults: test.faults}}
		newProbe := func(slot byte, timeMs int64) recording.Event {
			return recording.Event{State: recording.StateReady, HeadStatus: http.StatusOK, Slot: uint64(slot), Root: types.Root{slot}, StartMs: timeMs, TimeMs: timeMs}
		}
		a := &audit{
			History: recorded, config: types.Config{SlotDurationMs: 1000}, slotMs: 1000, result: newResult(recorded), signedHeaders: headers, starts: make([][]int64, 2),
			probes: [][]recording.Event{
				{{State: recording.StateSyncing, StartMs: test.notReadyMs, TimeMs: test.notReadyMs}, newProbe(test.headSlot, test.notReadyMs+50)},
				{newProbe(5, test.notReadyMs-4500), newProbe(5, test.notReadyMs-2500), newProbe(test.peerHeadSlot, test.notReadyMs)},
			},
		}
		if test.name != newNodeCase {
			a.probes[0] = slices.Insert(a.probes[0], 0, newProbe(4, 4500))
		}
		if test.name == announcedCase {
			a.probes[1] = slices.Insert(a.probes[1], 2, newProbe(30, 30_400))
		}
		a.checkFirstAnswers(0, a.probes[0])
		if check := a.result.GetCheck(P4); check.ViolationCount != test.expectedCount || !check.IsExercised {
			t.Errorf("%s: check=%+v, expected it to be exercised with violation_count=%d", test.name, check, test.expectedCount)
		}
	}
}
