package governance

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// NewChangeSet drafts a change that removes the ascending groups in removed and adds the
// contributions' key groups that core has not registered. It refuses a change that no block could
// include, because the members would otherwise sign it to no effect.
func NewChangeSet(core *types.StateCore, removed []uint64, contributions []*genesis.Contribution) (types.ChangeSet, error) {
	change := types.ChangeSet{SetNumber: core.Sets.SetNumber, Removed: removed}
	if len(core.Sets.Pending) > 0 {
		return change, fmt.Errorf("GOV-SET-2: a set change is pending since slot=%d, expected none; try again when it is finalized", core.PendingPosition.GetSlot())
	}
	remaining, isValid := consensus.RemoveEntries(core.Sets.Active, removed)
	if !isValid {
		return change, fmt.Errorf("GOV-SET-3: removed=%v, expected ids of active groups", removed)
	}
	if len(remaining) == 0 {
		return change, errors.New("GOV-SET-7: the change removes every active group, expected some to remain")
	}
	var addedStake, remainingStake uint64
	for _, contribution := range contributions {
		groups, stake, err := listUnregisteredGroups(core, contribution)
		if err != nil {
			return change, fmt.Errorf("member %q: %w", contribution.Name, err)
		}
		change.Added = append(change.Added, groups...)
		addedStake += stake
	}
	validatorCount := 0
	for _, group := range change.Added {
		validatorCount += len(group.Validators)
	}
	if validatorCount > types.MaxNewValidators {
		return change, fmt.Errorf("GOV-SET-3: new validator count=%d, expected at most %d in one change", validatorCount, types.MaxNewValidators)
	}
	for _, entry := range remaining {
		remainingStake += entry.Stake
	}
	if 2*addedStake > remainingStake {
		return change, fmt.Errorf("GOV-SET-7: added stake=%d, expected at most half of the remaining stake of %d, which must hold two thirds of the new set",
			addedStake, remainingStake)
	}
	return change, nil
}

func listUnregisteredGroups(core *types.StateCore, contribution *genesis.Contribution) (groups []types.NewGroup, totalStake uint64, err error) {
	member, isMember := FindMember(core, contribution.PublicKey)
	if namesake, hasNamesake := findMemberByName(core, contribution.Name); !isMember && hasNamesake {
		return nil, 0, fmt.Errorf(
			"the contribution is signed by public_key=%s, expected member %d's current key %s; that member signs it again with `member configure` and --node",
			contribution.PublicKey, namesake, core.Members[namesake].PublicKey)
	}
	if !isMember {
		return nil, 0, fmt.Errorf("no active member has the key %s at slot %d; admit it first, and wait until that is finalized",
			contribution.PublicKey, core.Position.GetSlot())
	}
	for _, node := range contribution.Nodes {
		if len(node.Validators) == 0 {
			continue
		}
		publicKey, stake, err := genesis.SumValidators(node.Validators)
		if err != nil {
			return nil, 0, err
		}
		if _, isRegistered := FindGroup(core, publicKey); !isRegistered {
			groups = append(groups, types.NewGroup{Member: member, Validators: node.Validators})
			totalStake += stake
		}
	}
	if len(groups) == 0 {
		return nil, 0, errors.New("the contribution has no unregistered key group; `member add-node` generates one")
	}
	return groups, totalStake, nil
}
