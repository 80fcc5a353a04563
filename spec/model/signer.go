package model

import (
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// history is the blocks that got a vote, a vote with commit, and a finalize vote.
type history struct{ votes, commits, finalizeVotes blockMask }

// includes reports whether h has every signature of other. An extra signature only helps an
// adversary of safety, so there a history that another includes can be dropped.
func (h history) includes(other history) bool { return h.unite(other) == h }

func (h history) unite(other history) history {
	return history{h.votes | other.votes, h.commits | other.commits, h.finalizeVotes | other.finalizeVotes}
}

func (h history) intersect(other history) history {
	return history{h.votes & other.votes, h.commits & other.commits, h.finalizeVotes & other.finalizeVotes}
}

// signerState is an honest signer's history and its protection.State, in a comparable form.
type signerState struct {
	history
	open blockMask
	// earlyLocks has the blocks on whose certificate it locked.
	earlyLocks blockMask
	rule       protection.VoteState
}

// signerRules applies the real signer's rules to a signerState. A mutation edits the state around a call.
type signerRules struct {
	tree     *tree
	mutation Mutation
	// real is the state that the current call operates on. It is kept for its allocation.
	real protection.State
}

func getBlockIndex(root types.Root) int { return int(root[0]) - 1 }

func (r *signerRules) loadState(state *signerState) {
	r.real.VoteState, r.real.Open = state.rule, r.real.Open[:0]
	for index := range state.open.listIndices {
		b := &r.tree.blocks[index]
		r.real.Open = append(r.real.Open, types.FinalizeVote{Position: b.getPosition(), BlockRoot: b.view.Root})
	}
}

// storeState signs the finalize vote that is due, as the signer does after each change of its lock.
func (r *signerRules) storeState(state *signerState) {
	state.rule, state.open = r.real.VoteState, 0
	if !r.tree.bounds.HasFinalizeVotes {
		return
	}
	for _, vote := range r.real.Open {
		if r.mutation == FinalizeVoteBySlot && vote.Position.GetSlot() == r.real.LockPosition.GetSlot() {
			state.finalizeVotes |= 1 << getBlockIndex(vote.BlockRoot)
		}
	}
	locked, isDue := r.real.TakeLockedVote()
	if isDue {
		state.finalizeVotes |= 1 << getBlockIndex(locked.BlockRoot)
	}
	for _, vote := range r.real.Open {
		state.open |= 1 << getBlockIndex(vote.BlockRoot)
	}
}

// castVote offers the tree's newest block and reports whether the signer voted.
func (r *signerRules) castVote(state *signerState) bool {
	t := r.tree
	b, rule := &t.blocks[t.blockCount], &r.real
	r.loadState(state)
	if r.mutation == RestartPassesTest && rule.LastVote == (protection.BlockID{}) {
		rule.LastVote = protection.BlockID{Position: types.NewPlainPosition(rule.LastVoteSlot), Root: types.Root{1}}
	}
	if r.mutation == RestartPassesTest && !rule.HasLastTarget ||
		r.mutation == DescendantPassesTest && rule.HasLastTarget && b.ancestors.contains(getBlockIndex(rule.LastTarget)) {
		rule.LastTarget, rule.HasLastTarget = b.view.FindCheckpoint(rule.LastVote.Position, t.bounds.SlotsPerCheckpoint)
	}
	r.mutateSegmentRule(b)
	previous := rule.VoteState
	commit, refusal := rule.RecordVote(&b.view, t.bounds.SlotsPerCheckpoint)
	if refusal != protection.Allowed {
		return false
	}
	if r.mutation == BreakAtRestartSlot && previous.LastVote == (protection.BlockID{}) {
		rule.BreakPosition = types.NewPlainPosition(previous.LastVoteSlot)
		commit = !b.getSource().IsBefore(rule.BreakPosition)
	}
	previousOpen, previousFinalizeVotes := state.open, state.finalizeVotes
	r.storeState(state)
	if r.mutation == BlockVoteLockNotStored && previous.LastVoteSlot == b.getSlot() {
		state.finalizeVotes = previousFinalizeVotes // It crashes before the write that precedes the finalize vote.
	}
	state.votes |= 1 << t.blockCount
	if commit || r.mutation == AlwaysCommit {
		state.commits |= 1 << t.blockCount
	}
	r.mutateAfterVote(state, previousOpen)
	return true
}

// mutateSegmentRule edits the loaded state so that a weakened condition lets the vote for b pass.
func (r *signerRules) mutateSegmentRule(b *block) {
	lock := r.real.LockPosition
	switch {
	case r.mutation == NoChainRule && r.real.LastVote.Position.IsSegment():
		r.real.LastVote.Root = b.view.ParentRoot
	case r.mutation == LockComparedBySlot && b.getSource().GetSlot() >= lock.GetSlot(),
		r.mutation == LockComparedAsInteger && b.getSource().Encode() >= lock.Encode():
		r.real.LockPosition = types.Position{}
	}
}

func (r *signerRules) mutateAfterVote(state *signerState, previousOpen blockMask) {
	newest := r.tree.blockCount
	switch r.mutation {
	case NoLock:
		state.rule.LockPosition = types.Position{}
	case BreakSlotForgotten:
		state.rule.BreakPosition = types.Position{}
	case OpenNotPruned:
		state.open |= previousOpen
		r.loadState(state)
		r.storeState(state)
	case OpenMatchedBySlot:
		for index := range previousOpen.listIndices {
			if r.tree.hasAncestorInSlot(newest, index) {
				state.open |= 1 << index
			}
		}
		r.loadState(state)
		r.storeState(state)
	case OpenInferredFromCommit:
		if state.commits.contains(newest) {
			state.finalizeVotes |= state.votes & r.tree.getCertifiedAncestor(newest)
		}
	case FinalizeWithoutVote:
		state.finalizeVotes |= r.tree.getCertifiedAncestor(newest) &^ state.votes
	case OneRound:
		state.finalizeVotes = state.votes
	}
}

// lockEarly reports the certificate of a block to the signer, and whether it locked.
func (r *signerRules) lockEarly(state *signerState, index int) bool {
	b, previousLock := &r.tree.blocks[index], state.rule.LockPosition
	if r.mutation == EarlyLockAfterLaterVote && state.votes.contains(index) && b.view.Rank.Position.IsAfter(previousLock) {
		state.rule.LockPosition = b.view.Rank.Position
		state.finalizeVotes |= 1 << index
		return true
	}
	r.loadState(state)
	if !r.real.RecordEarlyLock(protection.BlockID{Position: b.view.Rank.Position, Root: b.view.Root}) {
		return false
	}
	r.storeState(state)
	state.earlyLocks |= 1 << index
	if r.mutation == NoEarlyLock {
		state.rule.LockPosition = previousLock
	}
	return true
}

// restartSigner leaves out the fence, which only removes signatures.
func (r *signerRules) restartSigner(state signerState) signerState {
	state.rule, state.open = protection.VoteState{Record: state.rule.Record}, 0
	switch r.mutation {
	case LostLock:
		state.rule.LockPosition = types.Position{}
	case EarlyLockLostInRestart:
		state.rule.LockPosition = r.tree.blocks[state.votes.findLastIndex()].view.Rank.JustifiedPosition
	case OpenRebuiltAfterRestart:
		state.open = state.votes
	case RestartResumesSlot:
		state.rule.LastVoteSlot = max(state.rule.LastVoteSlot, 1) - 1
	case LockStoredOncePerSlot:
		state.rule.LockPosition = r.findLockOfFirstVote(state)
	case BlockVoteLockNotStored:
		state.rule.LockPosition = types.MaxPosition(r.findLockOfFirstVote(state), r.tree.blocks[state.finalizeVotes.findLastIndex()].getPosition())
	}
	return state
}

// findLockOfFirstVote returns the lock that the first vote in the slot of the latest one stored.
func (r *signerRules) findLockOfFirstVote(state signerState) types.Position {
	for index := range state.votes.listIndices {
		if b := &r.tree.blocks[index]; b.getSlot() == state.rule.LastVoteSlot {
			return b.getSource()
		}
	}
	return types.Position{}
}

// forEachSuccessor visits each state that follows from state by an optional restart, a vote for the
// tree's newest block, and an optional report that some block, that one or any other, is certified.
func (r *signerRules) forEachSuccessor(state signerState, visit func(signerState)) {
	starts := []signerState{state, r.restartSigner(state)}
	if !r.tree.bounds.HasRestarts {
		starts = starts[:1]
	}
	for _, voted := range starts {
		if !r.castVote(&voted) {
			continue
		}
		visit(voted)
		for index := 1; index <= r.tree.blockCount && r.tree.bounds.HasFinalizeVotes; index++ {
			locked := voted
			if r.lockEarly(&locked, index) {
				visit(locked)
			}
		}
	}
}
