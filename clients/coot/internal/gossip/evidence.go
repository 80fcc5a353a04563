package gossip

import (
	"cmp"
	"io"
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

func (e pooledEvidence) checkNew(earlier []pooledEvidence) error {
	if slices.ContainsFunc(earlier, func(pooled pooledEvidence) bool { return pooled.groupID == e.groupID }) {
		return types.Reject("GOSSIP-EVIDENCE-3", types.CodeDuplicate, "evidence against group=%d is pooled", e.groupID)
	}
	return nil
}

func (v *Validator) validateBlockEvidence(evidence *types.BlockEvidence) Result {
	offence, err := v.chain.Processor.GetBlockOffence(evidence)
	if err != nil {
		return rejectMessage(err)
	}
	return v.keepEvidence(offence, pooledEvidence{groupID: offence.GroupID, block: evidence})
}

func (v *Validator) validateVoteEvidence(evidence *types.VoteEvidence) Result {
	offence, err := v.chain.Processor.GetVoteOffence(evidence)
	if err != nil {
		return rejectMessage(err)
	}
	return v.keepEvidence(offence, pooledEvidence{groupID: offence.GroupID, vote: evidence})
}

func (v *Validator) keepEvidence(offence *transition.Offence, evidence pooledEvidence) Result {
	groups := v.chain.GetView().HeadState.Groups
	err := cmp.Or(offence.CheckOffender(groups), evidence.checkNew(v.evidence.listItems()))
	if err == nil {
		err = v.chain.Processor.VerifyOffence(offence, groups)
	}
	if err == nil {
		err = v.evidence.appendIf(evidence, evidence.checkNew)
	}
	if err != nil {
		return ignoreMessage(err)
	}
	return Result{Verdict: Accept}
}

// PoolIncludedEvidence keeps the evidence of an imported block, which a reorg may orphan (FC-BUILD-3).
func (v *Validator) PoolIncludedEvidence(body *types.BlockBody) {
	var included []pooledEvidence
	for _, evidence := range body.BlockEvidence {
		included = append(included, pooledEvidence{groupID: evidence.First.Header.Proposer, block: &evidence})
	}
	for _, evidence := range body.VoteEvidence {
		included = append(included, pooledEvidence{groupID: evidence.First.GroupID, vote: &evidence})
	}
	for _, evidence := range included {
		_ = v.evidence.appendIf(evidence, evidence.checkNew) // One item for each group is enough.
	}
}

// RestoreEvidence pools the evidence in the unfinalized blocks of the head's chain. Call it at start-up.
func (v *Validator) RestoreEvidence() error {
	view, tree := v.chain.GetView(), v.chain.Tree
	if slices.EqualFunc(view.HeadState.Groups, view.FinalizedState.Groups,
		func(head, finalized types.Group) bool { return head.IsConvicted == finalized.IsConvicted }) {
		return nil
	}
	for entry := view.Head; entry.Root != view.Finalized.Root; entry = tree.GetEntry(entry.Header.ParentRoot) {
		err := tree.UseEncodedBlock(entry, func(encoded *io.SectionReader) error {
			block, _, err := types.DecodeWithoutTransfers(encoded)
			if err == nil {
				v.PoolIncludedEvidence(&block.Body)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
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
