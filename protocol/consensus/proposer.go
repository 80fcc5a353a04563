package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/big"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// drawGroups yields the MAX_PROPOSER_DRAWS draws of slot, each weighted by stake (SET-3).
func (c Chain) drawGroups(active []types.SetEntry, slot uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		seed := sha256.Sum256(binary.LittleEndian.AppendUint64(c.GenesisRoot[:], slot))
		for range types.MaxProposerDraws {
			if !yield(selectGroup(active, seed)) {
				return
			}
			seed = sha256.Sum256(seed[:])
		}
	}
}

func selectGroup(active []types.SetEntry, seed [32]byte) uint64 {
	var totalStake uint64
	for _, entry := range active {
		totalStake += entry.Stake
	}
	offset := new(big.Int).Mod(new(big.Int).SetBytes(seed[:]), new(big.Int).SetUint64(totalStake)).Uint64()
	for offset >= active[0].Stake {
		offset -= active[0].Stake
		active = active[1:]
	}
	return active[0].GroupID
}

// GetProposer returns the proposer of slot, given the parent's post-state (SET-3).
// In a stall `missed` is out of date, so no group is skipped then.
func (c Chain) GetProposer(parent *types.StateCore, slot uint64) uint64 {
	skipsAbsentGroups := parent.GetVersion(slot) >= types.Version2 && slot <= parent.Justified.Position.Unreviewed()+types.MaxCertificateAge
	var skipped []uint64
	for groupID := range c.drawGroups(parent.Sets.Active, slot) {
		if !skipsAbsentGroups || parent.Missed[groupID] < types.MaxMissed {
			return groupID
		}
		skipped = append(skipped, groupID)
	}
	return skipped[0]
}

// GetPossibleProposers returns the groups that may propose a later slot, in draw order and without repetition (SET-5).
func (c Chain) GetPossibleProposers(head *types.StateCore, slot uint64) (groupIDs []uint64) {
	for groupID := range c.drawGroups(head.Sets.Active, slot) {
		if !slices.Contains(groupIDs, groupID) {
			groupIDs = append(groupIDs, groupID)
		}
		if head.GetVersion(slot) < types.Version2 || head.Missed[groupID] == 0 {
			break
		}
	}
	return groupIDs
}
