package wire

import (
	"errors"
	"fmt"
	"io"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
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
	RequestCertifiedBlocksAfter
	RequestRecordAt
	RequestTime
)

// Request is a request to a peer with the handlers of its response.
type Request struct {
	Frame
	Peer types.EdKey
	// HandleData gets each data frame. Its error ends the request, and ErrInvalid penalizes the peer.
	HandleData func(payload []byte) error
}

// MaxRequestCount is the largest count of a block request (REQ-LIMIT-1).
const MaxRequestCount = 64

// MaxRouteCount is the most routes in a response (REQ-ROUTES-1).
const MaxRouteCount = 32

// The outcomes of a request, other than success and ErrInvalid, that callers tell apart.
var (
	ErrInvalidRequest = errors.New("invalid_request")
	ErrUnavailable    = errors.New("unavailable")
	ErrServer         = errors.New("server_error")
	ErrDisconnected   = errors.New("not connected")
	ErrTimeout        = errors.New("timeout")
	// ErrStop is returned by a response handler to end a response early and without an error.
	ErrStop = errors.New("stop")
)

// The kinds of response frames.
const (
	ResponseData uint8 = iota
	ResponseInvalidRequest
	ResponseUnavailable
	ResponseServerError
)

// Payload is the content of a data frame. It is read as it is sent, so that a served block is never in memory as a whole.
type Payload interface {
	io.Reader
	Size() int64
}

// Send passes on one data frame. The payload is valid during the call only.
type Send = func(payload Payload) error

// EncodeResponseError returns the frame that ends a failed response. It does not disclose a server error's cause.
func EncodeResponseError(err error) (kind uint8, text []byte) {
	switch {
	case errors.Is(err, ErrInvalidRequest):
		return ResponseInvalidRequest, LimitText(err.Error())
	case errors.Is(err, ErrUnavailable):
		return ResponseUnavailable, LimitText(err.Error())
	}
	return ResponseServerError, []byte("the store could not be read")
}

// DecodeResponseError returns nil for a data frame.
func DecodeResponseError(kind uint8, text []byte) error {
	switch kind {
	case ResponseData:
		return nil
	case ResponseUnavailable:
		return fmt.Errorf("%w: %.256q", ErrUnavailable, text)
	case ResponseInvalidRequest:
		return fmt.Errorf("%w: %.256q", ErrInvalidRequest, text)
	case ResponseServerError:
		return fmt.Errorf("%w: %.256q", ErrServer, text)
	}
	return fmt.Errorf("%w: response kind=%d, expected 0..3", ErrInvalid, kind)
}

// GetRequestTimeout returns the time that a requester waits for a frame (REQ-LIMIT-3, REQ-TIME-2).
func GetRequestTimeout(config *types.Config, requestKind uint8) time.Duration {
	if requestKind == RequestTime {
		return max(config.GetDuration(timing.TimeRequestTimeout), 30*time.Second) // A signer signs nothing without the answers, however slow the links are.
	}
	return max(config.GetDuration(timing.RequestTimeout), 5*time.Second)
}

// GetResponseLimit returns the frame limit of a request's data frames.
func GetResponseLimit(requestKind uint8) int {
	switch requestKind {
	case RequestBlocksAfter, RequestCertifiedBlocksAfter, RequestAncestors:
		return BlockFrameLimit
	case RequestPeers:
		return 128 << 10
	case RequestRecord, RequestRecordAt, RequestHandoffs, RequestAnchor:
		return LargeFrameLimit
	case RequestChunks:
		return state.MaxChunkBytes + 1
	}
	return DefaultFrameLimit
}
