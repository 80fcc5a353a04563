package model

import "testing"

// maxLeadSlots adds up: a clock 4 ahead of peer_slot, and the fence's 2.
const maxLeadSlots = 4 + 2

func TestFencePreventsDoubleSigningAndEndsItsWait(t *testing.T) {
	for _, clockLeadSlots := range []int64{0, 4} {
		result := CheckFence("", clockLeadSlots)
		t.Logf("clockLeadSlots=%d: %+v", clockLeadSlots, result)
		if result.DoubleSignCount > 0 || result.LateFrameCount > 0 || result.MaxLeadSlots > maxLeadSlots {
			t.Errorf("result=%+v, expected no double signature, no late frame and MaxLeadSlots of at most %d", result, maxLeadSlots)
		}
		if result.ExcludedDoubleSignCount == 0 {
			t.Error("ExcludedDoubleSignCount=0, expected double signatures outside the assumption, which is otherwise unnecessary")
		}
	}
}

func TestEachFenceMutationFails(t *testing.T) {
	for _, test := range []struct {
		expected  string
		hasFailed func(FenceResult) bool
		mutations []Mutation
	}{
		{"a double signature", func(r FenceResult) bool { return r.DoubleSignCount > 0 }, []Mutation{
			RoundTripOnly, TimeWithoutBlocks, NoOwnTime, AnswerBeforeAttach, ExactThirdSuffices, TimeoutOfFourSlots,
			NoNodeClock, NoSignerClock, FenceOneSlotLower, ClockFallIgnored,
		}},
		{"a late frame", func(r FenceResult) bool { return r.LateFrameCount > 0 }, []Mutation{
			EveryMemberRequired, TwoThirdsRequired, HighestAnswerKept, AnswerAdvances, OwnMemberDoesNotCount,
		}},
		{"a record far ahead", func(r FenceResult) bool { return r.MaxLeadSlots > maxLeadSlots }, []Mutation{NoClockCheck}},
	} {
		for _, mutation := range test.mutations {
			t.Run(string(mutation), func(t *testing.T) {
				t.Parallel()
				result := CheckFence(mutation, 0)
				t.Logf("%+v", result)
				if !test.hasFailed(result) {
					t.Errorf("result=%+v, expected %s", result, test.expected)
				}
			})
		}
	}
}
