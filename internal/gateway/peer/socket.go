package peer

import (
	"crypto/x509"
	"fmt"
	"net"
	"sync"
)

// monitoredSocket is a connection in either direction that lasts only while the other side's credential is valid.
// Otherwise a revoked key would keep its member's share of connections, and its open requests.
type monitoredSocket struct {
	net.Conn
	markClosed func()
}

// Close also ends the monitoring.
func (s monitoredSocket) Close() error {
	s.markClosed()
	return s.Conn.Close()
}

// monitorCredential closes socket once presented is no valid certificate of member. The caller closes the result instead of socket.
func (e *Endpoint) monitorCredential(socket net.Conn, presented *x509.Certificate, member uint64) net.Conn {
	closed := make(chan struct{})
	go func() {
		if err := e.registry.waitUntilInvalid(closed, presented, member); err != nil {
			e.logRefusal("a gateway's connection was closed", fmt.Errorf("address=%s of member=%d: %w", socket.RemoteAddr(), member, err))
			socket.Close()
		}
	}()
	return monitoredSocket{socket, sync.OnceFunc(func() { close(closed) })}
}
