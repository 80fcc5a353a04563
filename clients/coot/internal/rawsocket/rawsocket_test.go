package rawsocket

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"
)

func connectPair(t *testing.T) (client net.Conn, server *Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, dialErr := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	accepted, acceptErr := Listener{listener}.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return client, accepted.(*Conn)
}

func TestOpenConnectionHasARoundTrip(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("TCP_INFO needs Linux")
	}
	if _, server := connectPair(t); server.ReadRoundTrip() <= 0 {
		t.Errorf("round_trip=%s, expected that of the TCP handshake", server.ReadRoundTrip())
	}
}

func TestSocketWithUnsentBytesIsNotWritableUntilItsReaderContinues(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("TCP_NOTSENT_LOWAT needs Linux")
	}
	const maxUnsentBytes = 16 << 10
	client, server := connectPair(t)
	if err := errors.Join(client.(*net.TCPConn).SetReadBuffer(64<<10), server.SetWriteBuffer(4<<20)); err != nil {
		t.Fatal(err)
	}
	server.LimitUnsentBytes(maxUnsentBytes)
	writtenBytes := 0
	for server.WaitUntilWritable(100*time.Millisecond) == nil && writtenBytes < 16<<20 {
		count, _ := server.TryWrite(make([]byte, maxUnsentBytes))
		writtenBytes += count
	}
	// The kernel doubles the receive buffer.
	if limit := 128<<10 + 2*maxUnsentBytes; writtenBytes > limit {
		t.Errorf("FORWARD-3: written_bytes=%d without a reader, expected at most %d", writtenBytes, limit)
	}
	go func() { _, _ = io.Copy(io.Discard, client) }()
	if err := server.WaitUntilWritable(time.Minute); err != nil {
		t.Errorf("error=%v while the reader continues, expected none", err)
	}
}

func TestOnlyTheHandshakeHasALimit(t *testing.T) {
	client, server := connectPair(t)
	go func() {
		_, _ = client.Write(make([]byte, 3*maxHandshakeBytes))
		_ = client.Close()
	}()
	var handshake []byte
	err := server.RunHandshake(func() (err error) {
		handshake, err = io.ReadAll(server)
		return err
	})
	rest, _ := io.ReadAll(server)
	if !errors.Is(err, errLongHandshake) || len(handshake) != maxHandshakeBytes || len(rest) != 2*maxHandshakeBytes {
		t.Errorf("NET-TRANSPORT-3: error=%v handshake_bytes=%d later_bytes=%d, expected only the handshake to end at %d",
			err, len(handshake), len(rest), maxHandshakeBytes)
	}
}
