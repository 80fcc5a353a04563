package core

import (
	"fmt"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	maxStatusAgeSlots = 2
	// maxPeerClockMs keeps arithmetic on an untrusted peer_clock_ms within int64.
	maxPeerClockMs = 1 << 62
)

// connection is the signer's view of one node, from Dial until the connection ends.
type connection struct {
	node          int
	list          *failoverList
	entryIndex    int // the index in list.nodes
	isEstablished bool
	isClosed      bool
	// handshakeBudget, unless nil, pays for the Dial if it completes. A refused one costs little.
	handshakeBudget *budget
	// startTimeMs is the monotonic time of the Dial and then of its completion.
	startTimeMs int64
	// messageTimeMs is the monotonic time of the latest frame, the Hello included.
	messageTimeMs int64
	// routeNode has the address in the node's Hello: the one that the signer dials may be private.
	routeNode types.RouteNode

	status       *direct.NodeStatus // the latest, or nil
	statusTimeMs int64
	clock        *direct.NodeClock // the latest, or nil
	clockTimeMs  int64
	// survey is nil if the node has sent none, as before version 3, and zero after a step of its clock.
	survey    *direct.ClockSurvey
	reports   []*report          // oldest first, at most maxReportCount
	certified []direct.Certified // oldest first, at most maxCertifiedCount
	// segmentStatus is the latest, or zero.
	segmentStatus       direct.SegmentStatus
	segmentStatusTimeMs int64
	highestVersion      uint64
	// hasRoundTrip is set by PeersAnswered (SERVE-12), and answeredClockMs is the node's clock before that frame.
	hasRoundTrip    bool
	answeredClockMs uint64
	// isUndialable is set while the node reports that other members cannot dial it (SERVE-14).
	isUndialable bool
	// hasBuiltMismatch is set when another client has disagreed with a block of this node.
	hasBuiltMismatch bool
	// nextStatusSlot is the clock slot after that of the latest SignerStatus.
	nextStatusSlot int64
	// loggedProblem is the latest reason for being unusable that was logged.
	loggedProblem string
}

func (c *Core) findConnection(node int) *connection {
	for _, conn := range c.connections {
		if conn.node == node {
			return conn
		}
	}
	return nil
}

func (c *Core) describeNode(conn *connection) string { return c.config.Nodes[conn.node].String() }

func (c *Core) openConnection(list *failoverList, entryIndex int) *connection {
	conn := &connection{node: list.nodes[entryIndex], list: list, entryIndex: entryIndex, startTimeMs: c.now.MonotonicMs}
	c.connections = append(c.connections, conn)
	c.sortConnections()
	c.emitAction(Dial{Node: conn.node})
	return conn
}

// sortConnections puts a node that cannot be dialled last: as a builder it would lack forwarded
// transfers, and the votes of members that cannot be dialled either (SIGNER-NODES-3).
func (c *Core) sortConnections() {
	getSortKey := func(conn *connection) int {
		if conn.isUndialable {
			return len(c.config.Nodes) + conn.node
		}
		return conn.node
	}
	slices.SortFunc(c.connections, func(a, b *connection) int { return getSortKey(a) - getSortKey(b) })
}

// checkHello compares a node's Hello with its entry. The entry's pinned key is what the signer
// trusts: it has no state with which to verify the credential, so this only finds a wrong entry.
func checkHello(entry *signerconfig.Node, hello *direct.Hello) error {
	client, _, _ := strings.Cut(string(hello.Client), "/")
	if client != entry.Client {
		return fmt.Errorf("client=%q, expected %q", hello.Client, entry.Client)
	}
	member := hello.Credential.Credential.Member
	if entry.Member != nil && member != *entry.Member {
		return fmt.Errorf("its credential has member=%d, expected %d", member, *entry.Member)
	}
	return nil
}

func (c *Core) establishConnection(conn *connection, hello *direct.Hello) {
	if conn.handshakeBudget != nil {
		conn.handshakeBudget.takeToken(c.now.MonotonicMs)
	}
	if err := checkHello(&c.config.Nodes[conn.node], hello); err != nil {
		c.warnAboutNode(conn, "SIGNER-NODES-1: the node does not match its entry in the configuration", "error", err)
		c.closeConnection(conn)
		return
	}
	conn.isEstablished, conn.startTimeMs, conn.messageTimeMs = true, c.now.MonotonicMs, c.now.MonotonicMs
	conn.routeNode = types.RouteNode{PublicKey: c.config.Nodes[conn.node].PublicKey, DirectAddress: hello.DirectAddress}
	if hello.HighestVersion != types.LatestVersion {
		c.warnAboutNode(conn, "the node and the signer implement different protocol versions; upgrade the older program",
			"node_version", hello.HighestVersion, "signer_version", types.LatestVersion)
	}
	conn.highestVersion = hello.HighestVersion
	c.sendMessage(&direct.Attach{GroupID: c.config.GroupID}, conn)
	c.sendSignerStatus(conn)
}

// sendSignerStatus lets a node that has an old head tell whether this signer votes elsewhere (SIGNER-STATUS-1).
func (c *Core) sendSignerStatus(conn *connection) {
	status := &direct.SignerStatus{LockPosition: c.protection.LockPosition}
	if c.agreedHead != nil {
		status.HeadPosition = c.agreedHead.Position
	}
	conn.nextStatusSlot = c.clockSlot + 1
	c.sendMessage(status, conn)
	c.sendMessage(&direct.SignerClock{Slot: uint64(max(c.clockSlot, 0))}, conn)
}

func (c *Core) sendDueSignerStatuses() {
	for _, conn := range c.connections {
		if conn.isEstablished && conn.nextStatusSlot != c.clockSlot+1 {
			c.sendSignerStatus(conn)
		}
	}
}

func (c *Core) closeConnection(conn *connection) {
	c.emitAction(Close{Node: conn.node})
	c.removeConnection(conn)
}

func (c *Core) removeConnection(conn *connection) {
	conn.isClosed = true
	conn.list.removeConnection(conn)
	c.connections = slices.DeleteFunc(c.connections, func(other *connection) bool { return other == conn })
}

// dispatchMessage returns an error for a message that no correct node sends.
func (c *Core) dispatchMessage(conn *connection, message direct.Message) error {
	switch message := message.(type) {
	case *direct.NodeClock:
		return c.handleNodeClock(conn, message)
	case *direct.ClockSurvey:
		return conn.handleClockSurvey(message)
	case *direct.Reachability:
		conn.isUndialable = !message.IsDialable
		c.sortConnections()
	case *direct.PeersAnswered:
		conn.handlePeersAnswered()
	case *direct.NodeStatus:
		return c.handleStatus(conn, message)
	case *direct.Offer:
		return c.handleOffer(conn, message)
	case *direct.BuildResponse:
		c.handleBuildResponse(conn, message)
	case *direct.ConfirmResponse:
		c.handleConfirmResponse(conn, message)
	case *direct.ObservedVote:
		return c.handleObservedVote(conn, (*types.PointVote)(message))
	case *direct.SegmentStatus:
		return c.handleSegmentStatus(conn, message)
	case *direct.Poll:
		c.handlePoll(conn, message)
	case *direct.Tally:
		c.handleTally(conn, message)
	case *direct.Certified:
		return conn.addCertified(message)
	default:
		return fmt.Errorf("DIRECT-2: frame kind=%d, expected one that a node sends to a signer", message.FrameKind())
	}
	return nil
}

func (c *Core) handleStatus(conn *connection, status *direct.NodeStatus) error {
	if status.PeerClockMs > maxPeerClockMs {
		return fmt.Errorf("SERVE-1: peer_clock_ms=%d, expected at most %d", status.PeerClockMs, maxPeerClockMs)
	}
	if err := checkHeader(&status.Head); err != nil {
		return err
	}
	conn.status, conn.statusTimeMs = status, c.now.MonotonicMs
	if status.State == direct.StateReady {
		c.addReport(conn, &status.Head)
	}
	if c.isReadingBacklog() {
		return nil // The wait in the socket would be logged as a clock difference.
	}
	problem := c.findProblem(conn)
	if problem != "" && problem != conn.loggedProblem {
		c.warnAboutNode(conn, "SIGNER-NODES-1: node is not usable", "reason", problem, "clock_slot", c.clockSlot, "peer_slot", c.getPeerSlot(conn))
	}
	conn.loggedProblem = problem
	return nil
}

// getPeerClockMs returns the node's peer_clock_ms, advanced by the age of its status.
func (c *Core) getPeerClockMs(conn *connection) int64 {
	return int64(conn.status.PeerClockMs) + c.now.MonotonicMs - conn.statusTimeMs
}

func (c *Core) getPeerSlot(conn *connection) int64 {
	return c.config.Chain.SlotAt(c.getPeerClockMs(conn))
}

// findProblem returns why a node is not usable (SIGNER-NODES-1), or "" if it is.
func (c *Core) findProblem(conn *connection) string {
	switch {
	case conn.isClosed || conn.status == nil || c.hasReached(conn.statusTimeMs+maxStatusAgeSlots*c.slotMs+1):
		return "no recent status"
	case conn.status.State == direct.StateDiverged:
		return "diverged"
	case conn.status.State == direct.StateUpgradeRequired:
		return "upgrade required"
	case conn.status.State != direct.StateReady:
		return "syncing"
	case !protection.IsClockPlausible(c.clockSlot, c.getPeerSlot(conn)):
		return "its peers' clock and the signer's differ by more than 4 slots"
	case !protection.IsNodeClockPlausible(c.getNodeSlot(conn), c.clockSlot, c.getPeerSlot(conn)):
		return "its own clock differs from its peers' or the signer's by more than 4 slots"
	default:
		return ""
	}
}

func (c *Core) isUsable(conn *connection) bool { return c.findProblem(conn) == "" }

// listUsableConnections returns a new slice in order of preference.
func (c *Core) listUsableConnections() []*connection {
	return filterConnections(c.connections, c.isUsable)
}

func filterConnections(connections []*connection, isKept func(*connection) bool) []*connection {
	var kept []*connection
	for index, conn := range connections {
		if isKept(conn) {
			kept = slices.Grow(kept, len(connections)-index) // One allocation instead of three.
			kept = append(kept, conn)
		}
	}
	return kept
}

func isOpen(conn *connection) bool { return !conn.isClosed }

func excludeConnection(connections []*connection, removed *connection) []*connection {
	return filterConnections(connections, func(conn *connection) bool { return conn != removed })
}

// hasRequiredClients reports whether the connections cover required_clients different clients.
func (c *Core) hasRequiredClients(connections []*connection) bool {
	return c.countClients(connections) >= c.config.RequiredClients
}

func (c *Core) countClients(connections []*connection) (clientCount int) {
	for _, list := range c.lists {
		if slices.ContainsFunc(connections, func(conn *connection) bool { return conn.list == list }) {
			clientCount++
		}
	}
	return clientCount
}
