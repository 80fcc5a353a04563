package direct

import (
	"context"
	"net"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// minConnectInterval keeps a short segment interval from opening several connections over a working route.
const minConnectInterval = 500 * time.Millisecond

// connectRepeatedly returns the first result of connect, which it calls again after each interval without one, for wire.HelloTimeout.
// In a silent partition the kernel repeats a SYN after growing delays, so one attempt would find a restored route seconds late (SEGMENT-FORWARD-1).
// Earlier attempts stay open, so a round trip above interval still succeeds.
func connectRepeatedly(ctx context.Context, interval time.Duration, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithTimeout(ctx, wire.HelloTimeout)
	defer cancel()
	ticker, results := time.NewTicker(max(interval, minConnectInterval)), make(chan result)
	defer ticker.Stop()
	for {
		go func() {
			connection, err := connect(ctx)
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					_ = connection.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		}
	}
}
