package grid

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// Without a certificate, the first eagerPollCount slots have a poll, and then every pollIntervalSlots-th.
	eagerPollCount    = 2
	pollIntervalSlots = 4
)

// participation is the state of GRID-ABSENT-1. No consensus rule reads it.
type participation struct {
	// observations has the ascending group ids of the two latest observations.
	observations [][]uint64
	pollCount    int
	lastPollSlot int64
}

func (e VotersObserved) applyTo(p *Pool) {
	observations := append(p.participation.observations, e.GroupIDs)
	p.participation.observations = observations[max(0, len(observations)-2):]
}

// ListAbsent returns the entries of the head's active set that are in neither of the two latest
// observations, and the stake of the whole set.
func (p *Pool) ListAbsent() (absent []types.SetEntry, totalStake uint64) {
	observations, totalStake := p.participation.observations, p.chain.HeadSchedule.GetActiveStake()
	if len(observations) < 2 {
		return nil, totalStake
	}
	for _, entry := range p.chain.HeadSchedule.Sets.Active {
		_, isInFirst := slices.BinarySearch(observations[0], entry.GroupID)
		_, isInSecond := slices.BinarySearch(observations[1], entry.GroupID)
		if !isInFirst && !isInSecond {
			absent = append(absent, entry)
		}
	}
	return absent, totalStake
}

// pollVoters finds out who still votes while there is no certificate to show it.
func (p *Pool) pollVoters() {
	head, clockSlot, polls := p.chain.Head, p.getClockSlot(), &p.participation
	if !p.chain.IsReady || head.Slot == 0 || int64(head.Slot) >= clockSlot || p.isExpired(head) {
		return
	}
	current := p.openRound(head)
	if current.certificate != nil || p.chain.FinalizedHorizon >= head.Slot {
		polls.pollCount = 0
		return
	}
	if polls.pollCount >= eagerPollCount && clockSlot < polls.lastPollSlot+pollIntervalSlots {
		return
	}
	current.isPolled = true
	polls.pollCount++
	polls.lastPollSlot = clockSlot
	for _, member := range p.chain.HeadSchedule.ListStakedMembers() {
		p.sendFrame(wire.KindSumRequest, &head, p.sampleLinks(1, func(link *Origin) bool { return p.isForeign(link) && link.Entry.Member == member })...)
	}
	p.scheduleTask(ticksPerSlot/2, func() bool { return !p.chain.IsReady }, func() { p.observeRound(current) })
}

func (p *Pool) observeRound(current *round) {
	if current.voters == nil {
		return
	}
	bits := ssz.NewBitlist(len(current.voters.Entries))
	for _, other := range slices.Concat(current.claims, current.ownVotes) {
		bits.SetAll(other.Votes.Commit.Bits)
		bits.SetAll(other.Votes.Plain.Bits)
	}
	var groupIDs []uint64
	for index := range bits.Indices() {
		groupIDs = append(groupIDs, current.voters.Entries[index].GroupID)
	}
	VotersObserved{groupIDs}.applyTo(p)
}
