package consensus

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Signers is a set of group ids.
type Signers map[uint64]bool

// GetCommittee returns the union of the active and pending sets in ascending group id (SET-1).
func GetCommittee(sets types.Sets) []types.SetEntry {
	committee := slices.Concat(sets.Active, sets.Pending)
	slices.SortFunc(committee, func(a, b types.SetEntry) int { return cmp.Compare(a.GroupID, b.GroupID) })
	return slices.Compact(committee)
}

// FindEntry returns the index of a group in a set or committee, which is in ascending group id.
func FindEntry(set []types.SetEntry, groupID uint64) (index int, found bool) {
	return slices.BinarySearchFunc(set, groupID, func(entry types.SetEntry, id uint64) int { return cmp.Compare(entry.GroupID, id) })
}

// RemoveEntries returns set without the groups in removed. ok is false unless
// removed is ascending and all in set (GOV-SET-3, PROOF-2).
func RemoveEntries(set []types.SetEntry, removed []uint64) (remaining []types.SetEntry, ok bool) {
	for _, entry := range set {
		if len(removed) > 0 && removed[0] == entry.GroupID {
			removed = removed[1:]
		} else {
			remaining = append(remaining, entry)
		}
	}
	return remaining, len(removed) == 0
}

// HoldTwoThirds reports whether the signers hold two thirds of set (SET-2).
func (s Signers) HoldTwoThirds(set []types.SetEntry) bool {
	var signedStake, totalStake uint64
	for _, entry := range set {
		totalStake += entry.Stake
		if s[entry.GroupID] {
			signedStake += entry.Stake
		}
	}
	return 3*signedStake >= 2*totalStake
}

// AreQuorum reports whether the signers are a quorum of sets (SET-2).
func (s Signers) AreQuorum(sets types.Sets) bool {
	return s.HoldTwoThirds(sets.Active) && (len(sets.Pending) == 0 || s.HoldTwoThirds(sets.Pending))
}

// GetSigners returns the groups whose bit is set in any of the well-formed aggregates (SET-4).
func GetSigners(committee []types.SetEntry, aggregates ...types.Aggregate) Signers {
	signers := Signers{}
	for _, aggregate := range aggregates {
		for index, bit := range aggregate.Bits {
			if bit {
				signers[committee[index].GroupID] = true
			}
		}
	}
	return signers
}

// NewEmptyAggregate returns the only valid aggregate without signers (SET-4).
func NewEmptyAggregate(committeeSize int) types.Aggregate {
	return types.Aggregate{Bits: make([]ssz.Bit, committeeSize), Signature: bls.GetInfinitySignature()}
}

// VerifyAggregate reports whether a well-formed aggregate verifies for vote (SET-4).
func (c Chain) VerifyAggregate(committee []types.SetEntry, vote types.Vote, aggregate types.Aggregate) bool {
	var keys []types.BLSKey
	for index, bit := range aggregate.Bits {
		if bit {
			keys = append(keys, committee[index].PublicKey)
		}
	}
	signingRoot := types.ComputeSigningRoot(vote, c.GenesisRoot)
	return c.KeyCache.VerifySum(keys, signingRoot[:], aggregate.Signature)
}

// ContainsFinalityProof reports whether a well-formed certificate's commit aggregate alone is a quorum (SET-6).
// One at infinity is no proof, because a standard BLS verifier refuses it.
func ContainsFinalityProof(sets types.Sets, certificate types.Certificate) bool {
	return certificate.Commit.Signature != bls.GetInfinitySignature() && GetSigners(GetCommittee(sets), certificate.Commit).AreQuorum(sets)
}
