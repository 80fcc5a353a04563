package syncer

import "time"

// Clock is the monotonic clock of a Syncer. It must be the one that stamps the peers' statuses.
type Clock interface {
	Now() time.Time
	After(duration time.Duration) <-chan time.Time
}

// SystemClock is the Clock of a real node.
type SystemClock struct{}

// Now implements Clock.
func (SystemClock) Now() time.Time { return time.Now() }

// After implements Clock.
func (SystemClock) After(duration time.Duration) <-chan time.Time { return time.After(duration) }

func (s *Syncer) measureSince(start time.Time) time.Duration { return s.clock.Now().Sub(start) }
