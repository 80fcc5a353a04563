package state

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Committee is an immutable Sets value with its root, its union (SET-1) and its parsed keys.
// All states between two set changes share one.
type Committee struct {
	Sets types.Sets
	Root types.Root
	// Entries is the union of the active and the pending set, in ascending group id.
	Entries []types.SetEntry
	// cumulativeStakes[i] is the stake of Sets.Active[:i+1].
	cumulativeStakes []uint64
	// weights[i] is entry i's stake in the active and in the pending set.
	weights      [][2]uint64
	totalWeights [2]uint64
	keys         []lazyKey
	getTotalKey  func() *bls.PublicKey
	// memberIndices lists the committee indices of each member's entries.
	memberIndices [types.MaxMembers][]int
	memberStakes  [types.MaxMembers]uint64
	// memberKeys holds the sum of each member's keys.
	memberKeys [types.MaxMembers]lazyKey
}

type lazyKey struct {
	once sync.Once
	key  *bls.PublicKey
}

// NewCommittee derives the committee of sets. It parses each key on first use.
func NewCommittee(sets types.Sets) *Committee {
	committee := &Committee{Sets: sets, Root: ssz.Root(&sets), Entries: sets.Active}
	if len(sets.Pending) > 0 {
		entries := slices.Concat(sets.Active, sets.Pending)
		slices.SortStableFunc(entries, func(a, b types.SetEntry) int { return cmp.Compare(a.GroupID, b.GroupID) })
		committee.Entries = slices.CompactFunc(entries, func(a, b types.SetEntry) bool { return a.GroupID == b.GroupID })
	}
	committee.keys, committee.weights = make([]lazyKey, len(committee.Entries)), make([][2]uint64, len(committee.Entries))
	for setIndex, set := range [][]types.SetEntry{sets.Active, sets.Pending} {
		for _, entry := range set {
			if index, isFound := committee.FindGroup(entry.GroupID); isFound {
				committee.weights[index][setIndex] = entry.Stake
			}
			committee.totalWeights[setIndex] += entry.Stake
			if setIndex == 0 {
				committee.memberStakes[entry.Member%types.MaxMembers] += entry.Stake
				committee.cumulativeStakes = append(committee.cumulativeStakes, committee.totalWeights[0])
			}
		}
	}
	// The remainder only matters for the sets of an unverified record, whose members can be anything.
	for index, entry := range committee.Entries {
		indices := &committee.memberIndices[entry.Member%types.MaxMembers]
		*indices = append(*indices, index)
	}
	committee.getTotalKey = sync.OnceValue(func() *bls.PublicKey { return committee.sumSelectedKeys(func(int) bool { return true }) })
	return committee
}

// FindEntry returns the index of a group in a set.
func FindEntry(set []types.SetEntry, groupID uint64) (int, bool) {
	index := sort.Search(len(set), func(i int) bool { return set[i].GroupID >= groupID })
	return index, index < len(set) && set[index].GroupID == groupID
}

// FindGroup returns a group's committee index.
func (c *Committee) FindGroup(groupID uint64) (int, bool) { return FindEntry(c.Entries, groupID) }

// HasGroup reports whether a group is in the committee.
func (c *Committee) HasGroup(groupID uint64) bool {
	_, isFound := c.FindGroup(groupID)
	return isFound
}

// GetGroupStakes returns a group's stake in each set, or 0.
func (c *Committee) GetGroupStakes(groupID uint64) (active, pending uint64) {
	if index, isFound := c.FindGroup(groupID); isFound {
		return c.weights[index][0], c.weights[index][1]
	}
	return 0, 0
}

// GetActiveStake returns the stake of entry index in the active set, or 0.
func (c *Committee) GetActiveStake(index int) uint64 { return c.weights[index][0] }

// GetTotalStakes returns the stake of each set.
func (c *Committee) GetTotalStakes() (active, pending uint64) {
	return c.totalWeights[0], c.totalWeights[1]
}

// GetKey returns the key of entry index, or nil if it is invalid (GEN-KEYS-1).
func (c *Committee) GetKey(index int) *bls.PublicKey {
	lazy := &c.keys[index]
	lazy.once.Do(func() { lazy.key = bls.ParsePublicKey(&c.Entries[index].PublicKey) })
	return lazy.key
}

// SumKeys returns the sum of the keys that well-formed signers selects, as bls.AddKeys does.
func (c *Committee) SumKeys(signers ssz.Bitlist) *bls.PublicKey {
	// A quorum has fewer absent groups than signers. The total is nil if any key is invalid.
	if 2*signers.Count() > len(c.Entries) && c.getTotalKey() != nil {
		return bls.SubtractKey(c.getTotalKey(), c.sumSelectedKeys(func(index int) bool { return !signers.Has(index) }))
	}
	return c.sumSelectedKeys(signers.Has)
}

// ParseKeys takes the parsing of all keys out of the first certificate's verification.
func (c *Committee) ParseKeys() { c.getTotalKey() }

// sumSelectedKeys takes one key for a member whose groups are all selected, since certificates consist of members' sums.
func (c *Committee) sumSelectedKeys(isSelected func(index int) bool) *bls.PublicKey {
	var keys []*bls.PublicKey
	for member, indices := range c.memberIndices[:] {
		start := len(keys)
		for _, index := range indices {
			if isSelected(index) {
				keys = append(keys, c.GetKey(index))
			}
		}
		if sum := &c.memberKeys[member]; len(indices) > 1 && len(keys)-start == len(indices) {
			sum.once.Do(func() { sum.key = bls.AddKeys(keys[start:]) })
			keys = append(keys[:start], sum.key)
		}
	}
	return bls.AddKeys(keys)
}

// IsWellFormed reports whether signers has exactly one bit for each committee entry (SET-4).
func (c *Committee) IsWellFormed(signers ssz.Bitlist) bool { return signers.Len() == len(c.Entries) }

// IsTwoThirds reports whether 3*part >= 2*total, without overflow.
func IsTwoThirds(part, total uint64) bool { return part >= total-total/3 }

// IsQuorum implements SET-2 for well-formed signers.
func (c *Committee) IsQuorum(signers ssz.Bitlist) bool {
	var activeStake, pendingStake uint64
	for index := range signers.Indices() {
		activeStake += c.weights[index][0]
		pendingStake += c.weights[index][1]
	}
	return IsTwoThirds(activeStake, c.totalWeights[0]) && IsTwoThirds(pendingStake, c.totalWeights[1])
}

// drawGroup maps a seed to an active group, in proportion to stake.
func (c *Committee) drawGroup(seed [32]byte) uint64 {
	var draw uint64
	for word := range slices.Chunk(seed[:], 8) {
		draw = bits.Rem64(draw, binary.BigEndian.Uint64(word), c.totalWeights[0])
	}
	return c.Sets.Active[sort.Search(len(c.cumulativeStakes), func(i int) bool { return draw < c.cumulativeStakes[i] })].GroupID
}

// GetDelta describes the pending set as a FinalizedRecord does.
func (c *Committee) GetDelta() (delta types.SetDelta) {
	if len(c.Sets.Pending) == 0 {
		return delta
	}
	for _, entry := range c.Entries {
		if _, isPending := FindEntry(c.Sets.Pending, entry.GroupID); !isPending {
			delta.Removed = append(delta.Removed, entry.GroupID)
		} else if _, isActive := FindEntry(c.Sets.Active, entry.GroupID); !isActive {
			delta.Added = append(delta.Added, entry)
		}
	}
	return delta
}

// RemoveEntries returns set without the groups in removed. It reports false unless removed is
// ascending and all in set.
func RemoveEntries(set []types.SetEntry, removed []uint64) ([]types.SetEntry, bool) {
	var remaining []types.SetEntry
	for _, entry := range set {
		if len(removed) > 0 && removed[0] == entry.GroupID {
			removed = removed[1:]
		} else {
			remaining = append(remaining, entry)
		}
	}
	return remaining, len(removed) == 0
}

// ListMemberIndices returns the committee indices of a member's entries. The caller must not modify them.
func (c *Committee) ListMemberIndices(member uint64) []int {
	if member >= types.MaxMembers {
		return nil
	}
	return c.memberIndices[member]
}

// GetMemberStake returns a member's stake in the active set.
func (c *Committee) GetMemberStake(member uint64) uint64 {
	if member >= types.MaxMembers {
		return 0
	}
	return c.memberStakes[member]
}

// ListMemberStakes returns GetMemberStake of each possible member. The caller must not modify them.
func (c *Committee) ListMemberStakes() []uint64 { return c.memberStakes[:] }

// GetTotalStake returns the stake of the active set.
func (c *Committee) GetTotalStake() uint64 { return c.totalWeights[0] }

// IsProof reports whether a verified aggregate of commit votes is a finality proof (SET-6).
func (c *Committee) IsProof(commit *types.Aggregate) bool {
	return c.IsQuorum(commit.Bits) && commit.Signature != bls.InfinitySignature()
}
