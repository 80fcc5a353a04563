// Package links keeps the grid's connections: it selects, dials, accepts and bans nodes (GRID-LINK-1 to GRID-LINK-3, GRID-BAN-1).
package links

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	maxInboundPerForeignMember = 16
	maxAcceptedPerWindow       = 32
	maxOwnLinks                = 256
	// From minRestrictingBans banned keys on, a foreign member gets one new link in each epoch.
	minRestrictingBans = 2
)

// Handler is told about links. Its methods must not wait for I/O. They may call Send, BanLink and ReportSilence.
type Handler interface {
	IsReady() bool
	HandleLinkState(origin grid.Origin, collectorPeriod uint64)
	HandleLinkFrame(origin grid.Origin, kind uint8, payload []byte)
	HandleLinkClosed(origin grid.Origin)
	// HandleCollectorPeriod is called with the period that this node announces.
	HandleCollectorPeriod(period uint64)
	// HandleRecoveredNode is called when a link opens to a node whose last dial had failed (NET-PEERS-4).
	HandleRecoveredNode(entry types.PeerEntry)
}

// Manager is safe for concurrent use.
type Manager struct {
	identity *wire.Identity
	config   *types.Config
	endpoint *direct.Endpoint
	book     *addressbook.Book
	handler  Handler
	// signal is notified when Step must run.
	signal limits.Signal

	// changeMutex keeps the opening and closing of links in order for the handler, and guards announced.
	// It is taken before the handler's locks, and mutex after them.
	changeMutex sync.Mutex
	announced   announcement

	mutex    sync.Mutex
	links    map[types.EdKey]*link
	dialing  map[dialKey]bool
	backoffs *lru.Cache[dialKey, backoff]
	bans     map[types.EdKey]ban
	banCount int
	// clients has the client of each recently connected node, because a ban can follow the end of its link.
	clients *lru.Cache[types.EdKey, string]
	// nextSilenceAt is the monotonic time from which another silent link may be replaced.
	nextSilenceAt time.Duration
	members       [types.MaxMembers]memberState
}

// link has at most one connection in each direction.
type link struct {
	entry types.PeerEntry
	// connections is in order of age. Frames go to the last.
	connections []connection
}

func (l *link) isInbound() bool {
	return slices.ContainsFunc(l.connections, func(open connection) bool { return !open.isDialled })
}

type connection struct {
	*direct.Conn
	isDialled bool
	openedAt  time.Duration
	// announcedPeriod is that of the LinkState with which this node has dialled.
	announcedPeriod uint64
}

type ban struct {
	member uint64
	client string
	until  time.Duration
}

// memberState has the monotonic times that pace one member's links.
type memberState struct {
	nextAdmissionAt, nextForcedDialAt time.Duration
	forcedDialCount                   int
	selected                          []*addressbook.Entry
	selectedAt                        time.Duration
	// acceptedAt has the times of the links that were accepted in the last timing.ChurnWindow.
	acceptedAt []time.Duration
	// routeNodes is ordered by the latest route, newest first.
	routeNodes []routeNode
}

// New returns a manager without links.
func New(identity *wire.Identity, endpoint *direct.Endpoint, book *addressbook.Book, handler Handler, signal limits.Signal) *Manager {
	const maxBackoffs = 4096
	return &Manager{
		identity: identity, config: &identity.Chain.Network.Config, endpoint: endpoint, book: book, handler: handler, signal: signal,
		announced: announcement{period: 1}, links: map[types.EdKey]*link{}, dialing: map[dialKey]bool{},
		backoffs: limits.NewCache[dialKey, backoff](maxBackoffs), bans: map[types.EdKey]ban{}, clients: limits.NewCache[types.EdKey, string](maxBackoffs),
	}
}

func (m *Manager) getTime() time.Duration { return m.identity.Clock.Elapsed() }

// Send writes a frame to a link, if it is open. It never blocks.
func (m *Manager) Send(key types.EdKey, frame wire.Frame) {
	var newest *direct.Conn
	m.mutex.Lock()
	if current := m.links[key]; current != nil {
		newest = current.connections[len(current.connections)-1].Conn
	}
	m.mutex.Unlock()
	if newest != nil {
		newest.Send(frame)
	}
}

// BanLink closes a link and refuses its key.
func (m *Manager) BanLink(origin grid.Origin, cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.identity.Logger.Warn("banning a link (GRID-BAN-1)", "key", origin.Key, "member", origin.Member, "error", cause)
	m.banCount++
	client, _ := m.clients.Peek(origin.Key)
	m.bans[origin.Key] = ban{origin.Member, client, m.getTime() + m.config.GetDuration(timing.LinkBan)}
	if current := m.links[origin.Key]; current != nil {
		for _, open := range current.connections {
			open.CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeProtocolViolation, cause.Error()))
		}
	}
}

// isAdmissible applies the bans to a new link. The caller holds mutex.
func (m *Manager) isAdmissible(key types.EdKey, member uint64) bool {
	now := m.getTime()
	return now >= m.bans[key].until && (now >= m.members[member].nextAdmissionAt || !m.isRestricted(key, member))
}

func (m *Manager) isRestricted(key types.EdKey, member uint64) bool {
	var bannedClients []string
	for _, banned := range m.bans {
		if banned.member == member {
			bannedClients = append(bannedClients, banned.client)
		}
	}
	client, _ := m.clients.Peek(key)
	return wire.IsPenaltyExtended(bannedClients, minRestrictingBans, client) && member != m.identity.GetMember()
}

// Serve serves an accepted connection, whose first frame was linkState, until it fails.
func (m *Manager) Serve(accepted *direct.Conn, linkState []byte) error {
	return m.runConnection(connection{Conn: accepted, openedAt: m.getTime()}, linkState)
}

func isLinkKind(kind uint8) bool {
	return kind >= grid.KindLinkState && kind <= grid.KindAttendance || kind >= direct.KindPushedBlock && kind <= direct.KindGroupClocks ||
		direct.IsPollKind(kind)
}

func (m *Manager) runConnection(current connection, linkState []byte) (err error) {
	origin := grid.Origin{Key: current.Key, Member: current.GetMember()}
	m.clients.Add(current.Key, wire.GetClientName(current.Hello))
	current.ClearReadTimeout()
	current.SetAcknowledgementTimeout(max(m.config.GetDuration(timing.LinkAcknowledgementTimeout), 5*time.Second))
	err = m.openConnection(current, origin, linkState)
	if current.isDialled {
		m.finishDial(makeNodeKey(origin.Key, origin.Member), err)
	}
	for err == nil {
		err = m.readFrame(current, origin)
	}
	if errors.Is(err, wire.ErrInvalid) {
		m.BanLink(origin, err)
		current.CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeProtocolViolation, err.Error()))
	}
	m.closeConnection(current, origin, err)
	return err
}

func (m *Manager) readFrame(current connection, origin grid.Origin) error {
	kind, payload, err := current.Read(isLinkKind)
	if err != nil {
		return err
	}
	if kind != grid.KindLinkState {
		m.handler.HandleLinkFrame(origin, kind, payload)
		return nil
	}
	linkState, err := decodeLinkState(payload)
	if err != nil {
		return err
	}
	m.book.AddConfirmed(origin.Member, linkState.Nodes)
	m.handler.HandleLinkState(origin, linkState.CollectorPeriod)
	return nil
}

func (m *Manager) openConnection(current connection, origin grid.Origin, payload []byte) error {
	linkState, err := decodeLinkState(payload)
	if err != nil {
		return err
	}
	m.book.AddConfirmed(origin.Member, linkState.Nodes)
	m.changeMutex.Lock()
	defer m.changeMutex.Unlock()
	if goodbye := m.checkAdmission(current); goodbye != nil {
		current.CloseWithGoodbye(goodbye)
		return fmt.Errorf("the link is refused: %s", goodbye.Message)
	}
	if !current.isDialled {
		current.Send(wire.NewFrame(grid.KindLinkState, m.updateLinkState(current.Hello)))
	} else if current.announcedPeriod != m.announced.period {
		m.announced.isOutdated = true
	}
	hadFailed := m.addConnection(current)
	m.handler.HandleLinkState(origin, linkState.CollectorPeriod)
	if hadFailed {
		m.handler.HandleRecoveredNode(current.Hello.GetPeerEntry())
	}
	m.signal.Notify()
	return nil
}

// checkAdmission returns the reason to refuse a connection, or nil.
func (m *Manager) checkAdmission(current connection) *types.Goodbye {
	if !m.handler.IsReady() {
		return wire.NewGoodbye(types.GoodbyeNotReady, "the node is not ready")
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	member, existing := current.GetMember(), m.links[current.Key]
	if m.getTime() < m.bans[current.Key].until {
		return wire.NewGoodbye(types.GoodbyeProtocolViolation, "GRID-BAN-1: this key is banned")
	}
	if existing == nil && !m.isAdmissible(current.Key, member) {
		return wire.NewGoodbye(types.GoodbyeTooManyPeers, "GRID-BAN-1: two keys of this member are banned")
	}
	if existing != nil && existing.entry.Member != member || current.Key == m.identity.GetPublicKey() {
		return wire.NewGoodbye(types.GoodbyeBadCredential, "this key is in use")
	}
	inboundCount := 0
	for key, other := range m.links {
		if other.entry.Member == member && key != current.Key && other.isInbound() {
			inboundCount++
		}
	}
	if current.isDialled || member == m.identity.GetMember() {
		return nil
	}
	pacing, windowStart := &m.members[member], m.getTime()-m.config.GetDuration(timing.ChurnWindow)
	pacing.acceptedAt = slices.DeleteFunc(pacing.acceptedAt, func(acceptedAt time.Duration) bool { return acceptedAt <= windowStart })
	if inboundCount >= maxInboundPerForeignMember || len(pacing.acceptedAt) >= maxAcceptedPerWindow {
		return wire.NewGoodbye(types.GoodbyeTooManyPeers,
			fmt.Sprintf("member=%d has %d links and has opened %d recently", member, inboundCount, len(pacing.acceptedAt)))
	}
	pacing.acceptedAt = append(pacing.acceptedAt, m.getTime())
	return nil
}

// addConnection registers a connection and ends its node's backoff. It reports whether the last dial of that node had failed.
func (m *Manager) addConnection(added connection) (hadFailed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current, member := m.links[added.Key], added.GetMember()
	if current == nil {
		current = new(link)
		m.links[added.Key] = current
		if m.isRestricted(added.Key, member) {
			m.members[member].nextAdmissionAt = m.getTime() + m.config.GetEpochDuration()
		}
	}
	if index := slices.IndexFunc(current.connections, func(older connection) bool { return older.isDialled == added.isDialled }); index >= 0 {
		current.connections[index].CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeNotNeeded, "a newer connection replaces this one"))
		current.connections = slices.Delete(current.connections, index, index+1)
	}
	current.entry, current.connections = added.Hello.GetPeerEntry(), append(current.connections, added)
	key := makeNodeKey(added.Key, member)
	previous, isKnown := m.backoffs.Peek(key)
	if isKnown {
		m.backoffs.Add(key, backoff{failureCount: previous.failureCount})
	}
	addressKey := makeAddressKey(current.entry)
	unconfirmed, _ := m.backoffs.Peek(addressKey)
	m.backoffs.Remove(addressKey)
	return previous.hasFailedDial || unconfirmed.hasFailedDial
}

func (m *Manager) closeConnection(closed connection, origin grid.Origin, cause error) {
	m.changeMutex.Lock()
	defer m.changeMutex.Unlock()
	m.mutex.Lock()
	isLinkClosed := false
	if current := m.links[closed.Key]; current != nil {
		current.connections = slices.DeleteFunc(current.connections, func(open connection) bool { return open == closed })
		isLinkClosed = len(current.connections) == 0
	}
	if isLinkClosed {
		delete(m.links, closed.Key)
		m.noteClosedLink(closed, cause)
	}
	m.mutex.Unlock()
	if isLinkClosed {
		m.handler.HandleLinkClosed(origin)
	}
	m.signal.Notify()
}

func (m *Manager) listConnections() (connections []connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, current := range m.links {
		connections = append(connections, current.connections...)
	}
	return connections
}

// CheckConnections closes the links whose credential no longer passes, or whose key is blocked.
func (m *Manager) CheckConnections() {
	for _, open := range m.listConnections() {
		open.CloseUnlessAuthorized()
	}
}

// ReadRoundTrips returns TCP's round trip for each link.
func (m *Manager) ReadRoundTrips() map[types.EdKey]time.Duration {
	connections := m.listConnections()
	roundTrips := make(map[types.EdKey]time.Duration, len(connections))
	for _, open := range connections {
		roundTrips[open.Key] = open.ReadRoundTrip()
	}
	return roundTrips
}

// CloseAll closes every link.
func (m *Manager) CloseAll(goodbye *types.Goodbye) {
	for _, open := range m.listConnections() {
		open.CloseWithGoodbye(goodbye)
	}
}

// ListLinks returns the linked nodes, the selected ones first.
func (m *Manager) ListLinks() []grid.Origin {
	var selected, others []grid.Origin
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, current := range m.links {
		if origin := (grid.Origin{Key: key, Member: current.entry.Member}); containsKey(m.members[origin.Member].selected, key) {
			selected = append(selected, origin)
		} else {
			others = append(others, origin)
		}
	}
	return append(selected, others...)
}

// CountLinks returns the number of linked nodes.
func (m *Manager) CountLinks() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.links)
}

// CountBans returns the number of bans so far.
func (m *Manager) CountBans() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.banCount
}

// GetUsage reports the connections.
func (m *Manager) GetUsage() limits.Usage {
	memberCount := len(m.identity.Chain.GetView().HeadState.Members)
	return limits.CountUsage("grid_links", len(m.listConnections()),
		2*maxOwnLinks+memberCount*(maxInboundPerForeignMember+2*foreignSelectionCount), direct.ConnectionBytes)
}
