package model

import (
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	maxPollVoters = 7
	// maxPollRounds includes the round of the recovery.
	maxPollRounds = 5
)

// pollAnswer has block indices. The zero value stands for none.
type pollAnswer struct {
	isGiven    bool
	vote, lock uint8
}

// pollVoter is one signer. vote and lock are block indices, and promise is a round or 0.
type pollVoter struct {
	votes               blockMask
	vote, lock, promise uint8
	hasLeftSlot         bool
	// answers is by round - 1. A selection clears those of its round.
	answers [maxPollRounds]pollAnswer
}

// pollAttempt has block indices. Block 0 stands for every parent of an earlier slot, and for no selection.
type pollAttempt struct {
	isStarted         bool
	parent, selection uint8
}

// pollState has no frames: whatever was sent can arrive at any later time, or never. That covers
// delays, loss, cut pushes, crashed backups and every timeout.
type pollState struct {
	voters [maxPollVoters]pollVoter
	// attempts is by round - 1. Rounds start in any order, and a distinct round stands for any tie-break.
	attempts  [maxPollRounds]pollAttempt
	certified blockMask
}

// pollRules are the rules of spec/polls.md, above the signer's real voting rule.
type pollRules struct {
	PollBounds
	pollTree
}

func (r *pollRules) isQuorum(voterCount int) bool { return 3*voterCount >= 2*r.VoterCount }

func (r *pollRules) getPosition(index uint8) types.Position { return r.blocks[index].id.Position }

// isContested reports whether attempt decides on the position of the block at index.
func (r *pollRules) isContested(attempt pollAttempt, index uint8) bool {
	return r.blocks[index].depth > 0 && r.getPosition(index).IsAfter(r.getPosition(attempt.parent))
}

// compareRounds calls the signer's order of attempts. Round 0 is the lowest.
func (r *pollRules) compareRounds(s *pollState, first, second uint8) int {
	getAttempt := func(round uint8) types.Attempt {
		attempt := types.Attempt{Slot: contestedSlot, Round: uint64(round)}
		if round > 0 && r.Mutation != OrderIgnoresParent {
			attempt.Parent = types.BlockID(r.blocks[s.attempts[round-1].parent].id)
		}
		return attempt
	}
	return protection.CompareAttempts(getAttempt(first), getAttempt(second))
}

// isSigned is true for a proposer's segment as soon as it can exist, since it need not arrive.
func (r *pollRules) isSigned(s *pollState, index uint8) bool {
	if !r.blocks[index].isViewChange() || r.blocks[index].depth == 0 {
		return s.certified.contains(int(r.blocks[index].justified))
	}
	for _, attempt := range s.attempts {
		if attempt.selection == index {
			return true
		}
	}
	return false
}

// isVoteSafe calls the signer's test of SIGNER-VOTE-1.1 to 1.3.
func (r *pollRules) isVoteSafe(voter *pollVoter, index uint8) bool {
	voted, header := &r.blocks[voter.vote], &r.blocks[index].header
	state := protection.State{VoteState: protection.VoteState{
		Record:   protection.Record{LastVoteSlot: voted.id.Position.GetSlot(), LockPosition: r.getPosition(voter.lock)},
		LastVote: voted.id, LastRank: voted.header.Rank(),
	}}
	return state.CheckVote(header.Rank(), header.ParentRoot) == protection.Allowed
}

// isVoteUncontested is POLL-VOTE-1 for a waiting signer whose highest agreed Certified is the block at index known.
func (r *pollRules) isVoteUncontested(s *pollState, voter *pollVoter, index, known uint8) bool {
	b := &r.blocks[index]
	isBinding := func(round uint8) bool {
		isInSlot := !voter.hasLeftSlot || r.Mutation == PromiseOutlivesSlot
		return round > 0 && isInSlot && !r.isContested(s.attempts[round-1], known) && !r.isContested(s.attempts[round-1], b.justified)
	}
	hasPromised := isBinding(voter.promise) && r.Mutation != NoPromise
	if b.depth == 0 {
		return !hasPromised || b.id.Position.IsInitial() || r.Mutation == LateVoteIgnoresPromise
	}
	if s.certified.contains(int(index)) {
		return true
	}
	for round := uint8(1); round <= maxPollRounds; round++ {
		selection := s.attempts[round-1].selection
		isSelected := selection == index || selection != 0 && r.Mutation == SelectionNamesNoSegment
		if isSelected && isBinding(round) && (r.compareRounds(s, round, voter.promise) >= 0 || r.Mutation == OldSelectionObeyed) {
			return true
		}
	}
	isBypassed := r.blocks[known].depth > 0 && !b.id.Position.IsAfter(r.getPosition(known))
	return !hasPromised && !b.isViewChange() && !isBypassed
}

func (r *pollRules) mayVote(s *pollState, voter *pollVoter, index, known uint8) bool {
	return r.isSigned(s, index) && r.isVoteUncontested(s, voter, index, known) && r.isVoteSafe(voter, index)
}

func (r *pollRules) castVote(s *pollState, voter *pollVoter, index uint8) {
	voter.votes, voter.vote, voter.lock = voter.votes|1<<index, index, r.blocks[index].justified
	voterCount := 0
	for other := range r.VoterCount {
		if s.voters[other].votes.contains(int(index)) {
			voterCount++
		}
	}
	if r.isQuorum(voterCount) {
		s.certified |= 1 << index
	}
}

// mayLock is SIGNER-LOCK-1 before contestedSlot. A signer that has answered is past that deadline. A lock within
// contestedSlot is left out, since it refuses no child of the locked segment.
func (r *pollRules) mayLock(s *pollState, voter *pollVoter) bool {
	return voter.promise == 0 && !voter.hasLeftSlot && r.blocks[voter.vote].depth == 0 && voter.lock != voter.vote && s.certified.contains(int(voter.vote))
}

// answerPoll is POLL-PROMISE-1, and reports whether the signer answered.
func (r *pollRules) answerPoll(s *pollState, voter *pollVoter, round uint8) bool {
	isOnChain := r.blocks[voter.vote].depth == 0 || !r.getPosition(voter.vote).IsBefore(r.getPosition(s.attempts[round-1].parent))
	if !isOnChain || voter.hasLeftSlot || r.compareRounds(s, round, voter.promise) <= 0 {
		return false
	}
	voter.promise, voter.answers[round-1] = round, pollAnswer{isGiven: true, vote: voter.vote, lock: voter.lock}
	return true
}

// isAllowedByAnswer calls the signer's test of POLL-SELECT-1.
func (r *pollRules) isAllowedByAnswer(given pollAnswer, index uint8) bool {
	b := &r.blocks[index]
	answer := types.Answer{Vote: types.BlockID(r.blocks[given.vote].id), LockPosition: r.getPosition(given.lock)}
	if r.Mutation == AnswerIgnoresLock || r.Mutation == ParentVoteIgnoresLock && given.vote == b.parent {
		answer.LockPosition = types.Position{}
	}
	return protection.IsAllowedByAnswer(answer, b.header.Rank(), b.id.Root, b.header.ParentRoot)
}

// findCandidates returns the segments that the backup of round may have: the signed ones, and its view change in
// any view from firstView to lastView. On a parent of an earlier slot it may have moved to a later one.
func (r *pollRules) findCandidates(s *pollState, round uint8, firstView, lastView uint64) (candidates blockMask) {
	attempt := s.attempts[round-1]
	for index := r.initial; int(index) < len(r.blocks); index++ {
		b, view := &r.blocks[index], r.getPosition(index).GetView()
		isOnParent := b.parent == attempt.parent || attempt.parent == 0 && b.depth == 1
		isOwn := b.isViewChange() && view >= firstView && view <= lastView && isOnParent && s.certified.contains(int(b.parent))
		if r.isContested(attempt, index) && (isOwn || r.isSigned(s, index)) {
			candidates |= 1 << index
		}
	}
	return candidates
}

// findSelectable is POLL-SELECT-1 without its preferences, since any offer may be missing and hold may pass.
func (r *pollRules) findSelectable(s *pollState, round uint8, candidates blockMask) (selectable blockMask) {
	for index := range candidates.listIndices {
		allowingCount := 0
		for voter := range r.VoterCount {
			answer := s.voters[voter].answers[round-1]
			if answer.isGiven && (r.isAllowedByAnswer(answer, uint8(index)) || r.Mutation == HighestViewSelected) {
				allowingCount++
			}
		}
		if r.isQuorum(allowingCount) {
			selectable |= 1 << index
		}
	}
	if r.Mutation == HighestViewSelected {
		return selectable & r.findHighestNamed(s, round)
	}
	return selectable
}

// findHighestNamed returns the latest contested vote among the answers, or every block if there is none.
func (r *pollRules) findHighestNamed(s *pollState, round uint8) blockMask {
	highest := uint8(0)
	for voter := range r.VoterCount {
		vote := s.voters[voter].answers[round-1].vote
		if r.isContested(s.attempts[round-1], vote) && r.getPosition(vote).IsAfter(r.getPosition(highest)) {
			highest = vote
		}
	}
	if highest == 0 {
		return ^blockMask(0)
	}
	return 1 << highest
}

func (r *pollRules) selectSegment(s *pollState, round, index uint8) {
	s.attempts[round-1].selection = index
	for voter := range r.VoterCount {
		s.voters[voter].answers[round-1] = pollAnswer{}
	}
}
