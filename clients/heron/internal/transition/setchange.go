package transition

import (
	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// changeSet implements GOV-SET-1 to GOV-SET-8.
func (e *execution) changeSet(_ uint64, change *types.ChangeSet) error {
	sets := &e.state.Core.Sets
	if change.SetNumber != sets.SetNumber {
		return rule.NewError("GOV-SET-1", "wrong_set_number", "set_number=%d, expected %d", change.SetNumber, sets.SetNumber)
	}
	if len(sets.Pending) > 0 {
		return rule.NewError("GOV-SET-2", "set_change_pending", "a change has been pending since slot=%d", e.state.Core.PendingSlot)
	}
	newSet, isRemovalValid := state.RemoveEntries(sets.Active, change.Removed)
	if !isRemovalValid || len(change.Removed)+len(change.Added) == 0 {
		return rule.NewError("GOV-SET-3", "invalid_set_change", "%d groups removed and %d added, expected at least one, and ascending active groups in removed", len(change.Removed), len(change.Added))
	}
	if err := e.checkNewGroups(change.Added); err != nil {
		return err
	}
	for _, group := range change.Added {
		groupKey, err := e.rules.sumPossessedKeys(group.Validators)
		if err != nil {
			return err
		}
		validators := make([]types.GenesisValidator, len(group.Validators))
		for i, validator := range group.Validators {
			validators[i] = types.GenesisValidator{PublicKey: validator.PublicKey, Stake: validator.Stake}
		}
		newSet = append(newSet, e.state.RegisterGroup(group.Member, groupKey, validators))
	}
	if len(newSet) == 0 || !e.isSignerCheckSkipped && !e.haveSignersTwoThirds(newSet) {
		return rule.NewError("GOV-SET-7", "new_set_not_live", "the new set has %d groups, expected this block's %d signers to hold two thirds of it", len(newSet), len(e.signerIDs))
	}
	e.setPending(newSet)
	return nil
}

// checkNewGroups implements the rest of GOV-SET-3, and GOV-SET-4 and GOV-SET-5.
func (e *execution) checkNewGroups(groups []types.NewGroup) error {
	validatorCount, newKeys := 0, map[types.BLSKey]bool{}
	for index, group := range groups {
		validatorCount += len(group.Validators)
		if !e.state.IsActiveMember(group.Member) || len(group.Validators) == 0 || validatorCount > types.MaxNewValidators {
			return rule.NewError("GOV-SET-3", "invalid_set_change", "added[%d] has member=%d and %d validators, expected an active member, a validator and at most %d in all",
				index, group.Member, len(group.Validators), types.MaxNewValidators)
		}
		for _, validator := range group.Validators {
			if !state.IsValidStake(validator.Stake) {
				return rule.NewError("GOV-SET-3", "invalid_set_change", "added[%d] has stake=%d, expected 1..2^40", index, validator.Stake)
			}
			newKeys[validator.PublicKey] = true
		}
	}
	totalGroups, totalValidators := len(e.state.Core.Groups)+len(groups), e.state.Validators.Len()+validatorCount
	if totalGroups > types.MaxGroups || totalValidators > types.MaxValidators {
		return rule.NewError("GOV-SET-4", "registry_full", "%d groups and %d validators, expected at most %d and %d", totalGroups, totalValidators, types.MaxGroups, types.MaxValidators)
	}
	for validator := range e.state.Validators.All() {
		delete(newKeys, validator.PublicKey)
	}
	if len(newKeys) != validatorCount {
		return rule.NewError("GOV-SET-5", "duplicate_key", "%d of %d new validator keys are unique, expected all", len(newKeys), validatorCount)
	}
	return nil
}

// sumPossessedKeys implements GOV-SET-6 for one group and returns its key.
func (r *Rules) sumPossessedKeys(validators []types.NewValidator) (types.BLSKey, error) {
	isPossessed := r.BLS.VerifyOnce(bls.NewClaim(claimPossession, ssz.AsBytes(validators)), func() bool {
		for i := range validators {
			if !bls.VerifyPossession(&validators[i].PublicKey, &validators[i].PossessionProof) {
				return false
			}
		}
		return true
	})
	if isPossessed {
		keys := make([]*bls.PublicKey, len(validators))
		for i := range validators {
			keys[i] = bls.ParsePublicKey(&validators[i].PublicKey)
		}
		if sum := bls.SumKeys(keys); sum != nil {
			return types.BLSKey(sum.Compress()), nil
		}
	}
	return types.BLSKey{}, rule.NewError("GOV-SET-6", "bad_possession_proof", "the group whose first key is %#x has an invalid key or proof, or keys that sum to infinity", validators[0].PublicKey)
}
