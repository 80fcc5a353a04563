package direct

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The limits of DIRECT-2.
const (
	maxConnections          = 1024
	maxConnectionsPerMember = 256
	maxHandshakes           = 1024
	maxSilentSlots          = 8
)

// Server accepts signers and forwarding nodes.
type Server struct {
	*Endpoint
	Logger *slog.Logger
	// ServeSigner returns when the connection has failed.
	ServeSigner func(*Conn) error
	HandleBatch func(sender types.EdKey, batch *types.TransferBatch)

	gate *batchGate

	mutex   sync.Mutex
	holders map[*Conn]*verify.CredentialHolder
}

// Serve accepts connections until the listener is closed.
func (s *Server) Serve(listener net.Listener) {
	s.gate = newBatchGate(s.identity.Chain.Network.GetDuration(batchReadSlots))
	listener = netutil.LimitListener(listener, maxConnections+maxHandshakes)
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.Logger.Warn("cannot accept on the direct port", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			log, err := s.Logger.Debug, s.serveConnection(raw)
			if errors.Is(err, errRefused) || errors.Is(err, wire.ErrInvalid) {
				log = s.Logger.Warn
			}
			log("a direct connection ended", "address", raw.RemoteAddr().String(), "error", err)
		}()
	}
}

func (s *Server) serveConnection(raw net.Conn) error {
	connection, err := s.handshake(raw, tls.Server(raw, s.tlsConfig), nil)
	if err != nil {
		return err
	}
	defer connection.Close()
	holder := &verify.CredentialHolder{Signed: connection.Hello.Credential, Role: types.RoleNode, Subject: connection.Key}
	isSigner := holder.Signed.Credential.Role == types.RoleSigner
	if isSigner {
		holder.Role = types.RoleSigner
	}
	if goodbye := s.admit(connection, holder); goodbye != nil {
		connection.SayGoodbye(goodbye)
		return fmt.Errorf("%w: key=%s: %s", errRefused, connection.Key, goodbye.Message)
	}
	defer s.remove(connection)
	if isSigner {
		return s.ServeSigner(connection)
	}
	for err == nil {
		err = s.receiveBatch(connection)
	}
	return err
}

func (s *Server) receiveBatch(connection *Conn) error {
	connection.SetReadTimeout(connection.config.GetDuration(maxSilentSlots))
	_, payloadLength, err := connection.readPrefix(func(kind uint8) bool { return kind == KindTransferBatch })
	if err != nil {
		return err
	}
	var payload []byte
	read := func() (err error) {
		payload, err = wire.ReadPayload(connection.secured, payloadLength)
		return err
	}
	handle := func() error {
		batch, err := types.ViewTransferBatch(payload)
		if err == nil {
			s.HandleBatch(connection.Key, batch)
		}
		return wire.MarkInvalid(err)
	}
	if payloadLength > wire.DefaultFrameLimit {
		return s.gate.runBatch(connection.Hello.Credential.Credential.Member, read, handle)
	}
	if err := read(); err != nil {
		return err
	}
	return handle()
}

func (s *Server) admit(connection *Conn, holder *verify.CredentialHolder) *types.Goodbye {
	if err := s.identity.CheckCredential(holder); err != nil {
		return wire.NewCredentialGoodbye(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	memberCount := 0
	for _, other := range s.holders {
		if other.Signed.Credential.Member == holder.Signed.Credential.Member {
			memberCount++
		}
	}
	if len(s.holders) >= maxConnections || memberCount >= maxConnectionsPerMember {
		return wire.NewGoodbye(types.GoodbyeTooManyPeers, fmt.Sprintf("%d direct connections, %d of this member", len(s.holders), memberCount))
	}
	if s.holders == nil {
		s.holders = map[*Conn]*verify.CredentialHolder{}
	}
	s.holders[connection] = holder
	return nil
}

func (s *Server) remove(connection *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.holders, connection)
}

// CheckConnections closes the connections whose credential no longer passes, or whose key is blocked.
func (s *Server) CheckConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for connection, holder := range s.holders {
		if s.identity.IsBlocked(connection.Key) {
			connection.Close()
		} else if err := s.identity.CheckCredential(holder); err != nil {
			s.Logger.Warn("a direct connection's credential failed", "key", connection.Key, "error", err)
			delete(s.holders, connection)
			go connection.SayGoodbye(wire.NewCredentialGoodbye(err))
		}
	}
}

// GetUsage reports the connections, each of which may be reading one frame.
func (s *Server) GetUsage() limits.Usage {
	const connectionBytes = 48 << 10
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return limits.Usage{
		Name: "direct_connections", Bytes: len(s.holders) * connectionBytes,
		LimitBytes: maxConnections * (connectionBytes + wire.GetBlockFrameLimit(&s.identity.Chain.Network.Config)),
	}
}
