package gossip

import (
	"bytes"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The values of AGG-1 and AGG-2.
const (
	maxTurn        = 4
	stepsPerSlot   = 24
	firstTurnSteps = 4
	stepsPerTurn   = 2
)

// SetSubnets selects the subnets whose votes the node counts and aggregates (AGG-5).
func (v *Validator) SetSubnets(subnets map[uint64]bool) {
	defer v.lock()()
	v.subnets = subnets
}

// NoteSubmission makes a group one of the node's own (AGG-1), if the vote that its signer submitted was accepted.
func (v *Validator) NoteSubmission(signed *types.SignedVote) {
	defer v.lock()()
	if slot := v.votes[signed.Vote.Data.Slot]; slot != nil && slices.ContainsFunc(slot.byGroup[signed.GroupID], func(vote *types.SignedVote) bool { return *vote == *signed }) {
		slot.isOwn[signed.GroupID] = true
	}
}

func (a *aggregate) hasSigner(index int) bool {
	return a.commit.bits.Has(index) || a.plain.bits.Has(index)
}

// listSubnetEntries returns the committee indices of a subnet.
func (v *Validator) listSubnetEntries(committee *state.Committee, subnet uint64) (indices []int) {
	for index := range committee.Entries {
		if v.chain.Network.GetSubnet(committee.Entries[index].Member) == subnet {
			indices = append(indices, index)
		}
	}
	return indices
}

// computeTurn implements AGG-1 for the candidate of a subnet whose committee indices are given.
func (s *slotVotes) computeTurn(votes *dataVotes, candidate *aggregate, indices []int) (turn int) {
	first := int(votes.data.Slot % uint64(len(indices)))
	for precedence := 0; precedence < len(indices) && turn < maxTurn; precedence++ {
		if index := indices[(first+precedence)%len(indices)]; candidate.hasSigner(index) {
			if s.isOwn[votes.committee.Entries[index].GroupID] {
				return turn
			}
			turn++
		}
	}
	return maxTurn
}

// isCandidateComplete implements the conditions of AGG-3 other than the turn.
func (v *Validator) isCandidateComplete(votes *dataVotes, subnet uint64, indices []int) bool {
	own := votes.subnets[subnet]
	if !slices.ContainsFunc(indices, func(index int) bool { return !own.candidate.hasSigner(index) }) {
		return true
	}
	if own.keptOrder > 0 {
		return false
	}
	for age := uint64(1); age <= min(votes.data.Slot, maxMessageAgeSlots); age++ {
		if earlier := v.votes[votes.data.Slot-age]; earlier != nil && len(earlier.countedGroups[subnet]) > 0 {
			return !slices.ContainsFunc(earlier.countedGroups[subnet], func(groupID uint64) bool {
				index, isFound := state.FindEntry(votes.committee.Entries, groupID)
				return isFound && !own.candidate.hasSigner(index)
			})
		}
	}
	return false
}

func (v *Validator) isCandidateImproving(votes *dataVotes, subnet uint64) bool {
	candidate := votes.subnets[subnet].candidate
	if candidate == nil {
		return false
	}
	isImprovement, _ := v.checkImprovement(&votes.data, subnet, candidate.weights)
	return isImprovement
}

func (v *Validator) restartTimer(votes *dataVotes, subnet uint64) {
	if votes.subnets[subnet].timerStart = 0; v.isCandidateImproving(votes, subnet) {
		votes.subnets[subnet].timerStart = v.clock.Elapsed()
	}
}

// getRemainingTime returns the time until an improving candidate is due (AGG-2, AGG-3).
func (v *Validator) getRemainingTime(slot *slotVotes, votes *dataVotes, subnet uint64) time.Duration {
	own, indices := votes.subnets[subnet], v.listSubnetEntries(votes.committee, subnet)
	turn := slot.computeTurn(votes, own.candidate, indices)
	if turn == 0 && v.isCandidateComplete(votes, subnet, indices) {
		return 0
	}
	return own.timerStart + v.chain.Network.GetDuration(float64(firstTurnSteps+stepsPerTurn*turn)/stepsPerSlot) - v.clock.Elapsed()
}

// TakeDueAggregates returns the candidates to publish now, and the time after which to call it again, or zero.
// It must also be called after each accepted vote and each NoteSubmission.
func (v *Validator) TakeDueAggregates() (due []*types.SubnetAggregate, wait time.Duration) {
	defer v.lock()()
	for _, slot := range v.votes {
		for _, votes := range slot.byData {
			for subnet := range v.subnets {
				own := votes.subnets[subnet]
				if own == nil || own.timerStart == 0 {
					continue
				}
				if !v.isCandidateImproving(votes, subnet) {
					own.timerStart = 0
				} else if remaining := v.getRemainingTime(slot, votes, subnet); remaining <= 0 {
					own.timerStart = 0
					due = append(due, &types.SubnetAggregate{Subnet: subnet, Certificate: *own.candidate.encode(&votes.data)})
				} else if wait == 0 || remaining < wait {
					wait = remaining
				}
			}
		}
	}
	// The order of the maps must not decide the order of publication, or a seeded simulation would not repeat.
	slices.SortFunc(due, func(left, right *types.SubnetAggregate) int {
		return bytes.Compare(types.Encode(left), types.Encode(right))
	})
	return due, wait
}
