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
	NoDelayMargin     Mutation = "no_delay_margin"
	NoNodeClock       Mutation = "no_node_clock"
	NoRoundTrip       Mutation = "no_round_trip"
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
	maxDelaySlots  = 12
)

// CheckFence starts a signer with a missing or old record in the slot in which it last signed with a
// right clock (SIGNER-NODES-1, SIGNER-FENCE-1, SIGNER-CLOCK-1). Its clock, and independently its node's,
// is off by up to 12 slots or by 4 hours. The node has 1 to 7 peers: a minority report any of those
// clocks, and the others are off by at most one slot. Their statuses take up to 12 slots to arrive.
// J is 0 and the head is old, which gives the lowest fence.
func CheckFence(mutation Mutation) FenceResult {
	wrongSlots := []int64{trueSlot - fourHoursSlots, trueSlot + fourHoursSlots}
	for offset := int64(-12); offset <= 12; offset++ {
		wrongSlots = append(wrongSlots, trueSlot+offset)
	}
	var result FenceResult
	for view := range listClockViews(wrongSlots) {
		if !view.meetsAssumption() {
			continue
		}
		for _, stored := range []protection.Record{{}, {LastBlockSlot: 1, LastVoteSlot: 1}} {
			for _, clockSlot := range wrongSlots {
				result.addCase(mutation, stored, clockSlot, view)
			}
		}
	}
	return result
}

// clockView is what a node reports to the signer, with the delay of its peers' statuses.
type clockView struct{ nodeSlot, peerSlot, delaySlots int64 }

// meetsAssumption reports whether spec/proofs.md, "Lost records", promises safety whatever the signer's clock.
func (v clockView) meetsAssumption() bool {
	return v.nodeSlot >= trueSlot-1 || v.delaySlots <= protection.MaxClockDifferenceSlots
}

// listClockViews returns the distinct results of all choices of peers, delays and the node's clock.
func listClockViews(wrongSlots []int64) map[clockView]bool {
	views := map[clockView]bool{}
	for delaySlots := range int64(maxDelaySlots + 1) {
		receivedSlot := trueSlot - delaySlots
		for peerCount := 1; peerCount <= maxPeerCount; peerCount++ {
			// A lying peer can also tell the truth, so the largest minority covers the smaller ones.
			lyingCount := (peerCount - 1) / 2
			forEachMultiset(nil, []int64{receivedSlot - 1, receivedSlot, receivedSlot + 1}, peerCount-lyingCount, func(honest []int64) {
				forEachMultiset(honest, wrongSlots, lyingCount, func(peers []int64) {
					for _, nodeSlot := range wrongSlots {
						views[clockView{nodeSlot, computePeerSlot(peers, nodeSlot), delaySlots}] = true
					}
				})
			})
		}
	}
	return views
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

func (r *FenceResult) addCase(mutation Mutation, stored protection.Record, clockSlot int64, view clockView) {
	r.CaseCount++
	if mutation == NoNodeClock {
		view.nodeSlot = view.peerSlot
	}
	if mutation == NoClockCheck || protection.IsClockPlausible(clockSlot, view.peerSlot) && protection.IsNodeClockPlausible(view.nodeSlot, clockSlot, view.peerSlot) {
		r.SigningCaseCount++
	} else {
		// It sets no fence and signs nothing until the clocks and the link are corrected.
		clockSlot, view = trueSlot, clockView{nodeSlot: trueSlot, peerSlot: view.peerSlot + view.delaySlots}
	}
	input := protection.FenceInput{Stored: stored, ClockSlot: max(clockSlot, view.nodeSlot), PeerSlot: view.peerSlot, HeadSlot: 1}
	if stored != (protection.Record{}) && mutation != NoRoundTrip {
		// Every clock advances during the round trip, which takes at least the delay of one direction.
		waitSlots := min(view.delaySlots, protection.MaxClockDifferenceSlots)
		input.ClockSlot += waitSlots
		input.PeerSlot += waitSlots
	}
	switch mutation {
	case FenceFromOwnClock:
		input.ClockSlot, input.PeerSlot = clockSlot, clockSlot
	case NoDelayMargin:
		input.Stored.LastVoteSlot = 1
	}
	state := protection.NewState(protection.ComputeFence(input))
	if mutation == FenceOneSlotLower {
		state.LastBlockSlot--
		state.LastVoteSlot--
	}
	signedBefore := findHighestSignableSlot(trueSlot)
	position := types.NewPlainPosition(signedBefore)
	if state.CheckVote(types.Rank{Height: 1, Position: position}, types.Root{}) == protection.Allowed || state.RecordBlock(protection.BlockID{Position: position}, types.Root{}) {
		r.DoubleSignCount++
	}
	// Before the correction, a node may have it sign for the highest slot that its clock allows.
	r.MaxResumeSlots = max(r.MaxResumeSlots, int64(max(state.LastVoteSlot, findHighestSignableSlot(clockSlot)))+1-trueSlot)
}
