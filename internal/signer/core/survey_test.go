package core

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
)

func (h *harness) sendSurvey(currentStake, lateStake uint64, indices ...int) {
	for _, index := range indices {
		h.sendMessage(index, &direct.ClockSurvey{CurrentStake: currentStake, LateStake: lateStake, TotalStake: testTotalStake})
	}
}

// restartAfterLongOutage returns in slot 613. The nodes send an empty survey before they are ready (SERVE-13).
func (h *harness) restartAfterLongOutage(clockStake uint64) {
	h.timeMs += 600 * testSlotMs
	h.setAllClocks(0, clockStake)
	for _, node := range h.nodes {
		node.state = direct.StateSyncing
	}
	h.restartSigner()
	h.sendSurvey(0, 0, 0, 1, 2)
	for _, node := range h.nodes {
		node.state = direct.StateReady
	}
	h.sendStatuses()
}

// Bug 528: the site has nodes of every member, and hears no other node.
func TestSiteWithoutAMajorityOfSignersMovesNoWatermark(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	record := h.disk
	h.restartAfterLongOutage(testTotalStake)
	h.sendSurvey(testTotalStake/2, 0, 1, 2)
	h.sendSurvey(testTotalStake, 0, 0) // One client's word is not enough.
	h.scheduleProposal(616)
	h.advanceTime(4 * testSlotMs)
	if problem := h.core.GetStatus().Problem; h.disk != record || !strings.Contains(problem, "SIGNER-CLOCK-2") {
		t.Fatalf("record=%+v problem=%q, expected %+v and SIGNER-CLOCK-2", h.disk, problem, record)
	}
}

// Bugs 536 and 707: nodes with wrong clocks lower only clock_stake. The two slots that the survey takes do not move the fence.
func TestMajorityOfSignersProposesAfterLongOutage(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.restartAfterLongOutage(testTotalStake / 4)
	h.scheduleProposal(616)
	h.advanceTime(2 * testSlotMs)
	h.sendSurvey(testTotalStake/2+1, 0, 0, 1, 2)
	h.advanceTime(testSlotMs)
	h.requireBuilders(0)
}

func TestSurveyFromBeforeAClockStepConfirmsNothing(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.sendSurvey(testTotalStake, 0, 0, 1, 2)
	record := h.disk
	h.setAllClocks(600*testSlotMs, testTotalStake)
	h.scheduleProposal(614)
	h.advanceTime(2 * testSlotMs)
	if h.disk != record {
		t.Fatalf("record=%+v, expected %+v", h.disk, record)
	}
}

// Bug 549: a minority's clocks drift ahead, and its own blocks confirm each step. The other signers' clocks
// reach it only for a few slots.
func TestDriftingMinorityMovesNoWatermarkFarAhead(t *testing.T) {
	const maxLeadSlots = 8
	h := newVotingHarness(t, 3, 3)
	for driftSlots := range uint64(70) {
		h.setAllClocks(int64(driftSlots)*testSlotMs, testTotalStake*3/8)
		lateStake := uint64(0)
		if driftSlots > maxLeadSlots && driftSlots < 12 {
			lateStake = testTotalStake * 5 / 8
		}
		h.scheduleProposal(h.getSlot() + driftSlots + 1)
		h.sendSurvey(testTotalStake*3/8, lateStake, 0, 1, 2)
		h.advanceTime(testSlotMs)
		h.head = h.head.Extend(h.getSlot()+driftSlots, 12, 0)
		h.importBlock(h.head, 0, 1, 2)
		if max(h.disk.LastVoteSlot, h.disk.LastBlockSlot) > h.getSlot()+maxLeadSlots {
			t.Fatalf("record=%+v in slot %d, expected a lead of at most %d slots", h.disk, h.getSlot(), maxLeadSlots)
		}
	}
	if problem := h.core.GetStatus().Problem; !strings.Contains(problem, "SIGNER-CLOCK-3") {
		t.Fatalf("problem=%q, expected SIGNER-CLOCK-3", problem)
	}
}

// Bug 679 was a stall that slow clocks made last.
func TestVotesResumeWhenTheLateClocksAreCorrected(t *testing.T) {
	for name, test := range map[string]struct {
		currentStake, lateStake, justifiedSlot uint64
		isVoteExpected                         bool
	}{
		"majority":               {testTotalStake/2 + 1, testTotalStake / 3, 12, true},
		"certificate":            {0, 0, 19, true},
		"majority_and_late":      {testTotalStake/2 + 1, testTotalStake/3 + 1, 12, false},
		"no_report_of_the_clock": {testTotalStake / 2, 0, 12, false},
	} {
		h := newVotingHarness(t, 3, 3)
		h.advanceTime(7 * testSlotMs)
		h.sendSurvey(0, testTotalStake/3+1, 0, 1, 2)
		h.sendSurvey(test.currentStake, test.lateStake, 0, 1, 2)
		h.importBlock(h.head.Extend(20, test.justifiedSlot, 0), 0, 1, 2)
		if hasVoted := h.disk.LastVoteSlot == 20; hasVoted != test.isVoteExpected {
			t.Errorf("%s: has_voted=%t, expected %t", name, hasVoted, test.isVoteExpected)
		}
	}
}
