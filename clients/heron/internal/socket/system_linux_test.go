package socket

import (
	"net"
	"testing"
)

func TestRoundTripIsKnownOnlyWhileTheConnectionIsOpen(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	tcp, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	connection := NewQueuedConn(tcp)
	whileOpen := connection.ReadRoundTrip()
	_ = connection.Close()
	if whenClosed := connection.ReadRoundTrip(); whileOpen <= 0 || whenClosed != 0 {
		t.Fatalf("round trip=%s while open and %s when closed, expected above 0 and 0", whileOpen, whenClosed)
	}
}
