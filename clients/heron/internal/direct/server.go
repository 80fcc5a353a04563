// Package direct is the direct port: the grid's links (grid.md), signers (signer.md) and forwarded
// transfers (transfers.md).
package direct

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of DIRECT-2. The own member has a limit of its own, so that others cannot lock its signers out.
const (
	maxOwnConnections       = 1024
	maxForeignConnections   = 1024
	maxConnectionsPerMember = 256
)

// Options configures Listen.
type Options struct {
	Core     *core.Core
	Identity *identity.Identity
	Book     *addressbook.Book
	Logger   *slog.Logger
	Faults   *faults.Injector
	Metrics  *metrics.Metrics
	// ListenAddress is host:port.
	ListenAddress string
	// RequestRoutes asks a peer for its routes (FORWARD-1).
	RequestRoutes func(context.Context)
	// OnLinkRecovered follows a link to a node whose dial had failed, which may mean that a partition has healed (NET-PEERS-4).
	OnLinkRecovered func(types.EdKey)
}

// Server is the direct port. It is safe for concurrent use.
type Server struct {
	Options
	Links      *LinkTable
	Forwarder  *Forwarder
	Duplicates *DuplicateDetector

	tlsConfig *tls.Config
	listener  net.Listener
	pending   *socket.PendingTable
	// A batch takes its member's one permit first, so that members alternate in the queue for batchPermits (FORWARD-4).
	memberPermits [types.MaxMembers]permitPool
	batchPermits  permitPool

	mutex sync.Mutex
	// admitted holds the inbound connections that are authenticated and are not links.
	admitted map[*connection]bool
	// bannedSigners holds the end of each signer key's ban.
	bannedSigners map[types.EdKey]time.Time
}

// Listen opens the direct port and sets Identity.DirectAddress.
func Listen(options Options) (_ *Server, err error) {
	s := &Server{
		Options: options, pending: socket.NewPendingTable(), batchPermits: make(permitPool, maxBatchPermits),
		admitted: map[*connection]bool{}, bannedSigners: map[types.EdKey]time.Time{},
	}
	s.Links, s.Forwarder = newLinkTable(s), &Forwarder{server: s, targets: map[targetAddress]*target{}}
	s.Duplicates = &DuplicateDetector{server: s}
	for member := range s.memberPermits {
		s.memberPermits[member] = make(permitPool, 1)
	}
	s.tlsConfig, err = newTLSConfig(s.Identity.PrivateKey)
	if err != nil {
		return nil, err
	}
	s.listener, err = net.Listen("tcp", s.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("--direct-port: %w", err)
	}
	s.Identity.DirectAddress = net.JoinHostPort(s.Identity.AdvertiseHost, strconv.Itoa(s.listener.Addr().(*net.TCPAddr).Port))
	return s, nil
}

// Run serves and dials connections until ctx ends.
func (s *Server) Run(ctx context.Context) {
	go wake.RunOnSignals(ctx, s.checkConnections, &s.Core.Signals.Slot)
	go wake.CallOnSignals(ctx, s.Duplicates.renewProof, &s.Core.Signals.Slot)
	go s.Links.runLinker(ctx)
	go s.Forwarder.runForwarder(ctx)
	context.AfterFunc(ctx, func() { _ = s.listener.Close() })
	for ctx.Err() == nil {
		accepted, err := s.listener.Accept()
		if err != nil { // Out of file descriptors, or closed.
			time.Sleep(100 * time.Millisecond)
			continue
		}
		remoteAddress := accepted.RemoteAddr().String()
		s.pending.Add(remoteAddress, socket.ParseSource(remoteAddress), accepted)
		go func() {
			c := s.newConnection(accepted, tls.Server)
			err := s.serveConnection(c)
			c.finishReading()
			s.Logger.Debug("a direct connection ended", "address", accepted.RemoteAddr().String(), "error", err)
		}()
	}
}

// serveConnection authenticates an inbound connection, and serves the kind that its role and first frame select (DIRECT-1).
func (s *Server) serveConnection(c *connection) error {
	err := c.runHandshake(nil)
	if err == nil {
		err = c.checkCredential()
	}
	if err != nil {
		c.finishReading()
	}
	s.pending.Remove(c.socket.RemoteAddr().String())
	if err != nil {
		return err
	}
	s.admitConnection(c)
	defer s.releaseConnection(c)
	if c.credential.Role == wire.RoleSigner {
		return s.serveSigner(c)
	}
	c.idleTimeout = s.Core.Config.Slots(forwardingIdleSlots)
	header, err := c.readHeader()
	if err != nil {
		return err
	}
	if header.kind != wire.KindLinkState {
		return s.serveForwarding(c, header)
	}
	s.releaseConnection(c)
	if err := s.Links.openLink(c, header); err != nil {
		return err
	}
	return s.Links.serveLink(c)
}

// admitConnection counts a connection. Past a limit it closes the longest idle one of the member that has the most (DIRECT-2).
func (s *Server) admitConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.admitted[c] = true
	var counts [types.MaxMembers]int
	for other := range s.admitted {
		counts[other.member]++
	}
	member, ownCount := c.member, counts[s.Identity.Member]
	isFull := ownCount > socket.FitDescriptorLimit(maxOwnConnections, socket.OwnDirectShare)
	if member != s.Identity.Member {
		counts[s.Identity.Member] = 0
		member = uint64(slices.Index(counts[:], slices.Max(counts[:])))
		isFull = counts[member] > maxConnectionsPerMember || len(s.admitted)-ownCount > socket.FitDescriptorLimit(maxForeignConnections, socket.ForeignDirectShare)
	}
	if isFull {
		candidates := slices.DeleteFunc(slices.Collect(maps.Keys(s.admitted)), func(other *connection) bool { return other.member != member })
		idlest := slices.MinFunc(candidates, func(a, b *connection) int { return cmp.Compare(a.activeAt.Load(), b.activeAt.Load()) })
		delete(s.admitted, idlest)
		idlest.sendGoodbye(&wire.Goodbye{Reason: wire.ReasonTooManyPeers})
	}
}

func (s *Server) releaseConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.admitted, c)
}

// checkConnections closes the connections whose credential no longer passes, or that a fault blocks.
func (s *Server) checkConnections() time.Duration {
	s.mutex.Lock()
	admitted := slices.Collect(maps.Keys(s.admitted))
	maps.DeleteFunc(s.bannedSigners, func(_ types.EdKey, until time.Time) bool { return time.Now().After(until) })
	s.mutex.Unlock()
	for _, c := range append(admitted, s.Links.listConnections()...) {
		if s.Faults.IsBlocked(c.key) {
			c.close()
		} else if err := s.Identity.CheckCredential(c.credential); err != nil {
			c.Refuse(err)
		}
	}
	return 0
}

// GetUsage reports the memory of the direct port's tables.
func (s *Server) GetUsage() []bounded.Usage {
	s.Links.mutex.Lock()
	defer s.Links.mutex.Unlock()
	return []bounded.Usage{
		s.pending.GetUsage("direct_handshakes", 2*wire.DefaultFrameLimit),
		bounded.NewUsage("link_policy", len(s.Links.policy.backoffs)+len(s.Links.policy.bans), 2*maxPolicyEntries, 128),
	}
}
