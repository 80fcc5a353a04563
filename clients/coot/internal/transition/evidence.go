package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Offence is block evidence or vote evidence, reduced to what the checks read.
type Offence struct {
	GroupID      uint64
	signingRoots [2]types.Root
	signatures   [2]types.BLSSignature
}

func rejectNotConflicting(firstGroup, firstSlot, secondGroup, secondSlot uint64) error {
	return types.Reject("STF-EVIDENCE-1", types.CodeNotConflicting,
		"messages of group=%d at slot=%d and group=%d at slot=%d, expected two different ones of one group and slot",
		firstGroup, firstSlot, secondGroup, secondSlot)
}

// GetBlockOffence returns the offence of two headers, or an error if they do not conflict (STF-EVIDENCE-1).
func (p *Processor) GetBlockOffence(evidence *types.BlockEvidence) (*Offence, error) {
	first, second := &evidence.First.Header, &evidence.Second.Header
	if first.Proposer != second.Proposer || first.Position != second.Position || *first == *second {
		return nil, rejectNotConflicting(first.Proposer, first.Position.Encoded, second.Proposer, second.Position.Encoded)
	}
	return &Offence{
		first.Proposer, [2]types.Root{p.GetHeaderSigningRoot(first), p.GetHeaderSigningRoot(second)},
		[2]types.BLSSignature{evidence.First.Signature, evidence.Second.Signature},
	}, nil
}

// GetVoteOffence returns the offence of two votes, or an error if they do not conflict (STF-EVIDENCE-1).
func (p *Processor) GetVoteOffence(evidence *types.VoteEvidence) (*Offence, error) {
	first, second := &evidence.First, &evidence.Second
	if first.GroupID != second.GroupID || first.Vote.Data.Round != second.Vote.Data.Round || first.Vote == second.Vote {
		return nil, rejectNotConflicting(first.GroupID, first.Vote.Data.Round, second.GroupID, second.Vote.Data.Round)
	}
	return &Offence{
		first.GroupID, [2]types.Root{p.GetVoteSigningRoot(&first.Vote), p.GetVoteSigningRoot(&second.Vote)},
		[2]types.BLSSignature{first.Signature, second.Signature},
	}, nil
}

// CheckOffender requires a group that exists and is not yet convicted (STF-EVIDENCE-2, STF-EVIDENCE-3).
func (o *Offence) CheckOffender(groups []types.Group) error {
	if o.GroupID >= uint64(len(groups)) {
		return types.Reject("STF-EVIDENCE-2", types.CodeUnknownGroup, "group=%d, expected below %d", o.GroupID, len(groups))
	}
	if groups[o.GroupID].IsConvicted {
		return types.Reject("STF-EVIDENCE-3", types.CodeAlreadyConvicted, "group=%d is convicted", o.GroupID)
	}
	return nil
}

// VerifyOffence verifies both signatures (STF-EVIDENCE-4) for an offender that exists.
func (p *Processor) VerifyOffence(offence *Offence, groups []types.Group) error {
	for index, signingRoot := range offence.signingRoots {
		if !p.VerifyGroupSignature(groups[offence.GroupID].PublicKey, signingRoot, offence.signatures[index]) {
			return types.Reject("STF-EVIDENCE-4", types.CodeBadEvidenceSignature, "signature %d does not verify for group=%d", index, offence.GroupID)
		}
	}
	return nil
}

func (e *execution) applyBlockEvidence(evidence *types.BlockEvidence) error {
	return e.convictOffender(e.processor.GetBlockOffence(evidence))
}

func (e *execution) applyVoteEvidence(evidence *types.VoteEvidence) error {
	return e.convictOffender(e.processor.GetVoteOffence(evidence))
}

// convictOffender takes the result of STF-EVIDENCE-1 and implements the remaining rules.
func (e *execution) convictOffender(offence *Offence, err error) error {
	if err == nil {
		err = offence.CheckOffender(e.Groups)
	}
	if err == nil && !e.isTrusted {
		err = e.processor.VerifyOffence(offence, e.Groups)
	}
	if err != nil {
		return err
	}
	e.Groups = slices.Clone(e.Groups)
	group := &e.Groups[offence.GroupID]
	group.IsConvicted, group.Stake = true, 0
	for offset := range group.ValidatorCount {
		e.Validators.EditElement(group.FirstValidator + offset).Stake = 0
	}
	return nil
}
