package model

import "testing"

// maxResumeSlots adds up: peer_slot 1 ahead, the clock 4 ahead of that, the fence's 2, and the next slot.
const maxResumeSlots = 1 + 4 + 2 + 1

func TestFencePreventsDoubleSigning(t *testing.T) {
	result := CheckFence("")
	t.Logf("%+v", result)
	if result.DoubleSignCount > 0 || result.MaxResumeSlots > maxResumeSlots || result.SigningCaseCount == 0 {
		t.Fatalf("result=%+v, expected signing cases, no double signature and MaxResumeSlots of at most %d", result, maxResumeSlots)
	}
}

func TestEachFenceMutationFails(t *testing.T) {
	for _, mutation := range []Mutation{FenceFromOwnClock, FenceOneSlotLower, NoClockCheck, NoDelayMargin, NoNodeClock, NoRoundTrip} {
		result := CheckFence(mutation)
		t.Logf("%s: %+v", mutation, result)
		if result.DoubleSignCount == 0 && result.MaxResumeSlots <= maxResumeSlots {
			t.Errorf("%s: result=%+v, expected a double signature or a longer wait", mutation, result)
		}
	}
}
