package votes

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// MaxSignerTurn caps the turn of a node through which a signer voted (AGG-1).
	MaxSignerTurn = 8
	stepsPerSlot  = 24
)

// locateInSubnet returns the position of committee entry index among its subnet's entries, and their number.
func (p *Pool) locateInSubnet(committee *state.Committee, index int) (position, count int) {
	subnet := GetSubnet(p.config, committee.Entries[index].Member)
	for i := range committee.Entries {
		if i == index {
			position = count
		}
		if GetSubnet(p.config, committee.Entries[i].Member) == subnet {
			count++
		}
	}
	return position, count
}

// NoteSubmittedVote implements AGG-1 for a vote that a signer submitted, if it has been accepted.
func (p *Pool) NoteSubmittedVote(vote *types.SignedVote) {
	committee := p.Chain.FindCommittee(vote.Vote.Data.SetsRoot)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot := p.slots[vote.Vote.Data.Slot]
	if committee == nil || slot == nil || !slices.Contains(slot.accepted[vote.GroupID], *vote) {
		return
	}
	index, _ := committee.FindGroup(vote.GroupID)
	position, count := p.locateInSubnet(committee, index)
	turn := min(uint64(position+count-int(vote.Vote.Data.Slot%uint64(count)))%uint64(count), MaxSignerTurn)
	subnet := GetSubnet(p.config, committee.Entries[index].Member)
	slot.turns[subnet] = min(turn, p.getTurn(slot, subnet))
}

func (p *Pool) getTurn(slot *slotVotes, subnet uint64) uint64 {
	if turn, hasTurn := slot.turns[subnet]; hasTurn {
		return turn
	}
	return p.DefaultTurn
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
		turn := p.getTurn(slot, votes.subnet)
		remaining := votes.timerStart + time.Duration(turn+1)*p.config.Slots(1)/stepsPerSlot - now
		if remaining <= 0 || turn == 0 && votes.candidate.getSigners().Count() == votes.entryCount {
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
