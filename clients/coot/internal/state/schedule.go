package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Schedule is the part of a block's post-state that decides its children's version, proposer and block limit.
// It is immutable and small, so a node keeps many more schedules than states.
type Schedule struct {
	Committee  *Committee
	Slot       uint64
	Upgrade    types.Upgrade
	BlockLimit int

	genesisRoot   types.Root
	justifiedSlot uint64
	missed        []uint8
}

// GetSchedule returns a schedule that does not retain the state.
func (s *State) GetSchedule(network *types.Network) *Schedule {
	return &Schedule{s.Committee, s.Slot, s.GetUpgrade(), network.GetBlockLimit(&s.StateCore), network.GenesisRoot, s.Justified.Slot, s.Missed}
}

// DrawGroups iterates over the draws of a slot, each weighted by stake (SET-3).
func (c *Committee) DrawGroups(genesisRoot types.Root, slot uint64) iter.Seq[*types.SetEntry] {
	return func(yield func(*types.SetEntry) bool) {
		seed := sha256.Sum256(binary.LittleEndian.AppendUint64(genesisRoot[:], slot))
		for range types.MaxProposerDraws {
			var offset uint64
			for word := range slices.Chunk(seed[:], 8) {
				offset = bits.Rem64(offset, binary.BigEndian.Uint64(word), c.GetTotalStake())
			}
			index, _ := slices.BinarySearch(c.activeStakeSums, offset+1)
			if !yield(&c.Active[index]) {
				return
			}
			seed = sha256.Sum256(seed[:])
		}
	}
}

// GetProposer returns the first draw that is still voting, or draw 0 in version 1 and in a stall (SET-3).
func (s *Schedule) GetProposer(slot uint64) (first *types.SetEntry) {
	skipsAbsent := s.Upgrade.GetVersion(slot) >= types.Version2 && slot <= s.justifiedSlot+types.MaxCertificateAge
	for entry := range s.Committee.DrawGroups(s.genesisRoot, slot) {
		if !skipsAbsent || s.missed[entry.GroupID] < types.MaxMissed {
			return entry
		}
		first = cmp.Or(first, entry)
	}
	return first
}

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
