package transition

import (
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

// SignedMessage is one half of block evidence or vote evidence.
type SignedMessage struct {
	Offender  uint64
	Position  types.Position
	Object    types.Signable
	Signature types.BLSSignature
}

// Evidence is the form that block evidence and vote evidence have in common.
type Evidence [2]SignedMessage

// DescribeBlockEvidence converts block evidence to the common form.
func DescribeBlockEvidence(evidence types.BlockEvidence) (result Evidence) {
	for index, signed := range []types.SignedBlockHeader{evidence.First, evidence.Second} {
		result[index] = SignedMessage{signed.Header.Proposer, signed.Header.Position, signed.Header, signed.Signature}
	}
	return result
}

// DescribeVoteEvidence converts vote evidence to the common form.
func DescribeVoteEvidence(evidence types.VoteEvidence) (result Evidence) {
	for index, signed := range []types.SignedVote{evidence.First, evidence.Second} {
		result[index] = SignedMessage{signed.GroupID, signed.Vote.Data.Position, signed.Vote, signed.Signature}
	}
	return result
}

// GetOffender returns the group that the evidence accuses.
func (e Evidence) GetOffender() uint64 { return e[0].Offender }

// CheckConflict checks that a correct signer would not sign both messages.
func (e Evidence) CheckConflict() error {
	first, second := e[0], e[1]
	if first.Offender != second.Offender || first.Position != second.Position || first.Object == second.Object {
		return rule.Errorf("STF-EVIDENCE-1", rule.NotConflicting,
			"(group, position)=(%d, %d) and (%d, %d), expected two different messages of one group for one position",
			first.Offender, first.Position, second.Offender, second.Position)
	}
	return nil
}

// CheckOffender checks that the offender exists and is not yet convicted.
func (e Evidence) CheckOffender(groups []types.Group) error {
	if e.GetOffender() >= uint64(len(groups)) {
		return rule.Errorf("STF-EVIDENCE-2", rule.UnknownGroup, "group=%d, expected below %d", e.GetOffender(), len(groups))
	}
	if groups[e.GetOffender()].IsConvicted {
		return rule.Errorf("STF-EVIDENCE-3", rule.AlreadyConvicted, "group=%d is convicted", e.GetOffender())
	}
	return nil
}

// CheckSignatures verifies both messages under the key of an offender that passed CheckOffender.
func (e Evidence) CheckSignatures(groups []types.Group, genesisRoot types.Root) error {
	for index, message := range e {
		if !types.VerifyBLS(groups[message.Offender].PublicKey, message.Object, genesisRoot, message.Signature) {
			return rule.Errorf("STF-EVIDENCE-4", rule.BadEvidenceSignature, "signature %d does not verify under the key of group=%d", index, message.Offender)
		}
	}
	return nil
}

func (t *blockTransition) processEvidence(evidence Evidence) error {
	if err := evidence.CheckConflict(); err != nil {
		return err
	}
	if err := evidence.CheckOffender(t.core.Groups); err != nil {
		return err
	}
	if !t.isProposal {
		if err := evidence.CheckSignatures(t.core.Groups, t.GenesisRoot); err != nil {
			return err
		}
	}

	group := &t.core.Groups[evidence.GetOffender()]
	group.IsConvicted, group.Stake = true, 0
	for index := range group.ValidatorCount {
		t.state.Validators[group.FirstValidator+index].Stake = 0
	}
	return nil
}
