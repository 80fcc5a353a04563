package model

import (
	"cmp"
	"fmt"
	"slices"
)

// PollFault is a fault that the rules of spec/polls.md do not survive within the slot. The zero value is none.
type PollFault string

// The exceptions of spec/polls.md.
const (
	VoterLostAfterAnswer PollFault = "voter_lost_after_its_answer"
	LockedSegmentLeftOut PollFault = "initial_segment_leaves_out_a_lock"
	AllBackupsLost       PollFault = "all_backups_lost"
	FaultyBackup         PollFault = "faulty_backup"
	// UncertifiedChain makes the earlier segments initial ones without certificates, which outrank a view change.
	UncertifiedChain PollFault = "uncertified_chain"
	// EarlySlotEnd lets the slot end for some signers while it lasts for others.
	EarlySlotEnd PollFault = "early_slot_end"
)

// PollBounds defines the state space of one slot, among honest signers of equal stake.
type PollBounds struct {
	VoterCount, AttemptCount int
	// PositionCount is the number of consecutive contested positions.
	PositionCount int
	// EarlierCount segments of the previous slot may get their votes, certificates and locks at any time.
	EarlierCount int
	Fault        PollFault
	Mutation     Mutation
	Property     PollProperty
}

// PollProperty selects what counts as a violation. Without a Mutation, each must also hold after the loss of
// any one signer that has not answered.
type PollProperty int

const (
	// BackupRecovers is that a further backup, on a synchronous network, can select a segment, and that each
	// one that it can select gets a certificate. It implies NoSplit.
	BackupRecovers PollProperty = iota
	// NoSplit is that a quorum has voted for one next segment, or can.
	NoSplit
	// PromisesLapse is that polls without a selection delay the proposer's segment only until the slot's end.
	PromisesLapse
)

// PollResult is the outcome of CheckPolls.
type PollResult struct {
	// StateCount counts the states up to the order of the signers. It is the whole space only if there is no violation.
	StateCount int
	// CompletionCount and ReplacementCount count those in which a selection has certified the proposer's last
	// contested segment, or a view change.
	CompletionCount, ReplacementCount int
	// Violation describes a counterexample of the fewest steps in its tree, or is empty.
	Violation string
}

// CheckPolls explores every order of votes, locks, answers and selections, and stops at the first violation.
func CheckPolls(bounds PollBounds) (PollResult, error) {
	if bounds.VoterCount < 1 || bounds.VoterCount > maxPollVoters || bounds.AttemptCount < 1 || bounds.AttemptCount >= maxPollRounds {
		return PollResult{}, fmt.Errorf("VoterCount=%d and AttemptCount=%d, expected 1 to %d and 1 to %d",
			bounds.VoterCount, bounds.AttemptCount, maxPollVoters, maxPollRounds-1)
	}
	if bounds.EarlierCount < 0 || bounds.EarlierCount > 2 || bounds.PositionCount != 1 && (bounds.PositionCount != 2 || bounds.EarlierCount > 0) {
		return PollResult{}, fmt.Errorf("PositionCount=%d and EarlierCount=%d, expected 1 and 0 to 2, or 2 and 0", bounds.PositionCount, bounds.EarlierCount)
	}
	var result PollResult
	for _, t := range listPollTrees(bounds) {
		if result.Violation == "" {
			(&pollRules{bounds, t}).searchStates(&result)
		}
	}
	return result, nil
}

func (r *pollRules) searchStates(result *PollResult) {
	queue := []pollState{{certified: genesisMask}}
	isVisited := map[pollState]bool{queue[0]: true}
	enqueueState := func(s pollState) {
		slices.SortFunc(s.voters[:r.VoterCount], compareVoters)
		if !isVisited[s] && !r.isLockLeftOut(&s) {
			isVisited[s], queue = true, append(queue, s)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		s := &queue[0]
		result.StateCount++
		if highest := r.findHighestCertified(s); r.blocks[highest].depth == r.PositionCount {
			r.countDecision(s, highest, result)
			continue
		}
		if violation := r.findViolation(s); violation != "" {
			result.Violation = fmt.Sprintf("%s: certified=%b attempts=%+v voters=%+v\n%s",
				violation, s.certified, s.attempts[:r.AttemptCount], s.voters[:r.VoterCount], r.describeBlocks())
			return
		}
		for voter := range r.VoterCount {
			if voter == 0 || s.voters[voter] != s.voters[voter-1] {
				r.forEachVote(s, voter, enqueueState)
				r.forEachAnswer(s, voter, enqueueState)
			}
		}
		r.forEachSelection(s, enqueueState)
	}
}

func compareVoters(a, b pollVoter) int {
	getOrder := func(voter *pollVoter) (order uint64) {
		for _, answer := range voter.answers {
			order <<= 9
			if answer.isGiven {
				order |= 1<<8 | uint64(answer.vote)<<4 | uint64(answer.lock)
			}
		}
		if voter.hasLeftSlot {
			order = ^order
		}
		return order
	}
	return cmp.Or(cmp.Compare(a.votes, b.votes), cmp.Compare(a.lock, b.lock), cmp.Compare(a.promise, b.promise), cmp.Compare(getOrder(&a), getOrder(&b)))
}

// isLockLeftOut excludes the states of LockedSegmentLeftOut from the other searches: the initial segment has a vote
// that no selection caused, and some lock refuses it.
func (r *pollRules) isLockLeftOut(s *pollState) bool {
	voters, justified := s.voters[:r.VoterCount], r.blocks[r.initial].justified
	return r.Fault != LockedSegmentLeftOut &&
		!slices.ContainsFunc(s.attempts[:], func(attempt pollAttempt) bool { return attempt.selection == r.initial }) &&
		slices.ContainsFunc(voters, func(voter pollVoter) bool { return voter.votes.contains(int(r.initial)) }) &&
		slices.ContainsFunc(voters, func(voter pollVoter) bool { return r.blocks[voter.lock].depth == 0 && voter.lock > justified })
}

// findHighestCertified relies on the certified blocks of contestedSlot being one chain, which P3 ensures.
func (r *pollRules) findHighestCertified(s *pollState) uint8 {
	return uint8(s.certified.findLastIndex())
}

func (r *pollRules) countDecision(s *pollState, decided uint8, result *PollResult) {
	switch {
	case r.blocks[decided].isViewChange():
		result.ReplacementCount++
	case slices.ContainsFunc(s.attempts[:], func(attempt pollAttempt) bool { return attempt.selection == decided }):
		result.CompletionCount++
	}
}

// forEachVote lets the signer act on any certificate as its highest, since reports are delayed and can be withdrawn.
func (r *pollRules) forEachVote(s *pollState, voter int, visit func(pollState)) {
	for index := uint8(1); int(index) < len(r.blocks); index++ {
		for known := range s.certified.listIndices {
			if r.mayVote(s, &s.voters[voter], index, uint8(known)) {
				next := *s
				r.castVote(&next, &next.voters[voter], index)
				visit(next)
				break
			}
		}
	}
	if r.mayLock(s, &s.voters[voter]) {
		next := *s
		next.voters[voter].lock = next.voters[voter].vote
		visit(next)
	}
	if r.Fault == EarlySlotEnd {
		next := *s
		next.voters[voter].hasLeftSlot = true
		visit(next)
	}
}

// forEachAnswer starts an attempt with its first answer. It leaves out an answer after the selection, which only withholds votes.
func (r *pollRules) forEachAnswer(s *pollState, voter int, visit func(pollState)) {
	for index, attempt := range s.attempts[:r.AttemptCount] {
		for parent := range s.certified.listIndices {
			isParent := parent == int(attempt.parent) || !attempt.isStarted && r.blocks[parent].depth > 0
			if !isParent || attempt.selection != 0 {
				continue
			}
			next := *s
			next.attempts[index] = pollAttempt{isStarted: true, parent: uint8(parent)}
			if r.answerPoll(&next, &next.voters[voter], uint8(index+1)) {
				visit(next)
			}
		}
	}
}

func (r *pollRules) forEachSelection(s *pollState, visit func(pollState)) {
	for round := uint8(1); int(round) <= r.AttemptCount; round++ {
		if attempt := s.attempts[round-1]; !attempt.isStarted || attempt.selection != 0 {
			continue
		}
		selectable := r.findCandidates(s, round, 1, recoveryView-1)
		if r.Fault != FaultyBackup {
			selectable = r.findSelectable(s, round, selectable)
		}
		for index := range selectable.listIndices {
			next := *s
			r.selectSegment(&next, round, uint8(index))
			visit(next)
		}
	}
}
