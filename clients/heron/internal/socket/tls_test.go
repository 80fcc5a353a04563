package socket

import (
	"crypto/tls"
	"net"
	"testing"
)

// A ClientHello of 60,000 bytes arrives in records of 1,000.
func TestOversizedHandshakeIsNotBuffered(t *testing.T) {
	clientEnd, serverEnd := net.Pipe()
	go func() {
		defer serverEnd.Close()
		_ = NewTLSConn(serverEnd, &tls.Config{MinVersion: tls.VersionTLS13}, tls.Server).HandshakeContext(t.Context())
	}()
	record := append([]byte{22, 3, 1, 0x03, 0xe8, 1, 0, 0xea, 0x60}, make([]byte, 996)...)
	for sentBytes := 0; sentBytes < 2*maxTLSOverheadBytes; sentBytes += len(record) {
		if _, err := clientEnd.Write(record); err != nil {
			return
		}
	}
	t.Fatalf("the server read %d bytes of a handshake, expected it to stop after %d", 2*maxTLSOverheadBytes, maxTLSOverheadBytes)
}
