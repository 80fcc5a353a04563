package wire

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Outcomes of a request besides success and a RuleError for invalid data.
var (
	// ErrUnavailable is the response "unavailable".
	ErrUnavailable = errors.New("unavailable")
	// ErrInvalidRequest is the response "invalid_request".
	ErrInvalidRequest = errors.New("invalid_request")
	// ErrServerError is the response "server_error".
	ErrServerError = errors.New("server_error")
	// ErrNotConnected means that the peer disconnected before or during the request.
	ErrNotConnected = errors.New("the peer is not connected")
	// ErrTimeout means that no new frame arrived within the time of REQ-LIMIT-3.
	ErrTimeout = errors.New("the response timed out")
	// ErrStopReading is returned by the receiver of a response to end it early without an error.
	ErrStopReading = errors.New("no further frame is needed")
)

// A penalty counts against a peer's score, so that repeated faults lead to a ban (NET-SCORE-1).
const (
	PenaltyGossip  = 10
	PenaltyInvalid = 100
)

// PeerStatus is the latest status of an authenticated peer or an unverified peer.
type PeerStatus struct {
	Status
	Key    types.EdKey
	IsLive bool
	// IsEstablished is true once the peer has sent Synced or a ready status (NET-STATUS-4).
	IsEstablished bool
	// IsUnbacked is true while its last Backing frame says so (SYNC-BACKING-1).
	IsUnbacked bool
	// Member is not authenticated for an unverified peer.
	Member uint64
	// Client is the name in the peer's Hello, without the version.
	Client string
	// Certificate is the unverified one that followed the status (NET-STATUS-3), or nil.
	Certificate *types.Certificate
	// ReceivedAt is when the status arrived; ChangedAt is when its head or horizon last changed.
	ReceivedAt, ChangedAt time.Time
	// ConnectedAt tells the connections of one key apart.
	ConnectedAt time.Time
}

// statusLists has released lists. A node lists its peers several times for each segment, which would be most of its garbage.
var statusLists = sync.Pool{New: func() any { return new([]PeerStatus) }}

// NewStatusList returns an empty list with room for capacity statuses.
func NewStatusList(capacity int) []PeerStatus {
	return slices.Grow((*statusLists.Get().(*[]PeerStatus))[:0], capacity)
}

// ReleaseStatusList lets NewStatusList reuse the memory of a list that is no longer referenced. Calling it is optional.
func ReleaseStatusList(statuses []PeerStatus) { statusLists.Put(&statuses) }

// liveSlots is how long a status counts (NET-STATUS-1).
const liveSlots = 4

// Update records a status that arrived at now.
func (p *PeerStatus) Update(status *Status, now time.Time) {
	if p.ChangedAt.IsZero() || status.Head != p.Head || status.FinalizedHorizon != p.FinalizedHorizon {
		p.ChangedAt = now
	}
	p.Status, p.ReceivedAt, p.Certificate = *status, now, nil
	p.IsEstablished = p.IsEstablished || status.IsReady
}

// The greatest ages of a fresh status and of a current peer's status (NET-STATUS-5).
const (
	freshSlots   = 2
	currentSlots = 5
)

func (p *PeerStatus) getAgeMs(nowMs int64) uint64 {
	ownMs := uint64(max(nowMs, 0))
	return max(p.ClockMs, ownMs) - min(p.ClockMs, ownMs)
}

// IsFresh reports whether the status was written within 2 slots of nowMs.
func (p *PeerStatus) IsFresh(config *types.Config, nowMs int64) bool {
	return p.getAgeMs(nowMs) <= freshSlots*config.SlotDurationMs
}

// IsCurrent reports whether the peer is live and its status was written within 5 slots of nowMs.
func (p *PeerStatus) IsCurrent(config *types.Config, nowMs int64) bool {
	return p.IsLive && p.getAgeMs(nowMs) <= currentSlots*config.SlotDurationMs
}

// IsRecent reports whether a status has arrived in the last 4 slots.
func (p *PeerStatus) IsRecent(slotDuration time.Duration) bool {
	return !p.ReceivedAt.IsZero() && time.Since(p.ReceivedAt) < liveSlots*slotDuration
}

// CheckResponseKind returns nil for a data frame, and otherwise the error that ends the request.
func CheckResponseKind(kind uint8, payload []byte) error {
	switch {
	case kind == ResponseData:
		return nil
	case kind == ResponseUnavailable:
		return ErrUnavailable
	case kind == ResponseInvalidRequest:
		return fmt.Errorf("%w: %q", ErrInvalidRequest, TruncateText(string(payload)))
	case kind > ResponseServerError:
		return types.Reject("NET-SCORE-1", types.CodeMalformed, "response kind=%d, expected 0..3", kind)
	}
	return fmt.Errorf("%w: %q", ErrServerError, TruncateText(string(payload)))
}

// ResponseWriter sends one data frame of a response, whose payload it reads from source.
type ResponseWriter func(source io.Reader, size int) error

// WriteBytes sends a data frame.
func (w ResponseWriter) WriteBytes(payload []byte) error {
	return w(bytes.NewReader(payload), len(payload))
}
