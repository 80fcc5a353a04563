package types

import "time"

// Config holds a network's parameters.
type Config struct {
	GenesisTime          uint64
	SlotDurationMs       uint64
	SlotsPerEpoch        uint64
	SlotsPerCheckpoint   uint64
	MaxTransfersPerBlock uint64
	VoteSubnetCount      uint64
	Currency             [3]byte
	CurrencyDecimals     uint8
	IsDevelopment        bool
}

// GenesisMember is a member in the genesis inputs.
type GenesisMember struct {
	PublicKey EdKey
	Name      [32]byte
}

// GenesisGroup is a key group in the genesis inputs.
type GenesisGroup struct {
	Member         uint64
	PublicKey      BLSKey
	ValidatorCount uint64
}

// GenesisValidator is a validator in the genesis inputs.
type GenesisValidator struct {
	PublicKey BLSKey
	Stake     uint64
}

// GenesisAccount is an account in the genesis inputs.
type GenesisAccount struct {
	PublicKey EdKey
	Balance   uint64
	Member    uint64
}

// Genesis is the input from which every node computes the genesis state.
type Genesis struct {
	Config     Config
	Members    []GenesisMember    `limit:"256"`
	Groups     []GenesisGroup     `limit:"32768"`
	Validators []GenesisValidator `limit:"1048576" alias:"true"`
	Accounts   []GenesisAccount   `limit:"268435456" alias:"true"`

	ProtocolVersion   uint64
	SegmentIntervalMs uint64
	Shape             Shape `extends:"ProtocolVersion,SegmentIntervalMs"`
}

// SlotStartMs implements slot_start_ms (CLOCK-1) for a slot below MaxSlot.
func (c *Config) SlotStartMs(slot int64) int64 {
	return 1000*int64(c.GenesisTime) + slot*int64(c.SlotDurationMs)
}

// SlotAt implements slot_at (CLOCK-1). It is negative before genesis.
func (c *Config) SlotAt(nowMs int64) int64 {
	elapsedMs, durationMs := nowMs-1000*int64(c.GenesisTime), int64(c.SlotDurationMs)
	slot := elapsedMs / durationMs
	if elapsedMs%durationMs < 0 {
		slot--
	}
	return slot
}

// IsFuture reports whether slot starts more than ClockToleranceMs after nowMs (CLOCK-2).
func (c *Config) IsFuture(slot uint64, nowMs int64) bool {
	latestSlot := c.SlotAt(nowMs + ClockToleranceMs)
	return latestSlot < 0 || slot > uint64(latestSlot)
}

// IsOlder reports whether slot < clockSlot - ageSlots, without overflow.
func IsOlder(slot uint64, clockSlot, ageSlots int64) bool {
	return clockSlot > ageSlots && slot < uint64(clockSlot-ageSlots)
}

// GetEpoch returns the number of the epoch that contains slot (CLOCK-3).
func (c *Config) GetEpoch(slot uint64) uint64 { return slot / c.SlotsPerEpoch }

// EpochStart returns the first slot of slot's epoch.
func (c *Config) EpochStart(slot uint64) uint64 { return slot - slot%c.SlotsPerEpoch }

// GetEpochBoundary returns the plain position at or before which the checkpoint of position's epoch is.
func (c *Config) GetEpochBoundary(position Position) Position {
	return NewPlainPosition(c.EpochStart(position.GetSlot()))
}

// GetBoundary rounds slot down to a multiple of SlotsPerCheckpoint (CLOCK-3).
func (c *Config) GetBoundary(slot uint64) uint64 { return slot - slot%c.SlotsPerCheckpoint }

// Slots returns the duration of slotCount slots.
func (c *Config) Slots(slotCount int) time.Duration {
	return time.Duration(slotCount) * time.Duration(c.SlotDurationMs) * time.Millisecond
}

// GetMaxBlockBytes bounds the encoding of a valid block of transferCount transfers.
func GetMaxBlockBytes(transferCount int) int { return 129*transferCount + 1_310_720 }

// GetSlotOffset returns how far nowMs is into its slot.
func (c *Config) GetSlotOffset(nowMs int64) time.Duration {
	return time.Duration(nowMs-c.SlotStartMs(c.SlotAt(nowMs))) * time.Millisecond
}
