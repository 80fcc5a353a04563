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
	observations []VotersObserved // The latest two, oldest first.
	pollCount    int
	lastPollSlot int64
}

func (e VotersObserved) applyTo(p *Pool) {
	observations := append(p.participation.observations, e)
	p.participation.observations = observations[max(0, len(observations)-2):]
}

// ListAbsent returns the absent entries of the head's active and pending sets, and the stakes of the weaker set.
func (p *Pool) ListAbsent() (absent []types.SetEntry, absentStake, totalStake uint64) {
	for _, entry := range p.chain.HeadSchedule.Entries {
		if p.isAbsent(entry.GroupID) {
			absent = append(absent, entry)
		}
	}
	absentStake, totalStake = p.chain.HeadSchedule.MeasureWeakerSet(absent)
	return absent, absentStake, totalStake
}

func (p *Pool) isAbsent(groupID uint64) bool {
	observations := p.participation.observations
	hasVoted := func(observation VotersObserved) bool { return containsGroup(observation.GroupIDs, groupID) }
	detachedSlot, isDetached := p.attendance.detachedSlots[groupID]
	if !isDetached {
		return len(observations) == 2 && !slices.ContainsFunc(observations, func(observation VotersObserved) bool {
			_, isInCommittee := observation.Committee.FindIndex(groupID)
			return !isInCommittee || hasVoted(observation)
		})
	}
	if len(observations) == 0 {
		return true
	}
	latest := observations[len(observations)-1]
	return !hasVoted(latest) || int64(latest.BlockSlot) <= detachedSlot
}

// pollVoters finds out who still votes while there is no certificate to show it.
func (p *Pool) pollVoters() {
	head, clockSlot, polls := p.chain.Head, p.getClockSlot(), &p.participation
	if !p.chain.IsReady || head.Position.IsZero() || int64(head.GetBlockSlot()) >= clockSlot || p.isExpired(head) {
		return
	}
	current := p.openRound(head)
	if current.certificate != nil || !p.chain.FinalizedHorizon.IsBefore(head.Position) {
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
	for index := range bits.ListIndices() {
		groupIDs = append(groupIDs, current.voters.Entries[index].GroupID)
	}
	VotersObserved{BlockSlot: current.data.GetBlockSlot(), GroupIDs: groupIDs, Committee: current.voters}.applyTo(p)
}
