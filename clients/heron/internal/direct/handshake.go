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
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	alpnProtocol     = wire.Namespace + "direct"
	handshakeTimeout = 5 * time.Second
)

// newTLSConfig implements DIRECT-1 for both sides. Certificates only carry keys, which
// connection.runHandshake reads and checks; no certificate chain applies.
func newTLSConfig(key ed25519.PrivateKey) (*tls.Config, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, CurvePreferences: []tls.CurveID{tls.X25519},
		MinVersion: tls.VersionTLS13, NextProtos: []string{alpnProtocol}, ClientAuth: tls.RequireAnyClientCert,
		InsecureSkipVerify: true, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, err
}

// dialNode connects to the node with key and exchanges Hello, unless ctx ends first. attemptInterval is that of connectTCP.
func (s *Server) dialNode(ctx context.Context, key types.EdKey, address string, attemptInterval time.Duration) (*connection, error) {
	if s.Faults.IsBlocked(key) {
		return nil, errors.New("the key is blocked")
	}
	dialed, err := s.connectTCP(ctx, address, attemptInterval)
	if err != nil {
		return nil, err
	}
	c := s.newConnection(dialed, tls.Client)
	c.isOutbound = true
	stopClosing := context.AfterFunc(ctx, c.close)
	defer stopClosing()
	if err := c.runHandshake(&key); err != nil {
		c.finishReading()
		return nil, err
	}
	return c, nil
}

// runHandshake authenticates the remote key, which has to be expectedKey if that is set, and exchanges Hello (NET-SESSION-2).
func (c *connection) runHandshake(expectedKey *types.EdKey) error {
	if err := errors.Join(c.stream.SetDeadline(time.Now().Add(handshakeTimeout)), c.stream.Handshake()); err != nil {
		c.reportWireVersion(err)
		return err
	}
	session := c.stream.ConnectionState()
	key, isEd25519 := session.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 || session.NegotiatedProtocol != alpnProtocol {
		return fmt.Errorf("DIRECT-1: ALPN=%q, expected %q and an Ed25519 certificate", session.NegotiatedProtocol, alpnProtocol)
	}
	c.key = types.EdKey(key)
	if expectedKey != nil && c.key != *expectedKey {
		return fmt.Errorf("DIRECT-1: the server has key=%#x, expected %#x", c.key, *expectedKey)
	}
	if c.server.Faults.IsBlocked(c.key) {
		return errors.New("the key is blocked")
	}
	ownHello := c.server.Identity.BuildHello()
	c.Send(wire.NewFrame(wire.KindHello, ownHello))
	header, err := c.readHeader()
	if err == nil {
		c.hello, err = readMessage[wire.Hello](c, header, wire.KindHello)
	}
	if err != nil {
		return err
	}
	if err := ownHello.CheckSameNetwork(c.hello); err != nil {
		c.Refuse(err)
		return err
	}
	if err := c.server.Duplicates.checkHello(c); err != nil {
		return err
	}
	return c.stream.SetDeadline(time.Time{})
}

// reportWireVersion recognizes a failed ALPN negotiation by its text, since crypto/tls has no type for it.
func (c *connection) reportWireVersion(handshakeErr error) {
	if !strings.Contains(handshakeErr.Error(), "application protocol") {
		return
	}
	address := c.socket.RemoteAddr().String()
	if !c.isOutbound { // Its port differs with each attempt.
		address, _, _ = net.SplitHostPort(address)
	}
	c.server.Identity.WarnOfWireVersion(address)
}

// checkCredential checks the other side's credential, and records a node's addresses.
func (c *connection) checkCredential() error {
	c.credential = &wire.CredentialChecker{Signed: c.hello.Credential, Role: wire.RoleNode, Subject: c.key}
	if c.hello.Credential.Credential.Role == wire.RoleSigner && !c.isOutbound {
		c.credential.Role = wire.RoleSigner
	}
	if err := c.server.Identity.CheckCredential(c.credential); err != nil {
		c.Refuse(err)
		return err
	}
	c.member = c.hello.Credential.Credential.Member
	if c.credential.Role == wire.RoleNode {
		c.server.Book.AddFromHello(c.hello.ToEntry(c.key))
	}
	return nil
}
