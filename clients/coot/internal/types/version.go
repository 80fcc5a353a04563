package types

import "slices"

// The protocol versions. A clause that the specification marks (v2) tests version >= Version2.
const (
	Version1 = iota + 1
	Version2
	Version3
	// HighestVersion is the latest version that this program implements.
	HighestVersion = Version3
)

// Upgrade is the latest version that a state has scheduled, and its first slot.
type Upgrade struct{ Version, Slot uint64 }

// GetVersion returns the version of a block at slot (STF-VERSION-1).
func (u Upgrade) GetVersion(slot uint64) uint64 {
	if slot >= u.Slot {
		return u.Version
	}
	return u.Version - 1
}

// GetUpgrade returns version 1 from slot 0 for the base shape.
func (c *StateCore) GetUpgrade() Upgrade {
	if c.Shape == ShapeBase {
		return Upgrade{Version: Version1}
	}
	return Upgrade{c.UpgradeVersion, c.UpgradeSlot}
}

// GetBlockLimit returns the most transfers in a child of the block with that post-state (STF-LIMIT-1).
func (c *Config) GetBlockLimit(core *StateCore) int {
	if core.Shape == ShapeBase {
		return int(c.MaxTransfersPerBlock)
	}
	return int(core.BlockLimit)
}

// ScheduleUpgrade records an upgrade, and first extends a state of the base shape (STF-EXTEND-1).
func (c *StateCore) ScheduleUpgrade(config *Config, upgrade Upgrade) {
	if c.Shape == ShapeBase {
		c.Shape = ShapeExtended
		c.BlockLimit = config.MaxTransfersPerBlock
		c.Missed = make([]uint8, len(c.Groups))
		c.AccountAllowances = slices.Repeat([]uint64{DefaultAccountAllowance}, len(c.Members))
	}
	c.UpgradeVersion, c.UpgradeSlot = upgrade.Version, upgrade.Slot
}

// GetInitialPosition returns the position of the block that a slot's scheduled proposer makes first.
func (u Upgrade) GetInitialPosition(slot uint64) Position {
	if u.GetVersion(slot) >= Version3 {
		return NewSegmentPosition(slot, 0, 1)
	}
	return NewSlotPosition(slot)
}

// GetSegmentIntervalMs returns the slot's duration for a state that has no interval yet.
func (c *Config) GetSegmentIntervalMs(core *StateCore) uint64 {
	if core.Shape < ShapeLedger {
		return c.SlotDurationMs
	}
	return core.SegmentIntervalMs
}

// GetSegmentLimit returns N, the most segments of one slot up to a child of the block with that post-state.
func (c *Config) GetSegmentLimit(core *StateCore) int {
	return int(min(MaxSegmentsPerSlot, c.SlotDurationMs/c.GetSegmentIntervalMs(core)))
}
