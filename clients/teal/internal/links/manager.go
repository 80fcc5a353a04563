// Package links opens and closes the links of the vote grid (GRID-LINK-1, GRID-LINK-2, GRID-BAN-1).
// What travels on them is the business of package grid.
package links

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxInboundPerMember = 16
	// A foreign member may open maxNewLinks in churnSlots.
	maxNewLinks       = 32
	churnSlots        = 8
	maxUnconfirmedOwn = 8
	banSlots          = 256
	// While a foreign member has this many banned keys, it gets one new link in each epoch.
	minBansForRationing    = 2
	maxOwnBackoffSlots     = 8
	maxForeignBackoffSlots = 32
	stableLinkSlots        = 4
	silentReplacementSlots = 4
	minDialTimeout         = 2 * time.Second
	minAcknowledgeTimeout  = 5 * time.Second
)

// Handler is the vote pool behind a Manager. The manager calls OpenLink and CloseLink with its mutex held.
type Handler interface {
	GetLinkState() *wire.LinkState
	OpenLink(origin *grid.Origin)
	CloseLink(origin *grid.Origin)
	HandleLinkFrame(origin *grid.Origin, kind uint8, payload []byte)
}

// Parameters configure a Manager.
type Parameters struct {
	Config    *types.Config
	OwnMember uint64
	Book      *addressbook.Book
	Port      *direct.Port
	Handler   Handler
}

// remote is what the manager knows of one node key.
type remote struct {
	member       uint64
	bannedClient string
	link         *link
	isDialing    bool
	// isAuthenticated is set once a link has shown that the key is member's.
	isAuthenticated bool
	// failureCount is the number of consecutive failures, the last of which set retryAt.
	failureCount         int
	retryAt, bannedUntil time.Time
	// refusedUntil is set when the node has sent a goodbye with reason 4 or 5.
	refusedUntil time.Time
}

// Manager is safe for concurrent use.
type Manager struct {
	Parameters
	slotDuration time.Duration
	wake         chan struct{}

	mutex sync.Mutex // Guards the fields below, and every remote and link.
	// stakedMembers is nil while the node is not ready.
	stakedMembers    []uint64
	isSlotStart      bool
	remotes          map[wire.PeerID]*remote
	candidates       map[uint64][]*addressbook.Entry
	bookVersion      uint64
	rotations        map[uint64]int
	selections       map[uint64]selection
	acceptedAt       map[uint64][]time.Time
	admittedAt       map[uint64]time.Time // When each rate-limited member last got a link.
	silentReplacedAt time.Time
	// recovered is the latest node to which a link opened after a failure.
	recovered *wire.PeerEntry
	// routedNodes is indexed by the member of the route's group, so that one member cannot replace another's address.
	routedNodes map[wire.PeerID]routedNode
}

// New returns a manager that refuses links until SetMembers.
func New(parameters Parameters) *Manager {
	return &Manager{
		Parameters: parameters, slotDuration: parameters.Config.GetDuration(1), wake: make(chan struct{}, 1),
		remotes: map[wire.PeerID]*remote{}, rotations: map[uint64]int{}, selections: map[uint64]selection{},
		acceptedAt: map[uint64][]time.Time{}, admittedAt: map[uint64]time.Time{}, routedNodes: map[wire.PeerID]routedNode{},
	}
}

// Run dials until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.wake:
			m.maintainLinks(ctx)
		}
	}
}

// Wake makes the manager look at the address book. It never blocks.
func (m *Manager) Wake() {
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// SetMembers names the staked members. Nil means that the node is not ready, and closes every link.
func (m *Manager) SetMembers(stakedMembers []uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stakedMembers = stakedMembers
	if stakedMembers != nil {
		m.Wake()
		return
	}
	for _, current := range m.remotes {
		if current.link != nil {
			m.closeLink(current.link, newNotReadyGoodbye())
		}
	}
}

func newNotReadyGoodbye() *wire.Goodbye {
	return wire.NewGoodbye(wire.ReasonNotReady, "the node is not ready")
}

// StartSlot starts the dials that are due once a slot. It returns a node that has become reachable
// again during the last slot, or nil (NET-PEERS-4).
func (m *Manager) StartSlot() *wire.PeerEntry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	recovered, expiry := m.recovered, time.Now().Add(-maxForeignBackoffSlots*m.slotDuration)
	m.isSlotStart, m.recovered = true, nil
	maps.DeleteFunc(m.remotes, func(_ wire.PeerID, current *remote) bool {
		return current.link == nil && !current.isDialing && !current.isBanned() && current.retryAt.Before(expiry)
	})
	maps.DeleteFunc(m.routedNodes, func(_ wire.PeerID, node routedNode) bool {
		return time.Since(node.namedAt) > routeLifetimeSlots*m.slotDuration
	})
	m.Wake()
	return recovered
}

func (m *Manager) ensureRemote(id wire.PeerID) *remote {
	if m.remotes[id] == nil {
		m.remotes[id] = &remote{member: id.Member}
	}
	return m.remotes[id]
}

// The next four methods accept a nil remote.

func (r *remote) isBanned() bool { return r != nil && time.Now().Before(r.bannedUntil) }

func (r *remote) hasRefused() bool { return r != nil && time.Now().Before(r.refusedUntil) }

func (r *remote) isBackingOff() bool {
	return r != nil && r.link == nil && time.Now().Before(r.retryAt)
}

func (r *remote) hasLink() bool { return r != nil && r.link != nil }

// noteFailure starts a node's backoff. cause may be the Goodbye that it sent.
func (m *Manager) noteFailure(current *remote, cause error) {
	slotCount, limit := 1<<min(current.failureCount, 5), maxForeignBackoffSlots
	if current.member == m.OwnMember {
		limit = maxOwnBackoffSlots
	}
	slotCount = min(slotCount, limit)
	if hasReason(cause, wire.ReasonTooManyPeers) || hasReason(cause, wire.ReasonProtocolViolation) {
		slotCount = maxForeignBackoffSlots
		current.refusedUntil = time.Now().Add(maxForeignBackoffSlots * m.slotDuration)
	}
	current.failureCount++
	current.retryAt = time.Now().Add(time.Duration(slotCount) * m.slotDuration)
}

func hasReason(err error, reason uint8) bool {
	goodbye, found := errors.AsType[*direct.ReceivedGoodbye](err)
	return found && goodbye.Reason == reason
}

// checkAdmission returns why a connection may not become a link, or nil.
func (m *Manager) checkAdmission(entry *wire.PeerEntry, isInbound bool) *wire.Goodbye {
	id := entry.GetID()
	member, inboundCount := id.Member, 0
	m.acceptedAt[member] = slices.DeleteFunc(m.acceptedAt[member], func(at time.Time) bool { return time.Since(at) > churnSlots*m.slotDuration })
	for otherID, other := range m.remotes {
		if other.member == member && member != m.OwnMember && otherID != id && other.link != nil && other.link.inbound != nil {
			inboundCount++
		}
	}
	switch {
	case m.stakedMembers == nil:
		return newNotReadyGoodbye()
	case m.remotes[id].isBanned():
		return wire.NewGoodbye(wire.ReasonProtocolViolation, "this node key is banned (GRID-BAN-1)")
	case isInbound && (inboundCount >= maxInboundPerMember || len(m.acceptedAt[member]) >= maxNewLinks):
		return wire.NewGoodbye(wire.ReasonTooManyPeers, "this member has too many links (GRID-LINK-1)")
	case m.isRateLimited(entry) && !m.remotes[id].hasLink() && time.Since(m.admittedAt[member]) < m.Config.GetDuration(int64(m.Config.SlotsPerEpoch)):
		return wire.NewGoodbye(wire.ReasonTooManyPeers, "this member has banned keys and has had its new link for this epoch (GRID-BAN-1)")
	}
	return nil
}

func (m *Manager) isRateLimited(entry *wire.PeerEntry) bool {
	var bannedClients []string
	for _, other := range m.remotes {
		if other.member == entry.Member && other.isBanned() {
			bannedClients = append(bannedClients, other.bannedClient)
		}
	}
	return entry.Member != m.OwnMember && wire.IsPenaltyExtended(bannedClients, minBansForRationing, wire.GetClientName(entry.Client))
}
