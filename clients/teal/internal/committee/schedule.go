package committee

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Schedule is the part of a state that decides the versions and the proposers of its children. It is
// immutable.
type Schedule struct {
	*Committee
	Upgrade types.Upgrade
	// SegmentLimit is N of STF-INTERVAL-1, and BlockLimit the most transfers of a slot.
	SegmentLimit, BlockLimit int

	position      types.Position
	justifiedSlot uint64
	missed        []uint8
	groups        []types.Group
	// slotSegmentCount and slotTransferCount are those of the slot of position.
	slotSegmentCount, slotTransferCount int
}

// NewSchedule returns the schedule of core, whose committee is voters.
func NewSchedule(config *types.Config, voters *Committee, core *types.StateCore) *Schedule {
	return &Schedule{
		Committee: voters, Upgrade: core.GetUpgrade(), SegmentLimit: core.GetSegmentLimit(config), BlockLimit: core.GetBlockLimit(config),
		position: core.Position, justifiedSlot: core.Justified.Position.GetSlot(), missed: core.Missed, groups: core.Groups,
		slotSegmentCount: int(core.SlotSegmentCount), slotTransferCount: int(core.SlotTransferCount),
	}
}

// IsNextPosition reports whether a child may have position (STF-HEADER-2).
func (s *Schedule) IsNextPosition(position types.Position) bool {
	slot, parent := position.GetSlot(), s.position
	switch {
	case position.Encoded >= types.MaxSlot || !position.IsAfter(parent):
		return false
	case !s.Upgrade.GetVersion(slot).HasSegments():
		return !position.IsSegment()
	case !position.IsSegment() || slot == 0:
		return false
	case slot > parent.GetSlot():
		return position.GetNumber() == 1 && (position.GetView() == 0 || s.SegmentLimit > 1)
	case s.slotSegmentCount >= s.SegmentLimit:
		return false
	case position.GetView() == parent.GetView():
		return position.GetNumber() == parent.GetNumber()+1
	}
	return position.GetNumber() == 1
}

// GetChildProposer returns the group that proposes the child of parent at position, and its key (SET-7).
func (s *Schedule) GetChildProposer(genesisRoot types.Root, parent *types.BlockHeader, position types.Position) (uint64, *types.BLSKey) {
	var groupID uint64
	switch slot, view := position.GetSlot(), position.GetView(); {
	case slot == parent.GetSlot() && view == parent.Position.GetView():
		groupID = parent.Proposer // It may have left the sets since.
	case view == 0:
		groupID = s.GetProposer(genesisRoot, slot).GroupID
	default:
		groupID = s.GetBackup(genesisRoot, slot, view).GroupID
	}
	return groupID, &s.groups[groupID].PublicKey
}

// iterateDraws yields the draws of SET-3 for a slot, in order.
func (s *Schedule) iterateDraws(genesisRoot types.Root, slot uint64) iter.Seq[*types.SetEntry] {
	return func(yield func(*types.SetEntry) bool) {
		seed := merkle.HashBytes(binary.LittleEndian.AppendUint64(genesisRoot[:], slot))
		for number := 0; number < types.MaxProposerDraws && yield(s.drawEntry(seed)); number++ {
			seed = merkle.HashBytes(seed[:])
		}
	}
}

func (s *Schedule) drawEntry(seed [32]byte) *types.SetEntry {
	var offset uint64
	for word := range slices.Chunk(seed[:], 8) {
		offset = bits.Rem64(offset, binary.BigEndian.Uint64(word), s.activeTotal)
	}
	index := 0
	for ; offset >= s.Sets.Active[index].Stake; index++ {
		offset -= s.Sets.Active[index].Stake
	}
	return &s.Sets.Active[index]
}

// GetProposer returns the set entry that proposes in slot (SET-3).
func (s *Schedule) GetProposer(genesisRoot types.Root, slot uint64) *types.SetEntry {
	return s.drawPresentEntry(genesisRoot, slot, types.MaxMissed)
}

// GetBackup returns the set entry that proposes a child which begins view, above 0, in slot (SET-7).
func (s *Schedule) GetBackup(genesisRoot types.Root, slot, view uint64) *types.SetEntry {
	return s.drawPresentEntry(genesisRoot, slot+view, 1)
}

// GetPosition returns the position of the block whose post-state this schedule describes.
func (s *Schedule) GetPosition() types.Position { return s.position }

// drawPresentEntry returns the first draw for slot that has missed fewer than missedLimit certificates.
func (s *Schedule) drawPresentEntry(genesisRoot types.Root, slot uint64, missedLimit uint8) *types.SetEntry {
	skipsAbsent := s.Upgrade.GetVersion(slot).SkipsAbsentProposers() && slot <= s.justifiedSlot+types.MaxCertificateAge
	var first *types.SetEntry
	for entry := range s.iterateDraws(genesisRoot, slot) {
		if !skipsAbsent || s.missed[entry.GroupID] < missedLimit {
			return entry
		}
		first = cmp.Or(first, entry)
	}
	return first
}

// ListPossibleProposers returns the groups that later blocks can still make the proposer of slot (SET-5).
func (s *Schedule) ListPossibleProposers(genesisRoot types.Root, slot uint64) (groupIDs []uint64) {
	for entry := range s.iterateDraws(genesisRoot, slot) {
		groupIDs = append(groupIDs, entry.GroupID)
		if !s.Upgrade.GetVersion(slot).SkipsAbsentProposers() || s.missed[entry.GroupID] == 0 {
			break
		}
	}
	return groupIDs
}

// GetTransferRoom returns the most transfers that a child in slot may have (STF-TRANSFER-1).
func (s *Schedule) GetTransferRoom(slot uint64) int {
	if slot != s.position.GetSlot() {
		return s.BlockLimit
	}
	return s.BlockLimit - s.slotTransferCount
}
