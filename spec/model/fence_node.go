package model

import "slices"

// The mutations of the node's part of the fence (SERVE-12, REQ-TIME-1).
const (
	RoundTripOnly         Mutation = "any_answer_counts"
	TimeWithoutBlocks     Mutation = "time_ignores_blocks"
	NoOwnTime             Mutation = "own_time_ignored"
	AnswerBeforeAttach    Mutation = "request_before_attach_is_valid"
	ExactThirdSuffices    Mutation = "exact_third_suffices"
	TimeoutOfFourSlots    Mutation = "timeout_of_four_slots"
	EveryMemberRequired   Mutation = "every_member_required"
	TwoThirdsRequired     Mutation = "two_thirds_required"
	HighestAnswerKept     Mutation = "highest_answer_kept"
	AnswerAdvances        Mutation = "kept_answer_advances"
	OwnMemberDoesNotCount Mutation = "own_member_does_not_count"
)

const (
	// attachSlot is the true slot in which the earlier process last signed and the new one attaches.
	attachSlot     = 10_000
	fourHoursSlots = 2400
	// maxRunSlots exceeds every wait that the model's delays and clocks can justify.
	maxRunSlots = 80
)

// modelNode is a node that answers `time`. A faulty one's lowest and highest claims equal those of a wrong clock.
type modelNode struct {
	offsetSlots int64
	// hasBlock is true if its tree has a block of the signed slot.
	hasBlock bool
}

// modelMember has the nodes of one foreign member that answer. Without any, the member hangs or is away.
type modelMember []modelNode

var memberKinds = []modelMember{
	{},
	{{offsetSlots: 0}},
	{{offsetSlots: -1}},
	{{offsetSlots: -2}},
	{{offsetSlots: -12, hasBlock: true}},
	{{offsetSlots: fourHoursSlots}},
	{{offsetSlots: 0}, {offsetSlots: fourHoursSlots}},
	{{offsetSlots: 0}, {offsetSlots: -fourHoursSlots}},
}

// nodeCase is one run of the signer's node, from Attach until PeersAnswered.
type nodeCase struct {
	// signedSlot is the highest slot for which the earlier process signed.
	signedSlot int64
	own        modelNode
	// ownStake is in units of one foreign member's stake.
	ownStake int
	members  []modelMember
	// requestDelaySlots and answerDelaySlots are the links' delays in each direction.
	requestDelaySlots, answerDelaySlots int64
}

// getTime is REQ-TIME-1, in slots.
func (c *nodeCase) getTime(node modelNode, trueSlot int64, mutation Mutation) int64 {
	if node.hasBlock && mutation != TimeWithoutBlocks {
		return max(trueSlot+node.offsetSlots, c.signedSlot)
	}
	return trueSlot + node.offsetSlots
}

// findKeptAnswer is SERVE-12.1 and SERVE-12.2: one request is open to each peer at a time.
func (c *nodeCase) findKeptAnswer(member modelMember, trueSlot int64, mutation Mutation) (kept int64, exists bool) {
	roundTripSlots, startSlot := c.requestDelaySlots+c.answerDelaySlots, int64(attachSlot)
	if mutation == AnswerBeforeAttach {
		startSlot -= roundTripSlots
	}
	for ; startSlot+roundTripSlots <= trueSlot; startSlot += max(roundTripSlots, 1) {
		for _, node := range member {
			answer := c.getTime(node, startSlot+c.requestDelaySlots, mutation)
			if mutation == AnswerAdvances {
				answer += trueSlot - startSlot - roundTripSlots
			}
			if !exists || answer < kept != (mutation == HighestAnswerKept) {
				kept, exists = answer, true
			}
		}
	}
	return kept, exists
}

// isFrameDue is SERVE-12.4.
func (c *nodeCase) isFrameDue(trueSlot int64, mutation Mutation) bool {
	clockSlot := trueSlot + c.own.offsetSlots
	countedStake, totalStake := c.ownStake, c.ownStake+len(c.members)
	if mutation == OwnMemberDoesNotCount {
		countedStake = 0
	}
	for _, member := range c.members {
		if kept, exists := c.findKeptAnswer(member, trueSlot, mutation); exists && (kept <= clockSlot || mutation == RoundTripOnly) {
			countedStake++
		}
	}
	if c.getTime(c.own, trueSlot, mutation) > clockSlot && mutation != NoOwnTime {
		return false
	}
	switch mutation {
	case ExactThirdSuffices:
		return 3*countedStake >= totalStake
	case TwoThirdsRequired:
		return 3*countedStake >= 2*totalStake
	case EveryMemberRequired:
		return countedStake == totalStake
	default:
		return 3*countedStake > totalStake || mutation == TimeoutOfFourSlots && trueSlot >= attachSlot+4
	}
}

// findFrameSlot returns the true slot in which the node sends PeersAnswered.
func (c *nodeCase) findFrameSlot(mutation Mutation) (trueSlot int64, isSent bool) {
	for trueSlot = attachSlot; trueSlot <= attachSlot+maxRunSlots; trueSlot++ {
		if c.isFrameDue(trueSlot, mutation) {
			return trueSlot, true
		}
	}
	return 0, false
}

// isOverOneThird reports whether the own member and those with a node that passes test hold over a third of the stake.
func (c *nodeCase) isOverOneThird(test func(modelNode) bool) bool {
	stake := c.ownStake
	for _, member := range c.members {
		if slices.ContainsFunc(member, test) {
			stake++
		}
	}
	return 3*stake > c.ownStake+len(c.members)
}

// isBehind is the term of spec/proofs.md, "Lost records".
func (c *nodeCase) isBehind(node modelNode) bool {
	return !node.hasBlock && attachSlot+node.offsetSlots < c.signedSlot-2
}

// meetsSafetyAssumption is A6 of spec/proofs.md, without its clause for the signer's own clock.
func (c *nodeCase) meetsSafetyAssumption() bool {
	return !c.isBehind(c.own) || !c.isOverOneThird(c.isBehind)
}

// findDeadline returns the true slot by which the frame is promised, which needs answers that are not ahead from over a third of the stake.
func (c *nodeCase) findDeadline() (trueSlot int64, isPromised bool) {
	latestAnswer := max(attachSlot+c.requestDelaySlots, c.signedSlot)
	arrivalSlot := attachSlot + c.requestDelaySlots + c.answerDelaySlots
	return max(arrivalSlot, latestAnswer-c.own.offsetSlots), c.isOverOneThird(func(node modelNode) bool { return node.offsetSlots <= 0 })
}

// forEachNodeCase visits every combination of the bounds that CheckFence names.
func forEachNodeCase(signedSlot int64, visit func(*nodeCase)) {
	for _, stakes := range []struct{ own, foreignCount int }{{1, 3}, {1, 5}, {2, 2}} {
		forEachMultiset(nil, memberKinds, stakes.foreignCount, func(members []modelMember) {
			for _, offsetSlots := range []int64{-12, -8, -4, -2, -1, 0, 4, fourHoursSlots} {
				for _, delays := range [][2]int64{{0, 0}, {0, 1}, {0, 8}, {8, 0}, {8, 8}, {0, 40}} {
					for _, hasBlock := range []bool{false, true} {
						visit(&nodeCase{signedSlot, modelNode{offsetSlots, hasBlock}, stakes.own, members, delays[0], delays[1]})
					}
				}
			}
		})
	}
}

// forEachMultiset calls visit with prefix followed by each choice of count values, with repetition.
func forEachMultiset[T any](prefix, values []T, count int, visit func([]T)) {
	if count == 0 {
		visit(prefix)
		return
	}
	for index, value := range values {
		forEachMultiset(append(prefix, value), values[index:], count-1, visit)
	}
}
