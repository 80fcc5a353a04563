package types

import "time"

// Clock is the source of time of every component, so that a simulation can replace it.
type Clock interface {
	// NowMs returns the system clock in Unix milliseconds.
	NowMs() int64
	// Monotonic returns the time since an arbitrary origin. Clock steps do not affect it.
	Monotonic() time.Duration
}

// ManualClock is a Clock that its owner sets. It is not safe for concurrent writes.
type ManualClock struct {
	UnixMs  int64
	Elapsed time.Duration
}

// NowMs implements Clock.
func (c *ManualClock) NowMs() int64 { return c.UnixMs }

// Monotonic implements Clock.
func (c *ManualClock) Monotonic() time.Duration { return c.Elapsed }

// Advance moves both readings forward.
func (c *ManualClock) Advance(duration time.Duration) {
	c.UnixMs += duration.Milliseconds()
	c.Elapsed += duration
}
