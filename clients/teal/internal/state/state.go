// Package state holds the mutable chain state and implements genesis and the state transition.
// A block is applied in place and reverted with its undo log. The package performs no I/O.
package state

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// State is the post-state of one block. It is not safe for concurrent use.
type State struct {
	// Core is read-only for other packages. A copy of it stays valid when the state changes.
	Core types.StateCore

	validators, accounts, references *table
	// windowIndices has, by member, the index of that window of references, or nil until a lookup needs it.
	windowIndices []*windowIndex
	ledgerRoots   ledgerRootCache
	hashed        hashedBlock
	registryCache
}

// registryCache has what is derived on demand from the fields that editRegistry guards. Nil means stale.
type registryCache struct {
	committee       *committee.Committee
	registryRoots   map[string]types.Root
	blockedAccounts map[blockedAccount]bool
}

// getTables returns the large lists, indexed by types.StateList.
func (s *State) getTables() [types.StateListCount]*table {
	return [...]*table{s.validators, s.accounts, s.references}
}

// deriveState returns a state with the core of s, and with the tables that derive makes of those of s.
func (s *State) deriveState(derive func(*table) *table) *State {
	return &State{Core: s.Core, validators: derive(s.validators), accounts: derive(s.accounts), references: derive(s.references),
		registryCache: s.registryCache}
}

// New returns a state that takes ownership of the lists in encoded.
func New(encoded *types.State) *State {
	return &State{
		Core: encoded.Core, validators: newTable(types.ListValidators, encoded.Validators),
		accounts: newTable(types.ListAccounts, encoded.Accounts), references: newTable(types.ListReferences, encoded.References),
	}
}

// NewFromChunks returns the state of a manifest and takes ownership of its concatenated chunks.
func NewFromChunks(manifest *types.StateManifest, data []byte) *State {
	var lists [types.StateListCount][]byte
	for index, list := range manifest.GetLists() {
		lists[index], data = slices.Clip(data[:list.GetDataSize()]), data[list.GetDataSize():]
	}
	return New(&types.State{Core: manifest.Core, Validators: lists[types.ListValidators], Accounts: lists[types.ListAccounts],
		References: lists[types.ListReferences]})
}

// Clone returns an independent copy.
func (s *State) Clone() *State {
	copied := New(new(types.State))
	copied.Assign(s)
	return copied
}

// Assign gives s the contents of source. The next root hashes only the records that differed.
func (s *State) Assign(source *State) {
	s.Core, s.registryCache, s.windowIndices = source.Core, source.registryCache, nil
	for list, records := range s.getTables() {
		records.assignRecords(source.getTables()[list])
	}
}

// GetView returns the state as an SSZ container, which is valid until the state changes. For an
// overlay it copies all records.
func (s *State) GetView() *types.State {
	return &types.State{
		Core: s.Core, Validators: s.validators.readAll(), Accounts: s.accounts.readAll(), HasLedgers: s.Core.HasLedgers, References: s.references.readAll(),
	}
}

// ReadChunk returns an existing chunk of CHECKPOINT-CHUNK-1, in place or in *buffer, which it may grow.
func (s *State) ReadChunk(index int, buffer *[]byte) []byte {
	list, start, end := s.locateChunk(index)
	return s.getTables()[list].readRecords(start, end, buffer)
}

// locateChunk returns the list of an existing chunk, and the range of its records.
func (s *State) locateChunk(index int) (list int, start, end uint64) {
	tables := s.getTables()
	for ; index >= tables[list].countChunks(); list++ {
		index -= tables[list].countChunks()
	}
	start = uint64(index) * types.ChunkElements
	return list, start, min(start+types.ChunkElements, tables[list].count)
}

// GetAccountCount returns the number of accounts.
func (s *State) GetAccountCount() uint64 { return s.accounts.count }

// GetAccount returns a read-only account, valid until the state changes, or nil if it is unknown.
func (s *State) GetAccount(index uint64) *types.AccountRecord { return s.readAccount(index, nil) }

// readAccount is GetAccount with a buffer, which saves an overlay an allocation.
func (s *State) readAccount(index uint64, buffer []byte) *types.AccountRecord {
	if index >= s.accounts.count {
		return nil
	}
	return (*types.AccountRecord)(s.accounts.getRecord(index, buffer))
}

func (s *State) editAccount(index uint64) *types.AccountRecord {
	return (*types.AccountRecord)(s.accounts.editRecord(index))
}

func (s *State) editLedgerFields(index uint64) *types.LedgerFields {
	return (*types.LedgerFields)(s.accounts.editLedgerFields(index))
}

// GetNonce returns an account's nonce, or 0 if the account is unknown.
func (s *State) GetNonce(index uint64) uint64 {
	if account := s.readAccount(index, make([]byte, types.AccountSize)); account != nil {
		return account.GetNonce()
	}
	return 0
}

// GetCommittee returns the committee of the state's sets.
func (s *State) GetCommittee() *committee.Committee {
	if s.committee == nil {
		s.committee = committee.New(s.Core.Sets)
	}
	return s.committee
}

// GetSchedule returns the proposer schedule for the state's children.
func (s *State) GetSchedule(config *types.Config) *committee.Schedule {
	return committee.NewSchedule(config, s.GetCommittee(), &s.Core)
}

// ComputeRoot returns root(state), at a cost that follows the changes since the previous call.
func (s *State) ComputeRoot() types.Root { return s.ComputeRootWithCore(&s.Core) }

// RootFunc computes a state root. It is (*State).ComputeRoot except under fault injection.
type RootFunc func(*State) types.Root

// ComputeRootWithCore returns the root for a core that differs from s.Core only in scalar fields.
func (s *State) ComputeRootWithCore(core *types.StateCore) types.Root {
	if s.registryRoots == nil {
		roots := ssz.ComputeFieldRoots(&registry{s.Core.Members, s.Core.Groups, s.Core.Revocations}, nil)
		s.registryRoots = map[string]types.Root{"Sets": s.GetCommittee().Root, "Members": roots[0], "Groups": roots[1], "Revocations": roots[2]}
	}
	knownRoots := maps.Clone(s.registryRoots)
	knownRoots["Ledgers"] = s.ledgerRoots.computeListRoot(core.Ledgers)
	fieldRoots := []types.Root{ssz.CombineFieldRoots(ssz.ComputeFieldRoots(core, knownRoots)), s.validators.computeRoot(), s.accounts.computeRoot()}
	if core.HasLedgers {
		fieldRoots = append(fieldRoots, s.references.computeRoot())
	}
	return ssz.CombineFieldRoots(fieldRoots)
}

// registry lists the fields of the core that, like sets, most blocks leave unchanged.
type registry struct {
	Members     []types.Member     `max:"256"`
	Groups      []types.Group      `max:"32768"`
	Revocations []types.Revocation `max:"65536"`
}

// ComputeChunkRoots returns the roots of the state's chunks (CHECKPOINT-CHUNK-1).
func (s *State) ComputeChunkRoots() types.ChunkRoots {
	return types.ChunkRoots{
		ValidatorCount: s.validators.count, AccountCount: s.accounts.count,
		Validators: s.validators.computeChunkRoots(), Accounts: s.accounts.computeChunkRoots(),
		HasLedgers: s.Core.HasLedgers, References: s.references.computeChunkRoots(),
	}
}

// fillSummary sets the header fields of STF-POST-1.
func (s *State) fillSummary(header *types.BlockHeader) {
	header.Height, header.JustifiedPosition = s.Core.Height, s.Core.Justified.Position
	header.SetsRoot, header.RecentRootsRoot = s.GetCommittee().Root, ssz.ComputeRoot(&s.Core.RecentRoots)
}

// appendGroup registers a group and its validators. The caller owns Groups and Participation.
func (s *State) appendGroup(member uint64, key types.BLSKey, validators []types.GenesisValidator) types.SetEntry {
	groupID, first := uint64(len(s.Core.Groups)), s.validators.count
	group := types.Group{Member: member, PublicKey: key, FirstValidator: first, ValidatorCount: uint64(len(validators))}
	s.validators.resizeRecords(first + group.ValidatorCount)
	for index, validator := range validators {
		group.Stake += validator.Stake
		record := types.Validator{PublicKey: validator.PublicKey, Stake: validator.Stake, GroupID: groupID, Member: member}
		copy(s.validators.editRecord(first+uint64(index)), ssz.Encode(&record))
	}
	s.Core.Groups, s.Core.Participation = append(s.Core.Groups, group), append(s.Core.Participation, 0)
	if s.Core.IsExtended {
		s.Core.Missed = append(slices.Clip(s.Core.Missed), 0)
	}
	return types.SetEntry{GroupID: groupID, Member: member, PublicKey: key, Stake: group.Stake}
}

// MeasureRecords returns the bytes of the large lists.
func (s *State) MeasureRecords() (size int) {
	for _, records := range s.getTables() {
		size += int(records.count) * records.RecordSize
	}
	return size
}

// Measure returns the approximate bytes of the records, trees and indices that s itself stores.
func (s *State) Measure() int {
	size := windowIndexBytes * countMatches(s.windowIndices, func(index *windowIndex) bool { return index != nil })
	for _, records := range s.getTables() {
		size += records.measureBytes()
	}
	return size
}
