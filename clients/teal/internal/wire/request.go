package wire

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Outcomes of a request besides success and a RuleError for invalid data.
var (
	// ErrUnavailable is the response "unavailable".
	ErrUnavailable = errors.New("unavailable")
	// ErrTimeout means that no new frame arrived within the time of REQ-LIMIT-3.
	ErrTimeout = errors.New("the response timed out")
	// ErrEnough is returned by the receiver of a response to end it early without an error.
	ErrEnough = errors.New("no further frame is needed")
)

// Penalties of NET-SCORE-1.
const (
	PenaltyGossip  = 10
	PenaltyInvalid = 100
)

// PeerStatus is the latest status of a live peer or a source.
type PeerStatus struct {
	Status
	Key    types.EdKey
	IsLive bool
	// ReceivedAt is when the status arrived; ChangedAt is when its head or boundary last changed.
	ReceivedAt, ChangedAt time.Time
}

// liveSlots is how long a status counts (NET-STATUS-1).
const liveSlots = 4

// Update records a status that arrived at now.
func (p *PeerStatus) Update(status *Status, now time.Time) {
	if p.ChangedAt.IsZero() || status.Head != p.Head || status.FinalizedBoundary != p.FinalizedBoundary {
		p.ChangedAt = now
	}
	p.Status, p.ReceivedAt = *status, now
}

// IsRecent reports whether a status has arrived in the last 4 slots.
func (p *PeerStatus) IsRecent(slotDuration time.Duration) bool {
	return !p.ReceivedAt.IsZero() && time.Since(p.ReceivedAt) < liveSlots*slotDuration
}

// ComputePeerClockMs implements NET-STATUS-2.
func ComputePeerClockMs(statuses []PeerStatus, ownClockMs int64) int64 {
	var clocks []int64
	for index := range statuses {
		if status := &statuses[index]; status.IsLive {
			clocks = append(clocks, int64(min(status.ClockMs, 1<<62))+time.Since(status.ReceivedAt).Milliseconds())
		}
	}
	if len(clocks)%2 == 0 {
		clocks = append(clocks, ownClockMs)
	}
	slices.Sort(clocks)
	return clocks[len(clocks)/2]
}

// CheckResponseKind returns nil for a data frame, and otherwise the error that ends the request.
func CheckResponseKind(kind uint8, payload []byte) error {
	switch {
	case kind == ResponseData:
		return nil
	case kind == ResponseUnavailable:
		return ErrUnavailable
	case kind > ResponseServerError:
		return types.Reject("NET-SCORE-1", types.CodeMalformed, "response kind=%d, expected 0..3", kind)
	}
	return fmt.Errorf("response kind=%d: %q", kind, TruncateText(string(payload)))
}
