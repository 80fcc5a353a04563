package types

import (
	"crypto/sha256"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
)

// Config is the part of the genesis that parameterizes the protocol.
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

// GetSlotStart returns the wall-clock time at which a slot starts (CLOCK-1).
func (c *Config) GetSlotStart(slot int64) time.Time {
	return time.UnixMilli(1000*int64(c.GenesisTime) + slot*int64(c.SlotDurationMs))
}

// GetSlotAt returns the slot that contains a time (CLOCK-1). The result is negative before genesis.
func (c *Config) GetSlotAt(now time.Time) int64 {
	elapsedMs, durationMs := now.UnixMilli()-1000*int64(c.GenesisTime), int64(c.SlotDurationMs)
	if elapsedMs%durationMs < 0 {
		return elapsedMs/durationMs - 1
	}
	return elapsedMs / durationMs
}

// IsFuture reports whether a slot starts later than now plus the tolerance for clock skew (CLOCK-2).
func (c *Config) IsFuture(slot uint64, now time.Time) bool {
	latestSlot := c.GetSlotAt(now.Add(ClockToleranceMs * time.Millisecond))
	return latestSlot < 0 || slot > uint64(latestSlot)
}

// IsOlderThan reports whether slot < clock_slot - ageSlots.
func (c *Config) IsOlderThan(slot uint64, ageSlots int64, now time.Time) bool {
	oldestSlot := c.GetSlotAt(now) - ageSlots
	return oldestSlot > 0 && slot < uint64(oldestSlot)
}

// GetEpoch returns the epoch that contains a slot (CLOCK-3).
func (c *Config) GetEpoch(slot uint64) uint64 { return slot / c.SlotsPerEpoch }

// GetBoundarySlot returns the latest checkpoint slot at or before slot (CLOCK-3).
func (c *Config) GetBoundarySlot(slot uint64) uint64 { return slot - slot%c.SlotsPerCheckpoint }

// GetBoundary is GetBoundarySlot for a position. The result is plain, so that slot's segments are after it.
func (c *Config) GetBoundary(position Position) Position {
	return NewSlotPosition(c.GetBoundarySlot(position.GetSlot()))
}

// GetHorizon returns the position up to which a finality proof with this data fixes the chain (PROOF-KIND-1).
func (c *Config) GetHorizon(data *VoteData) Position {
	if data.IsFinalize() {
		return data.Source.Position
	}
	return c.GetBoundary(data.Source.Position)
}

// GetNonNegativeSlot returns the slot at a time, or 0 before genesis.
func (c *Config) GetNonNegativeSlot(now time.Time) uint64 { return uint64(max(c.GetSlotAt(now), 0)) }

// GetDuration converts a slot timer to a duration.
func (c *Config) GetDuration(timer timing.SlotTimer) time.Duration {
	return time.Duration(float64(timer) * float64(c.SlotDurationMs) * float64(time.Millisecond))
}

// GetSegmentDuration converts a segment timer to a duration.
func (c *Config) GetSegmentDuration(timer timing.SegmentTimer) time.Duration {
	return c.GetDuration(timing.SlotTimer(timer))
}

// GetEpochDuration returns the length of an epoch.
func (c *Config) GetEpochDuration() time.Duration {
	return c.GetDuration(timing.SlotTimer(c.SlotsPerEpoch))
}

// Domain separates the signatures of one object type on one chain (SIGN-1).
type Domain Root

// GetSigningRoot returns the 32 bytes that are signed for an object root.
func (d Domain) GetSigningRoot(objectRoot Root) Root { return merkle.HashPair(objectRoot, d) }

// Domains has the domain of each signed type.
type Domains struct{ Block, Vote, Route, Preview, Transfer, Operation, Credential Domain }

// Network identifies a chain.
type Network struct {
	Config
	GenesisRoot Root
	Domains     Domains
}

// NewNetwork derives the signing domains.
func NewNetwork(config Config, genesisRoot Root) *Network {
	derive := func(name string) Domain {
		return sha256.Sum256(append([]byte("puddlewick/1/"+name), genesisRoot[:]...))
	}
	return &Network{config, genesisRoot, Domains{
		derive("block"), derive("vote"), derive("route"), derive("preview"), derive("transfer"), derive("operation"), derive("credential"),
	}}
}

// GetEpochStart returns the first slot of a position's epoch, as a plain slot.
func (c *Config) GetEpochStart(position Position) Position {
	slot := position.GetSlot()
	return NewSlotPosition(slot - slot%c.SlotsPerEpoch)
}
