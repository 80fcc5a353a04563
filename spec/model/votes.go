package model

import (
	"fmt"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/internal/signer/protection"
)

// history is the blocks that one signer voted for, and those among them with commit.
type history struct{ votes, commits blockMask }

// includes reports whether h has every vote and commit bit of other. An extra vote only helps
// the adversary, so a history that another includes can be dropped.
func (h history) includes(other history) bool {
	return other.votes&^h.votes == 0 && other.commits&^h.commits == 0
}

type signerState struct {
	history
	rule protection.State
}

// signerModel holds the reachable states of one honest signer. Honest signers do not interact,
// so one model serves all that follow the same rule.
type signerModel struct {
	mutation Mutation
	// states[:stateCounts[n]] are reachable in the tree of n blocks.
	states      []signerState
	stateCounts [MaxBlocks + 1]int
	histories   []history // the maximal histories of the current tree
}

// extendStates adds the states that are reachable by a vote for the tree's newest block.
func (m *signerModel) extendStates(t *tree) {
	oldCount := m.stateCounts[t.blockCount-1]
	m.states = m.states[:oldCount]
	for index := range oldCount {
		m.addVote(t, m.states[index], oldCount)
		if t.bounds.HasRestarts {
			restarted := m.states[index]
			// The fence is left out: it only removes votes and commit bits.
			restarted.rule = protection.State{Record: restarted.rule.Record}
			if m.mutation == LostLock {
				restarted.rule.LockSlot = 0
			}
			m.addVote(t, restarted, oldCount)
		}
	}
	m.stateCounts[t.blockCount] = len(m.states)

	m.histories = m.histories[:0]
	for _, state := range slices.Backward(m.states) {
		if !slices.ContainsFunc(m.histories, func(kept history) bool { return kept.includes(state.history) }) {
			m.histories = append(slices.DeleteFunc(m.histories, state.includes), state.history)
		}
	}
}

// addVote applies the real voting rule to state. A mutation edits the rule's state around the call.
func (m *signerModel) addVote(t *tree, state signerState, oldCount int) {
	b, rule := &t.blocks[t.blockCount], &state.rule
	if m.mutation == RestartPassesTest && !rule.HasLastTarget ||
		m.mutation == DescendantPassesTest && rule.HasLastTarget && b.ancestors.contains(int(rule.LastTarget[0])-1) {
		rule.LastTarget, rule.HasLastTarget = b.view.FindCheckpoint(rule.LastVoteSlot, t.bounds.SlotsPerCheckpoint)
	}
	commit, refusal := rule.RecordVote(&b.view, t.bounds.SlotsPerCheckpoint)
	if refusal != protection.Allowed {
		return
	}
	// Safety must not depend on the rank condition, so the model removes it.
	rule.LastRank = protection.Rank{}
	switch m.mutation {
	case NoLock:
		rule.LockSlot = 0
	case BreakSlotForgotten:
		rule.BreakSlot = 0
	case AlwaysCommit:
		commit = true
	}
	state.votes |= 1 << t.blockCount
	if commit {
		state.commits |= 1 << t.blockCount
	}
	for index := oldCount; index < len(m.states); index++ {
		kept := &m.states[index]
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

// voteOutcome is what the signers can do in one tree.
type voteOutcome struct {
	isFeasible bool // they can produce every certificate that the tree's blocks carry
	hasProof   bool // and also a finality proof of a block after genesis
	violation  string
}

// voteSearch tries every assignment of a history to each honest signer.
type voteSearch struct {
	bounds *Bounds
	tree   *tree
	models []*signerModel // the distinct models
	groups []*signerModel // each honest group's model
	// quorums[s] lists the minimal subsets of honest groups that are a quorum of set s together with its Byzantine groups.
	quorums [][][]int

	assignment []history
	setBlocks  []blockMask // for each set, the blocks whose certificate needs a quorum of it
	outcome    voteOutcome
}

func (v *voteSearch) initialize(bounds *Bounds, t *tree) {
	*v = voteSearch{bounds: bounds, tree: t, assignment: make([]history, bounds.HonestCount), setBlocks: make([]blockMask, len(bounds.Sets))}
	for group := range bounds.HonestCount {
		mutation := bounds.Mutation
		if mutation == LostLock && group > 0 {
			mutation = ""
		}
		if group == 0 || mutation != v.groups[group-1].mutation {
			v.models = append(v.models, &signerModel{mutation: mutation, states: make([]signerState, 1), stateCounts: [MaxBlocks + 1]int{1}})
		}
		v.groups = append(v.groups, v.models[len(v.models)-1])
	}
	for _, set := range bounds.Sets {
		v.quorums = append(v.quorums, listMinimalQuorums(set, bounds))
	}
}

// listMinimalQuorums implements SET-2 for equal stakes.
func listMinimalQuorums(set Set, bounds *Bounds) [][]int {
	quorumSize := (2*len(set) + 2) / 3
	if bounds.Mutation == QuorumOfOneHalf {
		quorumSize = (len(set) + 1) / 2
	}
	honest := slices.DeleteFunc(slices.Clone(set), func(group int) bool { return group >= bounds.HonestCount })
	var quorums [][]int
	for subset := range uint(1) << len(honest) {
		if bits.OnesCount(subset) != max(0, quorumSize-(len(set)-len(honest))) {
			continue
		}
		var quorum []int
		for index, group := range honest {
			if subset&(1<<index) != 0 {
				quorum = append(quorum, group)
			}
		}
		quorums = append(quorums, quorum)
	}
	return quorums
}

// evaluateTree must have been called for the tree without its newest block.
func (v *voteSearch) evaluateTree() voteOutcome {
	for _, model := range v.models {
		model.extendStates(v.tree)
	}
	clear(v.setBlocks)
	for index := 1; index <= v.tree.blockCount; index++ {
		sets := v.tree.blocks[index].sets
		if sets.pending == none || v.bounds.Mutation != QuorumOfPendingOnly {
			v.setBlocks[sets.active] |= 1 << index
		}
		if sets.pending != none && v.bounds.Mutation != QuorumOfActiveOnly {
			v.setBlocks[sets.pending] |= 1 << index
		}
	}
	v.outcome = voteOutcome{}
	v.assignHistories(0)
	return v.outcome
}

func (v *voteSearch) assignHistories(group int) {
	if group == len(v.groups) {
		v.evaluateAssignment()
		return
	}
	for _, v.assignment[group] = range v.groups[group].histories {
		v.assignHistories(group + 1)
	}
}

func (v *voteSearch) evaluateAssignment() {
	const allBlocks = ^blockMask(0)
	certified, proved := allBlocks, allBlocks
	for set, quorums := range v.quorums {
		setQuorum := history{votes: ^v.setBlocks[set], commits: ^v.setBlocks[set]}
		for _, quorum := range quorums {
			common := history{allBlocks, allBlocks}
			for _, group := range quorum {
				common.votes &= v.assignment[group].votes
				common.commits &= v.assignment[group].commits
			}
			setQuorum.votes |= common.votes
			setQuorum.commits |= common.commits
		}
		certified, proved = certified&setQuorum.votes, proved&setQuorum.commits
	}
	t := v.tree
	if newest := &t.blocks[t.blockCount]; newest.requiredCertificates&^certified != 0 || newest.requiredProofs&^proved != 0 {
		return
	}
	v.outcome.isFeasible = true
	if v.bounds.IsConflictRequired {
		certified = proved
	}
	for index := 1; index <= t.blockCount; index++ {
		if !proved.contains(index) || t.blocks[index].justified == 0 && t.contradictions[t.blockCount][index] == 0 {
			continue
		}
		v.outcome.hasProof = v.outcome.hasProof || t.blocks[index].justified != 0
		if others := t.contradictions[t.blockCount][index] & certified; others != 0 && v.outcome.violation == "" {
			v.outcome.violation = fmt.Sprintf("the finality proof for block %d contradicts the certificate for block %d; honest {votes commits} masks: %b",
				index, bits.TrailingZeros16(uint16(others)), v.assignment)
		}
	}
}
