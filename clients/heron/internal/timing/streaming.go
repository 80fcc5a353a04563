package timing

import "time"

// StreamTimer is a duration of segments.md, which shrinks with a segment interval below fullInterval.
type StreamTimer time.Duration

const fullInterval = 375 * time.Millisecond

// The stream timers.
const (
	// ImportingRefresh repeats a SegmentStatus with an importing position, and AssemblyActive is how
	// long an assembly counts for one after its last part (SEGMENT-STATUS-1).
	ImportingRefresh = StreamTimer(250 * time.Millisecond)
	AssemblyActive   = StreamTimer(500 * time.Millisecond)
	// ParentCertificate is how long into its slot a builder waits for the last segment's certificate (SEGMENT-PARENT-1).
	ParentCertificate = StreamTimer(500 * time.Millisecond)
)

// BatchInterval paces the sending and the verification of small batches (SEGMENT-FORWARD-1).
const BatchInterval = 25 * time.Millisecond

// Get returns the timer's duration for a segment interval.
func (t StreamTimer) Get(interval time.Duration) time.Duration {
	return time.Duration(t) * min(interval, fullInterval) / fullInterval
}
