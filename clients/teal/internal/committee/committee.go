// Package committee implements validator sets (SET-1 to SET-4) and the verification of group
// signatures.
package committee

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Committee is a Sets value with its root and its committee order (SET-1). It is immutable.
type Committee struct {
	Sets    types.Sets
	Root    types.Root
	Entries []types.SetEntry

	// activeStakes and pendingStakes hold each entry's stake in that set, or zero.
	activeStakes, pendingStakes []uint64
	activeTotal, pendingTotal   uint64
	// memberStakes holds each member's stake in the active set.
	memberStakes map[uint64]uint64
	// memberWeights holds the stake of each member's committee entries.
	memberWeights map[uint64]uint64
}

// New derives the committee of sets.
func New(sets types.Sets) *Committee {
	c := &Committee{Sets: sets, Root: ssz.ComputeRoot(&sets), Entries: sets.Active}
	if len(sets.Pending) > 0 {
		c.Entries = slices.Concat(sets.Active, sets.Pending)
		slices.SortStableFunc(c.Entries, func(a, b types.SetEntry) int { return cmp.Compare(a.GroupID, b.GroupID) })
		c.Entries = slices.CompactFunc(c.Entries, func(a, b types.SetEntry) bool { return a.GroupID == b.GroupID })
	}
	c.activeStakes, c.activeTotal = c.collectStakes(sets.Active)
	c.pendingStakes, c.pendingTotal = c.collectStakes(sets.Pending)
	c.memberStakes, c.memberWeights = map[uint64]uint64{}, map[uint64]uint64{}
	for _, entry := range c.Entries {
		c.memberWeights[entry.Member] += entry.Stake
	}
	for _, entry := range sets.Active {
		c.memberStakes[entry.Member] += entry.Stake
	}
	return c
}

// GetActiveStake returns the stake of the active set, which is at most 2^60.
func (c *Committee) GetActiveStake() uint64 { return c.activeTotal }

// GetPendingStake returns the stake of the pending set, or 0 without one.
func (c *Committee) GetPendingStake() uint64 { return c.pendingTotal }

// GetGroupStakes returns a group's stake in each set, or 0 for a set that lacks it.
func (c *Committee) GetGroupStakes(groupID uint64) (activeStake, pendingStake uint64) {
	if index, found := c.FindIndex(groupID); found {
		return c.activeStakes[index], c.pendingStakes[index]
	}
	return 0, 0
}

// GetMemberStake returns a member's stake in the active set.
func (c *Committee) GetMemberStake(member uint64) uint64 { return c.memberStakes[member] }

func (c *Committee) collectStakes(set []types.SetEntry) (stakes []uint64, total uint64) {
	stakes = make([]uint64, len(c.Entries))
	for _, entry := range set {
		index, _ := c.FindIndex(entry.GroupID)
		stakes[index] = entry.Stake
		total += entry.Stake
	}
	return stakes, total
}

// FindEntry returns the index of a group in an ascending set.
func FindEntry(set []types.SetEntry, groupID uint64) (index int, found bool) {
	return slices.BinarySearchFunc(set, groupID, func(entry types.SetEntry, id uint64) int { return cmp.Compare(entry.GroupID, id) })
}

// FindIndex returns the committee index of a group.
func (c *Committee) FindIndex(groupID uint64) (index int, found bool) {
	return FindEntry(c.Entries, groupID)
}

func isTwoThirds(stake, total uint64) bool { return stake >= total-total/3 }

// IsQuorum tests the two-thirds stake threshold for the union of well-formed, disjoint bitlists (SET-2).
func (c *Committee) IsQuorum(bitlists ...ssz.Bitlist) bool {
	var activeStake, pendingStake uint64
	for _, bitlist := range bitlists {
		for index := range bitlist.ListIndices() {
			activeStake += c.activeStakes[index]
			pendingStake += c.pendingStakes[index]
		}
	}
	return isTwoThirds(activeStake, c.activeTotal) && isTwoThirds(pendingStake, c.pendingTotal)
}

// MeasureWeakerSet returns the absent and the total stake of the set in which absent, a subset of Entries, has the
// higher share, or of the active set on a tie (GRID-ABSENT-1).
func (c *Committee) MeasureWeakerSet(absent []types.SetEntry) (absentStake, totalStake uint64) {
	var activeStake, pendingStake uint64
	for _, entry := range absent {
		index, _ := c.FindIndex(entry.GroupID)
		activeStake += c.activeStakes[index]
		pendingStake += c.pendingStakes[index]
	}
	activeHigh, activeLow := bits.Mul64(activeStake, c.pendingTotal)
	pendingHigh, pendingLow := bits.Mul64(pendingStake, c.activeTotal)
	if cmp.Or(cmp.Compare(pendingHigh, activeHigh), cmp.Compare(pendingLow, activeLow)) > 0 {
		return pendingStake, c.pendingTotal
	}
	return activeStake, c.activeTotal
}

// HoldsTwoThirds reports whether the groups with the ascending ids hold two thirds of set (SET-2).
func HoldsTwoThirds(groupIDs []uint64, set []types.SetEntry) bool {
	var stake, total uint64
	for _, entry := range set {
		total += entry.Stake
		if _, found := slices.BinarySearch(groupIDs, entry.GroupID); found {
			stake += entry.Stake
		}
	}
	return isTwoThirds(stake, total)
}

// GetSigners returns the ascending ids of the groups that signed any of the well-formed certificates.
func (c *Committee) GetSigners(certificates ...types.Certificate) (groupIDs []uint64) {
	signers := ssz.NewBitlist(len(c.Entries))
	for index := range certificates {
		signers.SetAll(certificates[index].Commit.Bits)
		signers.SetAll(certificates[index].Plain.Bits)
	}
	for index := range signers.ListIndices() {
		groupIDs = append(groupIDs, c.Entries[index].GroupID)
	}
	return groupIDs
}

// NewEmptyAggregate returns the well-formed aggregate with no bit set.
func (c *Committee) NewEmptyAggregate() types.Aggregate {
	return types.Aggregate{Bits: ssz.NewBitlist(len(c.Entries)), Signature: types.InfinitySignature}
}

// AreBitsWellFormed reports whether commit and plain are disjoint and have groupCount bits each (STF-CERT-4).
func AreBitsWellFormed(commit, plain ssz.Bitlist, groupCount int) bool {
	return commit.Len() == groupCount && plain.Len() == groupCount && !commit.Intersects(plain)
}

// ComputeDelta returns the SetDelta that describes the pending set.
func (c *Committee) ComputeDelta() (delta types.SetDelta) {
	if len(c.Sets.Pending) == 0 {
		return delta
	}
	for index, entry := range c.Entries {
		if c.pendingStakes[index] == 0 {
			delta.Removed = append(delta.Removed, entry.GroupID)
		} else if c.activeStakes[index] == 0 {
			delta.Added = append(delta.Added, entry)
		}
	}
	return delta
}

// RemoveEntries returns a copy of set without the groups in removed. It reports false unless
// removed is ascending and all in set.
func RemoveEntries(set []types.SetEntry, removed []uint64) ([]types.SetEntry, bool) {
	remaining := make([]types.SetEntry, 0, len(set))
	for _, entry := range set {
		if len(removed) > 0 && removed[0] == entry.GroupID {
			removed = removed[1:]
		} else {
			remaining = append(remaining, entry)
		}
	}
	return remaining, len(removed) == 0
}

// ContainsProof reports whether a verified certificate's commit aggregate is a finality proof (SET-6).
func (c *Committee) ContainsProof(certificate *types.Certificate) bool {
	return c.IsQuorum(certificate.Commit.Bits) && certificate.Commit.Signature != types.InfinitySignature
}

// IsRetiredBy reports whether a finalized block with the sets of known forbids these sets to finalize
// anything later (PROOF-8).
func (c *Committee) IsRetiredBy(known *Committee) bool {
	return c.Sets.SetNumber < known.Sets.SetNumber || c.Sets.SetNumber == known.Sets.SetNumber && len(known.Sets.Pending) > 0 && c.Root != known.Root
}

// GetMemberWeight returns the stake of a member's committee entries.
func (c *Committee) GetMemberWeight(member uint64) uint64 { return c.memberWeights[member] }

// ListStakedMembers returns the members that have a committee entry, ascending.
func (c *Committee) ListStakedMembers() []uint64 { return slices.Sorted(maps.Keys(c.memberWeights)) }

// ListMemberStakes returns the stake in the active set of each member, by index, up to the last one that has any.
func (c *Committee) ListMemberStakes() (stakes []uint64) {
	for member, stake := range c.memberStakes {
		stakes = append(stakes, make([]uint64, max(0, int(member)+1-len(stakes)))...)
		stakes[member] = stake
	}
	return stakes
}
