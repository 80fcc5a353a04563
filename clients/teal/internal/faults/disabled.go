//go:build !faults

package faults

import (
	"context"
	"time"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// IsEnabled reports whether this is the test build.
const IsEnabled = false

// Injector gives a node its correct behaviour.
type Injector struct{}

// AddFlags adds no flag.
func (*Injector) AddFlags(*pflag.FlagSet) {}

// Load does nothing.
func (*Injector) Load() error { return nil }

// Watch returns at once.
func (*Injector) Watch(context.Context, func(error)) {}

// GetTimeMs returns the system clock in Unix milliseconds.
func (*Injector) GetTimeMs() int64 { return time.Now().UnixMilli() }

// IsBlocked is false.
func (*Injector) IsBlocked(types.EdKey) bool { return false }

// ComputeRoot returns the state's root.
func (*Injector) ComputeRoot(current *state.State) types.Root { return current.ComputeRoot() }

// GetVoteLimit lets a round count every vote.
func (*Injector) GetVoteLimit() int { return types.MaxGroups }

// FilterGridFrame returns frame.
func (*Injector) FilterGridFrame(frame []byte, _, _ uint64) []byte { return frame }

// FilterStatus returns status.
func (*Injector) FilterStatus(status *wire.Status) *wire.Status { return status }

// IsUnresponsive is false.
func (*Injector) IsUnresponsive() bool { return false }

// FilterSignerHeader returns header.
func (*Injector) FilterSignerHeader(header types.BlockHeader) types.BlockHeader { return header }

// EncodeOffer returns the frame of offer.
func (*Injector) EncodeOffer(offer wire.Offer) []byte {
	return wire.EncodeFrame(wire.KindOffer, &offer)
}

// IsCensored is false.
func (*Injector) IsCensored(uint64) bool { return false }
