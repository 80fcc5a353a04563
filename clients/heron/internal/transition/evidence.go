package transition

import (
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Conflict is evidence of either kind, reduced to what the rules read.
type Conflict [2]signedStatement

type signedStatement struct {
	groupID   uint64
	position  types.Position
	message   types.Root
	signature types.BLSSignature
}

// NewBlockConflict reduces block evidence.
func (r *Rules) NewBlockConflict(evidence *types.BlockEvidence) *Conflict {
	reduce := func(signed *types.SignedBlockHeader) signedStatement {
		return signedStatement{signed.Header.Proposer, signed.Header.Position, r.Domains.Block.ComputeMessage(signed.Header.Root()), signed.Signature}
	}
	return &Conflict{reduce(&evidence.First), reduce(&evidence.Second)}
}

// NewVoteConflict reduces vote evidence.
func (r *Rules) NewVoteConflict(evidence *types.VoteEvidence) *Conflict {
	reduce := func(signed *types.SignedVote) signedStatement {
		return signedStatement{signed.GroupID, signed.Vote.Data.Position, r.Domains.Vote.ComputeMessage(ssz.Root(&signed.Vote)), signed.Signature}
	}
	return &Conflict{reduce(&evidence.First), reduce(&evidence.Second)}
}

// GetOffender returns the accused group.
func (c *Conflict) GetOffender() uint64 { return c[0].groupID }

// Check tests, without signatures, that the messages conflict and that their group can be convicted (STF-EVIDENCE-1 to STF-EVIDENCE-3).
func (c *Conflict) Check(s *state.State) error {
	switch offender := c.GetOffender(); {
	case offender != c[1].groupID || c[0].position != c[1].position || c[0].message == c[1].message:
		return rule.NewError("STF-EVIDENCE-1", rule.CodeNotConflicting,
			"groups=%d,%d and positions=%d,%d, expected different messages of one group and position",
			offender, c[1].groupID, c[0].position, c[1].position)
	case offender >= uint64(len(s.Core.Groups)):
		return rule.NewError("STF-EVIDENCE-2", rule.CodeUnknownGroup, "offender=%d, expected below %d", offender, len(s.Core.Groups))
	case s.Core.Groups[offender].IsConvicted:
		return rule.NewError("STF-EVIDENCE-3", rule.CodeAlreadyConvicted, "offender=%d is already convicted", offender)
	}
	return nil
}

// VerifyConflict verifies both signatures under the offender's registered key (STF-EVIDENCE-4).
func (r *Rules) VerifyConflict(s *state.State, conflict *Conflict) error {
	for i := range conflict {
		if !r.VerifyRegistrySignature(s, conflict[i].groupID, conflict[i].message, &conflict[i].signature) {
			return rule.NewError("STF-EVIDENCE-4", rule.CodeBadEvidenceSignature, "signature %d does not verify for offender=%d", i+1, conflict.GetOffender())
		}
	}
	return nil
}

// processEvidence implements STF-EVIDENCE-1 to STF-EVIDENCE-5. On error, the state is unchanged.
func (e *execution) processEvidence(conflict *Conflict) error {
	if err := conflict.Check(e.state); err != nil {
		return err
	}
	if err := e.rules.VerifyConflict(e.state, conflict); err != nil {
		return err
	}
	group := &(*e.state.EditGroups())[conflict.GetOffender()]
	group.IsConvicted, group.Stake = true, 0
	for offset := range group.ValidatorCount {
		e.state.Validators.EditTail(int(group.FirstValidator + offset)).Stake = 0
	}
	return nil
}
