package transition

import (
	"puddlewick.example/puddlewick/reference/rule"
	"puddlewick.example/puddlewick/reference/types"
)

// SignedMessage is one half of block evidence or vote evidence.
type SignedMessage struct {
	Offender, Slot uint64
	Object         types.Signable
	Signature      types.BLSSignature
}

// Evidence is the form that block evidence and vote evidence have in common.
type Evidence [2]SignedMessage

// DescribeBlockEvidence converts block evidence to the common form.
func DescribeBlockEvidence(evidence types.BlockEvidence) (result Evidence) {
	for index, signed := range []types.SignedBlockHeader{evidence.First, evidence.Second} {
		result[index] = SignedMessage{signed.Header.Proposer, signed.Header.Slot, signed.Header, signed.Signature}
	}
	return result
}

// DescribeVoteEvidence converts vote evidence to the common form.
func DescribeVoteEvidence(evidence types.VoteEvidence) (result Evidence) {
	for index, signed := range []types.SignedVote{evidence.First, evidence.Second} {
		result[index] = SignedMessage{signed.GroupID, signed.Vote.Data.Slot, signed.Vote, signed.Signature}
	}
	return result
}

// CheckEvidence implements STF-EVIDENCE-1 to STF-EVIDENCE-4.
func (c Chain) CheckEvidence(groups []types.Group, evidence Evidence) error {
	if err := checkOffence(groups, evidence); err != nil {
		return err
	}
	for index, message := range evidence {
		if !types.VerifyBLS(groups[message.Offender].PublicKey, message.Object, c.GenesisRoot, message.Signature) {
			return rule.Errorf("STF-EVIDENCE-4", "bad_evidence_signature", "signature %d does not verify under the key of group=%d", index, message.Offender)
		}
	}
	return nil
}

func checkOffence(groups []types.Group, evidence Evidence) error {
	first, second := evidence[0], evidence[1]
	if first.Offender != second.Offender || first.Slot != second.Slot || first.Object == second.Object {
		return rule.Errorf("STF-EVIDENCE-1", "not_conflicting", "(group, slot)=(%d, %d) and (%d, %d), expected two different messages of one group for one slot", first.Offender, first.Slot, second.Offender, second.Slot)
	}
	if first.Offender >= uint64(len(groups)) {
		return rule.Errorf("STF-EVIDENCE-2", "unknown_group", "group=%d, expected below %d", first.Offender, len(groups))
	}
	if groups[first.Offender].IsConvicted {
		return rule.Errorf("STF-EVIDENCE-3", "already_convicted", "group=%d is convicted", first.Offender)
	}
	return nil
}

func (t *blockTransition) processEvidence(evidence Evidence) error {
	check := t.CheckEvidence
	if t.isProposal {
		check = checkOffence
	}
	if err := check(t.core.Groups, evidence); err != nil {
		return err
	}

	// STF-EVIDENCE-5
	group := &t.core.Groups[evidence[0].Offender]
	group.IsConvicted, group.Stake = true, 0
	for index := range group.ValidatorCount {
		t.state.Validators[group.FirstValidator+index].Stake = 0
	}
	return nil
}
