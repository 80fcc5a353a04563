// Package clock separates the protocol's two time sources, so that tests and simulations can drive both.
package clock

import (
	"math"
	"sync/atomic"
	"time"
)

// Never is the deadline or the timeout of what is not scheduled.
const Never = time.Duration(math.MaxInt64)

// Clock provides the system time, which may step, and a monotonic time.
type Clock interface {
	Now() time.Time
	// Elapsed returns the monotonic time since an arbitrary origin. It is positive.
	Elapsed() time.Duration
	// Wait receives from signal, which may be nil, and returns false if the timeout passes first.
	Wait(signal <-chan struct{}, timeout time.Duration) bool
}

// System is the clock of the operating system.
type System struct{ start time.Time }

// NewSystem returns the system clock.
func NewSystem() System { return System{time.Now().Add(-time.Nanosecond)} }

// Now implements Clock.
func (System) Now() time.Time { return time.Now().Round(0) }

// Elapsed implements Clock.
func (s System) Elapsed() time.Duration { return time.Since(s.start) }

// Wait implements Clock.
func (System) Wait(signal <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-signal:
		return true
	case <-time.After(timeout):
		return false
	}
}

// Manual is a clock that moves only when it is set, and never makes its user wait.
type Manual struct{ unixMs, elapsedMs atomic.Int64 }

// NewManual returns a clock that reads now.
func NewManual(now time.Time) *Manual {
	manual := new(Manual)
	manual.unixMs.Store(now.UnixMilli())
	manual.elapsedMs.Store(1)
	return manual
}

// Set sets the system time. A forward move also advances the monotonic time.
func (m *Manual) Set(now time.Time) {
	m.elapsedMs.Add(max(0, now.UnixMilli()-m.unixMs.Swap(now.UnixMilli())))
}

// StepTo sets the system time and leaves the monotonic time unchanged.
func (m *Manual) StepTo(now time.Time) { m.unixMs.Store(now.UnixMilli()) }

// Now implements Clock.
func (m *Manual) Now() time.Time { return time.UnixMilli(m.unixMs.Load()) }

// Elapsed implements Clock.
func (m *Manual) Elapsed() time.Duration { return time.Duration(m.elapsedMs.Load()) * time.Millisecond }

// Wait implements Clock and times out at once.
func (*Manual) Wait(signal <-chan struct{}, _ time.Duration) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
