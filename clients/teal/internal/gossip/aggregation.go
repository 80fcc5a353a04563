package gossip

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxTurn      = 4
	baseSteps    = 4
	stepsPerTurn = 2
	stepsPerSlot = 24
)

// Mode is an aggregator's behaviour. It is ModeHonest except under fault injection.
type Mode int

// The modes of faults.md.
const (
	ModeHonest Mode = iota
	ModeSilent
	ModeDishonest
)

// AggregationPolicy configures AGG-1 to AGG-3.
type AggregationPolicy struct {
	GetMode func() Mode
}

// FindVoteSubnet returns the subnet on which a vote belongs, or false if its sets or group are unknown.
func (v *Validator) FindVoteSubnet(vote *types.SignedVote) (uint64, bool) {
	if voters := v.chain.GetCommittee(vote.Vote.Data.SetsRoot); voters != nil {
		if index, found := voters.FindIndex(vote.GroupID); found {
			return GetSubnet(&v.verifier.Config, voters.Entries[index].Member), true
		}
	}
	return 0, false
}

// NoteSubmittedVote makes the group of an accepted vote an own group of AGG-1.
func (v *Validator) NoteSubmittedVote(vote SubnetVote) {
	v.getSlot(vote.Vote.Data.Slot).isOwn[vote.GroupID] = true
}

func (v *Validator) isImproving(current *tally) bool {
	if current.candidate == nil {
		return false
	}
	improves, _ := v.checkImprovement(current.subnet, &current.data, current.candidate)
	return improves
}

// getPreviousVoters returns the groups counted in a subnet in the latest slot before slot that has any.
func (v *Validator) getPreviousVoters(subnet, slot uint64) []uint64 {
	for age := uint64(1); age <= min(slot, maxAgeSlots+1); age++ {
		if earlier := v.slots[slot-age]; earlier != nil && len(earlier.counted[subnet]) > 0 {
			return earlier.counted[subnet]
		}
	}
	return nil
}

// getDeadline returns when a tally with a running timer is published (AGG-1 to AGG-3).
func (v *Validator) getDeadline(slot *slotVotes, current *tally) int64 {
	var indices []int
	for index := range current.voters.Entries {
		if GetSubnet(&v.verifier.Config, current.voters.Entries[index].Member) == current.subnet {
			indices = append(indices, index)
		}
	}
	hasVoted := func(index int) bool {
		return current.candidate.commit.bits.Get(index) || current.candidate.plain.bits.Get(index)
	}
	turn, voterCount := maxTurn, 0
	for precedence := range uint64(len(indices)) {
		if index := indices[(current.data.Slot+precedence)%uint64(len(indices))]; hasVoted(index) {
			if slot.isOwn[current.voters.Entries[index].GroupID] {
				turn = min(turn, voterCount)
			}
			voterCount++
		}
	}
	hasPreviousVoters := func() bool {
		previous := v.getPreviousVoters(current.subnet, current.data.Slot)
		return len(previous) > 0 && !slices.ContainsFunc(previous, func(groupID uint64) bool {
			index, found := current.voters.FindIndex(groupID)
			return found && !hasVoted(index)
		})
	}
	if v.Aggregation.GetMode() == ModeDishonest || turn == 0 && (voterCount == len(indices) || current.keptOrder == 0 && hasPreviousVoters()) {
		return 0
	}
	return current.timerStartMs + int64(baseSteps+stepsPerTurn*turn)*int64(v.verifier.SlotDurationMs)/stepsPerSlot
}

// TakeDueAggregates returns the candidates whose timers have expired, and the time of the next
// expiry or math.MaxInt64. The caller validates and publishes them.
func (v *Validator) TakeDueAggregates(nowMs int64) (due []Publication, nextMs int64) {
	nextMs = math.MaxInt64
	for _, slot := range v.slots {
		for _, current := range slot.tallies {
			if current.timerStartMs == 0 {
				continue
			}
			if !v.isImproving(current) || v.Aggregation.GetMode() == ModeSilent {
				current.timerStartMs = 0
			} else if deadline := v.getDeadline(slot, current); deadline > nowMs {
				nextMs = min(nextMs, deadline)
			} else {
				current.timerStartMs = 0
				aggregate := &wire.SubnetAggregate{Subnet: current.subnet, Certificate: *current.buildCertificate(current.candidate)}

				due = append(due, Publication{TopicAggregate, aggregate})
			}
		}
	}
	return due, nextMs
}

// IsAccepted reports whether exactly this vote was accepted.
func (v *Validator) IsAccepted(vote *types.SignedVote) bool {
	return slices.Contains(v.votes[groupSlot{vote.GroupID, vote.Vote.Data.Slot}], *vote)
}
