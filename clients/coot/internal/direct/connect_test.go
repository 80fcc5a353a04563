package direct

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

type countedConn struct {
	net.Conn
	openCount *atomic.Int32
}

func (c countedConn) Close() error {
	c.openCount.Add(-1)
	return nil
}

func TestHangingConnectIsRepeatedInEachInterval(t *testing.T) {
	const interval = 750 * time.Millisecond
	for name, test := range map[string]struct {
		partition, roundTrip, expectedDuration time.Duration
		expectedError                          error
		expectedOpenCount                      int32
	}{
		"partition ends":  {2 * time.Second, time.Millisecond, 3*interval + time.Millisecond, nil, 1},
		"long round trip": {0, 2 * time.Second, 2 * time.Second, nil, 1},
		"partition lasts": {time.Hour, 0, wire.HelloTimeout, context.DeadlineExceeded, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt, openCount := time.Now(), new(atomic.Int32)
			_, err := connectRepeatedly(t.Context(), interval, func(ctx context.Context) (net.Conn, error) {
				if time.Since(startedAt) < test.partition {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				time.Sleep(test.roundTrip)
				openCount.Add(1)
				return countedConn{openCount: openCount}, nil
			})
			duration := time.Since(startedAt)
			time.Sleep(wire.HelloTimeout)
			if duration != test.expectedDuration || !errors.Is(err, test.expectedError) || openCount.Load() != test.expectedOpenCount {
				t.Errorf("SEGMENT-FORWARD-1: %s: duration=%s error=%v open_count=%d, expected %s, %v and %d",
					name, duration, err, openCount.Load(), test.expectedDuration, test.expectedError, test.expectedOpenCount)
			}
		})
	}
}
