package model

import (
	"fmt"
	"slices"
)

// pollRun is a synchronous run from a state of the search, in which every signer has the highest certificate.
type pollRun struct {
	*pollRules
	state     pollState
	certified uint8
	// lostVoter is none, or the signer that takes no part. Its earlier votes are lost with it.
	lostVoter int
}

// findViolation returns what is wrong with s, or an empty string.
func (r *pollRules) findViolation(s *pollState) string {
	for lostVoter := none; lostVoter < r.VoterCount; lostVoter++ {
		if lostVoter != none && !r.mayLoseVoter(&s.voters[lostVoter]) {
			continue
		}
		run := pollRun{pollRules: r, state: *s, certified: r.findHighestCertified(s), lostVoter: lostVoter}
		if lostVoter != none {
			run.state.voters[lostVoter].votes = 0
		}
		if r.blocks[run.certified].depth > 0 {
			run.offerSegment(run.certified)
		}
		if violation := run.checkProperty(); violation != "" {
			return fmt.Sprintf("%s, with lost_voter=%d", violation, lostVoter)
		}
	}
	return ""
}

// mayLoseVoter is false with a mutation or another fault, so that its counterexample needs no loss.
func (r *pollRules) mayLoseVoter(voter *pollVoter) bool {
	return r.Fault == VoterLostAfterAnswer || r.Fault == "" && r.Mutation == "" && voter.promise == 0
}

func (r *pollRun) checkProperty() string {
	switch {
	case r.Property == NoSplit:
		return r.checkNoSplit()
	case r.Property == PromisesLapse:
		return r.checkSlotEnd()
	case r.Fault == AllBackupsLost:
		return r.checkWithoutBackup()
	default:
		return r.checkRecovery()
	}
}

// offerSegment reports whether the segment at index is certified afterwards.
func (r *pollRun) offerSegment(index uint8) bool {
	voterCount := 0
	for voterIndex := range r.VoterCount {
		voter := &r.state.voters[voterIndex]
		if voterIndex != r.lostVoter && r.mayVote(&r.state, voter, index, r.certified) {
			r.castVote(&r.state, voter, index)
		}
		if voter.votes.contains(int(index)) {
			voterCount++
		}
	}
	return r.isQuorum(voterCount)
}

// canReachQuorum disregards promises.
func (r *pollRun) canReachQuorum(index uint8) bool {
	voterCount := 0
	for voterIndex := range r.VoterCount {
		voter := &r.state.voters[voterIndex]
		if voterIndex != r.lostVoter && (voter.votes.contains(int(index)) || r.isVoteSafe(voter, index)) {
			voterCount++
		}
	}
	return r.isQuorum(voterCount)
}

// startRecoveryAttempt returns the round of a new attempt on the highest certificate, and its candidates.
func (r *pollRun) startRecoveryAttempt() (round uint8, candidates blockMask) {
	attempt := pollAttempt{isStarted: true}
	if r.blocks[r.certified].depth > 0 {
		attempt.parent = r.certified
	}
	round = uint8(r.AttemptCount + 1)
	r.state.attempts[round-1] = attempt
	return round, r.findCandidates(&r.state, round, recoveryView, recoveryView)
}

func (r *pollRun) checkNoSplit() string {
	_, candidates := r.startRecoveryAttempt()
	for index := range candidates.listIndices {
		if r.canReachQuorum(uint8(index)) {
			return ""
		}
	}
	return "no segment can get a quorum"
}

func (r *pollRun) checkRecovery() string {
	round, candidates := r.startRecoveryAttempt()
	for voter := range r.VoterCount {
		if voter != r.lostVoter {
			r.answerPoll(&r.state, &r.state.voters[voter], round)
		}
	}
	selectable := r.findSelectable(&r.state, round, candidates)
	if selectable == 0 {
		return "the last backup can select no segment"
	}
	for index := range selectable.listIndices {
		run := *r
		run.selectSegment(&run.state, round, uint8(index))
		if !run.offerSegment(uint8(index)) {
			return fmt.Sprintf("the last backup selects block=%d, which gets no quorum", index)
		}
	}
	return ""
}

func (r *pollRun) checkWithoutBackup() string {
	for index := r.initial; int(index) < len(r.blocks); index++ {
		if run := *r; r.blocks[index].depth > r.blocks[r.certified].depth && run.offerSegment(index) {
			return ""
		}
	}
	return "promises withhold the quorum of every segment"
}

func (r *pollRun) checkSlotEnd() string {
	hasSelection := slices.ContainsFunc(r.state.attempts[:], func(attempt pollAttempt) bool { return attempt.selection != 0 })
	if hasSelection || !r.isSigned(&r.state, r.initial) || !r.canReachQuorum(r.initial) {
		return ""
	}
	for voter := range r.VoterCount {
		r.state.voters[voter].hasLeftSlot = true
	}
	if !r.offerSegment(r.initial) {
		return "the initial segment gets no quorum after its slot"
	}
	return ""
}
