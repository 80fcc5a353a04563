package state

import (
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// CheckBlockEvidence implements STF-EVIDENCE-1 to STF-EVIDENCE-4 for two headers.
func CheckBlockEvidence(verifier *committee.Verifier, groups []types.Group, evidence *types.BlockEvidence) error {
	first, second := &evidence.First.Header, &evidence.Second.Header
	isConflicting := first.Proposer == second.Proposer && first.Slot == second.Slot && *first != *second
	return checkEvidence(groups, first.Proposer, isConflicting, func(key *types.BLSKey) bool {
		return verifier.VerifyHeader(key, &evidence.First) && verifier.VerifyHeader(key, &evidence.Second)
	})
}

// CheckVoteEvidence implements STF-EVIDENCE-1 to STF-EVIDENCE-4 for two votes.
func CheckVoteEvidence(verifier *committee.Verifier, groups []types.Group, evidence *types.VoteEvidence) error {
	first, second := &evidence.First, &evidence.Second
	isConflicting := first.GroupID == second.GroupID && first.Vote.Data.Slot == second.Vote.Data.Slot && first.Vote != second.Vote
	return checkEvidence(groups, first.GroupID, isConflicting, func(key *types.BLSKey) bool {
		return verifier.VerifyVote(key, first) && verifier.VerifyVote(key, second)
	})
}

func checkEvidence(groups []types.Group, offender uint64, isConflicting bool, verifyBoth func(*types.BLSKey) bool) error {
	switch {
	case !isConflicting:
		return types.Reject("STF-EVIDENCE-1", "not_conflicting", "expected two different messages of group=%d for one slot", offender)
	case offender >= uint64(len(groups)):
		return types.Reject("STF-EVIDENCE-2", "unknown_group", "group=%d, expected below %d", offender, len(groups))
	case groups[offender].IsConvicted:
		return types.Reject("STF-EVIDENCE-3", "already_convicted", "group=%d is already convicted", offender)
	case !verifyBoth(&groups[offender].PublicKey):
		return types.Reject("STF-EVIDENCE-4", "bad_evidence_signature", "a signature does not verify under the key of group=%d", offender)
	}
	return nil
}

func (t *transition) applyBlockEvidence(evidence *types.BlockEvidence) error {
	if !t.options.SkipSignatures {
		if err := CheckBlockEvidence(t.verifier, t.Core.Groups, evidence); err != nil {
			return err
		}
	}
	t.convictGroup(evidence.First.Header.Proposer)
	return nil
}

func (t *transition) applyVoteEvidence(evidence *types.VoteEvidence) error {
	if !t.options.SkipSignatures {
		if err := CheckVoteEvidence(t.verifier, t.Core.Groups, evidence); err != nil {
			return err
		}
	}
	t.convictGroup(evidence.First.GroupID)
	return nil
}

// convictGroup implements STF-EVIDENCE-5.
func (t *transition) convictGroup(groupID uint64) {
	const stakeOffset = len(types.BLSKey{})
	group := &t.editRegistry().Groups[groupID]
	group.IsConvicted, group.Stake = true, 0
	for index := group.FirstValidator; index < group.FirstValidator+group.ValidatorCount; index++ {
		record := t.validators.editRecord(index)
		t.undo.Validators = append(t.undo.Validators, validatorChange{index, [types.ValidatorSize]byte(record)})
		clear(record[stakeOffset : stakeOffset+8])
	}
}
