package wire

import (
	"errors"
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
