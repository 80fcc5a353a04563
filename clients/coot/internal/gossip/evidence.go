package gossip

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// heldEvidence has exactly one of its two kinds.
type heldEvidence struct {
	groupID uint64
	block   *types.BlockEvidence
	vote    *types.VoteEvidence
}

func (v *Validator) validateBlockEvidence(evidence *types.BlockEvidence) Result {
	offence, err := v.chain.Processor.GetBlockOffence(evidence)
	if err != nil {
		return reject(err)
	}
	return v.holdEvidence(offence, heldEvidence{groupID: offence.GroupID, block: evidence})
}

func (v *Validator) validateVoteEvidence(evidence *types.VoteEvidence) Result {
	offence, err := v.chain.Processor.GetVoteOffence(evidence)
	if err != nil {
		return reject(err)
	}
	return v.holdEvidence(offence, heldEvidence{groupID: offence.GroupID, vote: evidence})
}

// checkNewOffender implements GOSSIP-EVIDENCE-3.
func (v *Validator) checkNewOffender(groupID uint64) error {
	if slices.ContainsFunc(v.evidence, func(held heldEvidence) bool { return held.groupID == groupID }) {
		return types.Reject("GOSSIP-EVIDENCE-3", "duplicate", "evidence against group=%d is held", groupID)
	}
	return nil
}

func (v *Validator) holdEvidence(offence *transition.Offence, evidence heldEvidence) Result {
	groups := v.chain.GetView().HeadState.Groups
	if err := offence.CheckOffender(groups); err != nil {
		return ignore(err)
	}
	unlock := v.lock()
	err := v.checkNewOffender(offence.GroupID)
	unlock()
	if err == nil {
		err = v.chain.Processor.VerifyOffence(offence, groups)
	}
	defer v.lock()()
	if err == nil {
		err = v.checkNewOffender(offence.GroupID)
	}
	if err != nil {
		return ignore(err)
	}
	v.evidence = append(v.evidence, evidence)
	return Result{Verdict: Accept}
}

func (v *Validator) expireEvidence(view *chain.View) {
	groups := view.FinalizedState.Groups
	v.evidence = slices.DeleteFunc(v.evidence, func(held heldEvidence) bool {
		return held.groupID < uint64(len(groups)) && groups[held.groupID].IsConvicted
	})
}

// GetBlockCandidates returns a body with all held evidence and operations (FC-BUILD-3).
func (v *Validator) GetBlockCandidates() *types.BlockBody {
	defer v.lock()()
	var body types.BlockBody
	for _, held := range v.evidence {
		if held.block != nil {
			body.BlockEvidence = append(body.BlockEvidence, *held.block)
		} else {
			body.VoteEvidence = append(body.VoteEvidence, *held.vote)
		}
	}
	for _, held := range v.operations.held {
		body.Operations = append(body.Operations, *held.SignedOperation)
	}
	return &body
}
