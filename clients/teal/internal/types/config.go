package types

import (
	"fmt"
	"time"
)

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

// ListViolations describes each parameter that a genesis may not have (GEN-CONFIG-1).
func (c *Config) ListViolations() (violations []string) {
	checkConstraint := func(isSatisfied bool, format string, values ...any) {
		if !isSatisfied {
			violations = append(violations, fmt.Sprintf(format, values...))
		}
	}
	epochSlots, checkpointSlots, blockLimit := c.SlotsPerEpoch, c.SlotsPerCheckpoint, c.MaxTransfersPerBlock
	checkConstraint(c.GenesisTime <= 1<<40, "genesis_time=%d, expected at most 2^40", c.GenesisTime)
	checkConstraint(c.SlotDurationMs >= 100 && c.SlotDurationMs <= 60_000, "slot_duration_ms=%d, expected 100..60000", c.SlotDurationMs)
	checkConstraint(epochSlots > 0 && epochSlots <= 32, "slots_per_epoch=%d, expected 1..32", epochSlots)
	checkConstraint(checkpointSlots > 0 && epochSlots%checkpointSlots == 0, "slots_per_checkpoint=%d, expected a divisor of %d", checkpointSlots, epochSlots)
	checkConstraint(blockLimit > 0 && blockLimit <= MaxTransfers, "max_transfers_per_block=%d, expected 1..%d", blockLimit, MaxTransfers)
	checkConstraint(c.VoteSubnetCount > 0 && c.VoteSubnetCount <= 64, "vote_subnet_count=%d, expected 1..64", c.VoteSubnetCount)
	checkConstraint(c.CurrencyDecimals <= 18, "currency_decimals=%d, expected at most 18", c.CurrencyDecimals)
	return violations
}

// GetSlotStartMs returns the Unix time in milliseconds at which slot starts (CLOCK-1).
func (c *Config) GetSlotStartMs(slot int64) int64 {
	return 1000*int64(c.GenesisTime) + slot*int64(c.SlotDurationMs)
}

// GetSlotAt returns the slot that contains unixMs (CLOCK-1). The result is negative before genesis.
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

// GetEpoch returns the number of the epoch that contains slot (CLOCK-3).
func (c *Config) GetEpoch(slot uint64) uint64 { return slot / c.SlotsPerEpoch }

// GetEpochStart returns the plain position of the first slot of the epoch that contains position.
func (c *Config) GetEpochStart(position Position) Position {
	return NewPlainPosition(c.GetEpoch(position.GetSlot()) * c.SlotsPerEpoch)
}

// GetBoundarySlot rounds slot down to a multiple of SlotsPerCheckpoint (CLOCK-3).
func (c *Config) GetBoundarySlot(slot uint64) uint64 { return slot - slot%c.SlotsPerCheckpoint }

// GetBoundary returns the plain position of the boundary of position's slot.
func (c *Config) GetBoundary(position Position) Position {
	return NewPlainPosition(c.GetBoundarySlot(position.GetSlot()))
}

// GetDuration returns the length of slotCount slots.
func (c *Config) GetDuration(slotCount int64) time.Duration {
	return time.Duration(slotCount*int64(c.SlotDurationMs)) * time.Millisecond
}

// GetMaxBlockBytes returns the largest size of a valid block with transferCount transfers.
func GetMaxBlockBytes(transferCount int) int { return (TransferSize+1)*transferCount + 1_310_720 }
