package model

import "fmt"

// voteOutcome is what the signers can do in one tree.
type voteOutcome struct {
	isFeasible    bool // they can produce every certificate that the tree's blocks carry
	hasEpochProof bool // and also an epoch proof of a block after genesis
	hasBlockProof bool
	// hasViewChangeProof is true if the newest block is in a view above 0 and can get a block proof.
	hasViewChangeProof bool
	violation          string
}

// voteSearch tries every assignment of a history to each honest signer.
type voteSearch struct {
	tree   *tree
	claims *claims
	models []*signerModel // the distinct models
	groups []*signerModel // each honest group's model
	// isInterchangeable is true for a group with the same model and sets as the one before it.
	isInterchangeable []bool
	quorum            *quorumRule
	// blockProofQuorum is nil unless a mutation weakens only the quorum of block proofs.
	blockProofQuorum *quorumRule

	assignment []history
	outcome    voteOutcome
}

func newVoteSearch(t *tree, claims *claims) *voteSearch {
	bounds := t.bounds
	v := &voteSearch{tree: t, claims: claims, assignment: make([]history, bounds.HonestCount), quorum: newQuorumRule(bounds, bounds.Mutation)}
	for group := range bounds.HonestCount {
		mutation := bounds.Mutation
		if mutation == LostLock && group > 0 {
			mutation = ""
		}
		isNewModel := group == 0 || mutation != v.groups[group-1].mutation
		if isNewModel {
			v.models = append(v.models, newSignerModel(t, mutation))
		}
		v.groups = append(v.groups, v.models[len(v.models)-1])
		v.isInterchangeable = append(v.isInterchangeable, !isNewModel && bounds.hasSetsOfPreviousGroup(group))
	}
	if mutation, exists := blockProofQuorumMutations[bounds.Mutation]; exists {
		v.blockProofQuorum = newQuorumRule(bounds, mutation)
	}
	return v
}

// evaluateTree must have been called for the tree without its newest block.
func (v *voteSearch) evaluateTree() voteOutcome {
	for _, model := range v.models {
		model.extendStates()
	}
	v.quorum.updateSets(v.tree)
	if v.blockProofQuorum != nil {
		v.blockProofQuorum.updateSets(v.tree)
	}
	v.outcome = voteOutcome{}
	v.assignHistories(0, 0)
	return v.outcome
}

// assignHistories gives interchangeable groups their histories in ascending order only.
func (v *voteSearch) assignHistories(group, previousIndex int) {
	if group == len(v.groups) {
		v.evaluateAssignment()
		return
	}
	if !v.isInterchangeable[group] {
		previousIndex = 0
	}
	histories := v.groups[group].histories
	for index := previousIndex; index < len(histories); index++ {
		v.assignment[group] = histories[index]
		v.assignHistories(group+1, index)
	}
}

func (v *voteSearch) evaluateAssignment() {
	combined := v.quorum.combineHistories(v.assignment)
	if !v.tree.isSupportedBy(combined) {
		return
	}
	if v.blockProofQuorum != nil {
		combined.finalizeVotes = v.blockProofQuorum.combineHistories(v.assignment).finalizeVotes
	}
	v.outcome.isFeasible = true
	v.outcome.hasBlockProof = v.outcome.hasBlockProof || combined.finalizeVotes != 0
	if newest := v.tree.blockCount; combined.finalizeVotes.contains(newest) && v.tree.blocks[newest].getPosition().GetView() > 0 {
		v.outcome.hasViewChangeProof = true
	}
	for index := range combined.commits.listIndices {
		v.outcome.hasEpochProof = v.outcome.hasEpochProof || v.tree.blocks[index].justified != 0
	}
	if violation := v.claims.findViolation(combined); violation != "" {
		v.outcome.violation = fmt.Sprintf("%s; honest {votes commits finalizeVotes} masks: %b", violation, v.assignment)
	}
}
