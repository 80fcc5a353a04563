package direct

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The limits of NET-TRANSPORT-1 and DIRECT-2.
const (
	maxUnauthenticated             = 1024
	maxOwnConnections              = 1024
	maxForeignConnections          = 1024
	maxConnectionsPerForeignMember = 256
)

// Handler serves authenticated connections. Each Serve method returns when its connection has failed.
type Handler interface {
	ServeSigner(connection *Conn) error
	// ServeLink gets the payload of the LinkState that has made the connection a link.
	ServeLink(connection *Conn, linkState []byte) error
	HandleBatch(member uint64, batch *types.TransferBatch)
	// FindBuiltBlock returns a block that this node has built and still keeps, or nil.
	FindBuiltBlock(root types.Root) *types.Block
}

// Server accepts signers, links and forwarding nodes.
type Server struct {
	endpoint        *Endpoint
	identity        *wire.Identity
	book            *addressbook.Book
	handler         Handler
	gate            *batchGate
	unauthenticated *limits.IdleSet[net.Conn]

	mutex sync.Mutex
	// byMember has the connections that are not links.
	byMember map[uint64][]*Conn
}

// NewServer returns a server that does not listen yet.
func NewServer(endpoint *Endpoint, book *addressbook.Book, handler Handler) *Server {
	return &Server{
		endpoint: endpoint, identity: endpoint.identity, book: book, handler: handler, byMember: map[uint64][]*Conn{},
		gate:            newBatchGate(endpoint.identity.Chain.Network.GetDuration(timing.BatchRead)),
		unauthenticated: limits.NewIdleSet[net.Conn](limits.FitToDescriptors(maxUnauthenticated)),
	}
}

// Serve accepts connections until the listener is closed.
func (s *Server) Serve(listener net.Listener) {
	logger := s.identity.Logger
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			logger.Warn("cannot accept on the direct port", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		s.unauthenticated.AddFromSource(raw, raw, limits.ParseSource(raw.RemoteAddr().String()))
		go func() {
			err := s.serveConnection(raw)
			s.unauthenticated.Remove(raw)
			log := logger.Debug
			if errors.Is(err, errRefused) || errors.Is(err, wire.ErrInvalid) {
				log = logger.Warn
			}
			log("a direct connection ended", "address", raw.RemoteAddr().String(), "error", err)
		}()
	}
}

func (s *Server) serveConnection(raw net.Conn) error {
	connection, err := s.endpoint.runHandshake(raw, nil)
	if err != nil {
		return err
	}
	defer connection.Release()
	role := types.RoleNode
	if connection.Hello.Credential.Credential.Role == types.RoleSigner {
		role = types.RoleSigner
	}
	if err := connection.CheckCredential(role); err != nil {
		connection.CloseWithGoodbye(wire.NewCredentialGoodbye(err))
		return fmt.Errorf("%w: key=%s: %w", errRefused, connection.Key, err)
	}
	if role == types.RoleSigner && !s.isTrusted(connection) {
		connection.CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeBadCredential, "SERVE-10: a signer must use its own member's nodes"))
		return fmt.Errorf("%w: a signer has member=%d, expected %d", errRefused, connection.GetMember(), s.identity.GetMember())
	}
	s.unauthenticated.Remove(raw)
	s.addConnection(connection)
	defer s.removeConnection(connection)
	if role == types.RoleSigner {
		if err := connection.socket.SetWriteBuffer(signerWriteBufferBytes); err != nil {
			return err
		}
		return s.handler.ServeSigner(connection)
	}
	s.book.AddHello(connection.Hello)
	return s.serveNode(connection)
}

// isTrusted reports whether the other side may attach as a signer or read unpublished blocks.
func (s *Server) isTrusted(connection *Conn) bool {
	return connection.GetMember() == s.identity.GetMember() || s.identity.Chain.Network.IsDevelopment
}

// serveNode serves a link or a forwarding connection, as the first frame selects (DIRECT-1).
func (s *Server) serveNode(connection *Conn) error {
	servedParts := map[types.Root]types.Bits{}
	for isFirst := true; ; isFirst = false {
		connection.SetReadTimeout(s.identity.Chain.Network.GetDuration(timing.DirectSilence))
		kind, payloadLength, err := connection.readPrefix(func(kind uint8) bool {
			return kind == KindTransferBatch || kind == KindPartRequest || kind == grid.KindLinkState && isFirst
		})
		if err != nil {
			return err
		}
		switch kind {
		case grid.KindLinkState:
			return s.serveLink(connection, payloadLength)
		case KindPartRequest:
			err = s.serveParts(connection, payloadLength, servedParts)
		default:
			err = s.receiveBatch(connection, payloadLength)
		}
		if err != nil {
			return err
		}
	}
}

func (s *Server) serveLink(connection *Conn, payloadLength int) error {
	payload, err := connection.readPayload(payloadLength)
	if err != nil {
		return err
	}
	s.removeConnection(connection)
	return s.handler.ServeLink(connection, payload)
}

// serveParts sends a confirming node each part at most once (PART-CONFIRM-1).
func (s *Server) serveParts(connection *Conn, payloadLength int, served map[types.Root]types.Bits) error {
	payload, err := connection.readPayload(payloadLength)
	if err != nil {
		return err
	}
	request, err := wire.Decode[types.PartSet](payload)
	if err != nil {
		return err
	}
	block := s.handler.FindBuiltBlock(request.BlockRoot)
	if block == nil || !s.isTrusted(connection) || request.Parts.Len() != len(block.PartRoots) {
		return nil
	}
	if served[block.Root] == nil {
		maps.DeleteFunc(served, func(root types.Root, _ types.Bits) bool { return s.handler.FindBuiltBlock(root) == nil })
		served[block.Root] = types.NewBits(len(block.PartRoots))
	}
	for index := range request.Parts.All {
		if !served[block.Root].Has(index) {
			served[block.Root].Set(index)
			part := block.GetPart(index)
			connection.SendAndWait(wire.Frame{Kind: KindPart, Payload: append(part.EncodePrefix(), part.Transfers...)})
		}
	}
	return nil
}

func (s *Server) receiveBatch(connection *Conn, payloadLength int) error {
	var payload []byte
	read := func() (err error) {
		// The wait for a turn is this node's delay, not the sender's silence.
		connection.SetReadTimeout(s.identity.Chain.Network.GetDuration(timing.DirectSilence))
		payload, err = connection.readPayload(payloadLength)
		return err
	}
	handle := func() error {
		batch, err := types.ViewTransferBatch(payload)
		if err == nil {
			s.handler.HandleBatch(connection.GetMember(), batch)
		}
		return wire.MarkInvalid(err)
	}
	if payloadLength > wire.DefaultFrameLimit {
		return s.gate.runBatch(connection.GetMember(), read, handle)
	}
	if err := read(); err != nil {
		return err
	}
	return handle()
}

// addConnection makes room at the expense of the member that has the most, so that no other member can displace the own one's signers.
func (s *Server) addConnection(connection *Conn) {
	member, ownMember := connection.GetMember(), s.identity.GetMember()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	largest, isFull := member, len(s.byMember[member]) >= maxOwnConnections
	if member != ownMember {
		foreignCount := 0
		for other, connections := range s.byMember {
			if other == ownMember {
				continue
			}
			foreignCount += len(connections)
			if len(connections) > len(s.byMember[largest]) {
				largest = other
			}
		}
		isFull = foreignCount >= limits.FitToDescriptors(maxForeignConnections) || len(s.byMember[member]) >= maxConnectionsPerForeignMember
	}
	if isFull {
		idlest := slices.MinFunc(s.byMember[largest], func(left, right *Conn) int { return cmp.Compare(left.lastReadAt.Load(), right.lastReadAt.Load()) })
		idlest.CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeTooManyPeers, "DIRECT-2: this was the member's longest idle connection"))
		s.byMember[largest] = slices.DeleteFunc(s.byMember[largest], func(other *Conn) bool { return other == idlest })
	}
	s.byMember[member] = append(s.byMember[member], connection)
}

func (s *Server) removeConnection(connection *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	member := connection.GetMember()
	s.byMember[member] = slices.DeleteFunc(s.byMember[member], func(other *Conn) bool { return other == connection })
}

func (s *Server) listConnections() []*Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(s.byMember))...)
}

// CheckConnections closes the connections whose credential no longer passes, or whose key is blocked.
func (s *Server) CheckConnections() {
	for _, connection := range s.listConnections() {
		connection.CloseUnlessAuthorized()
	}
}

// GetUsage reports the connections, each of which may be reading one batch.
func (s *Server) GetUsage() []limits.Usage {
	return []limits.Usage{s.unauthenticated.GetUsage("direct_handshakes", ConnectionBytes), {
		Name: "direct_connections", Bytes: len(s.listConnections()) * ConnectionBytes,
		LimitBytes: (maxOwnConnections + limits.FitToDescriptors(maxForeignConnections)) * (ConnectionBytes + getFrameLimit(KindTransferBatch)),
	}}
}
