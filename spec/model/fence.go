package model

import (
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// The mutations of the signer's part of the fence (SIGNER-NODES-1, SIGNER-FENCE-1).
const (
	NoNodeClock       Mutation = "fence_without_node_clock"
	NoSignerClock     Mutation = "fence_without_signer_clock"
	FenceOneSlotLower Mutation = "fence_one_slot_lower"
	ClockFallIgnored  Mutation = "fall_of_node_clock_ignored"
	NoClockCheck      Mutation = "no_clock_check"
)

// FenceResult is the outcome of CheckFence.
type FenceResult struct {
	// NodeCaseCount counts the node's runs, and FenceCount the fences that follow their distinct outcomes.
	NodeCaseCount, FenceCount int
	// DoubleSignCount counts the fences that meet the assumption and yet allow a signature for the signed slot.
	DoubleSignCount int
	// ExcludedDoubleSignCount counts those that allow it outside the assumption.
	ExcludedDoubleSignCount int
	// LateFrameCount counts the node's runs in which a promised PeersAnswered is late or missing.
	LateFrameCount int
	// MaxLeadSlots is the furthest that a fence or a signature moves the record past peer_slot.
	MaxLeadSlots int64
}

// frameOutcome is all that the signer's part depends on.
type frameOutcome struct {
	trueSlot, nodeSlot    int64
	meetsSafetyAssumption bool
}

// CheckFence restarts a signer with a missing or old record in the slot in which it last signed, when its clock was
// clockLeadSlots fast. There are 3 to 6 members, whose nodes are right, slow, far off or hung, with or without the signed
// slot's block, behind links that take up to 40 slots. Faulty members may set the sampled median, so peer_slot is arbitrary.
// J is 0 and the head is old, which gives the lowest fence. One node stands for the correct one among required_clients.
func CheckFence(mutation Mutation, clockLeadSlots int64) FenceResult {
	var result FenceResult
	signedSlot := findHighestSignableSlot(attachSlot + clockLeadSlots)
	outcomes := map[frameOutcome]bool{}
	forEachNodeCase(signedSlot, func(c *nodeCase) {
		result.NodeCaseCount++
		frameSlot, isSent := c.findFrameSlot(mutation)
		if deadline, isPromised := c.findDeadline(); isPromised && (!isSent || frameSlot > deadline) {
			result.LateFrameCount++
		}
		if isSent {
			outcomes[frameOutcome{frameSlot, frameSlot + c.own.offsetSlots, c.meetsSafetyAssumption()}] = true
		}
	})
	for outcome := range outcomes {
		// The node's clock may step after the frame. If it falls, the signer reconnects, which is another of the node's runs.
		for _, stepSlots := range []int64{-8, -1, 0, 1} {
			if stepSlots >= 0 || mutation == ClockFallIgnored {
				result.addFences(mutation, signedSlot, outcome, outcome.nodeSlot+stepSlots)
			}
		}
	}
	return result
}

// addFences tries each clock of the signer, each peer_slot and each stored record.
func (r *FenceResult) addFences(mutation Mutation, signedSlot int64, outcome frameOutcome, nodeSlot int64) {
	slots := []int64{outcome.trueSlot, nodeSlot - fourHoursSlots, nodeSlot + fourHoursSlots}
	for slot := nodeSlot - 6; slot <= nodeSlot+6; slot++ {
		slots = append(slots, slot)
	}
	for _, clockSlot := range slots {
		for _, peerSlot := range slots {
			isUsable := protection.IsClockPlausible(clockSlot, peerSlot) && protection.IsNodeClockPlausible(nodeSlot, clockSlot, peerSlot)
			if !isUsable && mutation != NoClockCheck {
				continue
			}
			for _, stored := range []protection.Record{{}, {LastBlockSlot: 1, LastVoteSlot: 1}} {
				state := computeFencedState(mutation, stored, clockSlot, nodeSlot, peerSlot)
				r.FenceCount++
				r.MaxLeadSlots = max(r.MaxLeadSlots, max(int64(state.LastVoteSlot), findHighestSignableSlot(clockSlot))-peerSlot)
				if !canSignInSlot(state, uint64(signedSlot)) {
					continue
				}
				if outcome.meetsSafetyAssumption || clockSlot >= signedSlot-2 {
					r.DoubleSignCount++
				} else {
					r.ExcludedDoubleSignCount++
				}
			}
		}
	}
}

func computeFencedState(mutation Mutation, stored protection.Record, clockSlot, nodeSlot, peerSlot int64) protection.State {
	input := protection.FenceInput{Stored: stored, ClockSlot: max(clockSlot, nodeSlot), PeerSlot: peerSlot, HeadSlot: 1}
	switch mutation {
	case NoNodeClock:
		input.ClockSlot = clockSlot
	case NoSignerClock:
		input.ClockSlot = nodeSlot
	}
	state := protection.NewState(protection.ComputeFence(input))
	if mutation == FenceOneSlotLower {
		state.LastBlockSlot--
		state.LastVoteSlot--
	}
	return state
}

// canSignInSlot tries a block and a vote, at the slot's plain position and at its last segment's.
func canSignInSlot(state protection.State, slot uint64) bool {
	for _, position := range []types.Position{types.NewPlainPosition(slot), types.NewSegmentPosition(slot, 3, 31)} {
		if state.CheckVote(types.Rank{Height: 1, Position: position}, types.Root{}) == protection.Allowed ||
			state.RecordBlock(protection.BlockID{Position: position}, types.Root{}) {
			return true
		}
	}
	return false
}

func findHighestSignableSlot(clockSlot int64) int64 {
	slot := clockSlot
	for protection.IsSlotSignable(uint64(slot+1), clockSlot) {
		slot++
	}
	return slot
}
