package socket

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
)

// maxTLSOverheadBytes exceeds a handshake, and a record of the largest size.
const maxTLSOverheadBytes = 24 << 10

// TLSConn limits the bytes that TLS reads without yielding data. crypto/tls would buffer a Certificate
// message of 256 KiB for each connection, also after the handshake (NET-TRANSPORT-3).
type TLSConn struct {
	*tls.Conn
	input *limitedConn
}

// NewTLSConn applies newStream, which is tls.Client or tls.Server, to connection.
func NewTLSConn(connection net.Conn, config *tls.Config, newStream func(net.Conn, *tls.Config) *tls.Conn) *TLSConn {
	input := &limitedConn{Conn: connection}
	return &TLSConn{newStream(input, config), input}
}

func (c *TLSConn) Read(output []byte) (int, error) {
	count, err := c.Conn.Read(output)
	if count > 0 {
		c.input.byteCount.Store(0)
	}
	return count, err
}

type limitedConn struct {
	net.Conn
	// byteCount counts the bytes read since TLS last yielded data.
	byteCount atomic.Int64
}

func (c *limitedConn) Read(output []byte) (int, error) {
	if byteCount := c.byteCount.Load(); byteCount > maxTLSOverheadBytes {
		return 0, fmt.Errorf("NET-TRANSPORT-3: %d bytes of TLS messages without data, expected at most %d", byteCount, maxTLSOverheadBytes)
	}
	count, err := c.Conn.Read(output)
	c.byteCount.Add(int64(count))
	return count, err
}
