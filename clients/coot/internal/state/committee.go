package state

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Committee is a Sets value with its root and the union of its sets (SET-1). It is immutable.
type Committee struct {
	types.Sets
	Root    types.Root
	Entries []types.SetEntry
	// isActive and isPending have one bit for each entry.
	isActive, isPending types.Bits
	// activeStakeSums[i] is the stake of Active[:i+1].
	activeStakeSums []uint64
	// memberEntries has the indices of each member's entries, and memberStakes its stake in Active.
	memberEntries map[uint64][]int
	memberStakes  map[uint64]uint64
}

// NewCommittee derives the committee of sets, which it retains.
func NewCommittee(sets types.Sets) *Committee {
	committee := &Committee{Sets: sets, Root: types.ComputeRoot(&sets), Entries: sets.Active}
	if len(sets.Pending) > 0 {
		entries := slices.Concat(sets.Active, sets.Pending)
		slices.SortStableFunc(entries, func(left, right types.SetEntry) int { return cmp.Compare(left.GroupID, right.GroupID) })
		committee.Entries = slices.CompactFunc(entries, func(left, right types.SetEntry) bool { return left.GroupID == right.GroupID })
	}
	committee.isActive, committee.isPending = committee.markEntries(sets.Active), committee.markEntries(sets.Pending)
	committee.memberEntries, committee.memberStakes = map[uint64][]int{}, map[uint64]uint64{}
	for index, entry := range committee.Entries {
		committee.memberEntries[entry.Member] = append(committee.memberEntries[entry.Member], index)
	}

	var sum uint64

	for _, entry := range sets.Active {
		sum += entry.Stake
		committee.memberStakes[entry.Member] += entry.Stake
		committee.activeStakeSums = append(committee.activeStakeSums, sum)
	}
	return committee
}

func (c *Committee) markEntries(set []types.SetEntry) types.Bits {
	marked := types.NewBits(len(c.Entries))
	for _, entry := range set {
		index, _ := FindEntry(c.Entries, entry.GroupID)
		marked.Set(index)
	}
	return marked
}

// FindEntry returns the index of a group in an ascending set.
func FindEntry(set []types.SetEntry, groupID uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(set, groupID, func(entry types.SetEntry, id uint64) int { return cmp.Compare(entry.GroupID, id) })
}

// HoldsTwoThirds reports whether the entries that isSigner selects hold two thirds of set (SET-2).
func HoldsTwoThirds(set []types.SetEntry, isSigner func(index int) bool) bool {
	var signed, total uint64
	for index := range set {
		total += set[index].Stake
		if isSigner(index) {
			signed += set[index].Stake
		}
	}
	return isTwoThirds(signed, total)
}

// isTwoThirds is 3*part >= 2*total without overflow.
func isTwoThirds(part, total uint64) bool { return total-part <= part/2 }

// IsQuorum reports whether the signers hold a quorum (SET-2) for a well-formed bitlist.
func (c *Committee) IsQuorum(signers types.Bits) bool {
	return isTwoThirds(c.sumStakes(signers, c.isActive), c.GetTotalStake()) &&
		(len(c.Pending) == 0 || isTwoThirds(c.sumStakes(signers, c.isPending), c.sumStakes(c.isPending, c.isPending)))
}

// sumStakes returns the stake of the entries that are in both bitlists.
func (c *Committee) sumStakes(left, right types.Bits) (stake uint64) {
	for byteIndex := range right {
		for common := left[byteIndex] & right[byteIndex]; common != 0; common &= common - 1 {
			if index := 8*byteIndex + bits.TrailingZeros8(common); index < len(c.Entries) {
				stake += c.Entries[index].Stake
			}
		}
	}
	return stake
}

// NewEmptyAggregate returns the aggregate with no signer.
func (c *Committee) NewEmptyAggregate() types.Aggregate {
	return types.Aggregate{Bits: types.NewBits(len(c.Entries)), Signature: types.EmptyAggregateSignature}
}

// GetDelta describes Pending relative to Active.
func (c *Committee) GetDelta() (delta types.SetDelta) {
	if len(c.Pending) == 0 {
		return delta
	}
	for index, entry := range c.Entries {
		if !c.isPending.Has(index) {
			delta.Removed = append(delta.Removed, entry.GroupID)
		} else if !c.isActive.Has(index) {
			delta.Added = append(delta.Added, entry)
		}
	}
	return delta
}

// RemoveEntries returns a copy of set without removed, and whether removed is ascending and all in set.
func RemoveEntries(set []types.SetEntry, removed []uint64) (remaining []types.SetEntry, isValid bool) {
	for _, entry := range set {
		if len(removed) > 0 && removed[0] == entry.GroupID {
			removed = removed[1:]
		} else {
			remaining = append(remaining, entry)
		}
	}
	return remaining, len(removed) == 0
}

// CanBeQuorum reports whether groups with this total stake may hold two thirds of the active set.
func (c *Committee) CanBeQuorum(stake uint64) bool {
	total := c.GetTotalStake()
	return isTwoThirds(min(stake, total), total)
}

// IsTwoThirdsOfActive reports whether stake, which is at most the total, is two thirds of the active set's or more.
func (c *Committee) IsTwoThirdsOfActive(stake uint64) bool {
	return isTwoThirds(stake, c.GetTotalStake())
}

// GetTotalStake returns the stake of the active set.
func (c *Committee) GetTotalStake() uint64 { return c.activeStakeSums[len(c.Active)-1] }

// GetMemberStake returns a member's stake in the active set.
func (c *Committee) GetMemberStake(member uint64) uint64 { return c.memberStakes[member] }

// SumMemberStakes returns the stake in the active set of the members that map to true.
func (c *Committee) SumMemberStakes(members map[uint64]bool) (sum uint64) {
	for member, isCounted := range members {
		if isCounted {
			sum += c.memberStakes[member]
		}
	}
	return sum
}

// ListMemberEntries returns the ascending indices of a member's entries. The result is read-only.
func (c *Committee) ListMemberEntries(member uint64) []int { return c.memberEntries[member] }

// ListStakedMembers returns the ascending members that have an entry.
func (c *Committee) ListStakedMembers() []uint64 { return slices.Sorted(maps.Keys(c.memberEntries)) }

// IsFinalityProof reports whether a verified commit aggregate finalizes its source (SET-6).
// The signature at infinity verifies for any message, so it proves nothing.
func (c *Committee) IsFinalityProof(commit *types.Aggregate) bool {
	return commit.Signature != types.EmptyAggregateSignature && c.IsQuorum(commit.Bits)
}
