package types

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
)

// Member is a member bank.
type Member struct {
	PublicKey EdKey
	Name      [32]byte
	Nonce     uint64
	IsActive  bool
}

// Group is a key group: validators that sign with the sum of their keys.
type Group struct {
	Member         uint64
	PublicKey      BLSKey
	Stake          uint64
	FirstValidator uint64
	ValidatorCount uint64
	IsConvicted    bool
}

// Validator is one element of Validators.
type Validator struct {
	PublicKey BLSKey
	Stake     uint64
	GroupID   uint64
	Member    uint64
}

// Account is the decoded form of an AccountRecord.
type Account struct {
	PublicKey    EdKey
	Balance      uint64
	Nonce        uint64
	PreviousHash [8]byte
	Member       uint64
}

// Revocation names a revoked credential.
type Revocation struct {
	Member uint64
	Serial uint64
}

// SetEntry is a group in a validator set.
type SetEntry struct {
	GroupID   uint64
	Member    uint64
	PublicKey BLSKey
	Stake     uint64
}

// Sets holds the active validator set and the pending one, if any.
type Sets struct {
	SetNumber uint64
	Active    []SetEntry `max:"32768"`
	Pending   []SetEntry `max:"32768"`
}

// Justified is the position of the latest certificate and the checkpoint at that position.
type Justified struct {
	Position Position
	Root     Root
}

// RecentRoots holds the latest block root at each of the previous 64 slots.
type RecentRoots [RecentRootCount]Root

// StateCore is the state without its large lists. Its slices are shared between copies, so a
// writer replaces them instead of modifying them.
type StateCore struct {
	ConfigRoot      Root
	Position        Position
	Height          uint64
	Justified       Justified
	RecentRoots     RecentRoots
	Sets            Sets
	PendingPosition Position
	TotalSupply     uint64
	GovernanceNonce uint64
	Members         []Member     `max:"256"`
	Groups          []Group      `max:"32768"`
	Participation   []uint64     `max:"32768"`
	Revocations     []Revocation `max:"65536"`

	IsExtended        ssz.Extension
	UpgradeVersion    Version
	UpgradeSlot       uint64
	BlockLimit        uint64
	Missed            []uint8  `max:"32768"`
	AccountAllowances []uint64 `max:"256"`

	HasLedgers        ssz.Extension
	SegmentIntervalMs uint64
	SlotSegmentCount  uint64
	SlotTransferCount uint64
	Ledgers           []Ledger `max:"256"`
}

// GetUpgrade returns the latest scheduled version, which is 1 in the base shape.
func (c *StateCore) GetUpgrade() Upgrade {
	if !c.IsExtended {
		return Upgrade{Version: 1}
	}
	return Upgrade{c.UpgradeVersion, c.UpgradeSlot}
}

// GetBlockLimit returns the most transfers that a child block may have (STF-LIMIT-1).
func (c *StateCore) GetBlockLimit(config *Config) int {
	if !c.IsExtended {
		return int(config.MaxTransfersPerBlock)
	}
	return int(c.BlockLimit)
}

// GetSegmentIntervalMs returns the interval that the consortium has set, which is one slot without the ledger shape.
func (c *StateCore) GetSegmentIntervalMs(config *Config) uint64 {
	return cmp.Or(c.SegmentIntervalMs, config.SlotDurationMs)
}

// GetSegmentLimit returns the most segments that the slot of a child may have (STF-INTERVAL-1).
func (c *StateCore) GetSegmentLimit(config *Config) int {
	return int(min(MaxSegments, config.SlotDurationMs/c.GetSegmentIntervalMs(config)))
}

// GetTransferRoom returns the most transfers that a child in slot may have (STF-TRANSFER-1).
func (c *StateCore) GetTransferRoom(config *Config, slot uint64) int {
	if slot != c.Position.GetSlot() {
		return c.GetBlockLimit(config)
	}
	return c.GetBlockLimit(config) - int(c.SlotTransferCount)
}

// GetVersion returns the protocol version of the state's own block.
func (c *StateCore) GetVersion() Version { return c.GetUpgrade().GetVersion(c.Position.GetSlot()) }

// ScheduleUpgrade records upgrade, and first extends a core of the base shape (STF-EXTEND-1).
func (c *StateCore) ScheduleUpgrade(config *Config, upgrade Upgrade) {
	if !c.IsExtended {
		c.IsExtended, c.BlockLimit = true, config.MaxTransfersPerBlock
		c.Missed = make([]uint8, len(c.Groups))
		c.AccountAllowances = slices.Repeat([]uint64{DefaultAccountAllowance}, len(c.Members))
	}
	c.UpgradeVersion, c.UpgradeSlot = upgrade.Version, upgrade.Slot
}

// IsActiveMember reports whether member exists and is active.
func (c *StateCore) IsActiveMember(member uint64) bool {
	return member < uint64(len(c.Members)) && c.Members[member].IsActive
}

// State is the encoding of a whole state.
type State struct {
	Core       StateCore
	Validators Validators `max:"1048576"`
	Accounts   Accounts   `max:"268435456"`

	HasLedgers ssz.Extension
	References References `max:"1048576"`
}

// CheckShape implements ssz.ShapeChecker.
func (s *State) CheckShape() error { return checkLedgerShape(s.HasLedgers, &s.Core) }
