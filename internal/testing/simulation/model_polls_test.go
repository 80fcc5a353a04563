package simulation

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

// The model links every two nodes, so it sends polls and answers on all links instead of along a path, and trusts them.

func (m *model) relayPoll(poll *direct.Poll, isFromSigner bool) {
	if m.state != Ready || m.defect == "relays no poll" {
		return
	}
	for _, connection := range slices.Sorted(maps.Keys(m.signers)) {
		m.sendMessage(connection, poll)
	}
	if isFromSigner {
		m.sendToLinks(uint8(direct.KindPoll), poll)
	}
}

func (m *model) relayAnswers(answers *direct.Answers, isFromSigner bool) {
	if m.state != Ready {
		return
	}
	sets := m.store.GetHead().State.Core.Sets
	tally := &direct.Tally{Attempt: answers.Attempt}
	for _, answer := range answers.Answers {
		weighted := types.WeightedAnswer{Answer: answer}
		weighted.ActiveStake, tally.ActiveTotal = getStakes(sets.Active, answer.GroupID)
		weighted.PendingStake, tally.PendingTotal = getStakes(sets.Pending, answer.GroupID)
		tally.Answers = append(tally.Answers, weighted)
	}
	for _, connection := range slices.Sorted(maps.Keys(m.signers)) {
		if m.signers[connection].groupID == answers.Attempt.GroupID {
			m.sendMessage(connection, tally)
		}
	}
	if isFromSigner {
		m.sendToLinks(uint8(direct.KindAnswers), answers)
	}
}

func getStakes(set []types.SetEntry, groupID uint64) (groupStake, totalStake uint64) {
	for _, entry := range set {
		totalStake += entry.Stake
		if entry.GroupID == groupID {
			groupStake = entry.Stake
		}
	}
	return groupStake, totalStake
}
