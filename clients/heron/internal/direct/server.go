package direct

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/service"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of DIRECT-2.
const (
	maxConnections          = 1024
	maxConnectionsPerMember = 256
	forwardingIdleSlots     = 8
	// maxHandshakes bounds the connections that have shown no credential yet.
	maxHandshakes = 1024
)

// Server accepts direct connections.
type Server struct {
	*service.Context
	tlsConfig    *tls.Config
	listener     net.Listener
	batchPermits permitPool

	mutex sync.Mutex
	// admitted holds the credential of each authenticated connection.
	admitted map[*connection]*wire.CredentialChecker
}

// Listen opens the direct port and sets Identity.DirectAddress.
func Listen(shared *service.Context) (*Server, error) {
	s := &Server{Context: shared, batchPermits: make(permitPool, maxBatchPermits), admitted: map[*connection]*wire.CredentialChecker{}}
	var err error
	s.tlsConfig, err = newTLSConfig(shared.Identity.PrivateKey)
	if err != nil {
		return nil, err
	}
	s.listener, err = net.Listen("tcp", config.JoinAddress(shared.Flags.ListenAddress, shared.Flags.DirectPort))
	if err != nil {
		return nil, fmt.Errorf("listen on --direct-port=%d: %w", shared.Flags.DirectPort, err)
	}
	shared.Identity.DirectAddress = net.JoinHostPort(shared.Flags.AdvertiseAddress, strconv.Itoa(s.listener.Addr().(*net.TCPAddr).Port))
	return s, nil
}

// Run serves connections until ctx ends.
func (s *Server) Run(ctx context.Context) {
	go wake.RunOnSignals(ctx, s.checkConnections, &s.Signals.Tick)
	context.AfterFunc(ctx, func() { _ = s.listener.Close() })
	handshakes := make(chan struct{}, maxHandshakes)
	for ctx.Err() == nil {
		handshakes <- struct{}{}
		socket, err := s.listener.Accept()
		if err != nil { // Out of file descriptors, or closed.
			<-handshakes
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			c := newConnection(s.Context, tls.Server(socket, s.tlsConfig))
			defer c.close()
			err := s.admit(c)
			<-handshakes
			if err == nil {
				err = s.serve(ctx, c)
			}
			s.Logger.Debug("a direct connection ended", "address", socket.RemoteAddr().String(), "error", err)
		}()
	}
}

// admit implements DIRECT-1 and the limits of DIRECT-2.
func (s *Server) admit(c *connection) error {
	if err := c.handshake(func(types.EdKey) error { return nil }); err != nil {
		return err
	}
	credential := &c.hello.Credential.Credential
	checker := &wire.CredentialChecker{Signed: c.hello.Credential, Role: wire.RoleNode, Subject: c.key}
	if credential.Role == wire.RoleSigner {
		checker.Role = wire.RoleSigner
	}
	if err := s.Identity.Check(checker); err != nil {
		return c.refuse(err)
	}
	s.mutex.Lock()
	memberCount := 0
	for _, other := range s.admitted {
		if other.Signed.Credential.Member == credential.Member {
			memberCount++
		}
	}
	isFull := len(s.admitted) >= maxConnections || memberCount >= maxConnectionsPerMember
	if !isFull {
		s.admitted[c] = checker
	}
	s.mutex.Unlock()
	if isFull {
		c.sendGoodbye(&wire.Goodbye{Reason: wire.ReasonTooManyPeers})
		return errors.New("DIRECT-2: too many connections")
	}
	return nil
}

func (s *Server) serve(ctx context.Context, c *connection) error {
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.admitted, c)
	}()
	if c.hello.Credential.Credential.Role == wire.RoleSigner {
		return c.serveSigner(ctx)
	}
	c.batchPermits = s.batchPermits
	return c.readFrames(s.Core.Config.Slots(forwardingIdleSlots), func(kind byte, payload []byte) error {
		if kind != wire.KindTransferBatch {
			return wire.NewWrongKindError(kind)
		}
		return ssz.DecodeThen(payload, func(batch *wire.TransferBatch) error {
			s.Core.Pool.ReceiveBatch(c.key, batch)
			return nil
		})
	})
}

// checkConnections closes the connections whose credential no longer passes, or that a fault blocks.
func (s *Server) checkConnections() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range slices.Collect(maps.Keys(s.admitted)) {
		if s.Faults.IsBlocked(c.key) {
			c.close()
		} else if err := s.Identity.Check(s.admitted[c]); err != nil {
			s.Logger.Warn("closing a direct connection", "key", types.FormatHex(c.key[:]), "error", err)
			delete(s.admitted, c)
			time.AfterFunc(goodbyeTimeout, c.close)
			go c.writeLast(wire.KindGoodbye, ssz.Marshal(wire.NewGoodbye(err)))
		}
	}
	return 0
}
