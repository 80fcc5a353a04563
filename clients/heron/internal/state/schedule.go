package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Parameters is the part of a post-state, besides its sets and header, that the checks of a child's
// header read. The store keeps it for each block, so that gossip never needs a state.
type Parameters struct {
	// UpgradeVersion is 0 for a state of the base shape.
	UpgradeVersion uint64
	UpgradeSlot    uint64
	BlockLimit     uint64
	Missed         []uint8 `limit:"32768"`
}

// GetVersion returns the version of a child at slot (STF-VERSION-1).
func (p Parameters) GetVersion(slot uint64) types.Version {
	if slot >= p.UpgradeSlot {
		return types.Version(max(p.UpgradeVersion, 1))
	}
	return types.Version(p.UpgradeVersion - 1)
}

// GetBlockLimit returns the most transfers in a child (STF-LIMIT-1).
func (p Parameters) GetBlockLimit(config *types.Config) int {
	return int(cmp.Or(p.BlockLimit, config.MaxTransfersPerBlock))
}

// GetParameters shares the state's memory.
func (s *State) GetParameters() Parameters {
	return Parameters{s.Core.UpgradeVersion, s.Core.UpgradeSlot, s.Core.BlockLimit, s.Core.Missed}
}

// Schedule determines the proposers of a block's children.
type Schedule struct {
	Parameters
	Committee           *Committee
	Slot, JustifiedSlot uint64
}

// GetSchedule returns the schedule of the block whose post-state is s.
func (s *State) GetSchedule() *Schedule {
	return &Schedule{s.GetParameters(), s.Committee, s.Core.Slot, s.Core.Justified.Slot}
}

// drawGroups yields a slot's draws, from number 0.
func (s *Schedule) drawGroups(genesisRoot types.Root, slot uint64) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		seed := sha256.Sum256(binary.LittleEndian.AppendUint64(genesisRoot[:], slot))
		for number := range types.MaxProposerDraws {
			if !yield(number, s.Committee.drawGroup(seed)) {
				return
			}
			seed = sha256.Sum256(seed[:])
		}
	}
}

// GetProposer implements SET-3. After a long stall it skips nobody, because Missed is then out of date.
func (s *Schedule) GetProposer(genesisRoot types.Root, slot uint64) (firstDraw uint64) {
	isSkipping := s.GetVersion(slot).SkipsAbsentProposers() && slot <= s.JustifiedSlot+types.MaxCertificateAge
	for number, groupID := range s.drawGroups(genesisRoot, slot) {
		if !isSkipping || s.Missed[groupID] < types.MaxMissed {
			return groupID
		}
		if number == 0 {
			firstDraw = groupID
		}
	}
	return firstDraw
}

// IsPossibleProposer reports whether later blocks can make groupID the proposer of slot (SET-5).
func (s *Schedule) IsPossibleProposer(genesisRoot types.Root, slot, groupID uint64) bool {
	for _, drawn := range s.drawGroups(genesisRoot, slot) {
		if drawn == groupID || !s.GetVersion(slot).SkipsAbsentProposers() || s.Missed[drawn] == 0 {
			return drawn == groupID
		}
	}
	return false
}
