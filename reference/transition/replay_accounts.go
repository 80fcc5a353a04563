package transition

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// AccountChange is an account before and after a block. Previous is zero if the block has opened it.
type AccountChange struct {
	Index             uint64
	Previous, Current types.Account
}

// editAccount returns an account that exists. Every write to one goes through it, so that Replay learns of the change.
func (t *blockTransition) editAccount(index uint64) *types.Account {
	account := &t.state.Accounts[index]
	if _, isRecorded := t.previousAccounts[index]; t.isReplay && !isRecorded {
		t.previousAccounts[index] = *account
	}
	return account
}

// listAccountChanges returns them by ascending index, for a parent with previousCount accounts.
func (t *blockTransition) listAccountChanges(previousCount int) []AccountChange {
	for index := previousCount; index < len(t.state.Accounts); index++ {
		t.previousAccounts[uint64(index)] = types.Account{}
	}
	changes := make([]AccountChange, 0, len(t.previousAccounts))
	for _, index := range slices.Sorted(maps.Keys(t.previousAccounts)) {
		changes = append(changes, AccountChange{index, t.previousAccounts[index], t.state.Accounts[index]})
	}
	return changes
}

// applyAccountChanges writes the changes of one block to accounts, and returns the list with the opened ones.
func applyAccountChanges(accounts []types.Account, changes []AccountChange) []types.Account {
	for _, change := range changes {
		if change.Index < uint64(len(accounts)) {
			accounts[change.Index] = change.Current
		} else {
			accounts = append(accounts, change.Current)
		}
	}
	return accounts
}

// replaceAccounts returns a shallow copy of state that has accounts.
func replaceAccounts(state *types.State, accounts []types.Account) *types.State {
	result := *state
	result.Accounts = accounts
	return &result
}
