// Package direct implements the direct port's connections: TLS with node keys, and the Hello exchange (DIRECT-1, DIRECT-2).
package direct

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	applicationProtocol = "puddlewick/1/direct"
	writeTimeout        = 30 * time.Second
	goodbyeTimeout      = time.Second
)

// The kinds of frames after Hello.
const (
	KindTransferBatch uint8 = 16

	KindAttach uint8 = 32 + iota - 1
	KindNodeStatus
	KindOffer
	KindVote
	KindRoute
	KindBuildRequest
	KindBuildResponse
	KindConfirmRequest
	KindConfirmResponse
	KindPublishHeader
	KindSeenVote
	KindPublishBlock
)

// Endpoint makes and accepts direct connections.
type Endpoint struct {
	identity  *wire.Identity
	tlsConfig *tls.Config
}

// NewEndpoint creates the self-signed certificate.
func NewEndpoint(identity *wire.Identity) (*Endpoint, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, identity.PrivateKey.Public(), identity.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("create the direct port's certificate: %w", err)
	}
	return &Endpoint{identity, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: identity.PrivateKey}},
		MinVersion:   tls.VersionTLS13, NextProtos: []string{applicationProtocol}, SessionTicketsDisabled: true,
		// There is no certificate chain: the handshake proves possession of the key, and handshake checks which key it is.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
	}}, nil
}

// Conn is a connection whose Hello exchange has succeeded. One goroutine may read while others write.
type Conn struct {
	Key   types.EdKey
	Hello *types.Hello

	raw        net.Conn
	secured    *tls.Conn
	config     *types.Config
	writeMutex sync.Mutex
}

// handshake takes ownership of raw. expectedKey is nil on the accepting side.
func (e *Endpoint) handshake(raw net.Conn, secured *tls.Conn, expectedKey *types.EdKey) (_ *Conn, err error) {
	c := &Conn{raw: raw, secured: secured, config: &e.identity.Chain.Network.Config}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	_ = raw.SetDeadline(time.Now().Add(wire.HelloTimeout))
	if err := secured.Handshake(); err != nil {
		return nil, err
	}
	negotiated := secured.ConnectionState()
	key, isEd25519 := negotiated.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 || negotiated.NegotiatedProtocol != applicationProtocol {
		return nil, fmt.Errorf("key type=%T and ALPN=%q, expected Ed25519 and %q", negotiated.PeerCertificates[0].PublicKey, negotiated.NegotiatedProtocol, applicationProtocol)
	}
	if c.Key = types.EdKey(key); expectedKey != nil && c.Key != *expectedKey || e.identity.IsBlocked(c.Key) {
		return nil, fmt.Errorf("key=%s is not the expected one", c.Key)
	}
	if err := c.Write(wire.KindHello, e.identity.EncodeHello()); err != nil {
		return nil, err
	}
	_, payload, err := c.Read(func(kind uint8) bool { return kind == wire.KindHello })
	if err == nil {
		c.Hello, err = wire.Decode[types.Hello](payload)
	}
	if err != nil {
		return nil, err
	}
	if goodbye := e.identity.CheckNetwork(c.Hello); goodbye != nil {
		c.SayGoodbye(goodbye)
		return nil, fmt.Errorf("%w: %s", errRefused, goodbye.Message)
	}
	return c, raw.SetDeadline(time.Time{})
}

// errRefused marks a Hello that fails NET-SESSION-2.
var errRefused = errors.New("refused")

// Dial connects to a node's direct port.
func (e *Endpoint) Dial(ctx context.Context, node *types.RouteNode) (*Conn, error) {
	raw, err := (&net.Dialer{Timeout: wire.HelloTimeout}).DialContext(ctx, "tcp", string(node.DirectAddress))
	if err != nil {
		return nil, err
	}
	return e.handshake(raw, tls.Client(raw, e.tlsConfig), &node.PublicKey)
}

func isKnownKind(kind uint8) bool {
	return kind == wire.KindHello || kind == KindTransferBatch || kind >= KindAttach && kind <= KindPublishBlock
}

// Read returns the next frame that isExpected accepts. It skips unknown kinds; Goodbye and other known kinds are errors.
func (c *Conn) Read(isExpected func(kind uint8) bool) (kind uint8, payload []byte, err error) {
	kind, payloadLength, err := c.readPrefix(isExpected)
	if err == nil {
		payload, err = wire.ReadPayload(c.secured, payloadLength)
	}
	return kind, payload, err
}

// readPrefix is Read up to the payload.
func (c *Conn) readPrefix(isExpected func(kind uint8) bool) (kind uint8, payloadLength int, err error) {
	getLimit := func(kind uint8) int {
		if isExpected(kind) && (kind == KindTransferBatch || kind == KindConfirmRequest || kind == KindPublishBlock) {
			return wire.GetBlockFrameLimit(c.config)
		}
		return wire.DefaultFrameLimit
	}
	for {
		if kind, payloadLength, err = wire.ReadFramePrefix(c.secured, getLimit); err != nil || isExpected(kind) {
			return kind, payloadLength, err
		}
		switch payload, err := wire.ReadPayload(c.secured, payloadLength); {
		case err != nil:
			return 0, 0, err
		case kind == wire.KindGoodbye:
			goodbye, err := wire.Decode[types.Goodbye](payload)
			if err != nil {
				return 0, 0, err
			}
			return 0, 0, fmt.Errorf("goodbye with reason=%d: %q", goodbye.Reason, goodbye.Message)
		case isKnownKind(kind):
			return 0, 0, fmt.Errorf("%w: frame kind=%d is not expected on this connection", wire.ErrInvalid, kind)
		}
	}
}

// SetReadTimeout limits the next Read.
func (c *Conn) SetReadTimeout(timeout time.Duration) {
	_ = c.raw.SetReadDeadline(time.Now().Add(timeout))
}

// Write writes one frame.
func (c *Conn) Write(kind uint8, parts ...[]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.raw.SetWriteDeadline(time.Now().Add(writeTimeout))
	return wire.WriteFrame(c.secured, kind, parts...)
}

// SayGoodbye writes a Goodbye and closes the connection. It blocks for at most goodbyeTimeout.
func (c *Conn) SayGoodbye(goodbye *types.Goodbye) {
	timer := time.AfterFunc(goodbyeTimeout, c.Close)
	defer timer.Stop()
	if c.Write(wire.KindGoodbye, types.Encode(goodbye)) == nil && c.secured.CloseWrite() == nil {
		// Closing with unread data would reset the connection and could discard the Goodbye.
		for buffer, err := make([]byte, 4096), error(nil); err == nil; {
			_, err = c.raw.Read(buffer)
		}
	}
	c.Close()
}

// Close never blocks.
func (c *Conn) Close() { _ = c.raw.Close() }
