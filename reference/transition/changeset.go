package transition

import (
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

func (t *blockTransition) applyChangeSet(change *types.ChangeSet) error {
	sets := &t.core.Sets
	// GOSSIP-OPERATION-3: a change may wait in the pool for the block that promotes the pending set.
	if t.isPooledOperation && len(sets.Pending) > 0 && change.SetNumber == sets.SetNumber+1 {
		promotePendingSet(t.core)
	}
	if change.SetNumber != sets.SetNumber {
		return rule.Errorf("GOV-SET-1", rule.WrongSetNumber, "set_number=%d, expected %d", change.SetNumber, sets.SetNumber)
	}
	if len(sets.Pending) > 0 {
		return rule.Errorf("GOV-SET-2", rule.SetChangePending, "a set is pending since position=%d", t.core.PendingPosition)
	}
	newSet, newValidators, err := checkChangeSetShape(t.core, change)
	if err != nil {
		return err
	}
	groupCount, validatorCount := len(t.core.Groups)+len(change.Added), len(t.state.Validators)+len(newValidators)
	if groupCount > types.MaxGroups || validatorCount > types.MaxValidators {
		return rule.Errorf("GOV-SET-4", rule.RegistryFull, "group count=%d and validator count=%d, expected at most %d and %d",
			groupCount, validatorCount, types.MaxGroups, types.MaxValidators)
	}

	usedKeys := map[types.BLSKey]bool{}
	for _, validator := range t.state.Validators {
		usedKeys[validator.PublicKey] = true
	}
	for _, validator := range newValidators {
		if usedKeys[validator.PublicKey] {
			return rule.Errorf("GOV-SET-5", rule.DuplicateKey, "public_key=%s is the key of another validator", validator.PublicKey)
		}
		usedKeys[validator.PublicKey] = true
	}

	if index := parallel.FindInvalid(len(newValidators), func(index int) bool {
		return t.isProposal || bls.VerifyPossession(newValidators[index].PublicKey, newValidators[index].PossessionProof)
	}); index >= 0 {
		return rule.Errorf("GOV-SET-6", rule.BadPossessionProof, "public_key=%s is invalid or its proof does not verify", newValidators[index].PublicKey)
	}
	for index, group := range change.Added {
		var keys []types.BLSKey
		var validators []types.GenesisValidator
		for _, validator := range group.Validators {
			keys = append(keys, validator.PublicKey)
			validators = append(validators, types.GenesisValidator{PublicKey: validator.PublicKey, Stake: validator.Stake})
		}
		groupKey, err := bls.SumPublicKeys(keys)
		if err != nil || !bls.IsValidPublicKey(groupKey) {
			return rule.Errorf("GOV-SET-6", rule.BadPossessionProof, "the keys of added[%d] do not sum to a valid key", index)
		}
		// GOV-SET-8. If a later check fails, the whole copy of the state is discarded.
		newSet = append(newSet, consensus.RegisterGroup(t.state, group.Member, groupKey, validators))
	}

	if len(newSet) == 0 || !t.isPooledOperation && !t.signers.HoldTwoThirds(newSet) {
		return rule.Errorf("GOV-SET-7", rule.NewSetNotLive, "the block has %d signers, expected them to hold two thirds of a non-empty new set (%d groups)",
			len(t.signers), len(newSet))
	}
	sets.Pending = newSet
	t.core.PendingPosition = t.core.Position
	return nil
}

// checkChangeSetShape implements GOV-SET-3. It returns the active set without the removed groups, and all new validators.
func checkChangeSetShape(core *types.StateCore, change *types.ChangeSet) (remaining []types.SetEntry, newValidators []types.NewValidator, err error) {
	reject := func(format string, arguments ...any) ([]types.SetEntry, []types.NewValidator, error) {
		return nil, nil, rule.Errorf("GOV-SET-3", rule.InvalidSetChange, format, arguments...)
	}
	if len(change.Removed) == 0 && len(change.Added) == 0 {
		return reject("removed and added are both empty")
	}
	remaining, ok := consensus.RemoveEntries(core.Sets.Active, change.Removed)
	if !ok {
		return reject("removed=%v, expected ascending ids of the active set", change.Removed)
	}
	for index, group := range change.Added {
		if !isActiveMember(core, group.Member) || len(group.Validators) == 0 {
			return reject("added[%d] has member=%d and %d validators, expected an active member and at least 1", index, group.Member, len(group.Validators))
		}
		newValidators = append(newValidators, group.Validators...)
	}
	if len(newValidators) > types.MaxNewValidators {
		return reject("new validator count=%d, expected at most %d", len(newValidators), types.MaxNewValidators)
	}
	for _, validator := range newValidators {
		if !consensus.IsValidStake(validator.Stake) {
			return reject("stake=%d, expected 1 to 2^40", validator.Stake)
		}
	}
	return remaining, newValidators, nil
}
