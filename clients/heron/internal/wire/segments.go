package wire

import "puddlewick.example/puddlewick/clients/heron/internal/types"

// The frames of segments.md.
const (
	KindPush           byte = 26
	KindPing           byte = 27
	KindPong           byte = 28
	KindUnverifiedSum  byte = 29
	KindSumRefusal     byte = 30
	KindSegmentRequest byte = 47
	KindSegmentStatus  byte = 48

	PushFrameLimit = 2 << 20
	// MaxPushedTransfers is the size of the largest pushed segment (SEGMENT-PUSH-1).
	MaxPushedTransfers = 12_288
)

// Ping measures a link's round trip. Its answer repeats it.
type Ping struct{ Sequence uint64 }

// SegmentRequest asks for a segment that is not initial (SEGMENT-BUILD-1).
type SegmentRequest struct {
	Position   types.Position
	ParentRoot types.Root
	WaitMs     uint64
	TimeoutMs  uint64
}

// SegmentStatus gives a signer what paces its segments (SEGMENT-STATUS-1).
type SegmentStatus struct {
	SegmentLimit      uint64
	RoundTripMs       uint64
	FinalizedPosition types.Position
	ImportingPosition types.Position
}
