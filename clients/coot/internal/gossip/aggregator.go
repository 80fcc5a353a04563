package gossip

import (
	"bytes"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxSignerTurn = 8
	stepsPerSlot  = 24
)

// SetSubnets selects the subnets whose votes the node counts and aggregates (AGG-5).
func (v *Validator) SetSubnets(subnets map[uint64]bool) {
	defer v.lock()()
	v.subnets = subnets
}

// locateInSubnet returns the number of a subnet's entries, and how many of them have a group id below groupID.
func (v *Validator) locateInSubnet(committee *state.Committee, subnet, groupID uint64) (entryCount, position uint64) {
	for _, entry := range committee.Entries {
		if v.chain.GetSubnet(entry.Member) == subnet {
			if entryCount++; entry.GroupID < groupID {
				position++
			}
		}
	}
	return entryCount, position
}

// NoteSubmission implements AGG-1 for a vote that a signer submitted through this node. It counts only if it was accepted.
func (v *Validator) NoteSubmission(signed *types.SignedVote, subnet uint64) {
	defer v.lock()()
	slot, committee := v.votes[signed.Vote.Data.Slot], v.chain.GetCommittee(signed.Vote.Data.SetsRoot)
	if slot == nil || committee == nil || !slices.ContainsFunc(slot.byGroup[signed.GroupID], func(vote *types.SignedVote) bool { return *vote == *signed }) {
		return
	}
	entryCount, position := v.locateInSubnet(committee, subnet, signed.GroupID)
	turn := (position + entryCount - signed.Vote.Data.Slot%entryCount) % entryCount
	slot.turns[subnet] = min(int(turn), maxSignerTurn, v.getTurn(slot, subnet))
}

func (v *Validator) getTurn(slot *slotVotes, subnet uint64) int {
	if turn, hasSigner := slot.turns[subnet]; hasSigner {
		return turn
	}
	return v.defaultTurn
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

// TakeDueAggregates implements AGG-2 and AGG-3. It returns the candidates to publish now, and the time after
// which to call it again, or zero. It must also be called after each accepted vote and each NoteSubmission.
func (v *Validator) TakeDueAggregates() (due []*types.SubnetAggregate, wait time.Duration) {
	defer v.lock()()
	now := v.clock.Elapsed()
	for _, slot := range v.votes {
		for _, votes := range slot.byData {
			for subnet := range v.subnets {
				own := votes.subnets[subnet]
				if own == nil || own.timerStart == 0 {
					continue
				}
				turn := v.getTurn(slot, subnet)
				remaining := own.timerStart + v.chain.GetDuration(float64(turn+1)/stepsPerSlot) - now
				if !v.isCandidateImproving(votes, subnet) {
					own.timerStart = 0
				} else if remaining <= 0 || turn == 0 && v.isCandidateComplete(votes, subnet) {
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

func (v *Validator) isCandidateComplete(votes *dataVotes, subnet uint64) bool {
	entryCount, _ := v.locateInSubnet(votes.committee, subnet, 0)
	candidate := votes.subnets[subnet].candidate
	return uint64(candidate.commit.bits.Count()+candidate.plain.bits.Count()) == entryCount
}
