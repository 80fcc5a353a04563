// Package direct implements the direct port (DIRECT-1, DIRECT-2): mutually authenticated TLS
// connections for signers, grid links and forwarded transfers.
package direct

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/rawsocket"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	applicationProtocol = "puddlewick/2/direct"
	handshakeTimeout    = 5 * time.Second
	acceptRetryDelay    = 100 * time.Millisecond
	maxHandshakes       = 1024
	// Limits of DIRECT-2 on inbound connections other than links.
	maxOwnConnections     = 1024
	maxMemberConnections  = 256
	maxForeignConnections = 1024
)

var (
	errBlocked   = errors.New("the key is blocked")
	errDuplicate = errors.New("the other side has this node's key (NET-KEY-1)")
)

// Handler is the node behind a Port. Only ServeDirect may block.
type Handler interface {
	// GetSegmentLimit returns N of the head state. It does not block.
	GetSegmentLimit() int
	GetHello() *wire.Hello
	IsBlocked(key types.EdKey) bool
	// HandleDuplicate reports a node with this port's key and another direct address (NET-KEY-1).
	HandleDuplicate(address []byte)
	CheckCredential(credential *wire.SignedCredential, role uint8, subject [32]byte) error
	// ServeDirect reads an authenticated inbound connection until it fails. The port then passes the
	// error to CloseWithError.
	ServeDirect(connection *Connection) error
}

// Port accepts and dials direct connections. It is safe for concurrent use.
type Port struct {
	key           types.EdKey
	network       *types.Network
	handler       Handler
	logger        *slog.Logger
	versionWarner *wire.VersionWarner
	tlsConfig     *tls.Config
	listener      net.Listener
	handshakes    *connlimit.Set[*Connection]
	writer        *sharedWriter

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
		key: types.EdKey(key[ed25519.SeedSize:]), network: network, handler: handler, logger: logger,
		listener: listener, writer: startSharedWriter(), versionWarner: wire.NewVersionWarner(&network.Config, logger),
		handshakes: connlimit.New[*Connection](connlimit.ScaleLimit(maxHandshakes)), connections: map[*Connection]struct{}{},
		tlsConfig: &tls.Config{
			Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
			MinVersion:   tls.VersionTLS13, NextProtos: []string{applicationProtocol}, ClientAuth: tls.RequireAnyClientCert,
			CurvePreferences: []tls.CurveID{tls.X25519}, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
			// There is no certificate authority: only the key matters, and performHandshake checks it.
			InsecureSkipVerify: true,
		},
	}, nil
}

// GetAddress returns the address on which the port listens.
func (p *Port) GetAddress() string { return p.listener.Addr().String() }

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
		connection := p.newConnection(raw, tls.Server)
		connection.IsInbound = true
		p.handshakes.PutFromSource(connection, raw, connlimit.ParseSource(raw.RemoteAddr().String()))
		go p.acceptConnection(connection)
	}
}

func (p *Port) newConnection(socket net.Conn, newTLSConnection func(net.Conn, *tls.Config) *tls.Conn) *Connection {
	connection := &Connection{socket: socket.(*net.TCPConn), port: p}
	wrapped, reportsWaits := rawsocket.WrapWithHook(socket, func(isWaiting bool) { p.writer.noteWait(connection, isWaiting) })
	if !reportsWaits {
		connection.waitingWriteCount = 1
	}
	connection.limited = connlimit.LimitHandshake(wrapped)
	connection.Conn = newTLSConnection(connection.limited, p.tlsConfig)
	return connection
}

func (p *Port) acceptConnection(connection *Connection) {
	defer p.handshakes.Remove(connection)
	if err := p.performHandshake(connection, nil); err != nil {
		connection.CloseWithError(err)
		return
	}
	// A new goroutine does not keep the large stack that the handshake needed.
	go func() { connection.CloseWithError(p.handler.ServeDirect(connection)) }()
}

// Dial connects to the node with the given key. It does not check that node's credential.
func (p *Port) Dial(ctx context.Context, node wire.RouteNode) (*Connection, error) {
	return p.DialRepeatedly(ctx, node, 0)
}

// DialRepeatedly is Dial with a further TCP connection attempt after each repeatInterval without an answer, unless that is 0.
// Only the first connection gets a TLS handshake.
func (p *Port) DialRepeatedly(ctx context.Context, node wire.RouteNode, repeatInterval time.Duration) (*Connection, error) {
	if p.handler.IsBlocked(node.PublicKey) {
		return nil, errBlocked
	}
	dialer := net.Dialer{Timeout: handshakeTimeout, Control: p.checkDialedAddress}
	raw, err := dialFirst(ctx, repeatInterval, func(ctx context.Context) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", string(node.DirectAddress))
	})
	if err != nil {
		return nil, err
	}
	connection := p.newConnection(raw, tls.Client)
	defer context.AfterFunc(ctx, connection.Abort)()
	if err := p.performHandshake(connection, &node.PublicKey); err != nil {
		connection.CloseWithError(err)
		return nil, err
	}
	return connection, nil
}

// checkDialedAddress sees the address after name resolution.
func (p *Port) checkDialedAddress(_, address string, _ syscall.RawConn) error {
	target, err := netip.ParseAddrPort(address)
	if err == nil && !wire.IsDialable(p.handler.GetHello().DirectAddress, target.Addr()) {
		return fmt.Errorf("address=%s is local to this machine or its link (FORWARD-2)", address)
	}
	return err
}

func (p *Port) performHandshake(connection *Connection, expectedKey *types.EdKey) error {
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := connection.Handshake(); err != nil {
		p.reportVersionMismatch(connection, err)
		return err
	}
	tlsState := connection.ConnectionState()
	key, isEd25519 := tlsState.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 || tlsState.NegotiatedProtocol != applicationProtocol {
		return fmt.Errorf("ALPN=%q with a key of type %T, expected %q and Ed25519 (DIRECT-1)",
			tlsState.NegotiatedProtocol, tlsState.PeerCertificates[0].PublicKey, applicationProtocol)
	}
	connection.Key = types.EdKey(key)
	if expectedKey != nil && connection.Key != *expectedKey {
		return fmt.Errorf("server key=%#x, expected %#x (DIRECT-1)", connection.Key, *expectedKey)
	}
	if p.handler.IsBlocked(connection.Key) {
		return errBlocked
	}
	if err := p.exchangeHello(connection); err != nil {
		return err
	}
	connection.limited.RemainingBytes = math.MaxInt
	p.registerConnection(connection)
	return connection.SetDeadline(time.Time{})
}

// reportVersionMismatch matches the text of err, because crypto/tls has no typed error for ALPN.
func (p *Port) reportVersionMismatch(connection *Connection, err error) {
	if !strings.Contains(err.Error(), "application protocol") {
		return
	}
	address := connection.RemoteAddr().String()
	if connection.IsInbound { // Its port differs with each attempt.
		address, _, _ = net.SplitHostPort(address)
	}
	p.versionWarner.Warn(address)
}

func (p *Port) exchangeHello(connection *Connection) error {
	if _, err := connection.Write(wire.EncodeFrame(wire.KindHello, p.handler.GetHello())); err != nil {
		return err
	}
	kind, payload, err := wire.ReadFrame(connection, wire.GetDefaultLimit)
	if err != nil {
		return err
	}
	connection.Hello, err = types.Decode[wire.Hello](payload)
	if err != nil || kind != wire.KindHello {
		return types.Reject("DIRECT-1", types.CodeMalformed, "the first frame has kind=%d and size=%d, expected a Hello", kind, len(payload))
	}
	goodbye := wire.CheckNetwork(p.network, connection.Hello)
	if hello := connection.Hello; goodbye == nil && connection.Key == p.key && hello.Credential.Credential.Role == wire.RoleNode &&
		!bytes.Equal(hello.DirectAddress, p.handler.GetHello().DirectAddress) {
		p.handler.HandleDuplicate(hello.DirectAddress)
		return errDuplicate
	}
	if goodbye == nil {
		goodbye = p.checkCredential(connection)
	}
	if goodbye != nil {
		p.logger.Warn("direct connection is refused", "key", fmt.Sprintf("%#x", connection.Key), "cause", string(goodbye.Message))
		return goodbye
	}
	return nil
}

func (p *Port) checkCredential(connection *Connection) *wire.Goodbye {
	if !connection.IsInbound && !connection.isLink.Load() {
		return nil
	}
	role := uint8(wire.RoleNode)
	if connection.IsSigner() {
		role = wire.RoleSigner
	}
	if err := p.handler.CheckCredential(&connection.Hello.Credential, role, connection.Key); err != nil {
		return wire.NewGoodbye(wire.ReasonBadCredential, string(types.GetCode(err)))
	}
	return nil
}

// registerConnection adds a connection. Past a limit of DIRECT-2, it closes the longest idle one of
// the member that has the most. The own member has a limit to itself.
func (p *Port) registerConnection(added *Connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added.noteActivity()
	p.connections[added] = struct{}{}
	ownMember := p.handler.GetHello().GetMember()
	isOwn := added.Hello.GetMember() == ownMember
	var largest []*Connection
	byMember, total := map[uint64][]*Connection{}, 0
	for other := range p.connections {
		if member := other.Hello.GetMember(); other.IsInbound && !other.isLink.Load() && (member == ownMember) == isOwn {
			total++
			byMember[member] = append(byMember[member], other)
			if len(byMember[member]) > len(largest) {
				largest = byMember[member]
			}
		}
	}
	if isOwn && total > connlimit.ScaleLimit(maxOwnConnections) ||
		!isOwn && (total > connlimit.ScaleLimit(maxForeignConnections) || len(largest) > maxMemberConnections) {
		idle := slices.MinFunc(largest, func(a, b *Connection) int { return cmp.Compare(a.lastActivity.Load(), b.lastActivity.Load()) })
		delete(p.connections, idle)
		idle.SendGoodbye(wire.NewGoodbye(wire.ReasonTooManyPeers, "too many direct connections (DIRECT-2)"))
	}
}

// CheckConnections closes the connections of blocked keys and checks the credentials that have
// expired, or all of them if hasRegistryChanged.
func (p *Port) CheckConnections(hasRegistryChanged bool, nowMs int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		if p.handler.IsBlocked(connection.Key) {
			connection.Abort()
		} else if hasRegistryChanged || connection.Hello.Credential.Credential.IsExpired(nowMs) {
			if goodbye := p.checkCredential(connection); goodbye != nil {
				connection.SendGoodbye(goodbye)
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
	p.writer.stop()
	return p.listener.Close()
}
