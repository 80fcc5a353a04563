package state

import (
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/parallel"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// changeSet validates and applies a change of the validator set (GOV-SET-1 to GOV-SET-8).
func (t *transition) changeSet(_ uint64, change *types.ChangeSet) error {
	sets := &t.Core.Sets
	if change.SetNumber != sets.SetNumber {
		return types.Reject("GOV-SET-1", types.CodeWrongSetNumber, "set_number=%d, expected %d", change.SetNumber, sets.SetNumber)
	}
	if len(sets.Pending) > 0 {
		return types.Reject("GOV-SET-2", types.CodeSetChangePending, "a set is pending since slot=%d", t.Core.PendingPosition.GetSlot())
	}
	newSet, isSubset := committee.RemoveEntries(sets.Active, change.Removed)
	if !isSubset || len(change.Removed)+len(change.Added) == 0 {
		return types.Reject("GOV-SET-3", types.CodeInvalidSetChange,
			"removed=%v with added=%d groups, expected a non-empty change and ascending ids of active groups", change.Removed, len(change.Added))
	}
	if err := t.checkAddedGroups(change.Added); err != nil {
		return err
	}
	keptCount := len(newSet)
	for index, group := range change.Added {
		entry := types.SetEntry{GroupID: uint64(len(t.Core.Groups) + index), Member: group.Member}
		var isValid bool
		entry.PublicKey, isValid = t.sumValidatorKeys(group.Validators)
		if !isValid {
			return types.Reject("GOV-SET-6", types.CodeBadPossessionProof, "added[%d] has an invalid key or proof of possession, or its keys sum to infinity", index)
		}
		for _, validator := range group.Validators {
			entry.Stake += validator.Stake
		}
		newSet = append(newSet, entry)
	}
	if len(newSet) == 0 || !t.isTrial && !committee.HoldsTwoThirds(t.signers, newSet) {
		return types.Reject("GOV-SET-7", types.CodeNewSetNotLive, "signers=%d groups, expected two thirds of the stake of a non-empty new set of %d groups",
			len(t.signers), len(newSet))
	}
	t.setPending(newSet)
	for index, group := range change.Added {
		validators := make([]types.GenesisValidator, len(group.Validators))
		for position, validator := range group.Validators {
			validators[position] = types.GenesisValidator{PublicKey: validator.PublicKey, Stake: validator.Stake}
		}
		t.appendGroup(group.Member, newSet[keptCount+index].PublicKey, validators)
	}
	return nil
}

// checkAddedGroups validates the groups that a set change would register (GOV-SET-3 to GOV-SET-5).
func (t *transition) checkAddedGroups(added []types.NewGroup) error {
	newKeys, newCount := map[types.BLSKey]bool{}, 0
	for index, group := range added {
		newCount += len(group.Validators)
		isValid := t.Core.IsActiveMember(group.Member) && len(group.Validators) > 0 && newCount <= types.MaxNewValidators
		for _, validator := range group.Validators {
			isValid = isValid && isValidStake(validator.Stake)
			newKeys[validator.PublicKey] = true
		}
		if !isValid {
			return types.Reject("GOV-SET-3", types.CodeInvalidSetChange,
				"added[%d] has member=%d and validators=%d, expected an active member, 1..%d validators in all and stakes in 1..2^40",
				index, group.Member, len(group.Validators), types.MaxNewValidators)
		}
	}
	groupCount, validatorCount := len(t.Core.Groups)+len(added), t.validators.count+uint64(newCount)
	if groupCount > types.MaxGroups || validatorCount > types.MaxValidators {
		return types.Reject("GOV-SET-4", types.CodeRegistryFull, "groups=%d and validators=%d, expected at most %d and %d",
			groupCount, validatorCount, types.MaxGroups, types.MaxValidators)
	}
	for index := range t.validators.count {
		delete(newKeys, types.BLSKey(t.validators.getRecord(index, nil)))
	}
	if len(newKeys) != newCount {
		return types.Reject("GOV-SET-5", types.CodeDuplicateKey, "distinct unregistered keys=%d, expected %d", len(newKeys), newCount)
	}
	return nil
}

// sumValidatorKeys returns a new group's key and whether the group passes GOV-SET-6.
func (t *transition) sumValidatorKeys(validators []types.NewValidator) (types.BLSKey, bool) {
	getKey := t.verifier.VerifyPossession
	if t.options.SkipSignatures {
		getKey = t.verifier.GetValidatorKey
	}
	keys, isValid := collectValidatorKeys(validators, getKey)
	if !isValid {
		return types.BLSKey{}, false
	}
	sum := bls.SumPublicKeys(keys)
	return types.BLSKey(sum.Compress()), !bls.IsInfinity(sum)
}

// collectValidatorKeys calls getKey for the validators in parallel. It stops and returns false once a result is nil.
func collectValidatorKeys(validators []types.NewValidator, getKey func(*types.NewValidator) *bls.PublicKey) ([]bls.PublicKey, bool) {
	keys := make([]bls.PublicKey, len(validators))
	var hasFailed atomic.Bool
	parallel.ForRanges(len(validators), 1, 1, func(index, _ int) {
		if hasFailed.Load() {
			return
		}
		key := getKey(&validators[index])
		if key == nil {
			hasFailed.Store(true)
			return
		}
		keys[index] = *key
	})
	return keys, !hasFailed.Load()
}

// CachePossessionProofs fills the verifier's cache for a set change. It does nothing unless the nonce is
// unused and two thirds of core's members approved, so that no single member can cause pairings or evictions.
func CachePossessionProofs(verifier *committee.Verifier, core *types.StateCore, signed *types.SignedOperation) {
	operation := &signed.Operation
	if operation.Kind != types.KindChangeSet || operation.Nonce < core.GovernanceNonce || operation.ExpirySlot < core.Position.GetSlot() {
		return
	}
	if !areApproversValid(core, signed.Approvals) || !hasMemberQuorum(core, signed.Approvals) || !verifyApprovalSignatures(verifier, core, signed) {
		return
	}
	change, err := types.Decode[types.ChangeSet](operation.Payload)
	if err != nil {
		return
	}
	var validators []types.NewValidator
	for _, group := range change.Added {
		validators = append(validators, group.Validators...)
	}
	if len(validators) <= types.MaxNewValidators {
		collectValidatorKeys(validators, verifier.VerifyPossession)
	}
}
