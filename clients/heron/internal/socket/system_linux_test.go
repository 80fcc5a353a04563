package socket

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func dialIdleListener(t *testing.T) *QueuedConn {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	tcp, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = tcp.Close() })
	return NewQueuedConn(tcp)
}

func TestRoundTripIsKnownOnlyWhileTheConnectionIsOpen(t *testing.T) {
	connection := dialIdleListener(t)
	whileOpen := connection.ReadRoundTrip()
	_ = connection.Close()
	if whenClosed := connection.ReadRoundTrip(); whileOpen <= 0 || whenClosed != 0 {
		t.Fatalf("round trip=%s while open and %s when closed, expected above 0 and 0", whileOpen, whenClosed)
	}
}

// FORWARD-3, step 3: the other side reads nothing.
func TestWriteWaitsWhileTheUnsentBytesExceedTheLimit(t *testing.T) {
	connection := dialIdleListener(t)
	if err := errors.Join(connection.LimitUnsentBytes(16<<10), connection.tcp.SetWriteBuffer(4<<20)); err != nil {
		t.Fatal(err)
	}
	for writtenCount := 1; writtenCount > 0; {
		writtenCount, _ = writeAvailable(connection.Conn, make([]byte, 4096))
	}
	raw, _ := connection.tcp.SyscallConn()
	var info *unix.TCPInfo
	_ = raw.Control(func(descriptor uintptr) {
		info, _ = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if maxBytes := uint32(16<<10 + 64<<10); info.Notsent_bytes > maxBytes { // The kernel first fills its last segment.
		t.Fatalf("the socket has %d unsent bytes, expected at most %d", info.Notsent_bytes, maxBytes)
	}
}
