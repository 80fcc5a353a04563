package transition

import (
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// changeSet validates a ChangeSet operation and applies it to the validator sets (GOV-SET-1 to GOV-SET-8).
func (e *execution) changeSet(_ uint64, change *types.ChangeSet) error {
	sets := &e.state.Core.Sets
	if e.isPoolCheck && change.SetNumber == sets.SetNumber+1 && len(sets.Pending) > 0 {
		e.promotePendingSet()
	}
	if change.SetNumber != sets.SetNumber {
		return rule.NewError("GOV-SET-1", rule.CodeWrongSetNumber, "set_number=%d, expected %d", change.SetNumber, sets.SetNumber)
	}
	if len(sets.Pending) > 0 {
		return rule.NewError("GOV-SET-2", rule.CodeSetChangePending, "a change has been pending since position=%d", e.state.Core.PendingPosition)
	}
	newSet, isRemovalValid := state.RemoveEntries(sets.Active, change.Removed)
	if !isRemovalValid || len(change.Removed)+len(change.Added) == 0 {
		return rule.NewError("GOV-SET-3", rule.CodeInvalidSetChange,
			"%d groups removed and %d added, expected at least one, and ascending active groups in removed", len(change.Removed), len(change.Added))
	}
	if err := e.checkNewGroups(change.Added); err != nil {
		return err
	}
	groupKeys, err := e.rules.possessions.getGroupKeys(change)
	if err != nil {
		return err
	}
	for index, group := range change.Added {
		validators := make([]types.GenesisValidator, len(group.Validators))
		for i, validator := range group.Validators {
			validators[i] = types.GenesisValidator{PublicKey: validator.PublicKey, Stake: validator.Stake}
		}
		newSet = append(newSet, e.state.RegisterGroup(group.Member, groupKeys[index], validators))
	}
	if len(newSet) == 0 || !e.isPoolCheck && !e.haveSignersTwoThirds(newSet) {
		return rule.NewError("GOV-SET-7", rule.CodeNewSetNotLive, "the new set has %d groups, expected this block's %d signers to hold two thirds of it",
			len(newSet), len(e.signerIDs))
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
			return rule.NewError("GOV-SET-3", rule.CodeInvalidSetChange,
				"added[%d] has member=%d and %d validators, expected an active member, a validator and at most %d in all",
				index, group.Member, len(group.Validators), types.MaxNewValidators)
		}
		for _, validator := range group.Validators {
			if !state.IsValidStake(validator.Stake) {
				return rule.NewError("GOV-SET-3", rule.CodeInvalidSetChange, "added[%d] has stake=%d, expected 1..2^40", index, validator.Stake)
			}
			newKeys[validator.PublicKey] = true
		}
	}
	totalGroups, totalValidators := len(e.state.Core.Groups)+len(groups), e.state.Validators.Len()+validatorCount
	if totalGroups > types.MaxGroups || totalValidators > types.MaxValidators {
		return rule.NewError("GOV-SET-4", rule.CodeRegistryFull, "%d groups and %d validators, expected at most %d and %d",
			totalGroups, totalValidators, types.MaxGroups, types.MaxValidators)
	}
	for validator := range e.state.Validators.All() {
		delete(newKeys, validator.PublicKey)
	}
	if len(newKeys) != validatorCount {
		return rule.NewError("GOV-SET-5", rule.CodeDuplicateKey, "%d of %d new validator keys are unique, expected all", len(newKeys), validatorCount)
	}
	return nil
}

// maxPossessionResults covers the set changes that gossip can hold, several times over.
const maxPossessionResults = 16

// possessionCache remembers the results of GOV-SET-6, which takes up to a second. Its lock is held
// during a verification, so that gossip, a proposal and an import do not each verify one change.
type possessionCache struct {
	mutex     sync.Mutex
	groupKeys *bounded.Map[types.Root, []types.BLSKey]
}

// getGroupKeys implements GOV-SET-6 and returns the key of each added group.
func (c *possessionCache) getGroupKeys(change *types.ChangeSet) ([]types.BLSKey, error) {
	root := ssz.FieldRoot(change, "Added")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	groupKeys, isCached := c.groupKeys.Get(root)
	if !isCached && len(change.Added) > 0 {
		groupKeys = sumPossessedKeys(change.Added)
		c.groupKeys.Put(root, groupKeys)
	}
	if len(groupKeys) != len(change.Added) {
		return nil, rule.NewError("GOV-SET-6", rule.CodeBadPossessionProof,
			"one of the %d added groups has an invalid key or proof, or keys that sum to infinity", len(change.Added))
	}
	return groupKeys, nil
}

// sumPossessedKeys returns nil if GOV-SET-6 fails.
func sumPossessedKeys(groups []types.NewGroup) (groupKeys []types.BLSKey) {
	var keys []*bls.PublicKey
	var proofs []*bls.Signature
	for _, group := range groups {
		for i := range group.Validators {
			keys, proofs = append(keys, bls.ParsePublicKey(&group.Validators[i].PublicKey)),
				append(proofs, bls.ParseSignature(&group.Validators[i].PossessionProof))
		}
		sum := bls.SumKeys(keys[len(keys)-len(group.Validators):])
		if sum == nil {
			return nil
		}
		groupKeys = append(groupKeys, types.BLSKey(sum.Compress()))
	}
	if !bls.VerifyPossessions(keys, proofs) {
		return nil
	}
	return groupKeys
}
