package consensus

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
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

// GetProposer returns the proposer of slot, given the parent state's active set (SET-3).
func (c Chain) GetProposer(active []types.SetEntry, slot uint64) uint64 {
	var totalStake uint64
	for _, entry := range active {
		totalStake += entry.Stake
	}
	seed := sha256.Sum256(binary.LittleEndian.AppendUint64(c.GenesisRoot[:], slot))
	draw := new(big.Int).Mod(new(big.Int).SetBytes(seed[:]), new(big.Int).SetUint64(totalStake)).Uint64()
	for draw >= active[0].Stake {
		draw -= active[0].Stake
		active = active[1:]
	}
	return active[0].GroupID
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
	if len(keys) == 0 {
		return aggregate.Signature == bls.GetInfinitySignature()
	}
	signingRoot := types.ComputeSigningRoot(vote, c.GenesisRoot)
	return bls.VerifyAggregate(keys, signingRoot[:], aggregate.Signature)
}

// ContainsFinalityProof reports whether a well-formed certificate's commit aggregate alone is a quorum (SET-4).
func ContainsFinalityProof(sets types.Sets, certificate types.Certificate) bool {
	return GetSigners(GetCommittee(sets), certificate.Commit).AreQuorum(sets)
}
