package p2p

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"

	"puddlewick.example/puddlewick/clients/heron/internal/socket"
)

// security is libp2p's TLS handshake with a certificate that is always valid (NET-TRANSPORT-1).
// libp2ptls.Transport takes no template, and dates its certificate by the clock at start-up.
type security struct {
	identity  *libp2ptls.Identity
	localPeer peer.ID
}

func newSecurity(key crypto.PrivKey, localPeer peer.ID) (security, error) {
	identity, err := libp2ptls.NewIdentity(key, libp2ptls.WithCertTemplate(&x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{SerialNumber: "1"}, NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
	}))
	return security{identity, localPeer}, err
}

func (security) ID() protocol.ID { return libp2ptls.ID }

func (s security) SecureInbound(ctx context.Context, connection net.Conn, expectedPeer peer.ID) (sec.SecureConn, error) {
	return s.runHandshake(ctx, connection, expectedPeer, tls.Server)
}

func (s security) SecureOutbound(ctx context.Context, connection net.Conn, expectedPeer peer.ID) (sec.SecureConn, error) {
	return s.runHandshake(ctx, connection, expectedPeer, tls.Client)
}

// runHandshake accepts any peer if expectedPeer is empty. It closes connection if it fails.
func (s security) runHandshake(ctx context.Context, connection net.Conn, expectedPeer peer.ID,
	newStream func(net.Conn, *tls.Config) *tls.Conn) (sec.SecureConn, error) {
	config, verifiedKeys := s.identity.ConfigForPeer(expectedPeer)
	config.NextProtos = append([]string{yamux.ID}, config.NextProtos...)
	secured := &securedConnection{TLSConn: socket.NewTLSConn(socket.UseRawCalls(connection), config, newStream), localPeer: s.localPeer}
	err := secured.HandshakeContext(ctx)
	if err == nil {
		// Both sides need a certificate and no session is resumed, so a handshake that succeeds has verified a key.
		secured.remoteKey = <-verifiedKeys
		secured.remotePeer, err = peer.IDFromPublicKey(secured.remoteKey)
	}
	if err != nil {
		_ = connection.Close()
		return nil, err
	}
	return secured, nil
}

type securedConnection struct {
	*socket.TLSConn
	localPeer, remotePeer peer.ID
	remoteKey             crypto.PubKey
}

func (c *securedConnection) LocalPeer() peer.ID             { return c.localPeer }
func (c *securedConnection) RemotePeer() peer.ID            { return c.remotePeer }
func (c *securedConnection) RemotePublicKey() crypto.PubKey { return c.remoteKey }

// ConnState names the multiplexer if ALPN has selected it, which saves its negotiation.
func (c *securedConnection) ConnState() network.ConnectionState {
	if c.ConnectionState().NegotiatedProtocol != yamux.ID {
		return network.ConnectionState{}
	}
	return network.ConnectionState{StreamMultiplexer: yamux.ID, UsedEarlyMuxerNegotiation: true}
}
