package types

import "slices"

// The protocol versions. A clause that the specification marks (v2) tests version >= Version2.
const (
	Version1 = iota + 1
	Version2
	// HighestVersion is the latest version that this program implements.
	HighestVersion = Version2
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
	if !c.IsExtended {
		return Upgrade{Version: Version1}
	}
	return Upgrade{c.UpgradeVersion, c.UpgradeSlot}
}

// GetBlockLimit returns the most transfers in a child of the block with that post-state (STF-LIMIT-1).
func (c *Config) GetBlockLimit(core *StateCore) int {
	if !core.IsExtended {
		return int(c.MaxTransfersPerBlock)
	}
	return int(core.BlockLimit)
}

// ScheduleUpgrade records an upgrade, and first extends a state of the base shape (STF-EXTEND-1).
func (c *StateCore) ScheduleUpgrade(config *Config, upgrade Upgrade) {
	if !c.IsExtended {
		c.IsExtended = true
		c.BlockLimit = config.MaxTransfersPerBlock
		c.Missed = make([]uint8, len(c.Groups))
		c.AccountAllowances = slices.Repeat([]uint64{DefaultAccountAllowance}, len(c.Members))
	}
	c.UpgradeVersion, c.UpgradeSlot = upgrade.Version, upgrade.Slot
}
