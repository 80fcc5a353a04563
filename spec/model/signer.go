package model

import (
	"slices"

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
		r.real.Open = append(r.real.Open, types.FinalizeVote{Position: types.NewPlainPosition(b.getSlot()), BlockRoot: b.view.Root})
	}
}

// storeState signs the finalize vote that is due, as the signer does after each change of its lock.
func (r *signerRules) storeState(state *signerState) {
	state.rule, state.open = r.real.VoteState, 0
	if !r.tree.bounds.HasFinalizeVotes {
		return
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
	commit, refusal := rule.RecordVote(&b.view, t.bounds.SlotsPerCheckpoint)
	if refusal != protection.Allowed {
		return false
	}
	previousOpen := state.open
	r.storeState(state)
	state.votes |= 1 << t.blockCount
	if commit || r.mutation == AlwaysCommit {
		state.commits |= 1 << t.blockCount
	}
	r.mutateAfterVote(state, previousOpen)
	return true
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
	}
	return state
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

// signerModel holds the states of one honest signer that matter for safety. Honest signers do not
// interact, so one model serves all that follow the same rules.
type signerModel struct {
	signerRules
	// states[:stateCounts[n]] are reachable in the tree of n blocks.
	states      []signerState
	stateCounts [MaxBlocks + 1]int
	histories   []history // the maximal histories of the current tree
}

// extendStates adds the states that are reachable by a vote for the tree's newest block.
func (m *signerModel) extendStates() {
	oldCount := m.stateCounts[m.tree.blockCount-1]
	m.states = m.states[:oldCount]
	for index := range oldCount {
		m.forEachSuccessor(m.states[index], func(state signerState) { m.addState(state, oldCount) })
	}
	m.stateCounts[m.tree.blockCount] = len(m.states)

	m.histories = m.histories[:0]
	for _, state := range slices.Backward(m.states) {
		if !slices.ContainsFunc(m.histories, func(kept history) bool { return kept.includes(state.history) }) {
			m.histories = append(slices.DeleteFunc(m.histories, state.includes), state.history)
		}
	}
}

func (m *signerModel) addState(state signerState, oldCount int) {
	// Safety must not depend on the rank condition, so the model removes it.
	state.rule.LastRank = types.Rank{}
	for index := oldCount; index < len(m.states); index++ {
		kept := &m.states[index]
		if kept.open != state.open {
			continue
		}
		if kept.includes(state.history) && kept.rule == state.rule {
			return
		}
		if state.includes(kept.history) && kept.rule == state.rule {
			*kept = state
			return
		}
	}
	m.states = append(m.states, state)
}
