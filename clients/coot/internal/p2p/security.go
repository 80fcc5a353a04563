package p2p

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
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

	"puddlewick.example/puddlewick/clients/coot/internal/rawsocket"
)

// rawSocketTLS is libp2p's TLS handshake over rawsocket. It replaces libp2ptls.Transport, which takes no
// certificate template and dates its certificate by the clock at start-up (NET-TRANSPORT-1).
type rawSocketTLS struct {
	identity *libp2ptls.Identity
	localID  peer.ID
}

func newRawSocketTLS(_ protocol.ID, key crypto.PrivKey) (*rawSocketTLS, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	identity, identityErr := libp2ptls.NewIdentity(key, libp2ptls.WithCertTemplate(template))
	localID, idErr := peer.IDFromPrivateKey(key)
	return &rawSocketTLS{identity, localID}, errors.Join(identityErr, idErr)
}

func (*rawSocketTLS) ID() protocol.ID { return libp2ptls.ID }

func (t *rawSocketTLS) SecureInbound(ctx context.Context, connection net.Conn, id peer.ID) (sec.SecureConn, error) {
	return t.runHandshake(ctx, connection, id, tls.Server)
}

func (t *rawSocketTLS) SecureOutbound(ctx context.Context, connection net.Conn, id peer.ID) (sec.SecureConn, error) {
	return t.runHandshake(ctx, connection, id, tls.Client)
}

// runHandshake accepts any peer if expectedID is empty. After an error, libp2p's upgrader closes connection.
func (t *rawSocketTLS) runHandshake(ctx context.Context, connection net.Conn, expectedID peer.ID,
	newSide func(net.Conn, *tls.Config) *tls.Conn) (sec.SecureConn, error) {
	wrapped, err := rawsocket.Wrap(connection)
	if err != nil {
		return nil, err
	}
	config, remoteKeys := t.identity.ConfigForPeer(expectedID)
	config.NextProtos = append([]string{yamux.ID}, config.NextProtos...)
	secured := newSide(wrapped, config)
	if err := wrapped.RunHandshake(func() error { return secured.HandshakeContext(ctx) }); err != nil {
		return nil, err
	}
	remoteKey := <-remoteKeys // The handshake has verified a certificate, because config allows no resumption.
	remoteID, err := peer.IDFromPublicKey(remoteKey)
	return &secureConnection{secured, t.localID, remoteID, remoteKey}, err
}

// secureConnection implements sec.SecureConn.
type secureConnection struct {
	*tls.Conn
	localID, remoteID peer.ID
	remoteKey         crypto.PubKey
}

func (c *secureConnection) LocalPeer() peer.ID { return c.localID }

func (c *secureConnection) RemotePeer() peer.ID { return c.remoteID }

func (c *secureConnection) RemotePublicKey() crypto.PubKey { return c.remoteKey }

func (c *secureConnection) ConnState() network.ConnectionState {
	if c.ConnectionState().NegotiatedProtocol != yamux.ID {
		return network.ConnectionState{}
	}
	return network.ConnectionState{StreamMultiplexer: yamux.ID, UsedEarlyMuxerNegotiation: true}
}
