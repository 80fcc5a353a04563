//go:build !faults

// Package faults makes a node misbehave, in the test build only (faults.md). Without the build
// tag "faults" it holds these empty methods and nothing else.
package faults

import (
	"context"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Injector injects nothing.
type Injector struct{}

// Register defines no flag.
func Register(*pflag.FlagSet) *Injector { return new(Injector) }

// Load does nothing.
func (*Injector) Load() error { return nil }

// CheckNetwork accepts every network.
func (*Injector) CheckNetwork(*types.Config) error { return nil }

// Watch returns at once.
func (*Injector) Watch(context.Context, func()) {}

// GetClockOffsetMs returns 0.
func (*Injector) GetClockOffsetMs() int64 { return 0 }

// IsBlocked returns false.
func (*Injector) IsBlocked(types.EdKey) bool { return false }

// IsCensored returns false.
func (*Injector) IsCensored(uint64) bool { return false }

// DistortStateRoot returns stateRoot.
func (*Injector) DistortStateRoot(_ *state.State, stateRoot types.Root) types.Root { return stateRoot }

// DistortStatus returns status.
func (*Injector) DistortStatus(status *wire.Status) *wire.Status { return status }

// IgnoresRequests returns false.
func (*Injector) IgnoresRequests() bool { return false }

// DistortSignerFrames returns frames.
func (*Injector) DistortSignerFrames(frames []wire.Frame) []wire.Frame { return frames }

// DistortLinkFrame returns frame and true.
func (*Injector) DistortLinkFrame(frame wire.Frame, _ bool) (wire.Frame, bool) { return frame, true }

// InspectVote does nothing.
func (*Injector) InspectVote(*core.Core, wire.Frame) {}
