package votes

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// The timer of AGG-2 runs for firstTurnSteps + stepsPerTurn*turn steps.
const (
	maxTurn        = 4
	firstTurnSteps = 4
	stepsPerTurn   = 2
	stepsPerSlot   = 24
)

// listByPrecedence returns the committee indices of a subnet's entries, by ascending precedence (AGG-1).
func (p *Pool) listByPrecedence(committee *state.Committee, subnet, slot uint64) (indices []int) {
	for index := range committee.Entries {
		if GetSubnet(p.config, committee.Entries[index].Member) == subnet {
			indices = append(indices, index)
		}
	}
	first := slot % uint64(len(indices))
	return slices.Concat(indices[first:], indices[:first])
}

// NoteSubmittedVote makes the group of an accepted vote one of the node's own for its slot (AGG-1).
func (p *Pool) NoteSubmittedVote(vote *types.SignedVote) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot := p.slots[vote.Vote.Data.Slot]; slot != nil && slices.Contains(slot.accepted[vote.GroupID], *vote) {
		slot.ownGroups[vote.GroupID] = true
	}
}

// getTurn implements AGG-1.
func (v *subnetVotes) getTurn(ownGroups map[uint64]bool) (turn int) {
	for _, index := range v.byPrecedence {
		if !v.candidate.hasSigner(index) {
			continue
		}
		if ownGroups[v.committee.Entries[index].GroupID] {
			return turn
		}
		turn++
		if turn == maxTurn {
			break
		}
	}
	return maxTurn
}

// isComplete implements the conditions of AGG-3.
func (p *Pool) isComplete(votes *subnetVotes) bool {
	if !slices.ContainsFunc(votes.byPrecedence, func(index int) bool { return !votes.candidate.hasSigner(index) }) {
		return true
	}
	for age := uint64(1); votes.best[bySigners] == nil && age <= min(votes.data.Slot, retainedSlotCount); age++ {
		if earlier := p.slots[votes.data.Slot-age]; earlier != nil && len(earlier.countedGroups[votes.subnet]) > 0 {
			return !slices.ContainsFunc(earlier.countedGroups[votes.subnet], func(groupID uint64) bool {
				index, isEntry := votes.committee.FindGroup(groupID)
				return isEntry && !votes.candidate.hasSigner(index)
			})
		}
	}
	return false
}

func (p *Pool) isCandidateImproving(votes *subnetVotes) bool {
	_, isImproving := p.testImprovement(&votes.data, votes.subnet, votes.candidate.weights)
	return isImproving
}

// TakeDueAggregates implements AGG-2 and AGG-3. It returns the candidates to publish now, and the
// time until the next timer expires; 0 if none runs.
func (p *Pool) TakeDueAggregates() (due []*wire.SubnetAggregate, wait time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.Chain.Clock.Monotonic()
	p.timers = slices.DeleteFunc(p.timers, func(votes *subnetVotes) bool {
		slot := p.slots[votes.data.Slot]
		if slot == nil || !p.isCandidateImproving(votes) {
			return true
		}
		turn := votes.getTurn(slot.ownGroups)
		remaining := votes.timerStart + time.Duration(firstTurnSteps+stepsPerTurn*turn)*p.config.Slots(1)/stepsPerSlot - now
		if remaining <= 0 || turn == 0 && p.isComplete(votes) {
			due = append(due, &wire.SubnetAggregate{Subnet: votes.subnet, Certificate: *votes.candidate.toCertificate(&votes.data)})
			return true
		}
		if wait == 0 || remaining < wait {
			wait = remaining
		}
		return false
	})
	return due, wait
}
