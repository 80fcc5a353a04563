//go:build !faults

package faults

import (
	"context"
	"time"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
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

// GetAggregatorMode is gossip.ModeHonest.
func (*Injector) GetAggregatorMode() gossip.Mode { return gossip.ModeHonest }

// IsCensored is false.
func (*Injector) IsCensored(uint64) bool { return false }
