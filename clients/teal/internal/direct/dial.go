package direct

import (
	"context"
	"net"
	"time"
)

// dialFirst calls dial now and after each repeatInterval, until one call returns or ctx ends. The kernel repeats a lost SYN after
// a second or more, so a new attempt finds a repaired route sooner. Earlier attempts stay open, for a round trip above repeatInterval.
func dialFirst(ctx context.Context, repeatInterval time.Duration, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type attempt struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan attempt)
	for ticks := time.Tick(repeatInterval); ; {
		go func() {
			socket, err := dial(ctx)
			select {
			case finished <- attempt{socket, err}:
			case <-ctx.Done():
				if err == nil {
					_ = socket.Close()
				}
			}
		}()
		select {
		case first := <-finished:
			return first.socket, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticks:
		}
	}
}
