package model

import (
	"slices"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// The mutations of the clock check and the fence.
const (
	FenceFromOwnClock Mutation = "fence_from_own_clock"
	FenceOneSlotLower Mutation = "fence_one_slot_lower"
	NoClockCheck      Mutation = "no_clock_check"
)

// FenceResult is the outcome of CheckFence.
type FenceResult struct {
	CaseCount int
	// SigningCaseCount counts the cases in which the signer signs although its clock may be wrong.
	SigningCaseCount int
	// DoubleSignCount counts the cases in which it can sign for a slot that it may have signed before.
	DoubleSignCount int
	// MaxResumeSlots is the longest time from the correction of its clock to the first slot that it can sign for.
	MaxResumeSlots int64
}

const (
	trueSlot       = 10_000
	fourHoursSlots = 2400
	maxPeerCount   = 7
)

// CheckFence starts a signer with an empty disk in the slot in which it last signed with a right
// clock (SIGNER-NODES-1, SIGNER-FENCE-1, SIGNER-CLOCK-1). Its clock, and independently its node's,
// is off by up to 12 slots or by 4 hours. The node has 1 to 7 peers: a minority report any of those
// clocks, and the others are off by at most one slot. J is 0, which gives the lowest fence.
func CheckFence(mutation Mutation) FenceResult {
	wrongSlots := []int64{trueSlot - fourHoursSlots, trueSlot + fourHoursSlots}
	for offset := int64(-12); offset <= 12; offset++ {
		wrongSlots = append(wrongSlots, trueSlot+offset)
	}
	var result FenceResult
	for peerCount := 1; peerCount <= maxPeerCount; peerCount++ {
		// A lying peer can also tell the truth, so the largest minority covers the smaller ones.
		lyingCount := (peerCount - 1) / 2
		forEachMultiset(nil, []int64{trueSlot - 1, trueSlot, trueSlot + 1}, peerCount-lyingCount, func(honest []int64) {
			forEachMultiset(honest, wrongSlots, lyingCount, func(peers []int64) {
				for _, nodeSlot := range wrongSlots {
					peerSlot := computePeerSlot(peers, nodeSlot)
					for _, clockSlot := range wrongSlots {
						result.addCase(mutation, clockSlot, peerSlot)
					}
					if peerCount%2 == 1 {
						break // The node's own clock plays no part.
					}
				}
			})
		})
	}
	return result
}

// forEachMultiset calls visit with prefix followed by each choice of count values, with repetition.
func forEachMultiset(prefix, values []int64, count int, visit func([]int64)) {
	if count == 0 {
		visit(prefix)
		return
	}
	for index, value := range values {
		forEachMultiset(append(prefix, value), values[index:], count-1, visit)
	}
}

// computePeerSlot is NET-STATUS-2 for peers of different members with equal stakes. Clamping the
// node's clock between the two middle samples equals adding it as a further sample.
func computePeerSlot(peers []int64, nodeSlot int64) int64 {
	clocks := slices.Clone(peers)
	if len(clocks)%2 == 0 {
		clocks = append(clocks, nodeSlot)
	}
	slices.Sort(clocks)
	return clocks[len(clocks)/2]
}

func findHighestSignableSlot(clockSlot int64) uint64 {
	slot := uint64(clockSlot)
	for protection.IsSlotSignable(slot+1, clockSlot) {
		slot++
	}
	return slot
}

func (r *FenceResult) addCase(mutation Mutation, clockSlot, peerSlot int64) {
	r.CaseCount++
	if mutation == NoClockCheck || protection.IsClockPlausible(clockSlot, peerSlot) {
		r.SigningCaseCount++
	} else {
		clockSlot = trueSlot // It sets no fence and signs nothing until the correction.
	}
	if mutation == FenceFromOwnClock {
		peerSlot = clockSlot
	}
	state := protection.NewState(protection.ComputeFence(clockSlot, peerSlot, 0))
	if mutation == FenceOneSlotLower {
		state.LastBlockSlot--
		state.LastVoteSlot--
	}
	signedBefore := findHighestSignableSlot(trueSlot)
	if state.CheckVote(types.Rank{Height: 1, Slot: signedBefore}) == protection.Allowed || state.RecordBlock(signedBefore) {
		r.DoubleSignCount++
	}
	// Before the correction, a node may have it sign for the highest slot that its clock allows.
	r.MaxResumeSlots = max(r.MaxResumeSlots, int64(max(state.LastVoteSlot, findHighestSignableSlot(clockSlot)))+1-trueSlot)
}
