//go:build !faults

// Package faults implements faults.md. Without the build tag "faults" it injects nothing and has no flag.
package faults

import (
	"context"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// Injector has the correct behaviour at each point where the test build can inject a fault.
type Injector struct{}

func (*Injector) AddFlags(*pflag.FlagSet) {}

func (*Injector) LoadFile() error { return nil }

func (*Injector) CheckNetwork(*types.Config) error { return nil }

func (*Injector) WatchFile(context.Context, func()) {}

func (*Injector) WrapClock(system clock.Clock) clock.Clock { return system }

func (*Injector) IsBlocked(types.EdKey) bool { return false }

func (*Injector) ComputeStateRoot(post *state.State) types.Root { return post.ComputeRoot() }

func (*Injector) IsCensored(uint64) bool { return false }

func (*Injector) GetAggregatorFault() string { return "" }

func (*Injector) IsLyingToPeers() bool { return false }

func (*Injector) DistortStatus(*types.Status) {}

func (*Injector) DistortSignerFrames(frames []wire.Frame) []wire.Frame { return frames }
