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
	"reflect"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// ALPN is the application protocol of the direct port.
	ALPN = "puddlewick/2/direct"
	// HandshakeTimeout covers TLS and the Hello exchange.
	HandshakeTimeout = 5 * time.Second
)

// Identity is one side's key and Hello. It is immutable and may serve many connections.
type Identity struct {
	hello       Hello
	certificate tls.Certificate
}

// NewIdentity creates the self-signed certificate for key.
func NewIdentity(key ed25519.PrivateKey, hello Hello) (*Identity, error) {
	// Only the key matters (DIRECT-1), so the validity period is the widest that X.509 has.
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &Identity{hello: hello, certificate: tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}}, nil
}

// WithCredential returns a copy of i that presents another credential.
func (i *Identity) WithCredential(credential types.SignedCredential) *Identity {
	copied := *i
	copied.hello.Credential = credential
	return &copied
}

// Conn is a connection after the Hello exchange. One goroutine may receive while others send.
type Conn struct {
	// RemoteKey is the key that TLS authenticated.
	RemoteKey types.EdKey
	// RemoteHello has this side's chain. Its credential has not been verified.
	RemoteHello *Hello

	stream *tls.Conn
}

// Dial connects to a direct port, checks that the server has serverKey, and exchanges Hello.
func (i *Identity) Dial(ctx context.Context, address string, serverKey types.EdKey) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return i.runHandshake(ctx, socket, tls.Client, &serverKey)
}

// Accept is the server's side of Dial. The caller verifies RemoteHello.Credential against RemoteKey.
func (i *Identity) Accept(ctx context.Context, socket net.Conn) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	return i.runHandshake(ctx, socket, tls.Server, nil)
}

// runHandshake closes socket if it fails. A nil expectedKey accepts any Ed25519 key.
func (i *Identity) runHandshake(ctx context.Context, socket net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, expectedKey *types.EdKey) (*Conn, error) {
	conn := &Conn{}
	conn.stream = wrap(socket, &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		NextProtos:             []string{ALPN},
		Certificates:           []tls.Certificate{i.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// There is no certificate authority. TLS still proves possession of the certificate's
		// key, and VerifyConnection compares that key with the pinned one.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			conn.RemoteKey, err = verifyRemoteKey(state, expectedKey)
			return err
		},
	})
	stopWatching := context.AfterFunc(ctx, conn.Close)
	err := conn.exchangeHello(&i.hello)
	if !stopWatching() {
		err = fmt.Errorf("DIRECT-1: handshake: %w", ctx.Err())
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func verifyRemoteKey(state tls.ConnectionState, expectedKey *types.EdKey) (types.EdKey, error) {
	if state.NegotiatedProtocol != ALPN {
		return types.EdKey{}, fmt.Errorf("DIRECT-1: ALPN=%q, expected %q", state.NegotiatedProtocol, ALPN)
	}
	if len(state.PeerCertificates) == 0 {
		return types.EdKey{}, errors.New("DIRECT-1: the remote side presented no certificate")
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return types.EdKey{}, fmt.Errorf("DIRECT-1: certificate key algorithm=%s, expected Ed25519", state.PeerCertificates[0].PublicKeyAlgorithm)
	}
	if expectedKey != nil && types.EdKey(key) != *expectedKey {
		return types.EdKey{}, fmt.Errorf("DIRECT-1: server key=%s, expected %s", types.EdKey(key), *expectedKey)
	}
	return types.EdKey(key), nil
}

func (c *Conn) exchangeHello(local *Hello) error {
	if err := c.stream.Handshake(); err != nil {
		// Another wire version shows only as a refused ALPN name (NET-VERSION-1).
		return fmt.Errorf("TLS handshake for wire version %d: %w", types.WireVersion, err)
	}
	if err := c.Send(local); err != nil {
		return err
	}
	message, err := c.Receive()
	if err != nil {
		return err
	}
	remote, isHello := message.(*Hello)
	if !isHello {
		return fmt.Errorf("DIRECT-1: first frame kind=%d, expected %d (Hello)", message.FrameKind(), KindHello)
	}
	if difference := describeChainDifference(remote, local); difference != "" {
		// The connection is being refused, so a failure to say why changes nothing.
		_ = c.Send(&Goodbye{Reason: types.ReasonWrongNetwork, Message: []byte(difference)})
		return errors.New("NET-SESSION-2: wrong network: " + difference)
	}
	c.RemoteHello = remote
	return nil
}

// describeChainDifference names the first differing Config field, or else genesis_root, with both values.
func describeChainDifference(remote, local *Hello) string {
	remoteConfig, localConfig := reflect.ValueOf(remote.Config), reflect.ValueOf(local.Config)
	for index := range localConfig.NumField() {
		if remoteValue, localValue := remoteConfig.Field(index), localConfig.Field(index); !remoteValue.Equal(localValue) {
			return fmt.Sprintf("%s=%v, expected %v", localConfig.Type().Field(index).Tag.Get("json"), remoteValue, localValue)
		}
	}
	if remote.GenesisRoot != local.GenesisRoot {
		return fmt.Sprintf("genesis_root=%s, expected %s", remote.GenesisRoot, local.GenesisRoot)
	}
	return ""
}

// GoodbyeError reports that the remote side sent Goodbye.
type GoodbyeError struct{ Goodbye }

func (e *GoodbyeError) Error() string {
	return fmt.Sprintf("goodbye with reason %d: %q", e.Reason, e.Message)
}

// Receive returns the next message. A Goodbye is returned as a *GoodbyeError.
func (c *Conn) Receive() (Message, error) {
	message, err := ReadMessage(c.stream)
	if goodbye, isGoodbye := message.(*Goodbye); isGoodbye {
		return nil, &GoodbyeError{*goodbye}
	}
	return message, err
}

// Send encodes and writes one message.
func (c *Conn) Send(message Message) error {
	frame, err := EncodeFrame(message)
	if err != nil {
		return err
	}
	return c.SendFrame(frame)
}

// SendFrame writes bytes as they are, usually the result of EncodeFrame.
func (c *Conn) SendFrame(frame []byte) error {
	_, err := c.stream.Write(frame)
	return err
}

// Close closes the socket and interrupts Send and Receive. It never blocks, because it sends no
// TLS close_notify: frames have lengths, so truncation is detected without one.
func (c *Conn) Close() { _ = c.stream.NetConn().Close() }
