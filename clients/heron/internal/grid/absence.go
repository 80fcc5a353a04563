package grid

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// A stall is polled in its first initialPollCount slots, and then every pollIntervalSlots.
	initialPollCount  = 2
	pollIntervalSlots = 4
)

// observation is the groups that were seen voting for one block.
type observation struct {
	committee *state.Committee
	signers   ssz.Bitlist
	blockSlot uint64
}

func (o *observation) hasGroup(groupID uint64) bool {
	index, isInCommittee := o.committee.FindGroup(groupID)
	return isInCommittee && o.signers.Has(index)
}

// isGroupMissing reports whether the group could have voted and was not seen.
func (o *observation) isGroupMissing(groupID uint64) bool {
	return o.committee.HasGroup(groupID) && !o.hasGroup(groupID)
}

// absenceTracker tells operators who is not voting (GRID-ABSENT-1). No consensus rule reads it.
type absenceTracker struct {
	latest, previous *observation
	// polled is the round of the running poll, or nil. pollCount counts the polls since the last certificate.
	polled       *round
	pollCount    int
	lastPollSlot int64
	// lastTestedSlot is the latest clock slot at whose start a poll was considered.
	lastTestedSlot int64
}

// ObserveSigners records the groups, as well-formed bits of committee, that voted for a block of blockSlot.
func (p *Pool) ObserveSigners(committee *state.Committee, signers ssz.Bitlist, blockSlot uint64) {
	p.absence.previous, p.absence.latest = p.absence.latest, &observation{committee, signers, blockSlot}
}

// ListAbsentGroups returns the groups of committee that are missing from the two latest observations, or
// that are detached and have not voted since.
func (p *Pool) ListAbsentGroups(committee *state.Committee) (absent []types.SetEntry) {
	a := &p.absence
	p.updateDetachedGroups(committee.Sets.Active)
	for _, entry := range committee.Entries {
		isInLatest := a.latest != nil && a.latest.hasGroup(entry.GroupID)
		isUnobserved := a.previous != nil && a.latest.isGroupMissing(entry.GroupID) && a.previous.isGroupMissing(entry.GroupID)
		detachedSlot, isDetached := p.attendance.detachedSlots[entry.GroupID]
		hasVotedSince := isInLatest && int64(a.latest.blockSlot) > detachedSlot
		if isUnobserved || isDetached && !hasVotedSince {
			absent = append(absent, entry)
		}
	}
	return absent
}

// pollAbsentGroups asks each member who has voted, when no certificate shows it.
func (p *Pool) pollAbsentGroups() {
	a, config, clockSlot := &p.absence, &p.Rules.Config, p.getClockSlot()
	isFirstHalf := config.GetSlotOffset(p.Clock.NowMs()) < timing.PollEnd.Get(config)
	if a.polled != nil && (!isFirstHalf || clockSlot != a.lastPollSlot) {
		signers := ssz.NewBitlist(len(a.polled.committee.Entries))
		for _, t := range slices.Concat(a.polled.votes, a.polled.claims) {
			signers.Merge(t.signers)
		}
		p.ObserveSigners(a.polled.committee, signers, a.polled.blockSlot)
		a.polled = nil
	}
	if clockSlot == a.lastTestedSlot || !isFirstHalf {
		return
	}
	a.lastTestedSlot = clockSlot
	head := p.Chain.GetHead()
	data := head.State.GetVoteData(head.Root)
	if data.Position.GetSlot() == 0 || int64(data.Position.GetSlot()) >= clockSlot || !p.isInWindow(data.Position) || len(p.links)+len(p.signers) == 0 {
		return
	}
	r := p.getRound(&data, p.Self.Member)
	p.activateRound(r)
	if r.certificate != nil || r.committee == nil {
		a.pollCount = 0
		return
	}
	if a.pollCount >= initialPollCount && clockSlot >= a.lastPollSlot && clockSlot < a.lastPollSlot+pollIntervalSlots {
		return
	}
	a.polled, a.lastPollSlot = r, clockSlot
	a.pollCount++
	links := p.sampleLinks(len(p.links), func(l *link) bool { return !p.isOwn(l.Origin) && len(r.committee.ListMemberIndices(l.Member)) > 0 })
	slices.SortStableFunc(links, func(a, b *link) int { return cmp.Compare(a.Member, b.Member) })
	p.requestSums(r, slices.CompactFunc(links, func(a, b *link) bool { return a.Member == b.Member }))
}
