package committee

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Schedule is the part of a state that decides the versions and the proposers of its children. It is
// immutable.
type Schedule struct {
	*Committee
	Upgrade types.Upgrade

	justifiedSlot uint64
	missed        []uint8
	blockLimit    uint64 // 0 in the base shape.
}

// NewSchedule returns the schedule of core, whose committee is voters.
func NewSchedule(voters *Committee, core *types.StateCore) *Schedule {
	return &Schedule{voters, core.GetUpgrade(), core.Justified.Slot, core.Missed, core.BlockLimit}
}

// iterateDraws yields the draws of SET-3 for a slot, in order.
func (s *Schedule) iterateDraws(genesisRoot types.Root, slot uint64) iter.Seq[*types.SetEntry] {
	return func(yield func(*types.SetEntry) bool) {
		seed := sha256.Sum256(binary.LittleEndian.AppendUint64(genesisRoot[:], slot))
		for number := 0; number < types.MaxProposerDraws && yield(s.drawEntry(seed)); number++ {
			seed = sha256.Sum256(seed[:])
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
	skipsAbsent := s.Upgrade.GetVersion(slot).SkipsAbsentProposers() && slot <= s.justifiedSlot+types.MaxCertificateAge
	var first *types.SetEntry
	for entry := range s.iterateDraws(genesisRoot, slot) {
		if !skipsAbsent || s.missed[entry.GroupID] < types.MaxMissed {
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

// GetBlockLimit returns the most transfers that a child may have.
func (s *Schedule) GetBlockLimit(config *types.Config) uint64 {
	return cmp.Or(s.blockLimit, config.MaxTransfersPerBlock)
}
