package transition

import (
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// changeSet checks a change of the validator set and makes the result the pending set (GOV-SET-1 to GOV-SET-8).
func (e *execution) changeSet(_ uint64, change *types.ChangeSet) error {
	if change.SetNumber != e.Sets.SetNumber {
		return types.Reject("GOV-SET-1", types.CodeWrongSetNumber, "set_number=%d, expected %d", change.SetNumber, e.Sets.SetNumber)
	}
	if len(e.Sets.Pending) > 0 {
		return types.Reject("GOV-SET-2", types.CodeSetChangePending, "the change of slot=%d is pending", e.PendingPosition)
	}
	newSet, isValid := state.RemoveEntries(e.Sets.Active, change.Removed)
	if !isValid || len(change.Removed)+len(change.Added) == 0 {
		return types.Reject("GOV-SET-3", types.CodeInvalidSetChange,
			"%d removed and %d added groups, expected at least one, and removed ascending and in the active set",
			len(change.Removed), len(change.Added))
	}
	validators, err := e.checkAddedGroups(change.Added)
	if err != nil {
		return err
	}
	groupKeys, err := e.sumGroupKeys(change.Added, validators)
	if err != nil {
		return err
	}
	registrations := make([][]types.GenesisValidator, len(change.Added))
	for index, group := range change.Added {
		entry := types.SetEntry{GroupID: uint64(len(e.Groups) + index), Member: group.Member, PublicKey: groupKeys[index]}
		for _, validator := range group.Validators {
			entry.Stake += validator.Stake
			registrations[index] = append(registrations[index], types.GenesisValidator{PublicKey: validator.PublicKey, Stake: validator.Stake})
		}
		newSet = append(newSet, entry)
	}
	if len(newSet) == 0 || !e.isAnySetLive && !e.isLiveSet(newSet) {
		return types.Reject("GOV-SET-7", types.CodeNewSetNotLive, "the block's signers hold less than two thirds of the new set of %d groups", len(newSet))
	}
	e.Groups, e.Participation, e.Missed = slices.Clip(e.Groups), slices.Clip(e.Participation), slices.Clip(e.Missed)
	for index, group := range change.Added {
		e.AppendGroup(group.Member, groupKeys[index], registrations[index])
	}
	e.setPending(newSet)
	return nil
}

// checkAddedGroups implements the rest of GOV-SET-3, GOV-SET-4 and GOV-SET-5, and returns all new validators.
func (e *execution) checkAddedGroups(added []types.NewGroup) (validators []types.NewValidator, err error) {
	for index, group := range added {
		if !e.IsActiveMember(group.Member) || len(group.Validators) == 0 {
			return nil, types.Reject("GOV-SET-3", types.CodeInvalidSetChange,
				"added group %d has member=%d and %d validators, expected an active member and a validator",
				index, group.Member, len(group.Validators))
		}
		validators = append(validators, group.Validators...)
	}
	keys := map[types.BLSKey]bool{}
	for index, validator := range validators {
		if index >= types.MaxNewValidators || validator.Stake == 0 || validator.Stake > types.MaxValidatorStake {
			return nil, types.Reject("GOV-SET-3", types.CodeInvalidSetChange, "new validator %d has stake=%d, expected at most %d validators with stakes in 1..%d",
				index, validator.Stake, types.MaxNewValidators, types.MaxValidatorStake)
		}
		keys[validator.PublicKey] = true
	}
	groupCount, validatorCount := len(e.Groups)+len(added), int(e.Validators.Len())+len(validators)
	if groupCount > types.MaxGroups || validatorCount > types.MaxValidators {
		return nil, types.Reject("GOV-SET-4", types.CodeRegistryFull, "group_count=%d validator_count=%d, expected at most %d and %d",
			groupCount, validatorCount, types.MaxGroups, types.MaxValidators)
	}
	for index := range e.Validators.Len() {
		delete(keys, e.Validators.Get(index).PublicKey)
	}
	if len(keys) != len(validators) {
		return nil, types.Reject("GOV-SET-5", types.CodeDuplicateKey, "%d new validators have %d distinct unregistered keys", len(validators), len(keys))
	}
	return validators, nil
}

// sumGroupKeys adds up the validators' keys (GOV-SET-6) and returns the key of each added group.
func (e *execution) sumGroupKeys(added []types.NewGroup, validators []types.NewValidator) (groupKeys []types.BLSKey, err error) {
	keys := make([]bls.PublicKey, len(validators))
	var invalidCount atomic.Int64
	parallel.Run(len(validators), func(index int) {
		var err error
		keys[index], err = bls.ParsePublicKey(validators[index].PublicKey)
		if err != nil {
			invalidCount.Add(1)
		}
	})
	if invalidCount.Load() > 0 {
		return nil, types.Reject("GOV-SET-6", types.CodeBadPossessionProof, "%d new validators have an invalid key", invalidCount.Load())
	}
	if !e.isTrusted && !e.processor.VerifyPossessions(keys, validators) {
		return nil, types.Reject("GOV-SET-6", types.CodeBadPossessionProof, "one of %d new validators has an invalid proof of possession", len(validators))
	}
	for index, group := range added {
		var sum bls.KeySum
		for range group.Validators {
			sum.Add(&keys[0])
			keys = keys[1:]
		}
		key := sum.GetKey()
		if key.IsInfinity() {
			return nil, types.Reject("GOV-SET-6", types.CodeBadPossessionProof, "the keys of added group %d sum to infinity", index)
		}
		groupKeys = append(groupKeys, key.Bytes())
	}
	return groupKeys, nil
}
