package direct

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxQueuedLinkFrames is a slot's worth at the limit of GRID-BAN-1, about 600 KiB.
	maxQueuedLinkFrames = 1024
	// maxBacklogBeforePush bounds the pushes that wait for a link that is not reading. Its node fetches the others.
	maxBacklogBeforePush = 256 << 10
	// A link that has lasted stableLinkSlots resets its node's backoff (GRID-LINK-2).
	stableLinkSlots = 4
	// At most one silent link is replaced in silentReplacementSlots, since handshakes add to an overload (GRID-LINK-2).
	silentReplacementSlots = 4
)

// link is the connections to one node: one, or one in each direction after simultaneous dials.
type link struct {
	member uint64
	// connections is ordered from the older to the newer, on which this node writes.
	connections []*connection
	openedAt    time.Time
}

// LinkTable keeps the grid's links (GRID-LINK-1 to GRID-LINK-3). It is safe for concurrent use.
type LinkTable struct {
	server *Server
	// writers maps each link's key to its newer *connection, so that sending takes no lock of the table.
	writers sync.Map
	changed wake.Signal

	// mutex guards the fields below. It is taken before the lock of the vote pool.
	mutex   sync.Mutex
	links   map[types.EdKey]*link
	dialing map[grid.Origin]bool
	policy  *linkPolicy
	// selectedAt holds, for each selected foreign node without a link, since when it has been selected.
	selectedAt map[grid.Origin]time.Time
	routeNodes *bounded.Map[grid.Origin, routeNode]
	// lastSlot is the latest slot whose duties have run.
	lastSlot         int64
	silentReplacedAt time.Time
	// readyAt is the time of the first step since the node last became ready, or zero.
	readyAt time.Time
	// announcedPeriod is in every LinkState. listedKeys holds the own nodes that all links have been told of.
	announcedPeriod uint64
	announcedSlot   int64
	listedKeys      *bounded.Map[types.EdKey, struct{}]
}

func newLinkTable(server *Server) *LinkTable {
	server.Core.Links.SetStarting(true)
	return &LinkTable{
		server: server, links: map[types.EdKey]*link{}, dialing: map[grid.Origin]bool{}, policy: newLinkPolicy(server.Core.Config, server.Identity.Member),
		routeNodes:      bounded.NewMap[grid.Origin, routeNode](maxRouteNodes),
		announcedPeriod: 1, announcedSlot: math.MinInt64, listedKeys: bounded.NewMap[types.EdKey, struct{}](4 * maxOwnLinks),
	}
}

// SendFrame sends a frame of the grid, if the link is still open.
func (t *LinkTable) SendFrame(key types.EdKey, frame wire.Frame) {
	writer, isOpen := t.writers.Load(key)
	if !isOpen {
		return
	}
	c := writer.(*connection)
	if frame.Kind == wire.KindPush && c.socket.CountWaitingBytes() > maxBacklogBeforePush {
		return
	}
	if frame, isSent := t.server.Faults.DistortLinkFrame(frame, c.member != t.server.Identity.Member); isSent {
		if wire.IsGridKind(frame.Kind) {
			t.server.Metrics.SentGridFrames.Inc()
		}
		c.Send(frame)
	}
}

// GetCount returns the number of links.
func (t *LinkTable) GetCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.links)
}

func (t *LinkTable) listConnections() (connections []*connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, l := range t.links {
		connections = append(connections, l.connections...)
	}
	return connections
}

func (c *connection) getOrigin() grid.Origin { return grid.Origin{Key: c.key, Member: c.member} }

// openLink reads the other side's first LinkState, and makes an authenticated connection a link or refuses it.
func (t *LinkTable) openLink(c *connection, header frameHeader) error {
	state, err := readMessage[wire.LinkState](c, header, wire.KindLinkState)
	if err == nil {
		err = errors.Join(c.enableQueue(func() int { return maxQueuedLinkFrames }), c.socket.DetectDeadPeer(wire.GetRequestTimeout(t.server.Core.Config)))
	}
	if err == nil {
		err = t.checkLinkState(c, state)
	}
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reason := t.admitLink(c)
	if reason != 0 {
		c.sendGoodbye(&wire.Goodbye{Reason: reason})
		return fmt.Errorf("GRID-LINK-1: refused the link with reason=%d", reason)
	}
	t.addConnection(c)
	if c.sentPeriod != t.announcedPeriod {
		c.Send(t.buildLinkState())
	}
	t.writers.Store(c.key, c)
	t.server.Core.Links.OpenLink(c.getOrigin(), state.CollectorPeriod)
	t.changed.Notify()
	return nil
}

// checkLinkState keeps the entries of a valid LinkState, and bans the sender of another.
func (t *LinkTable) checkLinkState(c *connection, state *wire.LinkState) error {
	if !grid.IsValidCollectorPeriod(state.CollectorPeriod) {
		err := rule.NewError("GRID-LINK-3", rule.CodeMalformed, "collector_period=%d, expected 1, 2, 4, 8 or 16", state.CollectorPeriod)
		t.server.BanOrigin(c.getOrigin(), err)
		c.sendGoodbye(&wire.Goodbye{Reason: wire.ReasonViolation, Message: wire.TruncateText(err.Error())})
		return err
	}
	for _, entry := range state.Nodes {
		if entry.Member == c.member && entry.PublicKey != c.key {
			t.server.Book.AddFromMember(entry)
		}
	}
	return nil
}

// admitLink returns the reason of a Goodbye, or 0 if the link is accepted.
func (t *LinkTable) admitLink(c *connection) uint8 {
	acceptedCount := 0
	for _, l := range t.links {
		if l.member == c.member && l.hasInboundConnection() {
			acceptedCount++
		}
	}
	switch now := time.Now(); {
	case !t.server.Core.IsReady():
		return wire.ReasonNotReady
	case t.policy.isBanned(c.key, now):
		return wire.ReasonViolation
	case t.links[c.key] != nil && t.links[c.key].member != c.member:
		return wire.ReasonBadCredential
	case t.links[c.key] != nil || c.member == t.server.Identity.Member:
	case !c.isOutbound && acceptedCount >= grid.MaxLinksPerMember || t.policy.isThrottled(c.member, string(c.hello.ToEntry(c.key).Client), now):
		return wire.ReasonTooManyPeers
	case !c.isOutbound:
		isAdmitted := t.policy.admitNewLink(c.member, now)
		if !isAdmitted {
			return wire.ReasonTooManyPeers
		}
	}
	return 0
}

func (t *LinkTable) addConnection(c *connection) {
	l := t.links[c.key]
	if l == nil {
		l = &link{member: c.member, openedAt: time.Now()}
		t.links[c.key] = l
		hadFailed := t.policy.recordLink(c.getOrigin(), l.openedAt)
		if hadFailed {
			t.server.OnLinkRecovered(c.key)
		}
	}
	if index := slices.IndexFunc(l.connections, func(older *connection) bool { return older.isOutbound == c.isOutbound }); index >= 0 {
		l.connections[index].sendGoodbye(&wire.Goodbye{Reason: wire.ReasonNotNeeded})
		l.connections = slices.Delete(l.connections, index, index+1)
	}
	l.connections = append(l.connections, c)
	t.server.Core.Links.SetReachable(t.isReachable())
}

// serveLink reads an open link's connection to its end.
func (t *LinkTable) serveLink(c *connection) error {
	err := c.readFrames(func(frame wire.Frame) error { return t.handleFrame(c, frame) })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasLast := t.removeConnection(c)
	// Only a dialler may find a link unneeded. From the other side, that reason would cause a loop of dials.
	if reason := getGoodbyeReason(err); wasLast && (reason != wire.ReasonNotNeeded || c.isOutbound) {
		t.policy.recordFailure(c.getOrigin(), isRefusal(err), time.Now())
	}
	return err
}

// isRefusal reports whether err is a Goodbye after which the node is left alone (GRID-LINK-2).
func isRefusal(err error) bool {
	reason := getGoodbyeReason(err)
	return reason == wire.ReasonTooManyPeers || reason == wire.ReasonViolation
}

// getGoodbyeReason returns 0 unless err is a Goodbye.
func getGoodbyeReason(err error) uint8 {
	if goodbye, isGoodbye := errors.AsType[*goodbyeError](err); isGoodbye {
		return goodbye.Reason
	}
	return 0
}

func (t *LinkTable) handleFrame(c *connection, frame wire.Frame) error {
	votes := t.server.Core.Votes
	switch {
	case frame.Kind == wire.KindLinkState:
		return ssz.DecodeThen(frame.Payload, func(state *wire.LinkState) error {
			err := t.checkLinkState(c, state)
			if err == nil {
				votes.AccessPool(func(pool *grid.Pool) { pool.SetLinkPeriod(c.key, state.CollectorPeriod) })
			}
			return err
		})
	case wire.IsGridKind(frame.Kind):
		t.server.Metrics.ReceivedGridFrames.Inc()
		t.server.Faults.InspectVote(t.server.Core, frame)
	case frame.Kind == wire.KindPush:
		t.server.Metrics.ReceivedBlockBytes.Add(float64(len(frame.Payload)))
	case !slices.Contains([]byte{wire.KindPing, wire.KindPong, wire.KindGroupClocks, wire.KindPoll, wire.KindAnswers}, frame.Kind):
		return wire.NewWrongKindError(frame.Kind)
	}
	pushed, err := t.server.Core.Links.HandleFrame(c.getOrigin(), frame)
	if err != nil {
		t.server.Logger.Debug("dropped a frame of a link", "kind", frame.Kind, "member", c.member, "error", err)
	}
	if pushed != nil {
		t.startImport(pushed)
	}
	return nil
}

// startImport leaves the link's reader free for the block's votes.
func (t *LinkTable) startImport(block *types.Block) {
	c := t.server.Core
	if c.Chain.Queue.IsFull() {
		return
	}
	removeFromQueue := c.Chain.Queue.Add(block)
	go func() {
		defer removeFromQueue()
		c.ImportAccepted(block)
	}()
}

// removeConnection reports whether that ended the link. The caller holds t.mutex.
func (t *LinkTable) removeConnection(c *connection) (wasLast bool) {
	l := t.links[c.key]
	if l == nil || !slices.Contains(l.connections, c) {
		return false
	}
	l.connections = slices.DeleteFunc(l.connections, func(other *connection) bool { return other == c })
	t.server.Core.Links.SetReachable(t.isReachable())
	if len(l.connections) > 0 {
		t.writers.Store(c.key, l.connections[0])
		return false
	}
	if time.Since(l.openedAt) >= t.server.Core.Config.Slots(stableLinkSlots) {
		t.policy.resetBackoff(c.getOrigin())
	}
	delete(t.links, c.key)
	t.writers.Delete(c.key)
	t.server.Core.Links.CloseLink(c.getOrigin())
	t.changed.Notify()
	return true
}

// closeConnections closes those of a link for which isClosed is true. The caller holds t.mutex.
func (t *LinkTable) closeConnections(key types.EdKey, goodbye *wire.Goodbye, isClosed func(*connection) bool) {
	if l := t.links[key]; l != nil {
		for _, c := range slices.Clone(l.connections) {
			if isClosed(c) {
				t.removeConnection(c)
				c.sendGoodbye(goodbye)
			}
		}
	}
}

func isAnyConnection(*connection) bool { return true }

func (t *LinkTable) banLink(origin grid.Origin, goodbye *wire.Goodbye) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := cmp.Or(t.server.Book.FindConfirmed(origin.Key), new(wire.PeerEntry))
	if l := t.links[origin.Key]; l != nil {
		entry = new(l.connections[0].hello.ToEntry(origin.Key))
	}
	t.policy.banNode(origin, string(entry.Client), time.Now())
	t.closeConnections(origin.Key, goodbye, isAnyConnection)
}
