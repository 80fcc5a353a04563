package types

import (
	"fmt"

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/spec"
)

// LoadPreset returns a Config with the values of spec/presets/NAME.yaml. The
// caller sets the genesis time, the currency and IsDevelopment.
func LoadPreset(name string) (Config, error) {
	if name != "production" && name != "small" {
		return Config{}, fmt.Errorf("preset=%q, expected production or small", name)
	}
	values, err := readPresetFile(name)
	return Config{
		SlotDurationMs:       values["slot_duration_ms"],
		SlotsPerEpoch:        values["slots_per_epoch"],
		SlotsPerCheckpoint:   values["slots_per_checkpoint"],
		MaxTransfersPerBlock: values["max_transfers_per_block"],
		VoteSubnetCount:      values["vote_subnet_count"],
	}, err
}

func readPresetFile(name string) (values map[string]uint64, err error) {
	data, err := spec.Presets.ReadFile("presets/" + name + ".yaml")
	if err != nil {
		return nil, err
	}
	err = yaml.Unmarshal(data, &values)
	return values, err
}

// SlotStartMs returns the Unix time in milliseconds at which slot starts (CLOCK-1). slot is at most MaxSlot.
func (c Config) SlotStartMs(slot uint64) int64 {
	return int64(1000*c.GenesisTime + slot*c.SlotDurationMs)
}

// SlotAt returns the slot at a Unix time in milliseconds. It is negative before genesis (CLOCK-1).
func (c Config) SlotAt(unixMs int64) int64 {
	elapsedMs, durationMs := unixMs-c.SlotStartMs(0), int64(c.SlotDurationMs)
	if elapsedMs%durationMs < 0 {
		return elapsedMs/durationMs - 1
	}
	return elapsedMs / durationMs
}

// IsFutureSlot reports whether slot starts later than nowMs plus the tolerance for clock skew (CLOCK-2).
func (c Config) IsFutureSlot(slot uint64, nowMs int64) bool {
	latestSlot := c.SlotAt(nowMs + ClockToleranceMs)
	return latestSlot < 0 || slot > uint64(latestSlot)
}

// Epoch returns the epoch that contains slot (CLOCK-3).
func (c Config) Epoch(slot uint64) uint64 { return slot / c.SlotsPerEpoch }

// Boundary returns the latest checkpoint boundary at or before slot (CLOCK-3).
func (c Config) Boundary(slot uint64) uint64 {
	return slot / c.SlotsPerCheckpoint * c.SlotsPerCheckpoint
}
