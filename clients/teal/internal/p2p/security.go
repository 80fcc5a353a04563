package p2p

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/rawsocket"
)

// maxUnauthenticatedBytes is how much is read from a connection before its peer's Hello is accepted.
// yamux would otherwise buffer a full window for each stream.
const maxUnauthenticatedBytes = 128 << 10

// securityTransport is libp2p's TLS handshake over rawsocket. It returns meteredConnections. libp2p's own
// transport dates its certificate by the clock at start-up, which may be wrong (NET-TRANSPORT-1).
type securityTransport struct {
	identity *libp2ptls.Identity
	host     *Host
}

func (h *Host) newSecurityTransport(key crypto.PrivKey) (*securityTransport, error) {
	identity, err := libp2ptls.NewIdentity(key, libp2ptls.WithCertTemplate(&x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{SerialNumber: "1"}, NotBefore: time.Unix(0, 0),
		NotAfter: time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}))
	return &securityTransport{identity, h}, err
}

func (*securityTransport) ID() protocol.ID { return libp2ptls.ID }

func (t *securityTransport) SecureInbound(ctx context.Context, socket net.Conn, id libp2ppeer.ID) (sec.SecureConn, error) {
	return t.runHandshake(ctx, socket, id, tls.Server)
}

func (t *securityTransport) SecureOutbound(ctx context.Context, socket net.Conn, id libp2ppeer.ID) (sec.SecureConn, error) {
	return t.runHandshake(ctx, socket, id, tls.Client)
}

// runHandshake accepts any peer if id is empty.
func (t *securityTransport) runHandshake(ctx context.Context, socket net.Conn, id libp2ppeer.ID,
	newConnection func(net.Conn, *tls.Config) *tls.Conn) (sec.SecureConn, error) {
	config, verifiedKeys := t.identity.ConfigForPeer(id)
	config.NextProtos = append([]string{yamux.ID}, config.NextProtos...)
	limited := connlimit.LimitHandshake(rawsocket.Wrap(socket))
	secured := &securedConnection{Conn: newConnection(limited, config), socket: limited, localID: toPeerID(t.host.ownKey)}
	err := secured.HandshakeContext(ctx)
	if err == nil {
		secured.remoteKey = <-verifiedKeys // Sessions are never resumed, so each handshake verifies a key.
		secured.remoteID, err = libp2ppeer.IDFromPublicKey(secured.remoteKey)
	}
	if err != nil {
		err = errors.Join(err, socket.Close())
	}
	return t.meterConnection(secured, err)
}

func (t *securityTransport) meterConnection(secured sec.SecureConn, err error) (sec.SecureConn, error) {
	if err != nil {
		return nil, err
	}
	return &meteredConnection{SecureConn: secured, host: t.host, remainingBytes: maxUnauthenticatedBytes}, nil
}

// securedConnection implements sec.SecureConn.
type securedConnection struct {
	*tls.Conn
	socket            *connlimit.LimitedConnection
	localID, remoteID libp2ppeer.ID
	remoteKey         crypto.PubKey
}

// Read bounds what crypto/tls takes in before it returns data.
func (c *securedConnection) Read(buffer []byte) (int, error) {
	c.socket.RemainingBytes = connlimit.MaxHandshakeBytes
	return c.Conn.Read(buffer)
}

func (c *securedConnection) LocalPeer() libp2ppeer.ID       { return c.localID }
func (c *securedConnection) RemotePeer() libp2ppeer.ID      { return c.remoteID }
func (c *securedConnection) RemotePublicKey() crypto.PubKey { return c.remoteKey }

func (c *securedConnection) ConnState() network.ConnectionState {
	if c.ConnectionState().NegotiatedProtocol != yamux.ID {
		return network.ConnectionState{}
	}
	return network.ConnectionState{StreamMultiplexer: yamux.ID, UsedEarlyMuxerNegotiation: true}
}

// meteredConnection enforces maxUnauthenticatedBytes (NET-TRANSPORT-1). One goroutine at a time reads it.
type meteredConnection struct {
	sec.SecureConn
	host           *Host
	remainingBytes int
	probeBytes     int
	isAccepted     bool
}

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	if c.remainingBytes > 0 {
		count, err := c.SecureConn.Read(buffer[:min(len(buffer), c.remainingBytes)])
		c.remainingBytes -= count
		return count, err
	}
	if !c.isAccepted && c.probeBytes < maxProbeBytes && c.host.waitForProbe(c.RemotePeer()) {
		count, err := c.SecureConn.Read(buffer)
		c.probeBytes += count
		return count, err
	}
	if !c.isAccepted && !c.host.waitForAcceptance(c.RemotePeer()) {
		_, _ = io.Copy(io.Discard, c.SecureConn) // An error now would close the connection before its Goodbye is sent.
		return 0, fmt.Errorf("the peer sent %d bytes without an accepted Hello", maxUnauthenticatedBytes)
	}
	c.isAccepted = true
	return c.SecureConn.Read(buffer)
}

func (h *Host) lockAndGetPeer(id libp2ppeer.ID) *peer {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.peers[id]
}

// waitForProbe waits for a connected peer's Hello and reports whether the peer is being probed.
func (h *Host) waitForProbe(id libp2ppeer.ID) bool {
	current := h.lockAndGetPeer(id)
	if current == nil {
		return false
	}
	select {
	case <-current.decided:
	case <-current.probeStarted:
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return current.state == peerProbed
}

// waitForAcceptance waits for a connected peer's Hello and any probe, and reports whether the peer is kept.
func (h *Host) waitForAcceptance(id libp2ppeer.ID) bool {
	current := h.lockAndGetPeer(id)
	if current == nil {
		return false
	}
	<-current.decided
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return current.isAccepted()
}
