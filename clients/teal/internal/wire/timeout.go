package wire

import (
	"context"
	"errors"
	"io"
	"time"
)

const minResponseTimeout = 5 * time.Second

// GetResponseTimeout returns how long a requester waits for a new frame (REQ-LIMIT-3).
func GetResponseTimeout(slotDuration time.Duration) time.Duration {
	return max(2*slotDuration, minResponseTimeout)
}

// MinProgressBytes is how much of a download restarts its timeout (REQ-LIMIT-3, SYNC-BUNDLE-1).
const MinProgressBytes = 32 << 10

// ProgressReader calls RestartTimeout whenever a further 32 KiB have been read.
type ProgressReader struct {
	io.Reader
	RestartTimeout func()
	byteCount      int
}

func (r *ProgressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	r.byteCount += byteCount
	if r.byteCount >= MinProgressBytes {
		r.byteCount = 0
		r.RestartTimeout()
	}
	return byteCount, err
}

// ErrRedundantResponse, as the cause that cancels a request, also closes its connection. A reset of the stream would
// leave up to a window of data queued at the peer, which would still occupy the link.
var ErrRedundantResponse = errors.New("the response is a redundant copy")

type readObserverKey struct{}

// WithReadObserver returns a context whose requests call observe with the size of each read of a response.
func WithReadObserver(ctx context.Context, observe func(byteCount int)) context.Context {
	return context.WithValue(ctx, readObserverKey{}, observe)
}

// ReportRead calls the observer of WithReadObserver, if ctx has one.
func ReportRead(ctx context.Context, byteCount int) {
	if observe, hasObserver := ctx.Value(readObserverKey{}).(func(int)); hasObserver {
		observe(byteCount)
	}
}
