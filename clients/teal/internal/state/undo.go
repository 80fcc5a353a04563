package state

import (
	"encoding/binary"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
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

// Undo holds what a block overwrote and its body does not record. A transfer names the nonce and
// previous_hash that it replaced, and its result says whether money moved, so only an evicted reference needs an entry.
type Undo struct {
	// Core is the parent's. Its sets, members, groups, revocations and blocked accounts are empty unless HasRegistry.
	Core           types.StateCore
	HasRegistry    bool
	ValidatorCount uint64
	AccountCount   uint64
	Validators     []validatorChange `max:"1048576"`
	Accounts       []accountChange   `max:"4"`

	HasEvictions ssz.Extension
	// Evictions has 4 bytes of index and the previous entry for each changed element of the references.
	Evictions []byte `max:"29360128"`
}

const evictionSize = 4 + types.ReferenceEntrySize

func (u *Undo) appendEviction(index uint64, entry *types.ReferenceEntry) {
	u.HasEvictions = true
	u.Evictions = append(binary.LittleEndian.AppendUint32(u.Evictions, uint32(index)), entry[:]...)
}

func copyRegistry(target, source *types.StateCore) {
	target.Sets, target.Members, target.Groups, target.Revocations = source.Sets, source.Members, source.Groups, source.Revocations
	target.Ledgers = slices.Clone(target.Ledgers)
	for member := range target.Ledgers {
		var lists types.Ledger
		if member < len(source.Ledgers) {
			lists = source.Ledgers[member]
		}
		target.Ledgers[member].DebitBlocked, target.Ledgers[member].CreditBlocked = lists.DebitBlocked, lists.CreditBlocked
	}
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
	s.accounts.resizeRecords(undo.AccountCount)
	for index := transferCount - 1; index >= 0; index-- {
		transfer := body.Transfers.Get(index)
		s.editLedgerFields(transfer.GetSender()).SetSequence(transfer.GetNonce(), transfer.GetPreviousHash())
		if body.Results[index] == types.ResultSettled {
			s.moveBalance(s.getParties(transfer).Recipient, transfer.GetSender(), transfer.GetAmount())
		}
	}
	for eviction := range slices.Chunk(undo.Evictions, evictionSize) {
		s.setReferenceEntry(uint64(binary.LittleEndian.Uint32(eviction)), (*types.ReferenceEntry)(eviction[4:]))
	}
	for _, change := range undo.Validators {
		copy(s.validators.editRecord(change.Index), change.Previous[:])
	}
	s.validators.resizeRecords(undo.ValidatorCount)
	core := undo.Core
	if undo.HasRegistry {
		s.registryCache = registryCache{}
	} else {
		copyRegistry(&core, &s.Core)
	}
	s.Core = core
	s.resizeWindows()
}
