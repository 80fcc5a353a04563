package direct

import (
	"context"
	"net"
	"syscall"
	"time"
)

// minConnectInterval bounds the open attempts of one dial with short slots.
const minConnectInterval = 250 * time.Millisecond

// connectTCP gives up after handshakeTimeout. Until then it starts another attempt after each attemptInterval.
func (s *Server) connectTCP(ctx context.Context, address string, attemptInterval time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	// Control sees the resolved address, so a DNS name cannot bypass the check.
	dialer := net.Dialer{Control: func(_, resolved string, _ syscall.RawConn) error { return s.Identity.CheckDialTarget(resolved) }}
	return raceAttempts(ctx, max(attemptInterval, minConnectInterval), func(ctx context.Context) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	})
}

// raceAttempts calls connect after each interval, and returns the first result. The kernel repeats a lost SYN
// only after 1, 3 and 7 s, whereas a short timeout for each attempt would never connect over a slow route.
func raceAttempts(ctx context.Context, interval time.Duration, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		tcp net.Conn
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	for {
		go func() {
			tcp, err := connect(ctx)
			select {
			case results <- result{tcp, err}:
			case <-ctx.Done():
				if err == nil {
					_ = tcp.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.tcp, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(interval):
		}
	}
}
