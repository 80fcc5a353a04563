package state

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Schedule is the part of a block's post-state that decides its children's position, version, proposer and limits.
// It is immutable and small, so a node keeps many more schedules than states.
type Schedule struct {
	Committee  *Committee
	Position   types.Position
	Upgrade    types.Upgrade
	BlockLimit int
	// SegmentLimit is N. The two counts are those of the block's slot up to that block.
	SegmentLimit                        int
	slotSegmentCount, slotTransferCount int

	genesisRoot   types.Root
	justifiedSlot uint64
	missed        []uint8
	groups        []types.Group
}

// GetSchedule returns a schedule that does not retain the state.
func (s *State) GetSchedule(network *types.Network) *Schedule {
	return &Schedule{
		Committee: s.Committee, Position: s.Position, Upgrade: s.GetUpgrade(),
		BlockLimit: network.GetBlockLimit(&s.StateCore), SegmentLimit: network.GetSegmentLimit(&s.StateCore),
		slotSegmentCount: int(s.SlotSegmentCount), slotTransferCount: int(s.SlotTransferCount),
		genesisRoot: network.GenesisRoot, justifiedSlot: s.Justified.Position.GetSlot(), missed: s.Missed, groups: s.Groups,
	}
}

// IsNextPosition reports whether a child of the block may have a position (STF-HEADER-2).
func (s *Schedule) IsNextPosition(position types.Position) bool {
	slot := position.GetSlot()
	switch {
	case position.Encoded >= types.MaxSlot || !position.IsAfter(s.Position):
		return false
	case s.Upgrade.GetVersion(slot) < types.Version3:
		return !position.IsSegment()
	case !position.IsSegment() || slot == 0:
		return false
	case slot > s.Position.GetSlot():
		return position.IsInitial() || position.IsViewChange() && s.SegmentLimit > 1
	case s.slotSegmentCount >= s.SegmentLimit:
		return false
	case position.IsInSameView(s.Position):
		return position.GetNumber() == s.Position.GetNumber()+1
	}
	return position.IsViewChange()
}

// GetTransferLimit returns the most transfers in a child at a position: a slot's segments share the block limit (STF-TRANSFER-1).
// It is negative if an operation has lowered the limit below what the slot has.
func (s *Schedule) GetTransferLimit(position types.Position) int {
	if position.GetSlot() > s.Position.GetSlot() {
		return s.BlockLimit
	}
	return s.BlockLimit - s.slotTransferCount
}

// GetGroupKey returns the key of a registered group, which may have left the sets.
func (s *Schedule) GetGroupKey(groupID uint64) types.BLSKey { return s.groups[groupID].PublicKey }

// DrawGroups iterates over the draws of a slot, each weighted by stake (SET-3).
func (c *Committee) DrawGroups(genesisRoot types.Root, slot uint64) iter.Seq[*types.SetEntry] {
	return func(yield func(*types.SetEntry) bool) {
		seed := merkle.HashBytes(binary.LittleEndian.AppendUint64(genesisRoot[:], slot))
		for range types.MaxProposerDraws {
			var offset uint64
			for word := range slices.Chunk(seed[:], 8) {
				offset = bits.Rem64(offset, binary.BigEndian.Uint64(word), c.GetTotalStake())
			}
			index, _ := slices.BinarySearch(c.activeStakeSums, offset+1)
			if !yield(&c.Active[index]) {
				return
			}
			seed = merkle.HashBytes(seed[:])
		}
	}
}

// GetProposer returns the first draw that is still voting, or draw 0 in version 1 and in a stall (SET-3).
func (s *Schedule) GetProposer(slot uint64) *types.SetEntry {
	return s.drawProposer(slot, types.MaxMissed)
}

func (s *Schedule) drawProposer(slot uint64, missedLimit uint8) (first *types.SetEntry) {
	skipsAbsent := s.Upgrade.GetVersion(slot) >= types.Version2 && slot <= s.justifiedSlot+types.MaxCertificateAge
	for entry := range s.Committee.DrawGroups(s.genesisRoot, slot) {
		if !skipsAbsent || s.missed[entry.GroupID] < missedLimit {
			return entry
		}
		first = cmp.Or(first, entry)
	}
	return first
}

// GetChildProposer returns the group that proposes at a position on parent, the block of this schedule (SET-7).
// A backup is drawn among the possible proposers of a later slot, so that it has published a route.
func (s *Schedule) GetChildProposer(parent *types.BlockHeader, position types.Position) (groupID uint64) {
	switch {
	case position.IsInSameView(parent.Position):
		return parent.Proposer
	case position.GetView() == 0:
		return s.GetProposer(position.GetSlot()).GroupID
	}
	return s.GetBackup(position.GetSlot() + position.GetView())
}

// GetBackup returns the last possible proposer of a slot, which takes over in the three slots before it.
func (s *Schedule) GetBackup(slot uint64) (groupID uint64) { return s.drawProposer(slot, 1).GroupID }

// IsPossibleProposer reports whether later blocks could make a group the proposer of a slot (SET-5).
func (s *Schedule) IsPossibleProposer(slot, groupID uint64) bool {
	for entry := range s.Committee.DrawGroups(s.genesisRoot, slot) {
		if entry.GroupID == groupID {
			return true
		}
		if s.Upgrade.GetVersion(slot) < types.Version2 || s.missed[entry.GroupID] == 0 {
			break
		}
	}
	return false
}
