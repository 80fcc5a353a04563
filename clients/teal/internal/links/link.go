package links

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// link is the one or two connections to a node. Frames are written to the newer.
type link struct {
	manager  *Manager
	remote   *remote
	origin   *grid.Origin
	openedAt time.Time

	inbound, outbound *direct.Connection
	newest            atomic.Pointer[direct.Connection]
	isSelected        atomic.Bool
}

// IsSelected reports whether GRID-LINK-1 selects the link's node.
func (l *link) IsSelected() bool { return l.isSelected.Load() }

// GetRoundTrip is that of direct.Connection.
func (l *link) GetRoundTrip() time.Duration { return l.newest.Load().GetRoundTrip() }

// SendFrame implements grid.Endpoint.
func (l *link) SendFrame(frame []byte) { l.newest.Load().SendFrame(frame) }

// Ban implements grid.Endpoint.
func (l *link) Ban(cause error) {
	m := l.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	banned := m.ensureRemote(l.origin.Entry.GetID())
	banned.bannedUntil, banned.bannedClient = time.Now().Add(banSlots*m.slotDuration), wire.GetClientName(l.origin.Entry.Client)
	if banned.link != nil {
		m.closeLink(banned.link, wire.NewGoodbye(wire.ReasonProtocolViolation, cause.Error()))
	}
}

// ReplaceSilent implements grid.Endpoint.
func (l *link) ReplaceSilent() {
	m := l.manager
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasAlternative := slices.ContainsFunc(m.candidates[l.remote.member], func(entry *addressbook.Entry) bool {
		other := m.remotes[entry.GetID()]
		return !other.hasLink() && !other.isBanned() && !other.isBackingOff()
	})
	if l.outbound != nil && hasAlternative && time.Since(m.silentReplacedAt) >= silentReplacementSlots*m.slotDuration {
		m.silentReplacedAt = time.Now()
		m.closeLink(l, wire.NewGoodbye(wire.ReasonNotNeeded, "the link has sent no sums (GRID-LINK-2)"))
		m.noteFailure(l.remote, nil)
		l.remote.retryAt = time.Now().Add(maxForeignBackoffSlots * m.slotDuration)
	}
}

func (m *Manager) closeLink(current *link, goodbye *wire.Goodbye) {
	for _, connection := range []*direct.Connection{current.inbound, current.outbound} {
		if connection != nil {
			connection.SendGoodbye(goodbye)
			m.detachConnection(current, connection)
		}
	}
}

// detachConnection removes one of a link's connections, and with the last one the link.
func (m *Manager) detachConnection(current *link, connection *direct.Connection) {
	*current.getDirection(connection) = nil
	if remaining := cmp.Or(current.inbound, current.outbound); remaining != nil {
		current.newest.Store(remaining)
		return
	}
	current.remote.link = nil
	m.Handler.CloseLink(current.origin)
	m.Wake()
}

// getDirection returns the field for connections in the same direction as connection.
func (l *link) getDirection(connection *direct.Connection) **direct.Connection {
	if connection.IsInbound {
		return &l.inbound
	}
	return &l.outbound
}

// attachConnection makes a connection a link, or part of one. sent is the LinkState that it has
// carried, or for an inbound one must carry first.
func (m *Manager) attachConnection(connection *direct.Connection, sent, received *wire.LinkState) (*link, error) {
	entry := connection.GetPeerEntry()
	m.Book.AddFromLink(entry.Member, received.Nodes)
	m.Book.AddFromHello(entry)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if goodbye := m.checkAdmission(&entry, connection.IsInbound); goodbye != nil {
		return nil, goodbye
	}
	if connection.IsInbound && entry.Member != m.OwnMember {
		m.acceptedAt[entry.Member] = append(m.acceptedAt[entry.Member], time.Now())
	}
	if connection.IsInbound {
		connection.SendFrame(wire.EncodeFrame(wire.KindLinkState, sent))
	}
	other := m.ensureRemote(entry.GetID())
	isNew := other.link == nil
	if isNew {
		m.createLink(other, &grid.Origin{Entry: entry, Period: received.CollectorPeriod, SentPeriod: sent.CollectorPeriod})
	}
	current := other.link
	if replaced := *current.getDirection(connection); replaced != nil {
		replaced.SendGoodbye(wire.NewGoodbye(wire.ReasonNotNeeded, "a newer connection replaces this one"))
	}
	*current.getDirection(connection) = connection
	current.newest.Store(connection)
	if isNew {
		m.Handler.OpenLink(current.origin)
	}
	m.Wake()
	return current, nil
}

func (m *Manager) createLink(other *remote, origin *grid.Origin) {
	if other.failureCount > 0 {
		m.recovered = &origin.Entry
	}
	if m.isRateLimited(&origin.Entry) {
		m.admittedAt[origin.Entry.Member] = time.Now()
	}
	other.retryAt, other.isAuthenticated = time.Time{}, true
	other.link = &link{manager: m, remote: other, origin: origin, openedAt: time.Now()}
	origin.Endpoint = other.link
}

func (m *Manager) makeLink(connection *direct.Connection) error {
	return connection.MakeLink(max(2*m.slotDuration, minAcknowledgeTimeout))
}

// ServeLink serves an inbound connection whose first frame was a LinkState with payload.
func (m *Manager) ServeLink(connection *direct.Connection, payload []byte) error {
	received, err := wire.DecodeLinkState(payload)
	if err != nil {
		return err
	}
	if err := m.makeLink(connection); err != nil {
		return err
	}
	current, err := m.attachConnection(connection, m.Handler.GetLinkState(), received)
	if err != nil {
		return err
	}
	return m.readLink(current, connection, payload)
}

func (m *Manager) canDial(entry *wire.PeerEntry) bool {
	other := m.ensureRemote(entry.GetID())
	return !other.hasLink() && !other.isDialing && m.checkAdmission(entry, false) == nil
}

// startDial dials entry. With checksMember, the dial fails unless the node is of entry.Member.
func (m *Manager) startDial(ctx context.Context, entry wire.PeerEntry, checksMember bool) {
	other := m.ensureRemote(entry.GetID())
	other.isDialing = true
	go m.dialNode(ctx, entry, other, checksMember)
}

func (m *Manager) dialNode(ctx context.Context, entry wire.PeerEntry, other *remote, checksMember bool) {
	ctx, cancel := context.WithTimeout(ctx, max(m.slotDuration/2, minDialTimeout))
	defer cancel()
	connection, err := m.Port.Dial(ctx, wire.RouteNode{PublicKey: entry.PublicKey, DirectAddress: entry.DirectAddress})
	if err == nil {
		stopTimeout := context.AfterFunc(ctx, connection.Abort)
		err = m.openOutbound(connection, entry.Member, checksMember)
		stopTimeout()
		if err != nil {
			defer connection.CloseWithError(err)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	other.isDialing = false
	if err != nil && other.link == nil {
		m.noteFailure(other, err)
	}
	m.Wake()
}

// openOutbound exchanges the LinkStates of a dialled connection and starts its reader.
func (m *Manager) openOutbound(connection *direct.Connection, member uint64, checksMember bool) error {
	if checksMember && connection.Hello.GetMember() != member {
		return wire.NewGoodbye(wire.ReasonNotNeeded, "this node was listed under another member")
	}
	if err := m.makeLink(connection); err != nil {
		return err
	}
	sent := m.Handler.GetLinkState()
	connection.SendFrame(wire.EncodeFrame(wire.KindLinkState, sent))
	kind, payload, err := connection.ReadFrame()
	if err != nil {
		return err
	}
	if kind != wire.KindLinkState {
		return types.Reject("GRID-LINK-3", types.CodeMalformed, "the first frame has kind=%d, expected a LinkState", kind)
	}
	received, err := wire.DecodeLinkState(payload)
	if err != nil {
		return err
	}
	current, err := m.attachConnection(connection, sent, received)
	if err == nil {
		go func() { connection.CloseWithError(m.readLink(current, connection, payload)) }()
	}
	return err
}

// readLink passes a connection's frames to the handler until it fails, beginning with its LinkState,
// which may have a newer period than the link's other connection announced.
func (m *Manager) readLink(current *link, connection *direct.Connection, linkState []byte) (err error) {
	m.Handler.HandleLinkFrame(current.origin, wire.KindLinkState, linkState)
	for err == nil {
		err = m.readFrame(current, connection)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if *current.getDirection(connection) != connection { // This node has closed it.
		return err
	}
	m.detachConnection(current, connection)
	if time.Since(current.openedAt) >= stableLinkSlots*m.slotDuration {
		current.remote.failureCount = 0
	}
	if current.remote.link == nil && !hasReason(err, wire.ReasonNotNeeded) {
		m.noteFailure(current.remote, err)
	}
	return err
}

func (m *Manager) readFrame(current *link, connection *direct.Connection) error {
	kind, payload, err := connection.ReadFrame()
	if err != nil {
		return err
	}
	if !wire.IsLinkKind(kind) {
		return wire.CheckUnknownKind(kind)
	}
	m.Handler.HandleLinkFrame(current.origin, kind, payload)
	if kind != wire.KindLinkState {
		return nil
	}
	if received, err := wire.DecodeLinkState(payload); err == nil { // The handler bans the link otherwise.
		m.Book.AddFromLink(current.origin.Entry.Member, received.Nodes)
		m.Wake()
	}
	return nil
}
