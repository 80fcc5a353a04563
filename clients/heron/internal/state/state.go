// Package state holds the working form of a state: copy-on-write lists with cached roots.
package state

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/pagedlist"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// State is one version of the state. After Commit it is immutable and safe for concurrent
// reads; to change it, Clone it. The slices of Core are shared between versions, so they are
// changed only through the Edit methods and SetSets, or replaced by a modified copy.
type State struct {
	Core types.StateCore
	// Proposer is that of the block whose post-state this is. It is no part of the state, but a segment's child reads it (SET-7).
	Proposer   uint64
	Committee  *Committee
	Validators pagedlist.List[types.Validator, types.ValidatorTail]
	Accounts   pagedlist.List[types.Account, types.AccountTail]
	// A zero root marks a list that this version owns and has changed since Commit.
	membersRoot, groupsRoot, participationRoot, revocationsRoot, ledgersRoot types.Root
	// ledgers has an element for each of Core.Ledgers. referencesRoot is valid while ledgersRoot is.
	ledgers        []ledgerCache
	referencesRoot types.Root
}

// Clone returns an independent version of a committed state.
func (s *State) Clone() *State {
	clone := *s
	return &clone
}

func editList[T any](list *[]T, cachedRoot *types.Root) *[]T {
	if *cachedRoot != (types.Root{}) {
		*list, *cachedRoot = slices.Clone(*list), types.Root{}
	}
	return list
}

// EditMembers returns Core.Members for modification until the next Commit.
func (s *State) EditMembers() *[]types.Member { return editList(&s.Core.Members, &s.membersRoot) }

// EditGroups returns Core.Groups for modification until the next Commit.
func (s *State) EditGroups() *[]types.Group { return editList(&s.Core.Groups, &s.groupsRoot) }

// EditParticipation returns Core.Participation for modification until the next Commit.
func (s *State) EditParticipation() *[]uint64 {
	return editList(&s.Core.Participation, &s.participationRoot)
}

// EditRevocations returns Core.Revocations for modification until the next Commit.
func (s *State) EditRevocations() *[]types.Revocation {
	return editList(&s.Core.Revocations, &s.revocationsRoot)
}

// SetSets replaces Core.Sets and the committee.
func (s *State) SetSets(sets types.Sets) { s.Core.Sets, s.Committee = sets, NewCommittee(sets) }

// Commit hashes what has changed and returns root(state). On a committed state it writes nothing.
func (s *State) Commit() types.Root {
	getCachedRoot := func(cachedRoot *types.Root, fieldName string) types.Root {
		if *cachedRoot == (types.Root{}) {
			*cachedRoot = ssz.FieldRoot(&s.Core, fieldName)
		}
		return *cachedRoot
	}
	s.commitLedgers()
	// A Root is its own hash tree root, so this container has the root of StateCore.
	summary := struct {
		ConfigRoot                                  types.Root
		Position                                    types.Position
		Height                                      uint64
		Justified                                   types.Justified
		RecentRoots, Sets                           types.Root
		PendingPosition                             types.Position
		TotalSupply, GovernanceNonce                uint64
		Members, Groups, Participation, Revocations types.Root
		UpgradeVersion, UpgradeSlot, BlockLimit     uint64
		Missed                                      []uint8  `limit:"32768"`
		AccountAllowances                           []uint64 `limit:"256"`

		SegmentIntervalMs, SlotSegmentCount, SlotTransferCount uint64
		Ledgers                                                types.Root
		Shape                                                  types.Shape `extends:"UpgradeVersion,SegmentIntervalMs"`
	}{
		s.Core.ConfigRoot, s.Core.Position, s.Core.Height, s.Core.Justified, ssz.Root(&s.Core.RecentRoots), s.Committee.Root,
		s.Core.PendingPosition, s.Core.TotalSupply, s.Core.GovernanceNonce,
		getCachedRoot(&s.membersRoot, "Members"), getCachedRoot(&s.groupsRoot, "Groups"),
		getCachedRoot(&s.participationRoot, "Participation"), getCachedRoot(&s.revocationsRoot, "Revocations"),
		s.Core.UpgradeVersion, s.Core.UpgradeSlot, s.Core.BlockLimit, s.Core.Missed, s.Core.AccountAllowances,
		s.Core.SegmentIntervalMs, s.Core.SlotSegmentCount, s.Core.SlotTransferCount, s.ledgersRoot, s.Core.Shape,
	}
	return combineRoots(ssz.Root(&summary), s.Validators.Commit(), s.Accounts.Commit(), s.referencesRoot)
}

// combineRoots takes a zero references root for a state without that list, whose tree has the same padding.
func combineRoots(core, validators, accounts, references ssz.Hash) types.Root {
	return ssz.Merkleize([]ssz.Hash{core, validators, accounts, references}, 0, 2)
}

// HasAccount reports whether an account exists at index.
func (s *State) HasAccount(index uint64) bool { return index < uint64(s.Accounts.Len()) }

// GetAccount returns a copy of the account at index, or nil if there is none. It is small enough
// to be inlined, which keeps the copy on the caller's stack.
func (s *State) GetAccount(index uint64) *types.Account {
	return s.readAccount(index, new(types.Account))
}

func (s *State) readAccount(index uint64, output *types.Account) *types.Account {
	if !s.HasAccount(index) {
		return nil
	}
	*output = s.Accounts.Get(int(index))
	return output
}

// IsActiveMember reports whether member exists and is active.
func (s *State) IsActiveMember(member uint64) bool {
	return member < uint64(len(s.Core.Members)) && s.Core.Members[member].IsActive
}

// GetVoteData implements STF-VOTE-1 for the block whose post-state is s.
func (s *State) GetVoteData(blockRoot types.Root) types.VoteData {
	return types.VoteData{Position: s.Core.Position, BlockRoot: blockRoot, Source: s.Core.Justified, SetsRoot: s.Committee.Root}
}

// Extend gives a state of the base shape the extended one (STF-EXTEND-1).
func (s *State) Extend(config *types.Config) {
	if s.Core.Shape == types.ShapeBase {
		s.Core.Shape, s.Core.BlockLimit, s.Core.Missed = types.ShapeExtended, config.MaxTransfersPerBlock, make([]uint8, len(s.Core.Groups))
		s.Core.AccountAllowances = slices.Repeat([]uint64{types.DefaultAccountAllowance}, len(s.Core.Members))
	}
}
