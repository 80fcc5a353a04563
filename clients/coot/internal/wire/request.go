package wire

import (
	"errors"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The kinds of requests.
const (
	RequestPeers uint8 = iota + 1
	RequestBlocksAfter
	RequestAncestors
	RequestRecord
	RequestHandoffs
	RequestAnchor
	RequestChunks
	RequestRoutes
)

// MaxRequestCount is the largest count of a block request (REQ-LIMIT-1).
const MaxRequestCount = 64

// The outcomes of a request, other than success and ErrInvalid, that callers tell apart.
var (
	ErrInvalidRequest = errors.New("invalid_request")
	ErrUnavailable    = errors.New("unavailable")
	ErrTimeout        = errors.New("timeout")
	// ErrStop is returned by a response handler to end a response early and without an error.
	ErrStop = errors.New("stop")
)

// GetResponseLimit returns the frame limit of a request's data frames.
func GetResponseLimit(config *types.Config, requestKind uint8) int {
	switch requestKind {
	case RequestBlocksAfter, RequestAncestors:
		return GetBlockFrameLimit(config)
	case RequestRecord, RequestHandoffs, RequestAnchor:
		return LargeFrameLimit
	case RequestChunks:
		return state.MaxChunkBytes + 1
	}
	return DefaultFrameLimit
}

// PeerStatus is the latest status of a live peer or a source.
type PeerStatus struct {
	types.Status
	Key types.EdKey
	// ReceivedAt is a monotonic time.
	ReceivedAt time.Duration
	IsSource   bool
}
