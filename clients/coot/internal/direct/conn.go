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
	"io"
	"math/big"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/rawsocket"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	applicationProtocol = wire.Prefix + "direct"
	writeTimeout        = 30 * time.Second
	goodbyeTimeout      = time.Second
	// A connection is closed when more than this waits behind a full kernel buffer. The frames are for each segment of a slot.
	maxQueuedFrames = 64
	maxQueuedBytes  = 8 << 20
	// signerWriteBufferBytes lets SERVE-8 notice a signer that does not read. The default buffer would first take 100,000 short answers.
	signerWriteBufferBytes = 128 << 10
	// ConnectionBytes estimates an idle connection's buffers and goroutine.
	ConnectionBytes = 24 << 10
)

// Endpoint makes and accepts direct connections.
type Endpoint struct {
	identity  *wire.Identity
	tlsConfig *tls.Config
	duplicate duplicateState
}

// NewEndpoint creates the self-signed certificate.
func NewEndpoint(identity *wire.Identity) (*Endpoint, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, identity.PrivateKey.Public(), identity.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("create the direct port's certificate: %w", err)
	}
	return &Endpoint{identity: identity, tlsConfig: &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: identity.PrivateKey}},
		MinVersion:   tls.VersionTLS13, NextProtos: []string{applicationProtocol}, SessionTicketsDisabled: true,
		CurvePreferences: []tls.CurveID{tls.X25519}, DynamicRecordSizingDisabled: true,
		// There is no certificate chain: the handshake proves possession of the key, and handshake checks which key it is.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
	}}, nil
}

// Conn is a connection whose Hello exchange has succeeded. One goroutine may read while others send.
type Conn struct {
	Key   types.EdKey
	Hello *types.Hello

	identity  *wire.Identity
	socket    *socket
	secured   *tls.Conn
	isClosing atomic.Bool
	// lastReadAt is the monotonic time of the latest frame.
	lastReadAt atomic.Int64

	// mutex orders the frames, and guards the fields below.
	mutex            sync.Mutex
	queuedFrameCount int
	holder           verify.CredentialHolder
}

// GoodbyeError is a Goodbye from the other side.
type GoodbyeError types.Goodbye

func (e *GoodbyeError) Error() string {
	return fmt.Sprintf("goodbye with reason=%d: %q", e.Reason, e.Message)
}

// GetMember returns the member that the other side's credential names.
func (c *Conn) GetMember() uint64 { return c.Hello.Credential.Credential.Member }

// CheckCredential checks the other side's credential for a role against the head state.
func (c *Conn) CheckCredential(role uint8) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.holder.Signed, c.holder.Role, c.holder.Subject = c.Hello.Credential, role, c.Key
	return c.identity.CheckCredential(&c.holder)
}

// CloseUnlessAuthorized closes the connection if its key is blocked or its credential no longer passes.
func (c *Conn) CloseUnlessAuthorized() {
	if c.identity.IsBlocked(c.Key) {
		c.Close()
	} else if err := c.CheckCredential(c.Hello.Credential.Credential.Role); err != nil {
		c.identity.Logger.Warn("a direct connection's credential failed", "key", c.Key, "error", err)
		c.CloseWithGoodbye(wire.NewCredentialGoodbye(err))
	}
}

// runHandshake takes ownership of raw. dialled is nil on the accepting side.
func (e *Endpoint) runHandshake(raw net.Conn, dialled *types.RouteNode) (*Conn, error) {
	wrapped, err := rawsocket.Wrap(raw)
	if err != nil {
		return nil, err
	}
	transport := &socket{Conn: wrapped}
	c := &Conn{identity: e.identity, socket: transport, secured: tls.Server(transport, e.tlsConfig)}
	address, _, _ := net.SplitHostPort(raw.RemoteAddr().String())
	if dialled != nil {
		c.secured, address = tls.Client(transport, e.tlsConfig), string(dialled.DirectAddress)
	}
	c.SetReadTimeout(wire.HelloTimeout)
	err = c.authenticateKey(dialled)
	// crypto/tls has no error value for a failed ALPN negotiation, on either side.
	if err != nil && strings.Contains(err.Error(), "application protocol") {
		e.identity.WarnOfWireVersion(address)
	}
	if err == nil {
		err = c.exchangeHello()
	}
	if err == nil {
		err = e.checkDuplicate(c)
	}
	if err != nil {
		c.Release()
		return nil, err
	}
	c.ClearReadTimeout()
	return c, nil
}

func (c *Conn) authenticateKey(dialled *types.RouteNode) error {
	if err := c.socket.RunHandshake(c.secured.Handshake); err != nil {
		return err
	}
	negotiated := c.secured.ConnectionState()
	if negotiated.NegotiatedProtocol != applicationProtocol {
		return fmt.Errorf("application protocol=%q, expected %q", negotiated.NegotiatedProtocol, applicationProtocol)
	}
	key, isEd25519 := negotiated.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return fmt.Errorf("key type=%T, expected Ed25519", negotiated.PeerCertificates[0].PublicKey)
	}
	c.Key = types.EdKey(key)
	if dialled != nil && c.Key != dialled.PublicKey || c.identity.IsBlocked(c.Key) {
		return fmt.Errorf("key=%s is not the expected one", c.Key)
	}
	return nil
}

func (c *Conn) exchangeHello() error {
	c.Send(wire.NewFrame(wire.KindHello, c.identity.NewHello()))
	_, payload, err := c.Read(func(kind uint8) bool { return kind == wire.KindHello })
	if err == nil {
		c.Hello, err = wire.Decode[types.Hello](payload)
	}
	if err != nil {
		return err
	}
	if goodbye := c.identity.CheckNetwork(c.Hello); goodbye != nil {
		c.CloseWithGoodbye(goodbye)
		return fmt.Errorf("%w: %s", errRefused, goodbye.Message)
	}
	return nil
}

// errRefused marks a Hello that fails NET-SESSION-2.
var errRefused = errors.New("refused")

// Dial connects to a node's direct port. ctx limits the dial and the handshake only.
func (e *Endpoint) Dial(ctx context.Context, node *types.RouteNode) (*Conn, error) {
	dialer := net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		resolved, err := netip.ParseAddrPort(address)
		if err != nil || !e.identity.IsDialable(resolved.Addr()) || e.identity.IsBlocked(node.PublicKey) {
			return fmt.Errorf("address=%s of key=%s may not be dialled", address, node.PublicKey)
		}
		return nil
	}}
	raw, err := connectRepeatedly(ctx, 2*e.identity.Chain.GetSegmentInterval(), func(ctx context.Context) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", string(node.DirectAddress))
	})
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	return e.runHandshake(raw, node)
}

// Read returns the next frame that isExpected accepts. It skips unknown kinds; Goodbye and other known kinds are errors.
func (c *Conn) Read(isExpected func(kind uint8) bool) (kind uint8, payload []byte, err error) {
	kind, payloadLength, err := c.readPrefix(isExpected)
	if err == nil {
		payload, err = c.readPayload(payloadLength)
	}
	return kind, payload, err
}

// readPayload reads the rest of a frame after readPrefix. No frame is delivered after CloseWithGoodbye.
func (c *Conn) readPayload(payloadLength int) ([]byte, error) {
	payload, err := wire.ReadPayload(c.secured, payloadLength)
	if c.isClosing.Load() {
		return nil, net.ErrClosed
	}
	c.lastReadAt.Store(int64(c.identity.Clock.Elapsed()))
	return payload, err
}

// readPrefix is Read up to the payload.
func (c *Conn) readPrefix(isExpected func(kind uint8) bool) (kind uint8, payloadLength int, err error) {
	getLimit := func(kind uint8) int {
		if isExpected(kind) {
			return getFrameLimit(kind)
		}
		return wire.DefaultFrameLimit
	}
	for {
		kind, payloadLength, err = wire.ReadFramePrefix(c.secured, getLimit)
		if err != nil || isExpected(kind) {
			return kind, payloadLength, err
		}
		payload, err := wire.ReadPayload(c.secured, payloadLength)
		switch {
		case err != nil:
			return 0, 0, err
		case kind == wire.KindGoodbye:
			goodbye, err := wire.Decode[types.Goodbye](payload)
			if err != nil {
				return 0, 0, err
			}
			return 0, 0, (*GoodbyeError)(goodbye)
		case isKnownKind(kind):
			return 0, 0, fmt.Errorf("%w: frame kind=%d is not expected on this connection", wire.ErrInvalid, kind)
		}
	}
}

// SetReadTimeout limits all reads from now on.
func (c *Conn) SetReadTimeout(timeout time.Duration) {
	_ = c.socket.SetReadDeadline(time.Now().Add(timeout))
}

// ClearReadTimeout undoes SetReadTimeout.
func (c *Conn) ClearReadTimeout() { _ = c.socket.SetReadDeadline(time.Time{}) }

// SetAcknowledgementTimeout makes the kernel close the connection when data or a keepalive stays unacknowledged (GRID-LINK-2).
func (c *Conn) SetAcknowledgementTimeout(timeout time.Duration) {
	c.socket.SetAcknowledgementTimeout(timeout)
}

// LimitUnsentBytes makes the kernel take new data only while it has less than byteCount bytes to send.
func (c *Conn) LimitUnsentBytes(byteCount int) { c.socket.LimitUnsentBytes(byteCount) }

// WaitUntilWritable returns once the kernel would take data or the connection has failed. Call it only while no frame is queued.
func (c *Conn) WaitUntilWritable() {
	if c.socket.WaitUntilWritable(writeTimeout) != nil {
		c.Close()
	}
}

// ReadRoundTrip returns TCP's shortest recent round trip, or 0 if the kernel reports none.
func (c *Conn) ReadRoundTrip() time.Duration { return c.socket.ReadRoundTrip() }

// Send writes frames together and never blocks. A reader that falls behind is disconnected (SERVE-8); Read then reports the failure.
func (c *Conn) Send(frames ...wire.Frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queuedBytes, drained := c.socket.getBacklog()
	if drained == nil {
		c.queuedFrameCount = 0
	}
	c.queuedFrameCount += len(frames)
	if c.isClosing.Load() {
		return
	}
	if c.queuedFrameCount > maxQueuedFrames*c.identity.Chain.GetSegmentLimit() || queuedBytes > maxQueuedBytes {
		c.Close()
	} else if c.writeFrames(frames) != nil {
		c.Close()
	}
}

// writeFrames copies only the first TLS record of a large frame, because a block is sent on many links.
func (c *Conn) writeFrames(frames []wire.Frame) error {
	const firstPayloadBytes = 16_000
	if len(frames) != 1 || len(frames[0].Payload) <= firstPayloadBytes {
		_, err := c.secured.Write(wire.EncodeFrames(frames...))
		return err
	}
	payload := frames[0].Payload
	_, err := c.secured.Write(append(wire.AppendFramePrefix(nil, frames[0].Kind, len(payload)), payload[:firstPayloadBytes]...))
	if err == nil {
		_, err = c.secured.Write(payload[firstPayloadBytes:])
	}
	return err
}

// SendAndWait is Send that returns once the kernel has the frame or the connection has failed.
func (c *Conn) SendAndWait(frame wire.Frame) {
	c.Send(frame)
	if _, drained := c.socket.getBacklog(); drained != nil {
		<-drained
	}
}

// CloseWithGoodbye sends a last frame and never blocks. The socket stays open until the other side closes it or
// goodbyeTimeout passes, because closing with unread data would reset the connection and could discard the Goodbye.
func (c *Conn) CloseWithGoodbye(goodbye *types.Goodbye) {
	c.Send(wire.NewFrame(wire.KindGoodbye, goodbye))
	if c.isClosing.CompareAndSwap(false, true) {
		_ = c.secured.CloseWrite()
		time.AfterFunc(goodbyeTimeout, c.Close)
	}
}

// Release is the last call of the reading goroutine. It closes the connection, after the wait of CloseWithGoodbye if there is one.
func (c *Conn) Release() {
	if c.isClosing.Load() {
		_, _ = io.Copy(io.Discard, c.socket)
	}
	c.Close()
}

// Close never blocks.
func (c *Conn) Close() { _ = c.socket.Close() }

// HasSentGoodbye reports whether this side has ended the connection.
func (c *Conn) HasSentGoodbye() bool { return c.isClosing.Load() }
