package gossip

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// pooledEvidence has exactly one of its two kinds.
type pooledEvidence struct {
	groupID uint64
	block   *types.BlockEvidence
	vote    *types.VoteEvidence
}

type evidencePool = lockedList[pooledEvidence]

func (v *Validator) validateBlockEvidence(evidence *types.BlockEvidence) Result {
	offence, err := v.chain.Processor.GetBlockOffence(evidence)
	if err != nil {
		return reject(err)
	}
	return v.keepEvidence(offence, pooledEvidence{groupID: offence.GroupID, block: evidence})
}

func (v *Validator) validateVoteEvidence(evidence *types.VoteEvidence) Result {
	offence, err := v.chain.Processor.GetVoteOffence(evidence)
	if err != nil {
		return reject(err)
	}
	return v.keepEvidence(offence, pooledEvidence{groupID: offence.GroupID, vote: evidence})
}

func (v *Validator) keepEvidence(offence *transition.Offence, evidence pooledEvidence) Result {
	groups := v.chain.GetView().HeadState.Groups
	checkNew := func(earlier []pooledEvidence) error {
		if slices.ContainsFunc(earlier, func(pooled pooledEvidence) bool { return pooled.groupID == offence.GroupID }) {
			return types.Reject("GOSSIP-EVIDENCE-3", types.CodeDuplicate, "evidence against group=%d is pooled", offence.GroupID)
		}
		return nil
	}
	err := cmp.Or(offence.CheckOffender(groups), checkNew(v.evidence.listItems()))
	if err == nil {
		err = v.chain.Processor.VerifyOffence(offence, groups)
	}
	if err == nil {
		err = v.evidence.appendIf(evidence, checkNew)
	}
	if err != nil {
		return ignore(err)
	}
	return Result{Verdict: Accept}
}

// GetBlockCandidates returns a body with all pooled evidence and operations (FC-BUILD-3).
func (v *Validator) GetBlockCandidates(slot uint64) (body types.BlockBody) {
	for _, pooled := range v.evidence.listItems() {
		if pooled.block != nil {
			body.BlockEvidence = append(body.BlockEvidence, *pooled.block)
		} else {
			body.VoteEvidence = append(body.VoteEvidence, *pooled.vote)
		}
	}
	body.Operations = v.operations.listInBlockOrder(slot, uint64(len(v.chain.GetView().HeadState.Members)))
	return body
}
