package direct

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestDialFirstConnectsWithinAnIntervalOfARouteRepair(t *testing.T) {
	const interval = 750 * time.Millisecond
	for _, test := range []struct{ outage, roundTrip, expected time.Duration }{
		{0, time.Millisecond, time.Millisecond},
		{2 * time.Second, time.Millisecond, 3*interval + time.Millisecond},
		{0, 2 * time.Second, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var openCount atomic.Int64
			start := time.Now()
			_, err := dialFirst(t.Context(), interval, func(ctx context.Context) (net.Conn, error) {
				openCount.Add(1)
				defer openCount.Add(-1)
				var answered <-chan time.Time
				if time.Since(start) >= test.outage {
					answered = time.After(test.roundTrip)
				}
				select {
				case <-answered:
					socket, _ := net.Pipe()
					return socket, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			synctest.Wait()
			if duration := time.Since(start); err != nil || duration != test.expected || openCount.Load() != 0 {
				t.Errorf("outage=%s, round_trip=%s: duration=%s, open_attempts=%d, error=%v, expected %s and none",
					test.outage, test.roundTrip, duration, openCount.Load(), err, test.expected)
			}
		})
	}
}
