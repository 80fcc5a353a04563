package direct

import (
	"net"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func TestRoundTripIsKnownOnlyWhileTheSocketIsOpen(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testchain.Check(t, err)
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testchain.Check(t, err)
	roundTrip := readRoundTrip(socket)
	testchain.Check(t, socket.Close())
	testchain.Check(t, listener.Close())
	if closedRoundTrip := readRoundTrip(socket); roundTrip <= 0 || closedRoundTrip != 0 {
		t.Errorf("round_trip=%s, and %s after closing; expected a positive value and 0", roundTrip, closedRoundTrip)
	}
}
