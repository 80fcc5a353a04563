package checker

import (
	"net/http"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestSignaturesOfOneSlotMustLieOnOneChain(t *testing.T) {
	newSegment := func(parent types.BlockHeader, view, number uint64) types.BlockHeader {
		return types.BlockHeader{Position: types.NewSegmentPosition(5, view, number), ParentRoot: parent.Root()}
	}
	first := newSegment(types.BlockHeader{}, 0, 1)
	second := newSegment(first, 0, 2)
	for name, test := range map[string]struct {
		later                  types.BlockHeader
		expectedViolationCount int
	}{
		"the same segment":          {second, 0},
		"the next segment":          {newSegment(second, 0, 3), 0},
		"a view change":             {newSegment(second, 1, 1), 0},
		"the next slot":             {types.BlockHeader{Position: types.NewSegmentPosition(6, 0, 1), ParentRoot: first.Root()}, 0},
		"a sibling in a later view": {newSegment(first, 1, 1), 1},
		"a child at one position":   {newSegment(second, 0, 2), 1},
	} {
		for kind, newSignature := range map[string]func(types.BlockHeader) *recording.Signature{
			"block": func(header types.BlockHeader) *recording.Signature { return &recording.Signature{Header: &header} },
			"vote": func(header types.BlockHeader) *recording.Signature {
				return &recording.Signature{Vote: &types.Vote{Data: types.VoteData{Position: header.Position, BlockRoot: header.Root()}}}
			},
		} {
			history := &recording.History{Manifest: recording.Manifest{Nodes: make([]recording.Node, 1)}}
			a := &audit{History: history, config: types.Config{SlotsPerEpoch: 8, SlotsPerCheckpoint: 8}, result: newResult(history)}
			a.signedHeaders = map[types.Root]types.BlockHeader{first.Root(): first, second.Root(): second, test.later.Root(): test.later}
			a.checkGroup(0, []*recording.Signature{newSignature(first), newSignature(second), newSignature(test.later)})
			if check := a.result.GetCheck(P3); check.ViolationCount != test.expectedViolationCount {
				t.Errorf("%s for %s: violations=%q, expected %d", kind, name, check.Violations, test.expectedViolationCount)
			}
		}
	}
}

func TestFinalityMeasuresCountSlotsAndNotSegments(t *testing.T) {
	a := &audit{config: types.Config{SlotDurationMs: 1000}, finalized: []finalizedBlock{{}}, finalityTimes: []int64{0}}
	// Slot 1 is timely, slot 2 has a late last segment, slot 3 a late first one, and slot 4 a late only one.
	for index, times := range [][]int64{{1200, 1600, 2499}, {2600, 3500}, {4000, 4100}, {5000}} {
		for number, timeMs := range times {
			header := types.BlockHeader{Position: types.NewSegmentPosition(uint64(index+1), 0, uint64(number+1))}
			a.finalized, a.finalityTimes = append(a.finalized, finalizedBlock{header: header}), append(a.finalityTimes, timeMs)
		}
	}
	w := window{fromSlot: 1, toSlot: 4, interval: interval{toMs: 5000}}
	if share, count := a.measureSameSlotFinality(w), a.countFinalizedBlocks(w); share != 0.25 || count != 3 {
		t.Errorf("same_slot_finality_share=%v and finalized_blocks=%v, expected 0.25 and 3", share, count)
	}
}

// newSegmentAudit returns an audit whose finalized chain has a block at each of positions.
func newSegmentAudit(positions ...types.Position) *audit {
	history := &recording.History{Manifest: recording.Manifest{Nodes: []recording.Node{{GroupID: new(uint64)}}}}
	a := &audit{History: history, result: newResult(history), finalized: []finalizedBlock{{}}, finalityTimes: []int64{0}, slotMs: 1000}
	a.signedHeaders, a.heightOfPosition = map[types.Root]types.BlockHeader{}, map[types.Position]int{}
	for _, position := range positions {
		header := types.BlockHeader{Position: position}
		a.signedHeaders[header.Root()], a.heightOfPosition[position] = header, len(a.finalized)
		a.finalized, a.finalityTimes = append(a.finalized, finalizedBlock{header: header, root: header.Root()}), append(a.finalityTimes, 0)
	}
	return a
}

func TestSegmentMeasuresSeparateProposersFromBackups(t *testing.T) {
	at := types.NewSegmentPosition
	// Slot 1 has two backups after its proposer, slot 2 only a backup, and slot 4 no block.
	a := newSegmentAudit(at(1, 0, 1), at(1, 1, 1), at(1, 1, 2), at(1, 3, 1), at(2, 1, 1), at(3, 0, 1))
	a.proposers = map[uint64]uint64{1: 0, 2: 0, 3: 0, 4: 0}
	for name, expected := range map[string]float64{"segments_per_slot": 2, "view_changes": 3,
		"filled_slot_share": 0.75, "block_share": 0.5, "correct_block_share": 0.5} {
		if value := getMeasures()[name](a, window{fromSlot: 1, toSlot: 4}); value != expected {
			t.Errorf("%s=%v, expected %v", name, value, expected)
		}
	}
	a.Events = []recording.Event{{Kind: recording.KindUsage}, {Kind: recording.KindUsage, Slot: 4, CPUMs: 120}}
	a.starts = make([][]int64, 1)
	if cpuMs := a.measureSegmentCPU(window{fromSlot: 1, toSlot: 4}, ""); cpuMs != 20 {
		t.Errorf("cpu_ms_per_segment=%v, expected 20", cpuMs)
	}
}

func TestHeadMustNotPrecedeTheFinalizedSegmentOfItsSlot(t *testing.T) {
	for headHeight, expectedViolationCount := range map[int]int{1: 1, 2: 0} {
		a := newSegmentAudit(types.NewSegmentPosition(1, 0, 1), types.NewSegmentPosition(1, 0, 2))
		a.nodeClaims = [][]nodeClaim{{{slot: 1, height: 2}}}
		a.config.SlotDurationMs = 1000
		probe := recording.Event{State: recording.StateReady, HeadStatus: http.StatusOK, StartMs: 1000, TimeMs: 1000}
		probe.Slot, probe.Root = 1, a.finalized[headHeight].root
		a.checkHeadsAreCurrent(0, []recording.Event{probe})
		if check := a.result.GetCheck(P4); check.ViolationCount != expectedViolationCount {
			t.Errorf("head height=%d: violations=%q, expected %d", headHeight, check.Violations, expectedViolationCount)
		}
	}
}

// newProbe returns the answer of a ready node whose head and finalized block have that height.
func (a *audit) newProbe(height int, timeMs int64) recording.Event {
	block := a.finalized[height]
	slot := block.header.Position.GetSlot()
	return recording.Event{
		Kind: recording.KindProbe, State: recording.StateReady, HeadStatus: http.StatusOK, StartMs: timeMs, TimeMs: timeMs,
		Slot: slot, Root: block.root, FinalizedSlot: slot, FinalizedSegment: block.header.Position,
	}
}

func TestReadyNodeMustHaveEveryFinalizedSegmentOfItsSlot(t *testing.T) {
	for rule, check := range map[string]func(*audit){
		"SYNC-FETCH-1":  func(a *audit) { a.checkCaughtUp(0, 11_000, a.probes[0][11]) },
		"SYNC-RETURN-1": func(a *audit) { a.checkHeadsAreCurrent(0, a.probes[0]) },
	} {
		for height, isViolation := range map[int]bool{1: true, 2: false} {
			a := newSegmentAudit(types.NewSegmentPosition(1, 0, 1), types.NewSegmentPosition(1, 0, 2))
			a.Manifest.Nodes, a.config.SlotDurationMs = make([]recording.Node, 2), 1000
			a.probes, a.starts, a.nodeClaims = make([][]recording.Event, 2), make([][]int64, 2), make([][]nodeClaim, 2)
			for timeMs := int64(0); timeMs < 12_000; timeMs += 1000 {
				a.probes[0], a.probes[1] = append(a.probes[0], a.newProbe(height, timeMs)), append(a.probes[1], a.newProbe(2, timeMs))
			}
			check(a)
			if violations := a.result.GetCheck(P4).Violations; strings.Contains(strings.Join(violations, ""), rule) != isViolation {
				t.Errorf("height=%d: violations=%q, expected %s to be reported=%t", height, violations, rule, isViolation)
			}
		}
	}
}

func TestBlockCountsDoNotGrowWithTheSegments(t *testing.T) {
	at := types.NewSegmentPosition
	a := newSegmentAudit(at(1, 0, 1), at(3, 0, 1))
	a.heightOfRoot = map[types.Root]int{a.finalized[1].root: 1, a.finalized[2].root: 2}
	// The chain lacks the last segment of slot 1, and the whole block of slot 2.
	for _, position := range []types.Position{at(1, 0, 1), at(1, 0, 2), at(2, 0, 1), at(2, 0, 2), at(2, 1, 1)} {
		header := types.BlockHeader{Position: position}
		a.signedHeaders[header.Root()] = header
		for _, kind := range []recording.Kind{recording.KindProbe, recording.KindImport} {
			a.Events = append(a.Events, recording.Event{Kind: kind, Slot: position.GetSlot(), Root: header.Root()})
		}
		data := types.VoteData{Position: types.DecodePosition(types.MaxSlot + position.Encode()), BlockRoot: header.Root()}
		a.Signatures = append(a.Signatures, recording.Signature{Vote: &types.Vote{Data: data, Commit: true}})
	}
	for name, expected := range map[string]float64{"unfinalized_blocks": 2, "orphaned_blocks": 1, "finalize_votes": 2} {
		if value := getMeasures()[name](a, window{fromSlot: 1, toSlot: 3, interval: interval{toMs: 1}}); value != expected {
			t.Errorf("%s=%v, expected %v", name, value, expected)
		}
	}
}

func TestRecipientFeedHasNoExpiredIgnoredOrMisdirectedTransfer(t *testing.T) {
	accounts := []types.Account{{Member: 0}, {Member: 1}}
	for result, expectedCount := range map[uint8]uint64{
		types.ResultSettled: 1, types.ResultInsufficientFunds: 1, types.ResultInactiveMember: 1, types.ResultBlocked: 1,
		types.ResultExpired: 0, types.ResultUnknownRecipient: 0, types.ResultDuplicate: 0, types.ResultUnchecked: 0,
	} {
		a := &audit{expectedFeeds: []recording.Feed{{Member: 1, EndPosition: 1}}}
		block := &types.SignedBlock{}
		block.Body.Transfers, block.Body.Results = []types.SignedTransfer{{Transfer: types.Transfer{Recipient: 1}}}, []uint8{result}
		a.extendFeeds(block, accounts)
		if itemCount := a.expectedFeeds[0].ItemCount; itemCount != expectedCount {
			t.Errorf("result=%d: item_count=%d, expected %d", result, itemCount, expectedCount)
		}
	}
}

func TestResultThatOnlyANodeGaveIsUnresolved(t *testing.T) {
	f := loadArchive(t, "testdata/upgrade.zip")
	f.editAnswers(func(answers []recording.Answer) []recording.Answer {
		findFirst(f, answers, func(answer recording.Answer) bool { return answer.IsProved }).IsProved = false
		return answers
	})
	if result := f.checkHistory(); result.Transfers.Unresolved != 1 || result.FinalityLatency.Max.IsFinite() {
		t.Errorf("transfers=%+v latency=%+v, expected one unresolved transfer with an infinite latency", result.Transfers, result.FinalityLatency)
	}
}

func TestRecordingWithRowNumbersNeedsProvedResults(t *testing.T) {
	f := loadArchive(t, "testdata/upgrade.zip")
	editRecords(f, &f.Submissions, func(submissions []recording.Submission) []recording.Submission {
		submissions[0].Row = 1
		return submissions
	})
	f.editAnswers(func(answers []recording.Answer) []recording.Answer {
		for index := range answers {
			answers[index].IsProved = false
		}
		return answers
	})
	if counts := f.checkHistory().Transfers; counts.Unresolved != counts.Submitted {
		t.Errorf("transfers=%+v, expected every transfer to be unresolved", counts)
	}
}
