//go:build knownbugs

package knownbugs

import (
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// testDisplacedConnection fills a node's limit on unauthenticated connections (NET-TRANSPORT-1) from one
// loopback address, while an older connection from the address of its peers has yet to authenticate.
func testDisplacedConnection(t *testing.T) {
	const connectionLimit, authenticationTimeout = 1024, 10 * time.Second
	d := startDevnet(t, 3, 3)
	for _, node := range d.network.GetDirectory().Nodes {
		t.Run(node.Client, func(t *testing.T) {
			address, startTime := node.GetAddress(node.PeerPort), time.Now()
			peerConnection := dialFrom(t, node.Host, address)
			if waitForClose(t, peerConnection) {
				t.Fatal("the node closed its only unauthenticated connection")
			}
			for range connectionLimit {
				dialFrom(t, "127.0.0.2", address)
			}
			isClosed := waitForClose(t, peerConnection)
			if elapsed := time.Since(startTime); elapsed >= authenticationTimeout {
				t.Fatalf("elapsed=%s, expected less than the node's timeout of %s", elapsed, authenticationTimeout)
			}
			ExpectFailure(t, isClosed, "after %d connections from another address, the peer's has closed=%t at age=%s, expected false", connectionLimit, isClosed, time.Since(startTime))
		})
	}
}

func dialFrom(t *testing.T, sourceIP, address string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceIP)}}
	connection, err := dialer.DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection
}

// waitForClose reports whether the node closes connection within two seconds.
func waitForClose(t *testing.T, connection net.Conn) bool {
	if err := connection.SetReadDeadline(time.Now().Add(2 * time.Second)); err != nil {
		t.Fatal(err)
	}
	_, err := io.Copy(io.Discard, connection)
	return !os.IsTimeout(err)
}
