// Package direct implements the direct port (DIRECT-1, DIRECT-2): mutually authenticated TLS
// connections for signers and forwarded transfers.
package direct

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	applicationProtocol     = "puddlewick/1/direct"
	handshakeTimeout        = 5 * time.Second
	goodbyeTimeout          = time.Second
	acceptRetryDelay        = 100 * time.Millisecond
	maxHandshakes           = 512
	maxConnections          = 1024
	maxConnectionsPerMember = 256
)

// Handler is the node behind a Port.
type Handler interface {
	GetHello() *wire.Hello
	IsBlocked(key types.EdKey) bool
	CheckCredential(credential *wire.SignedCredential, role uint8, subject [32]byte) error
	// ServeDirect reads an authenticated inbound connection until it fails. A RuleError is reported
	// to the other side as a protocol violation.
	ServeDirect(connection *Connection) error
}

// Connection is an authenticated connection.
type Connection struct {
	*tls.Conn
	Key        types.EdKey
	Credential wire.SignedCredential
	port       *Port
	isInbound  bool
}

// Port accepts and dials direct connections. It is safe for concurrent use.
type Port struct {
	network    *types.Network
	handler    Handler
	logger     *slog.Logger
	tlsConfig  *tls.Config
	listener   net.Listener
	handshakes *connlimit.Set[*Connection]

	mutex       sync.Mutex
	connections map[*Connection]struct{}
}

// Listen opens the port. Serve starts to accept.
func Listen(address string, key ed25519.PrivateKey, network *types.Network, handler Handler, logger *slog.Logger) (*Port, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on the direct port: %w", err)
	}
	return &Port{
		network: network, handler: handler, logger: logger, listener: listener,
		handshakes: connlimit.New[*Connection](maxHandshakes), connections: map[*Connection]struct{}{},
		tlsConfig: &tls.Config{
			Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
			MinVersion:   tls.VersionTLS13, NextProtos: []string{applicationProtocol}, ClientAuth: tls.RequireAnyClientCert,
			SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
			// There is no certificate authority: only the key matters, and performHandshake checks it.
			InsecureSkipVerify: true,
		},
	}, nil
}

// Serve accepts connections until Close.
func (p *Port) Serve() {
	for {
		raw, err := p.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			p.logger.Warn("accepting a direct connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		connection := &Connection{Conn: tls.Server(raw, p.tlsConfig), port: p, isInbound: true}
		p.handshakes.Put(connection, raw, false)
		go p.serveConnection(connection)
	}
}

func (p *Port) serveConnection(connection *Connection) {
	defer connection.Close()
	err := p.performHandshake(connection, nil)
	p.handshakes.Remove(connection)
	if err == nil {
		err = p.handler.ServeDirect(connection)
	}
	if types.IsRejection(err) {
		connection.closeWithGoodbye(wire.NewGoodbye(wire.ReasonProtocolViolation, err.Error()))
	}
	p.logger.Debug("direct connection ended", "key", fmt.Sprintf("%#x", connection.Key), "error", err)
}

// Dial connects to the node with the given key.
func (p *Port) Dial(ctx context.Context, node wire.RouteNode) (*Connection, error) {
	if p.handler.IsBlocked(node.PublicKey) {
		return nil, errBlocked
	}
	raw, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", string(node.DirectAddress))
	if err != nil {
		return nil, err
	}
	connection := &Connection{Conn: tls.Client(raw, p.tlsConfig), port: p}
	if err := p.performHandshake(connection, &node.PublicKey); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

var errBlocked = errors.New("the key is blocked")

func (p *Port) performHandshake(connection *Connection, expectedKey *types.EdKey) error {
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := connection.Handshake(); err != nil {
		return err
	}
	tlsState := connection.ConnectionState()
	key, isEd25519 := tlsState.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 || tlsState.NegotiatedProtocol != applicationProtocol {
		return fmt.Errorf("ALPN=%q with a key of type %T, expected %q and Ed25519 (DIRECT-1)", tlsState.NegotiatedProtocol, tlsState.PeerCertificates[0].PublicKey, applicationProtocol)
	}
	connection.Key = types.EdKey(key)
	if expectedKey != nil && connection.Key != *expectedKey {
		return fmt.Errorf("server key=%#x, expected %#x (DIRECT-1)", connection.Key, *expectedKey)
	}
	if p.handler.IsBlocked(connection.Key) {
		return errBlocked
	}
	if _, err := connection.Write(wire.EncodeFrame(wire.KindHello, p.handler.GetHello())); err != nil {
		return err
	}
	kind, payload, err := connection.ReadFrame(wire.GetDefaultLimit)
	if err != nil {
		return err
	}
	hello, err := types.Decode[wire.Hello](payload)
	if err != nil || kind != wire.KindHello {
		return types.Reject("DIRECT-1", types.CodeMalformed, "the first frame has kind=%d and size=%d, expected a Hello", kind, len(payload))
	}
	connection.Credential = hello.Credential
	goodbye := wire.CheckNetwork(p.network, hello)
	if goodbye == nil {
		goodbye = p.checkCredential(connection)
	}
	if goodbye == nil {
		goodbye = p.register(connection)
	}
	if goodbye != nil {
		p.logger.Warn("direct connection is refused", "key", fmt.Sprintf("%#x", connection.Key), "cause", string(goodbye.Message))
		connection.closeWithGoodbye(goodbye)
		return errors.New(string(goodbye.Message))
	}
	return connection.SetDeadline(time.Time{})
}

// IsSigner reports whether the other side presented a signer's credential.
func (c *Connection) IsSigner() bool { return c.Credential.Credential.Role == wire.RoleSigner }

func (p *Port) checkCredential(connection *Connection) *wire.Goodbye {
	if !connection.isInbound {
		return nil
	}
	role := uint8(wire.RoleNode)
	if connection.IsSigner() {
		role = wire.RoleSigner
	}
	if err := p.handler.CheckCredential(&connection.Credential, role, connection.Key); err != nil {
		return wire.NewGoodbye(wire.ReasonBadCredential, string(types.GetCode(err)))
	}
	return nil
}

func (p *Port) register(connection *Connection) *wire.Goodbye {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count, memberCount := 0, 0
	for other := range p.connections {
		if other.isInbound && connection.isInbound {
			count++
			if other.Credential.Credential.Member == connection.Credential.Credential.Member {
				memberCount++
			}
		}
	}
	if count >= maxConnections || memberCount >= maxConnectionsPerMember {
		return wire.NewGoodbye(wire.ReasonTooManyPeers, fmt.Sprintf("direct connections=%d, %d of them of this member (DIRECT-2)", count, memberCount))
	}
	p.connections[connection] = struct{}{}
	return nil
}

// CheckConnections closes the connections of blocked keys and checks the credentials that have
// expired, or all of them if hasRegistryChanged.
func (p *Port) CheckConnections(hasRegistryChanged bool, nowMs int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		if p.handler.IsBlocked(connection.Key) {
			connection.Abort()
		} else if hasRegistryChanged || connection.Credential.Credential.IsExpired(nowMs) {
			if goodbye := p.checkCredential(connection); goodbye != nil {
				go func() {
					connection.writeGoodbye(goodbye)
					connection.Abort()
				}()
			}
		}
	}
}

// Close stops accepting and closes every connection.
func (p *Port) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		connection.Abort()
	}
	return p.listener.Close()
}

// ReadFrame reads one frame and turns a Goodbye into an error.
func (c *Connection) ReadFrame(getLimit func(kind uint8) int) (kind uint8, payload []byte, err error) {
	kind, size, err := wire.ReadFrameHeader(c.Conn, getLimit)
	if err == nil {
		payload, err = c.ReadPayload(kind, size)
	}
	return kind, payload, err
}

// ReadPayload is the rest of ReadFrame after wire.ReadFrameHeader.
func (c *Connection) ReadPayload(kind uint8, size int) ([]byte, error) {
	payload := make([]byte, size)
	if err := wire.ReadPayload(c.Conn, payload); err != nil || kind != wire.KindGoodbye {
		return payload, err
	}
	goodbye, err := types.Decode[wire.Goodbye](payload)
	if err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("goodbye with reason=%d: %q", goodbye.Reason, goodbye.Message)
}

func (c *Connection) writeGoodbye(goodbye *wire.Goodbye) {
	_ = c.SetWriteDeadline(time.Now().Add(goodbyeTimeout))
	_, _ = c.Write(wire.EncodeFrame(wire.KindGoodbye, goodbye))
}

// closeWithGoodbye reads on after the goodbye, because closing with unread data would discard it.
func (c *Connection) closeWithGoodbye(goodbye *wire.Goodbye) {
	c.writeGoodbye(goodbye)
	_ = c.CloseWrite()
	_ = c.SetReadDeadline(time.Now().Add(goodbyeTimeout))
	_, _ = io.Copy(io.Discard, c.Conn)
}

// Abort makes the connection's reads and writes fail. It never blocks.
func (c *Connection) Abort() { _ = c.NetConn().Close() }

// Close releases the connection.
func (c *Connection) Close() error {
	c.port.mutex.Lock()
	defer c.port.mutex.Unlock()
	delete(c.port.connections, c)
	c.Abort()
	return nil
}
