package types

import "time"

// Config holds the parameters that the genesis fixes.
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

// GetSlotStartMs implements slot_start_ms of CLOCK-1.
func (c *Config) GetSlotStartMs(slot int64) int64 {
	return 1000*int64(c.GenesisTime) + slot*int64(c.SlotDurationMs)
}

// GetSlotAt implements slot_at of CLOCK-1. The result is negative before genesis.
func (c *Config) GetSlotAt(unixMs int64) int64 {
	elapsedMs, durationMs := unixMs-c.GetSlotStartMs(0), int64(c.SlotDurationMs)
	if elapsedMs < 0 {
		return (elapsedMs+1)/durationMs - 1
	}
	return elapsedMs / durationMs
}

// IsFuture reports whether slot starts later than the clock tolerance allows (CLOCK-2).
func (c *Config) IsFuture(slot uint64, nowMs int64) bool {
	latest := c.GetSlotAt(nowMs + ClockToleranceMs)
	return latest < 0 || slot > uint64(latest)
}

// IsOlderThan reports whether slot < clock_slot - ageSlots.
func (c *Config) IsOlderThan(slot uint64, ageSlots, nowMs int64) bool {
	earliest := c.GetSlotAt(nowMs) - ageSlots
	return earliest > 0 && slot < uint64(earliest)
}

// GetEpoch implements epoch of CLOCK-3.
func (c *Config) GetEpoch(slot uint64) uint64 { return slot / c.SlotsPerEpoch }

// GetEpochStart returns the first slot of the epoch that contains slot.
func (c *Config) GetEpochStart(slot uint64) uint64 { return slot - slot%c.SlotsPerEpoch }

// GetBoundary implements boundary of CLOCK-3.
func (c *Config) GetBoundary(slot uint64) uint64 { return slot - slot%c.SlotsPerCheckpoint }

// GetDuration returns the length of slotCount slots.
func (c *Config) GetDuration(slotCount int64) time.Duration {
	return time.Duration(slotCount*int64(c.SlotDurationMs)) * time.Millisecond
}

// GetMaxBlockBytes returns the largest size of a valid block with transferCount transfers.
func GetMaxBlockBytes(transferCount int) int { return (TransferSize+1)*transferCount + 1_310_720 }
