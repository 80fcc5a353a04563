package state

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

type accountChange struct {
	Index    uint64
	Previous types.AccountRecord
}

type validatorChange struct {
	Index    uint64
	Previous [types.ValidatorSize]byte
}

// Undo holds what a block overwrote and its body does not record. Transfers need no entries: each
// names the nonce and previous_hash that it replaced, and its result says whether money moved.
type Undo struct {
	// Core is the parent's. Its sets, members, groups and revocations are empty unless HasRegistry.
	Core           types.StateCore
	HasRegistry    bool
	ValidatorCount uint64
	AccountCount   uint64
	Validators     []validatorChange `max:"1048576"`
	Accounts       []accountChange   `max:"4"`
}

func copyRegistry(target, source *types.StateCore) {
	target.Sets, target.Members, target.Groups, target.Revocations = source.Sets, source.Members, source.Groups, source.Revocations
}

// Revert turns the post-state of a block into its parent's post-state.
func (s *State) Revert(undo *Undo, body *types.BlockBody) {
	s.revertPrefix(undo, body, body.Transfers.Len())
}

// revertPrefix reverts a block of which only the first transferCount transfers were applied.
func (s *State) revertPrefix(undo *Undo, body *types.BlockBody, transferCount int) {
	for _, change := range slices.Backward(undo.Accounts) {
		*s.editAccount(change.Index) = change.Previous
	}
	s.accounts.resize(undo.AccountCount)
	for index := transferCount - 1; index >= 0; index-- {
		transfer := body.Transfers.Get(index)
		s.editLedgerFields(transfer.GetSender()).SetSequence(transfer.GetNonce(), transfer.GetPreviousHash())
		if body.Results[index] == types.ResultSettled {
			s.moveBalance(transfer.GetRecipient(), transfer.GetSender(), transfer.GetAmount())
		}
	}
	for _, change := range undo.Validators {
		copy(s.validators.editRecord(change.Index), change.Previous[:])
	}
	s.validators.resize(undo.ValidatorCount)
	core := undo.Core
	if undo.HasRegistry {
		s.committee, s.registryRoots = nil, nil
	} else {
		copyRegistry(&core, &s.Core)
	}
	s.Core = core
}
