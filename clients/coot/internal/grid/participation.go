package grid

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// While the head has no certificate, the node polls in the first eagerPollCount slots, and then every pollIntervalSlots.
	eagerPollCount    = 2
	pollIntervalSlots = 4
)

// participation tells operators who has stopped voting (GRID-ABSENT-1). No consensus rule reads it.
type participation struct {
	// observations has the two latest observations, or nil, older first. Each maps the group ids of its committee to whether they voted.
	observations [2]map[uint64]bool
	// observedSlot is the slot of the block that the latest observation is about.
	observedSlot uint64
	// polled is the round of the running poll, or nil.
	polled     *round
	pollEndsAt time.Duration
	pollCount  int
	pollSlot   int64
}

func (p *participation) addObservation(blockSlot uint64, committee *state.Committee, signers types.Bits) {
	groups := make(map[uint64]bool, len(committee.Entries))
	for index, entry := range committee.Entries {
		groups[entry.GroupID] = signers.Has(index)
	}
	p.observedSlot = blockSlot
	p.observations = [2]map[uint64]bool{p.observations[1], groups}
}

// HandleHeadCertificates is called with the certificates of a new head that is its slot's first block and has one.
func (p *Pool) HandleHeadCertificates(certificates []types.Certificate) {
	committee := p.options.Chain.GetCommittee(certificates[0].Data.SetsRoot)
	if committee == nil {
		return
	}
	signers := types.NewBits(len(committee.Entries))
	for _, certificate := range certificates {
		signers.SetAll(certificate.Commit.Bits)
		signers.SetAll(certificate.Plain.Bits)
	}
	p.participation.addObservation(certificates[0].Data.GetSlot(), committee, signers)
}

func (p *Pool) startPoll() {
	view, clockSlot, polls := p.options.Chain.GetView(), p.getClockSlot(), &p.participation
	data := view.HeadState.GetVoteData(view.Head.Root)
	if view.Head.Header.Height == 0 || int64(data.GetSlot()) >= clockSlot || !p.isInWindow(&data) {
		return
	}
	current := p.openRound(&data)
	if current.certificate != nil || !view.GetCertifiedPosition().IsBefore(data.GetPosition()) || !view.Horizon.IsBefore(data.GetPosition()) {
		polls.pollCount = 0
		return
	}
	if polls.pollCount >= eagerPollCount && clockSlot >= polls.pollSlot && clockSlot < polls.pollSlot+pollIntervalSlots {
		return
	}
	polls.pollCount++
	polls.polled, polls.pollSlot, polls.pollEndsAt = current, clockSlot, p.getTime()+p.config.GetDuration(timing.PollOffset)
	current.committee = view.HeadState.Committee
	isAsked := map[uint64]bool{p.options.Member: true}
	p.sendFrame(p.sampleLinks(len(p.links), 0, func(receiver *link) bool {
		isNeeded := !isAsked[receiver.Member] && len(current.committee.ListMemberEntries(receiver.Member)) > 0
		isAsked[receiver.Member] = true
		return isNeeded
	}), KindSumRequest, &current.data)
}

// finishPoll records the running poll if it has ended, and otherwise returns its end.
func (p *Pool) finishPoll() (deadline time.Duration) {
	current := p.participation.polled
	if current == nil {
		return clock.Never
	}
	if p.participation.pollEndsAt > p.getTime() {
		return p.participation.pollEndsAt
	}
	signers := types.NewBits(len(current.committee.Entries))
	for _, kept := range current.claims {
		signers.SetAll(kept.signers)
	}
	for _, kept := range current.votes {
		signers.SetAll(kept.getSigners())
	}
	p.participation.polled = nil
	p.participation.addObservation(current.data.GetSlot(), current.committee, signers)
	return clock.Never
}

func hasMissedVote(observation map[uint64]bool, groupID uint64) bool {
	hasVoted, isInCommittee := observation[groupID]
	return isInCommittee && !hasVoted
}

// ListAbsentGroups returns the entries of the head's active and pending sets that missed two observations, or are detached.
func (p *Pool) ListAbsentGroups() []types.SetEntry {
	older, newer := p.participation.observations[0], p.participation.observations[1]
	var absent []types.SetEntry
	for _, entry := range p.options.Chain.GetView().HeadState.Committee.Entries {
		detachedSlot, isDetached := p.attendance.detachedSlots[entry.GroupID]
		hasVotedSince := newer[entry.GroupID] && int64(p.participation.observedSlot) > detachedSlot
		if hasMissedVote(older, entry.GroupID) && hasMissedVote(newer, entry.GroupID) || isDetached && !hasVotedSince {
			absent = append(absent, entry)
		}
	}
	return absent
}
