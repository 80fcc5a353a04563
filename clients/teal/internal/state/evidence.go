package state

import (
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Conflict is an item of evidence of either kind.
type Conflict struct {
	Offender      uint64
	isConflicting bool
	verifier      *committee.Verifier
	claims        [2]committee.Claim // Without their key.
}

// NewBlockConflict returns the conflict that two headers claim.
func NewBlockConflict(verifier *committee.Verifier, evidence *types.BlockEvidence) Conflict {
	first, second := &evidence.First.Header, &evidence.Second.Header
	return Conflict{first.Proposer, first.Proposer == second.Proposer && first.Position == second.Position && *first != *second, verifier, [2]committee.Claim{
		{SigningRoot: verifier.BlockDomain.ComputeSigningRoot(first), Signature: &evidence.First.Signature},
		{SigningRoot: verifier.BlockDomain.ComputeSigningRoot(second), Signature: &evidence.Second.Signature},
	}}
}

// NewVoteConflict returns the conflict that two votes claim.
func NewVoteConflict(verifier *committee.Verifier, evidence *types.VoteEvidence) Conflict {
	first, second := &evidence.First, &evidence.Second
	return Conflict{first.GroupID, first.GroupID == second.GroupID && first.Vote.Data.Position == second.Vote.Data.Position &&
		first.Vote != second.Vote, verifier, [2]committee.Claim{
		{SigningRoot: verifier.VoteDomain.ComputeSigningRoot(&first.Vote), Signature: &first.Signature},
		{SigningRoot: verifier.VoteDomain.ComputeSigningRoot(&second.Vote), Signature: &second.Signature},
	}}
}

// GetClaims returns the two signatures, after CheckOffender.
func (c Conflict) GetClaims(groups []types.Group) []committee.Claim {
	key := c.verifier.ParseKey(&groups[c.Offender].PublicKey)
	c.claims[0].Key, c.claims[1].Key = key, key
	return c.claims[:]
}

// CheckOffender checks that the messages conflict and that their group can be convicted (STF-EVIDENCE-1 to
// STF-EVIDENCE-3).
func (c Conflict) CheckOffender(groups []types.Group) error {
	switch {
	case !c.isConflicting:
		return types.Reject("STF-EVIDENCE-1", types.CodeNotConflicting, "expected two different messages of group=%d for one position", c.Offender)
	case c.Offender >= uint64(len(groups)):
		return types.Reject("STF-EVIDENCE-2", types.CodeUnknownGroup, "group=%d, expected below %d", c.Offender, len(groups))
	case groups[c.Offender].IsConvicted:
		return types.Reject("STF-EVIDENCE-3", types.CodeAlreadyConvicted, "group=%d is already convicted", c.Offender)
	}
	return nil
}

// CheckSignatures verifies that the offender signed both messages (STF-EVIDENCE-4). CheckOffender must have passed.
func (c Conflict) CheckSignatures(groups []types.Group) error {
	if claims := c.GetClaims(groups); !c.verifier.VerifyClaim(claims[0]) || !c.verifier.VerifyClaim(claims[1]) {
		return types.Reject("STF-EVIDENCE-4", types.CodeBadEvidenceSignature, "a signature does not verify under the key of group=%d", c.Offender)
	}
	return nil
}

func (t *transition) applyBlockEvidence(evidence *types.BlockEvidence) error {
	return t.applyConflict(NewBlockConflict(t.verifier, evidence))
}

func (t *transition) applyVoteEvidence(evidence *types.VoteEvidence) error {
	return t.applyConflict(NewVoteConflict(t.verifier, evidence))
}

// applyConflict verifies one item of evidence and convicts its group (step 3). On error the state is unchanged.
func (t *transition) applyConflict(conflict Conflict) error {
	if err := conflict.CheckOffender(t.Core.Groups); err != nil {
		return err
	}
	if !t.options.SkipSignatures {
		if err := conflict.CheckSignatures(t.Core.Groups); err != nil {
			return err
		}
	}
	t.convictGroup(conflict.Offender)
	return nil
}

// convictGroup applies valid evidence against a group (STF-EVIDENCE-5).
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
