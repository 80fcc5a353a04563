package model

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// signerModel holds the states of one honest signer that matter for safety. Honest signers do not
// interact, so one model serves all that follow the same rules.
type signerModel struct {
	signerRules
	// states[:stateCounts[n]] are reachable in the tree of n blocks.
	states      []signerState
	stateCounts [MaxBlocks + 1]int
	histories   []history // the maximal histories of the current tree
}

func newSignerModel(t *tree, mutation Mutation) *signerModel {
	return &signerModel{signerRules: signerRules{tree: t, mutation: mutation}, states: make([]signerState, 1), stateCounts: [MaxBlocks + 1]int{1}}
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
		// Under that mutation an extra finalize vote raises the stored lock, so it does not only help the adversary.
		if kept.open != state.open || m.mutation == BlockVoteLockNotStored && kept.finalizeVotes != state.finalizeVotes {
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
