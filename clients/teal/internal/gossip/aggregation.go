package gossip

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxSignerTurn = 8
	stepsPerSlot  = 24
)

// Mode is an aggregator's behaviour. It is ModeHonest except under fault injection.
type Mode int

// The modes of faults.md.
const (
	ModeHonest Mode = iota
	ModeSilent
	ModeDishonest
)

// AggregationPolicy configures AGG-1 and AGG-2.
type AggregationPolicy struct {
	NodeKey types.EdKey
	GetMode func() Mode
}

// countSubnetEntries returns the number of committee entries of subnet among the first limit.
func (v *Validator) countSubnetEntries(voters *committee.Committee, subnet uint64, limit int) (count int) {
	for index := range voters.Entries[:limit] {
		if GetSubnet(&v.verifier.Config, voters.Entries[index].Member) == subnet {
			count++
		}
	}
	return count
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

// NoteSubmittedVote implements AGG-1 for a vote that a signer submitted and that is accepted.
func (v *Validator) NoteSubmittedVote(vote SubnetVote) {
	data := &vote.Vote.Data
	voters := v.chain.GetCommittee(data.SetsRoot)
	index, _ := voters.FindIndex(vote.GroupID)
	count, position := v.countSubnetEntries(voters, vote.Subnet, len(voters.Entries)), v.countSubnetEntries(voters, vote.Subnet, index)
	turn := min((position+count-int(data.Slot%uint64(count)))%count, maxSignerTurn)
	turns := v.getSlot(data.Slot).turns
	if old, found := turns[vote.Subnet]; !found || turn < old {
		turns[vote.Subnet] = turn
	}
}

func (v *Validator) isImproving(current *tally) bool {
	if current.candidate == nil {
		return false
	}
	improves, _ := v.checkImprovement(current.subnet, &current.data, current.candidate)
	return improves
}

// getDeadline returns when a tally with a running timer is published (AGG-2, AGG-3).
func (v *Validator) getDeadline(slot *slotVotes, current *tally) int64 {
	turn, found := slot.turns[current.subnet]
	if !found {
		turn = maxSignerTurn + int(v.Aggregation.NodeKey[0])%maxSignerTurn
	}
	signerCount := current.candidate.commit.bits.Count() + current.candidate.plain.bits.Count()
	if v.Aggregation.GetMode() == ModeDishonest || turn == 0 && signerCount == v.countSubnetEntries(current.voters, current.subnet, len(current.voters.Entries)) {
		return 0
	}
	return current.timerStartMs + int64(turn+1)*int64(v.verifier.SlotDurationMs)/stepsPerSlot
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
				for _, claim := range v.getCertificateClaims(current.voters, &aggregate.Certificate) {
					v.verifier.MarkVerified(claim.Key, claim.SigningRoot, claim.Signature)
				}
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
