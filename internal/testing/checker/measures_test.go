package checker

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
)

func (f *fixture) measureWindow(measure string, fromSlot, toSlot uint64) ExpectationOutcome {
	f.Manifest.Expectations = []recording.Expectation{{Measure: measure, FromSlot: fromSlot, ToSlot: toSlot}}
	return f.checkHistory().Expectations[0]
}

func TestCostMeasuresFollowEachClient(t *testing.T) {
	f := loadFixture(t)
	growing, other := f.Manifest.Nodes[steadyNode].Client, f.Manifest.Nodes[steadyNode+1].Client
	f.deleteEvents(func(event recording.Event) bool { return event.Kind == recording.KindUsage && event.Slot == 33 })
	for index := range f.Events {
		if event := &f.Events[index]; event.Kind == recording.KindUsage {
			event.CPUMs, event.AnonymousBytes = 10, mebibyte
			if event.Slot == 34 {
				event.CPUMs = 20 // It includes the missed sample.
			} else if event.Slot >= 36 && f.Manifest.Nodes[event.Node].Client == growing {
				event.CPUMs, event.AnonymousBytes = 30, 2*mebibyte
			}
		}
	}
	for measure, expected := range map[string][2]Number{"cpu_growth_ratio": {3, 1}, "memory_ratio": {2, 1}, "cpu_ms_per_slot": {20, 10}} {
		if outcome := f.measureWindow(measure, 32, 39); outcome.Value != expected[0] || [2]Number{outcome.Clients[growing], outcome.Clients[other]} != expected {
			t.Errorf("outcome=%+v, expected %v for %s and %s", outcome, expected, growing, other)
		}
	}
}

func TestCounterMeasuresSumTheReadingsThatOverlapTheWindow(t *testing.T) {
	f := loadFixture(t)
	f.deleteEvents(func(event recording.Event) bool { return event.Kind == recording.KindCounters })
	for slot := uint64(0); slot < 32; slot += 8 {
		f.Events = append(f.Events, recording.Event{
			Kind: recording.KindCounters, StartMs: f.getTime(slot), TimeMs: f.getTime(slot + 8),
			ReceivedBlockBytes: float64(slot), ImportedBlockBytes: 8, BannedPeerCount: 1,
		})
	}
	copies, bans, unobserved := f.measureWindow("block_copies", 10, 20).Value,
		f.measureWindow("banned_peers", 10, 20).Value, f.measureWindow("banned_peers", 40, 0).Value
	if copies != 1.5 || bans != 2 || unobserved.IsFinite() {
		t.Errorf("block_copies=%s banned_peers=%s and %s without a reading, expected 1.5, 2 and not measured", copies, bans, unobserved)
	}
}

func TestJoinerResyncIsCounted(t *testing.T) {
	f := loadFixture(t)
	before := f.measureWindow("joiner_resyncs", 10, 21).Value
	f.editProbes(joinerNode, 18, 20, markSyncing)
	f.editProbes(steadyNode, 18, 20, markSyncing)
	if after := f.measureWindow("joiner_resyncs", 10, 21).Value; before != 0 || after != 1 {
		t.Errorf("joiner_resyncs=%s and then %s, expected 0 and 1", before, after)
	}
}

func TestInclusionDuringBulkSelectsOtherMembersWhileItIsPending(t *testing.T) {
	a := &audit{lastState: loadFixture(t).FinalState} // Account i belongs to member i mod 3.
	for _, row := range []struct {
		sender                 byte
		intendedMs, includedMs int64
		phase                  traffic.Phase
	}{{0, 10_000, 30_000, traffic.PhaseBulk}, {3, 11_000, 40_000, 0}, {1, 12_000, 15_000, 0}, {2, 1000, 9000, 0}, {2, 31_000, 50_000, 0}} {
		submitted := transfer{Submission: recording.Submission{IntendedMs: row.intendedMs, Phase: row.phase}, includedMs: row.includedMs}
		submitted.ID[7] = row.sender
		a.transfers = append(a.transfers, submitted)
	}
	fullWindow := window{interval: interval{0, never}}
	if seconds := a.measureInclusionDuringBulk(fullWindow); seconds != 3 {
		t.Errorf("seconds=%g, expected 3", seconds)
	}
	a.transfers = slices.Delete(a.transfers, 0, 1)
	if seconds := a.measureInclusionDuringBulk(fullWindow); !math.IsNaN(seconds) {
		t.Errorf("seconds=%g without a bulk file, expected NaN", seconds)
	}
}

func TestCorrectBlockShareCountsOnlySlotsOfCorrectProposers(t *testing.T) {
	// Group 0 is correct. Group 1 has a fault, group 2 has one on another node of its signer, and group 3 is a joiner's.
	a := &audit{
		History: &recording.History{Manifest: recording.Manifest{
			Nodes: []recording.Node{
				{GroupID: new(uint64(0))}, {GroupID: new(uint64(1))}, {GroupID: new(uint64(2)), SignerNodes: []int{4}}, {GroupID: new(uint64(3)), IsJoiner: true}, {},
			},
			Faults: []recording.Fault{{Nodes: []int{1, 4}}},
		}},
		proposers:        map[uint64]uint64{1: 0, 2: 1, 3: 2, 4: 3, 5: 1, 6: 0, 7: 0},
		heightOfPosition: map[types.Position]int{types.NewPlainPosition(1): 1, types.NewPlainPosition(5): 2, types.NewPlainPosition(7): 3},
		finalized:        []finalizedBlock{{header: types.BlockHeader{Position: types.NewPlainPosition(7)}}},
		lastState:        &types.State{Core: types.StateCore{Sets: types.Sets{Active: []types.SetEntry{{GroupID: 0, Stake: 1}}}, Missed: []uint8{0}}},
	}
	for _, test := range []struct {
		name             string
		fromSlot, toSlot uint64
		expected         float64
	}{
		{"empty slots of excluded groups", 1, 5, 1},
		{"empty slot of a correct group", 1, 7, 2.0 / 3},
		{"empty slot after the last finalized block", 1, 8, 0.5},
		{"no slot of a correct group", 2, 5, math.NaN()},
	} {
		share := a.measureCorrectBlockShare(window{fromSlot: test.fromSlot, toSlot: test.toSlot})
		if cmp.Compare(share, test.expected) != 0 {
			t.Errorf("%s: correct_block_share=%g, expected %g", test.name, share, test.expected)
		}
	}
}

func TestCorrectBlockShareMatchesRecordedProposers(t *testing.T) {
	for _, path := range []string{"testdata/history.zip", "testdata/upgrade.zip"} {
		f := loadArchive(t, path)
		f.Manifest.Faults, f.Manifest.Expectations = nil, nil
		for index := range f.Manifest.Nodes {
			f.Manifest.Nodes[index].SignerNodes, f.Manifest.Nodes[index].IsJoiner = nil, false
		}
		f.addFault(recording.LieToSigners, steadyNode, 1, 2)
		var headers []types.BlockHeader
		for _, header := range f.Headers {
			if slot := header.Position.GetSlot() - f.Manifest.BaseSlot; header.Position.GetSlot() > f.Manifest.BaseSlot {
				headers = append(headers, header)
				f.Manifest.Expectations = append(f.Manifest.Expectations, recording.Expectation{Measure: "correct_block_share", FromSlot: slot, ToSlot: slot})
			}
		}
		excludedCount := 0
		for index, outcome := range f.checkHistory().Expectations {
			header, expected := headers[index], Number(1)
			if header.Proposer == *f.Manifest.Nodes[steadyNode].GroupID {
				expected = Number(math.NaN())
				excludedCount++
			}
			if cmp.Compare(outcome.Value, expected) != 0 {
				t.Errorf("%s: correct_block_share=%s for slot=%d proposer=%d, expected %s", path, outcome.Value, header.Position.GetSlot(), header.Proposer, expected)
			}
		}
		if excludedCount == 0 || excludedCount == len(headers) {
			t.Errorf("%s: excluded_count=%d of %d blocks, expected both faulty and correct proposers", path, excludedCount, len(headers))
		}
	}
}

// newScheduleAudit has finalized blocks in slots 1, 2 and 4. Group 0 is slow, and the node of group 1 lies to it in slot 0.
func newScheduleAudit() *audit {
	a := &audit{
		History: &recording.History{Manifest: recording.Manifest{
			Nodes: []recording.Node{{GroupID: new(uint64(0)), SignerNodes: []int{0}}, {GroupID: new(uint64(1)), SignerNodes: []int{1}}},
			Faults: []recording.Fault{
				{Action: recording.DelayVotes, Nodes: []int{0}, Process: recording.ProcessSigner},
				{Action: recording.LieToSigners, Nodes: []int{1}, Process: recording.ProcessNode, EndMs: 900},
			},
		}},
		config: types.Config{SlotDurationMs: 1000}, slotMs: 1000, proposers: map[uint64]uint64{1: 0, 2: 1, 3: 1, 4: 0},
		finalized: []finalizedBlock{
			{}, {header: types.BlockHeader{Position: types.NewPlainPosition(1)}, missed: []uint8{0, 3}},
			{header: types.BlockHeader{Position: types.NewPlainPosition(2), Proposer: 1}, missed: []uint8{0, 0}},
			{header: types.BlockHeader{Position: types.NewPlainPosition(4)}, missed: []uint8{1, 0}},
		},
	}
	for _, block := range a.finalized[1:] {
		a.Signatures = append(a.Signatures, recording.Signature{GroupID: block.header.Proposer, Header: &block.header})
	}
	finalizeVote := types.NewFinalizeVote(a.finalized[1].header).Encode()
	a.Signatures = append(a.Signatures, recording.Signature{Vote: &finalizeVote},
		recording.Signature{GroupID: 1, Vote: &types.Vote{Data: types.VoteData{Position: types.NewPlainPosition(3)}}})
	for intendedMs, height := range map[int64]int{1400: 3, 2400: 3, 4000: 0} {
		a.transfers = append(a.transfers, transfer{Submission: recording.Submission{IntendedMs: intendedMs}, height: height})
	}
	return a
}

func TestScheduleMeasures(t *testing.T) {
	a := newScheduleAudit()
	for _, test := range []struct {
		measure          string
		fromSlot, toSlot uint64
		expected         float64
	}{
		{"recovered_proposer_share", 1, 2, 1},
		{"recovered_proposer_share", 1, 4, 0.5},
		{"recovered_proposer_share", 4, 4, math.NaN()},
		{"correct_missed_certificates", 1, 2, 0},
		{"correct_missed_certificates", 1, 4, 1},
		{"finalize_votes", 1, 4, 1},
		{"finalize_votes", 2, 4, 0},
		{"omitting_blocks_p99", 1, 1, 1},
		{"omitting_blocks_p99", 2, 2, 0},
		{"omitting_blocks_p99", 4, 4, math.Inf(1)},
	} {
		if value := getMeasures()[test.measure](a, a.newWindow(test.fromSlot, test.toSlot)); cmp.Compare(value, test.expected) != 0 {
			t.Errorf("%s=%g in slots %d..%d, expected %g", test.measure, value, test.fromSlot, test.toSlot, test.expected)
		}
	}
}
