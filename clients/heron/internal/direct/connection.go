// Package direct is the direct port: it serves signers (signer.md), and sends and receives
// forwarded transfers (transfers.md).
package direct

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/service"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	alpnProtocol     = "puddlewick/1/direct"
	handshakeTimeout = 5 * time.Second
	writeTimeout     = 10 * time.Second
	goodbyeTimeout   = time.Second
)

// newTLSConfig implements DIRECT-1 for both sides. Certificates only carry keys, which
// connection.handshake reads and its callers check; no certificate chain applies.
func newTLSConfig(key ed25519.PrivateKey) (*tls.Config, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		MinVersion:   tls.VersionTLS13, NextProtos: []string{alpnProtocol}, ClientAuth: tls.RequireAnyClientCert,
		InsecureSkipVerify: true, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, err
}

// connection is one TLS connection of the direct port.
type connection struct {
	*service.Context
	stream *tls.Conn
	reader *bufio.Reader
	key    types.EdKey
	hello  *wire.Hello
	// batchPermits is set on an inbound forwarding connection.
	batchPermits permitPool
	// writeMutex keeps the parts of a frame together.
	writeMutex sync.Mutex
}

func newConnection(shared *service.Context, stream *tls.Conn) *connection {
	return &connection{Context: shared, stream: stream, reader: bufio.NewReaderSize(stream, 512)}
}

// handshake authenticates the remote key, which checkKey may refuse, and exchanges Hello (NET-SESSION-2).
func (c *connection) handshake(checkKey func(types.EdKey) error) error {
	if err := errors.Join(c.stream.SetDeadline(time.Now().Add(handshakeTimeout)), c.stream.Handshake()); err != nil {
		return err
	}
	session := c.stream.ConnectionState()
	key, isEd25519 := session.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 || session.NegotiatedProtocol != alpnProtocol {
		return fmt.Errorf("DIRECT-1: ALPN=%q, expected %q and an Ed25519 certificate", session.NegotiatedProtocol, alpnProtocol)
	}
	c.key = types.EdKey(key)
	if c.Faults.IsBlocked(c.key) {
		return errors.New("the key is blocked")
	}
	if err := checkKey(c.key); err != nil {
		return err
	}
	ownHello := c.Identity.BuildHello()
	if err := c.write(wire.KindHello, ssz.Marshal(ownHello)); err != nil {
		return err
	}
	kind, payload, err := wire.ReadFrame(c.reader, wire.GetDefaultLimit)
	if err != nil || kind != wire.KindHello {
		return errors.Join(fmt.Errorf("DIRECT-1: first frame has kind=%d, expected Hello", kind), err)
	}
	c.hello, err = ssz.Decode[wire.Hello](payload)
	if err != nil {
		return err
	}
	if err := ownHello.CheckSameNetwork(c.hello); err != nil {
		return c.refuse(err)
	}
	return c.stream.SetDeadline(time.Time{})
}

func (c *connection) write(kind byte, payload []byte) error {
	return c.writeWithTimeout(func() error { return wire.WriteFrame(c.stream, kind, payload) })
}

func (c *connection) writeWithTimeout(writeFrame func() error) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if err := c.stream.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	return writeFrame()
}

// writeLast writes a frame and closes the connection.
func (c *connection) writeLast(kind byte, payload []byte) {
	_ = c.write(kind, payload) // The connection ends either way.
	c.close()
}

// refuse logs cause, sends a Goodbye and returns cause. Nothing else may be using the connection.
func (c *connection) refuse(cause error) error {
	c.Logger.Warn("refusing a direct connection", "key", types.FormatHex(c.key[:]), "error", cause)
	c.sendGoodbye(wire.NewGoodbye(cause))
	return cause
}

// sendGoodbye drains the connection, because closing it with unread data could discard the Goodbye.
func (c *connection) sendGoodbye(goodbye *wire.Goodbye) {
	if c.write(wire.KindGoodbye, ssz.Marshal(goodbye)) == nil && c.stream.SetReadDeadline(time.Now().Add(goodbyeTimeout)) == nil {
		_, _ = io.Copy(io.Discard, c.reader)
	}
}

// close never blocks, unlike tls.Conn.Close, which first writes an alert.
func (c *connection) close() { _ = c.stream.NetConn().Close() }

func isKnownKind(kind byte) bool {
	return kind <= wire.KindGoodbye || kind == wire.KindTransferBatch || kind >= wire.KindAttach && kind <= wire.KindPublishBlock
}

// readFrames passes each frame of a known kind to handle, until an error or a Goodbye (DIRECT-2).
// An idleTimeout of 0 means none.
func (c *connection) readFrames(idleTimeout time.Duration, handle func(kind byte, payload []byte) error) error {
	for {
		if idleTimeout > 0 {
			_ = c.stream.SetReadDeadline(time.Now().Add(idleTimeout)) // The read reports a closed connection.
		}
		if err := c.readFrame(handle); err != nil {
			return err
		}
	}
}

func (c *connection) getFrameLimit(kind byte) int {
	if kind == wire.KindTransferBatch || kind == wire.KindConfirmRequest || kind == wire.KindPublishBlock {
		return wire.GetBlockFrameLimit(c.Core.Config)
	}
	return wire.DefaultFrameLimit
}

func (c *connection) readFrame(handle func(kind byte, payload []byte) error) error {
	kind, length, err := wire.ReadFrameHeader(c.reader, c.getFrameLimit)
	if err != nil {
		return err
	}
	var payload []byte
	readPayload := func() error {
		payload = make([]byte, length)
		return wire.ReadPayload(c.reader, payload)
	}
	if kind == wire.KindTransferBatch && length > smallBatchBytes && c.batchPermits != nil {
		return c.batchPermits.runWithPermit(c.Core.Config.Slots(1)/permitLeasesPerSlot, readPayload, func() error { return handle(kind, payload) })
	}
	if err := readPayload(); err != nil || !isKnownKind(kind) {
		return err
	}
	if kind == wire.KindGoodbye {
		return ssz.DecodeThen(payload, func(goodbye *wire.Goodbye) error {
			return fmt.Errorf("goodbye with reason=%d: %q", goodbye.Reason, goodbye.Message)
		})
	}
	return handle(kind, payload)
}
