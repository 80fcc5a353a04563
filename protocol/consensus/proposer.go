package consensus

import (
	"encoding/binary"
	"iter"
	"math/big"
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// drawGroups yields the MAX_PROPOSER_DRAWS draws of slot, each weighted by stake (SET-3).
func (c Chain) drawGroups(active []types.SetEntry, slot uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		seed := ssz.HashBytes(binary.LittleEndian.AppendUint64(c.GenesisRoot[:], slot))
		for range types.MaxProposerDraws {
			if !yield(selectGroup(active, seed)) {
				return
			}
			seed = ssz.HashBytes(seed[:])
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

// GetProposer returns the proposer of slot's view 0, given the parent's post-state (SET-3).
func (c Chain) GetProposer(parent *types.StateCore, slot uint64) uint64 {
	return c.GetViewProposer(parent, slot, 0)
}

// GetViewProposer returns the proposer of a view's first segment, given the parent's post-state. The backup of view v
// is drawn like the proposer of slot + v, but skips every group that missed the last certificate.
func (c Chain) GetViewProposer(parent *types.StateCore, slot, view uint64) uint64 {
	if view == 0 {
		return c.drawPresentGroup(parent, slot, types.MaxMissed)
	}
	return c.drawPresentGroup(parent, slot+view, 1)
}

// GetExpectedProposer returns the only group that may sign a child of parent at position (STF-HEADER-3).
// A view keeps its proposer, even after a set change.
func (c Chain) GetExpectedProposer(parent *types.StateCore, parentProposer uint64, position types.Position) uint64 {
	if position.GetSlot() == parent.Position.GetSlot() && position.GetView() == parent.Position.GetView() {
		return parentProposer
	}
	return c.GetViewProposer(parent, position.GetSlot(), position.GetView())
}

// drawPresentGroup returns slot's first draw whose `missed` is below missedLimit, or else its first draw.
// In a stall `missed` is out of date, so no group is skipped then.
func (c Chain) drawPresentGroup(parent *types.StateCore, slot uint64, missedLimit uint8) uint64 {
	skipsAbsentGroups := parent.GetVersion(slot) >= types.Version2 && slot <= parent.Justified.Position.GetSlot()+types.MaxCertificateAge
	var skipped []uint64
	for groupID := range c.drawGroups(parent.Sets.Active, slot) {
		if !skipsAbsentGroups || parent.Missed[groupID] < missedLimit {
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
