package state

import (
	"cmp"
	"encoding/binary"
	"iter"

	"puddlewick.example/puddlewick/clients/heron/internal/digest"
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

	SegmentIntervalMs uint64
	SlotSegmentCount  uint64
	SlotTransferCount uint64
	// ProposerKey verifies the next segment of the view, whose proposer may have left the sets meanwhile.
	ProposerKey types.BLSKey
	HasSegments bool `extends:"SegmentIntervalMs"`
}

// GetSegmentIntervalMs returns segment_interval_ms, which is one slot before version 3.
func (p Parameters) GetSegmentIntervalMs(config *types.Config) uint64 {
	return cmp.Or(p.SegmentIntervalMs, config.SlotDurationMs)
}

// GetSegmentLimit returns N, the most segments in a slot (STF-INTERVAL-1).
func (p Parameters) GetSegmentLimit(config *types.Config) int {
	return int(min(types.MaxSegmentsPerSlot, config.SlotDurationMs/p.GetSegmentIntervalMs(config)))
}

// GetVersion returns the version of a child at slot (STF-VERSION-1).
func (p Parameters) GetVersion(slot uint64) types.Version {
	if slot >= p.UpgradeSlot {
		return types.Version(max(p.UpgradeVersion, 1))
	}
	return types.Version(p.UpgradeVersion - 1)
}

// GetBlockLimit returns the most transfers in a child's slot (STF-LIMIT-1).
func (p Parameters) GetBlockLimit(config *types.Config) int {
	return int(cmp.Or(p.BlockLimit, config.MaxTransfersPerBlock))
}

// GetParameters shares the state's memory.
func (s *State) GetParameters() Parameters {
	core := &s.Core
	parameters := Parameters{UpgradeVersion: core.UpgradeVersion, UpgradeSlot: core.UpgradeSlot, BlockLimit: core.BlockLimit, Missed: core.Missed}
	if s.HasLedgers() {
		parameters.SegmentIntervalMs, parameters.SlotSegmentCount, parameters.SlotTransferCount = core.SegmentIntervalMs, core.SlotSegmentCount,
			core.SlotTransferCount
		parameters.ProposerKey, parameters.HasSegments = core.Groups[s.Proposer].PublicKey, true
	}
	return parameters
}

// GetSegmentLimit is Parameters.GetSegmentLimit.
func (s *State) GetSegmentLimit(config *types.Config) int {
	return Parameters{SegmentIntervalMs: s.Core.SegmentIntervalMs}.GetSegmentLimit(config)
}

// Schedule determines the proposers of a block's children.
type Schedule struct {
	Parameters
	Committee *Committee
	// These are the block's own.
	Position, JustifiedPosition types.Position
	Proposer                    uint64
}

// GetSchedule returns the schedule of the block whose post-state is s.
func (s *State) GetSchedule() *Schedule {
	return &Schedule{s.GetParameters(), s.Committee, s.Core.Position, s.Core.Justified.Position, s.Proposer}
}

// GetInitialPosition returns the position of a child that starts slot.
func (p Parameters) GetInitialPosition(slot uint64) types.Position {
	return types.NewInitialPosition(p.GetVersion(slot), slot)
}

// IsNextPosition reports whether a child can have position (STF-HEADER-2).
func (s *Schedule) IsNextPosition(config *types.Config, position types.Position) bool {
	slot, segmentLimit := position.GetSlot(), uint64(s.GetSegmentLimit(config))
	switch {
	case position.Encode() >= types.MaxSlot || position.IsAtOrBefore(s.Position) || slot == 0 || position.IsSegment() != s.GetVersion(slot).HasSegments():
		return false
	case !position.IsSegment():
		return true
	case position.IsFirstInSlot(s.Position):
		return position.GetNumber() == 1 && (position.GetView() == 0 || segmentLimit > 1)
	case s.SlotSegmentCount >= segmentLimit:
		return false
	case position.ContinuesView(s.Position):
		return position.GetNumber() == s.Position.GetNumber()+1
	}
	return position.GetNumber() == 1
}

// GetTransferRoom returns the most transfers in a child at position (STF-TRANSFER-1). It is negative
// if the slot's first segment has lowered the limit below its own count.
func (s *Schedule) GetTransferRoom(config *types.Config, position types.Position) int {
	if position.IsFirstInSlot(s.Position) {
		return s.GetBlockLimit(config)
	}
	return s.GetBlockLimit(config) - int(s.SlotTransferCount)
}

// GetSegmentProposer returns the proposer of a child at position, in any version (SET-7).
func (s *Schedule) GetSegmentProposer(genesisRoot types.Root, position types.Position) uint64 {
	switch {
	case position.ContinuesView(s.Position):
		return s.Proposer
	case position.GetView() == 0:
		return s.GetProposer(genesisRoot, position.GetSlot())
	}
	return s.GetBackup(genesisRoot, position.GetSlot()+position.GetView())
}

// drawGroups yields a slot's draws, from number 0.
func (s *Schedule) drawGroups(genesisRoot types.Root, slot uint64) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		seed := digest.Sum(binary.LittleEndian.AppendUint64(genesisRoot[:], slot))
		for number := range types.MaxProposerDraws {
			if !yield(number, s.Committee.drawGroup(seed)) {
				return
			}
			seed = digest.Sum(seed[:])
		}
	}
}

// GetProposer returns the proposer of a child that starts slot (SET-3).
func (s *Schedule) GetProposer(genesisRoot types.Root, slot uint64) uint64 {
	return s.drawPresentGroup(genesisRoot, slot, types.MaxMissed)
}

// GetActingProposer is GetProposer, except in the block's own slot, where the block may have changed Missed (SEGMENT-FORWARD-1).
func (s *Schedule) GetActingProposer(genesisRoot types.Root, slot uint64) uint64 {
	if s.Position.IsSegment() && s.Position.GetSlot() == slot {
		return s.Proposer
	}
	return s.GetProposer(genesisRoot, slot)
}

// GetBackup returns the last possible proposer of slot (SET-5), who may change the view in the slots before.
func (s *Schedule) GetBackup(genesisRoot types.Root, slot uint64) uint64 {
	return s.drawPresentGroup(genesisRoot, slot, 1)
}

// drawPresentGroup skips the groups that have missed missedLimit certificates. After a long stall it skips
// nobody, because Missed is then out of date.
func (s *Schedule) drawPresentGroup(genesisRoot types.Root, slot uint64, missedLimit uint8) (firstDraw uint64) {
	isSkipping := s.GetVersion(slot).SkipsAbsentProposers() && slot <= s.JustifiedPosition.GetSlot()+types.MaxCertificateAge
	for number, groupID := range s.drawGroups(genesisRoot, slot) {
		if !isSkipping || s.Missed[groupID] < missedLimit {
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
