package direct

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
)

const testAttemptInterval = 750 * time.Millisecond

// SEGMENT-FORWARD-1, step 1: a silent partition drops the attempts that start before healDelay.
func TestHangingDialIsRepeatedAfterEachInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const healDelay = 3100 * time.Millisecond
		startedAt := time.Now()
		_, err := raceAttempts(t.Context(), testAttemptInterval, func(ctx context.Context) (net.Conn, error) {
			if time.Since(startedAt) < healDelay {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			tcp, _ := net.Pipe()
			return tcp, nil
		})
		if delay := time.Since(startedAt) - healDelay; err != nil || delay > testAttemptInterval {
			t.Fatalf("connected %s after the partition with error=%v, expected at most %s", delay, err, testAttemptInterval)
		}
	})
}

func TestSlowRouteConnectsAndClosesItsFurtherAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 2 * time.Second
		startedAt, remoteEnds := time.Now(), make(chan net.Conn, 8)
		_, err := raceAttempts(t.Context(), testAttemptInterval, func(context.Context) (net.Conn, error) {
			time.Sleep(roundTrip)
			local, remote := net.Pipe()
			remoteEnds <- remote
			return local, nil
		})
		if elapsed := time.Since(startedAt); err != nil || elapsed != roundTrip {
			t.Fatalf("connected after %s with error=%v, expected %s", elapsed, err, roundTrip)
		}
		<-remoteEnds
		for range roundTrip / testAttemptInterval {
			if _, err := (<-remoteEnds).Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Fatalf("read error=%v, expected EOF", err)
			}
		}
	})
}

// A proxy accepts the connection during a silent partition, so it is the handshake that hangs.
func TestHangingHandshakeOfAForwardingConnectionIsRepeated(t *testing.T) {
	t.Parallel()
	l := newLinkerTest(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	fixture.CheckError(t, err)
	defer listener.Close()
	fixture.CheckError(t, listener.SetDeadline(time.Now().Add(time.Minute)))
	defer startTarget(l.Server, targetAddress{address: listener.Addr().String()}).cancel()
	first, err := listener.Accept()
	fixture.CheckError(t, err)
	defer first.Close()
	second, err := listener.Accept()
	fixture.CheckError(t, err)
	defer second.Close()
	fixture.CheckError(t, first.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, first); err != nil {
		t.Fatalf("reading the first connection gave error=%v, expected it to be closed", err)
	}
}
