package model

import "testing"

var (
	onePosition      = PollBounds{VoterCount: 4, AttemptCount: 3, PositionCount: 1}
	twoPositions     = PollBounds{VoterCount: 4, AttemptCount: 2, PositionCount: 2}
	withLateSegments = PollBounds{VoterCount: 4, AttemptCount: 1, PositionCount: 1, EarlierCount: 2}
)

func checkPollBounds(t *testing.T, bounds PollBounds) PollResult {
	t.Helper()
	result, err := CheckPolls(bounds)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v: %+v", bounds, result)
	return result
}

// An extra block of PUDDLEWICK_MODEL_EXTRA_BLOCKS is an extra attempt here, which can sign one.
func TestBackupRecoversFromEveryPollState(t *testing.T) {
	for name, bounds := range map[string]PollBounds{
		"one_position":  onePosition,
		"two_positions": twoPositions,
		"late_segments": withLateSegments,
		"late_segment":  {VoterCount: 4, AttemptCount: 2, PositionCount: 1, EarlierCount: 1},
		"seven_voters":  {VoterCount: 7, AttemptCount: 2, PositionCount: 1},
		"slot_end":      {VoterCount: 4, AttemptCount: 1, PositionCount: 1, EarlierCount: 2, Property: PromisesLapse},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bounds.AttemptCount = min(bounds.AttemptCount+getExtraBlockCount(t), maxPollRounds-1)
			if result := checkPollBounds(t, bounds); result.Violation != "" || result.CompletionCount == 0 || result.ReplacementCount == 0 {
				t.Fatalf("result=%+v, expected no violation, completions and replacements", result)
			}
		})
	}
}

// The test above has these bounds without a mutation or fault, so nothing else causes the violation.
func TestEachPollMutationAndFaultCostsTheSlot(t *testing.T) {
	for _, test := range []struct {
		mutation Mutation
		fault    PollFault
		bounds   PollBounds
		property PollProperty
	}{
		{NoPromise, "", onePosition, NoSplit},
		{SelectionNamesNoSegment, "", onePosition, NoSplit},
		{OldSelectionObeyed, "", onePosition, NoSplit},
		{HighestViewSelected, "", onePosition, NoSplit},
		{OrderIgnoresParent, "", twoPositions, NoSplit},
		{AnswerIgnoresLock, "", withLateSegments, NoSplit},
		{ParentVoteIgnoresLock, "", withLateSegments, NoSplit},
		{LateVoteIgnoresPromise, "", withLateSegments, NoSplit},
		{PromiseOutlivesSlot, "", withLateSegments, PromisesLapse},
		{"", VoterLostAfterAnswer, onePosition, NoSplit},
		{"", LockedSegmentLeftOut, withLateSegments, NoSplit},
		{"", AllBackupsLost, onePosition, BackupRecovers},
		{"", FaultyBackup, onePosition, NoSplit},
		{"", UncertifiedChain, withLateSegments, NoSplit},
		{"", EarlySlotEnd, onePosition, NoSplit},
	} {
		t.Run(string(test.mutation)+string(test.fault), func(t *testing.T) {
			t.Parallel()
			test.bounds.Mutation, test.bounds.Fault, test.bounds.Property = test.mutation, test.fault, test.property
			if checkPollBounds(t, test.bounds).Violation == "" {
				t.Fatalf("no violation within bounds=%+v, expected one", test.bounds)
			}
		})
	}
}
