package connlimit

import (
	"errors"
	"net"
)

// MaxHandshakeBytes fits a TLS handshake and one record. crypto/tls by itself buffers a certificate message of
// 256 KiB, also after the handshake.
const MaxHandshakeBytes = 32 << 10

// ErrReadLimit is the error of a read past LimitedConnection.RemainingBytes.
var ErrReadLimit = errors.New("the connection has exceeded the byte limit of a TLS handshake")

// LimitedConnection is a socket whose reads fail after RemainingBytes. That field belongs to the reading goroutine.
type LimitedConnection struct {
	net.Conn
	RemainingBytes int
}

// LimitHandshake returns socket with a limit of MaxHandshakeBytes.
func LimitHandshake(socket net.Conn) *LimitedConnection {
	return &LimitedConnection{socket, MaxHandshakeBytes}
}

func (c *LimitedConnection) Read(buffer []byte) (int, error) {
	if c.RemainingBytes == 0 {
		return 0, ErrReadLimit
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.RemainingBytes)])
	c.RemainingBytes -= count
	return count, err
}
