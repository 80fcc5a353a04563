package model

import (
	"fmt"
	"slices"
)

// MaxLivenessBlocks leaves room within MaxBlocks for the blocks of a recovery.
const MaxLivenessBlocks = 6

// livenessSearch starts a recovery from every state that the honest signers and nodes can have in
// a tree. Unlike voteSearch it keeps the rank condition and every history, since both can refuse votes.
type livenessSearch struct {
	signerRules
	quorum *quorumRule
	result *Result
	// states[:stateCounts[n]] are one signer's reachable states in the tree of n blocks.
	states      []signerState
	stateCounts [MaxBlocks + 1]int

	// signers and histories are the current assignment, by group.
	signers   []signerState
	histories []history
	// stateIndices has the index in states of each of signers.
	stateIndices []int
	// runningClasses and restartedClasses map each state to the first one that a recovery cannot tell from it.
	runningClasses, restartedClasses []int
	// finishedRuns has the recoveries of the current tree. Many histories leave the signers in the same states.
	finishedRuns map[recoveryKey]bool
	recovery     *recovery
	starts       []recoveryStart
	outcome      voteOutcome
}

const maxLivenessGroups = 5

// recoveryKey is all that a recovery depends on, besides the tree.
type recoveryKey struct {
	classes [maxLivenessGroups]int
	view    nodeView
	start   recoveryStart
}

func newLivenessSearch(t *tree, result *Result) *livenessSearch {
	starts := []recoveryStart{{}, {isRestart: true}, {emptySlots: maxCertificateAge}, {emptySlots: maxCertificateAge, isRestart: true}}
	if t.bounds.Property == BoundedFailover {
		starts = listFailoverStarts(t.bounds.HonestCount)
	}
	return &livenessSearch{
		starts:      starts,
		signerRules: signerRules{tree: t}, quorum: newQuorumRule(t.bounds, ""), result: result,
		states: make([]signerState, 1), stateCounts: [MaxBlocks + 1]int{1},
		signers: make([]signerState, t.bounds.HonestCount), histories: make([]history, t.bounds.HonestCount), recovery: newRecovery(t),
		stateIndices: make([]int, t.bounds.HonestCount), finishedRuns: map[recoveryKey]bool{},
	}
}

// evaluateTree must have been called for the tree without its newest block.
func (l *livenessSearch) evaluateTree() voteOutcome {
	oldCount := l.stateCounts[l.tree.blockCount-1]
	l.states = l.states[:oldCount]
	for index := range oldCount {
		l.forEachSuccessor(l.states[index], func(state signerState) {
			if !slices.Contains(l.states[oldCount:], state) {
				l.states = append(l.states, state)
			}
		})
	}
	l.stateCounts[l.tree.blockCount] = len(l.states)
	l.classifyStates()
	clear(l.finishedRuns)
	l.quorum.updateSets(l.tree)
	l.outcome = voteOutcome{}
	l.assignStates(0, 0)
	return l.outcome
}

func (l *livenessSearch) classifyStates() {
	l.runningClasses, l.restartedClasses = l.runningClasses[:0], l.restartedClasses[:0]
	for _, state := range l.states {
		hasSameMemory := func(other signerState) bool { return other.rule == state.rule && other.open == state.open }
		hasSameRecord := func(other signerState) bool { return other.rule.Record == state.rule.Record }
		l.runningClasses = append(l.runningClasses, slices.IndexFunc(l.states, hasSameMemory))
		l.restartedClasses = append(l.restartedClasses, slices.IndexFunc(l.states, hasSameRecord))
	}
}

func (l *livenessSearch) getRecoveryKey(view nodeView, start recoveryStart) recoveryKey {
	key, classes := recoveryKey{view: view, start: start}, l.runningClasses
	if start.isRestart {
		classes = l.restartedClasses
	}
	for group, index := range l.stateIndices {
		key.classes[group] = classes[index]
	}
	if len(l.tree.bounds.Sets) == 1 { // The groups are interchangeable.
		if start.fault == silentProposer {
			key.start.backup = key.classes[start.backup]
		}
		slices.Sort(key.classes[:len(l.stateIndices)])
	}
	return key
}

func (l *livenessSearch) assignStates(group, previousIndex int) {
	if group == len(l.signers) {
		l.evaluateAssignment()
		return
	}
	if !l.tree.bounds.hasSetsOfPreviousGroup(group) {
		previousIndex = 0
	}
	for index := previousIndex; index < len(l.states) && l.outcome.violation == ""; index++ {
		l.signers[group], l.histories[group], l.stateIndices[group] = l.states[index], l.states[index].history, index
		l.assignStates(group+1, index)
	}
}

func (l *livenessSearch) evaluateAssignment() {
	t, quorums := l.tree, l.quorum.combineHistories(l.histories)
	var voted, locked blockMask
	for _, signer := range l.signers {
		voted, locked = voted|signer.votes, locked|signer.earlyLocks
	}
	if t.bounds.Mutation == LockWithoutCertificate {
		locked &= quorums.votes
	}
	if !t.isSupportedBy(quorums) || locked&^quorums.votes != 0 {
		return
	}
	l.outcome.isFeasible = true
	finalizable := genesisMask | quorums.finalizeVotes
	for index := range quorums.commits.listIndices {
		finalizable |= 1 << t.blocks[index].justified
	}
	for finalized := range finalizable.listIndices {
		l.recoverFromEachView(t.listDescendants(finalized), voted, locked, quorums)
	}
}

// recoverFromEachView tries each head and highest certificate on which the honest nodes can
// converge, given that finality has removed all but the blocks in retained. They stored every block
// that they offered and every certificate that they reported, and may know any better one.
func (l *livenessSearch) recoverFromEachView(retained, voted, locked blockMask, quorums history) {
	t := l.tree
	lock := t.blocks[(locked & retained).findLastIndex()].getPosition()
	for certified := range (quorums.votes&retained | genesisMask).listIndices {
		if t.blocks[certified].getPosition().IsBefore(lock) {
			continue
		}
		for head := range retained.listIndices {
			if t.isOutranked(head, voted&retained|1<<certified) {
				continue
			}
			view := nodeView{head: head, certified: certified}
			if t.bounds.Mutation == CertificateDeletedAtFinality && t.listDescendants(certified) == retained {
				view.certified = 0
			}
			l.recoverAtEachStart(view)
			if quorums.commits.contains(view.certified) && len(t.bounds.Sets) > 1 {
				view.hasEpochProof = true
				l.recoverAtEachStart(view)
			}
		}
	}
}

func (l *livenessSearch) recoverAtEachStart(view nodeView) {
	for _, start := range l.starts {
		key := l.getRecoveryKey(view, start)
		if l.finishedRuns[key] {
			continue
		}
		l.finishedRuns[key] = true
		slotCount, hasRecovered := l.recovery.runSlots(l.signers, view, start)
		l.result.RecoveryCount++
		l.result.MaxRecoverySlots = max(l.result.MaxRecoverySlots, slotCount)
		if !hasRecovered || l.tree.bounds.Property == BoundedFailover && slotCount > l.recovery.getFailoverSlotLimit(l.signers, view, start) {
			l.outcome.violation = fmt.Sprintf("no new finality in time from view=%+v and start=%+v: slot_count=%d; honest {votes commits finalizeVotes} masks: %b",
				view, start, slotCount, l.histories)
		}
	}
}
