package core

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/internal/signer/signerconfig"
)

const (
	// A search dials at most maxDialBurst entries at once, and then dialsPerSlot in each slot.
	maxDialBurst = 32
	dialsPerSlot = 8
	// While the current node is usable, a search gets maxHandshakeBurst handshakes, and
	// then one in every handshakeIntervalSlots. In an overload every node lags, and handshakes add to it.
	maxHandshakeBurst      = 4
	handshakeIntervalSlots = 8
	// minTimeoutMs keeps very short slots from cancelling handshakes on a loaded machine.
	minTimeoutMs = 1000
	// responseRoundFactor times a segment's two rounds is far more than a handshake or a status takes.
	responseRoundFactor = 4
	// maxTimeoutDoublings take minTimeoutMs past the longest slot.
	maxTimeoutDoublings = 6
	// maxSilenceSlots without a status close a connection, which may be half-open.
	maxSilenceSlots = 4
	// maxCertificateAgeSlots without a certificate are normal, because proposers miss slots.
	maxCertificateAgeSlots = 4
	// maxEmptySlots without a block are no reason to try other nodes.
	maxEmptySlots = 32
	distantPastMs = math.MinInt64 / 2
)

// health orders connections by how well they serve the signer.
type health int

const (
	unusable health = iota
	// lacksAgreedHead also applies while no header is agreed.
	lacksAgreedHead
	// behindOtherNode has the agreed head, but another node's head is better. With only
	// required_clients clients alive, this is how a stuck node shows: it holds the agreed head back.
	behindOtherNode
	healthy
)

// failoverList is one client's nodes (SIGNER-NODES-1). The current connection stays open while one
// candidate at a time is tried, so a search never costs a node that works.
type failoverList struct {
	nodes              []int // indices into Config.Nodes
	current, candidate *connection
	// isUnhealthy is true from unhealthySinceMs until current is next seen healthy.
	isUnhealthy      bool
	unhealthySinceMs int64

	// nextEntryIndex is where the sweep through the entries continues.
	nextEntryIndex           int
	lastEntryIndex           int
	firstDialTimeMs          int64 // when entry 0 was last dialled
	lastDialTimeMs           int64
	dialBudget, searchBudget budget
	// timeoutCount counts the candidates without a status since the last one with a status.
	timeoutCount int
}

// budget is a token bucket, stored as the monotonic time at which it is full again.
type budget struct{ fullTimeMs, intervalMs, capacity int64 }

func newBudget(capacity int, intervalMs int64) budget {
	return budget{fullTimeMs: distantPastMs, intervalMs: intervalMs, capacity: int64(capacity)}
}

func (b *budget) getNextTokenTimeMs() int64 { return b.fullTimeMs - (b.capacity-1)*b.intervalMs }

func (b *budget) takeToken(nowMs int64) { b.fullTimeMs = max(b.fullTimeMs, nowMs) + b.intervalMs }

func newFailoverLists(nodes []signerconfig.Node, slotMs int64) []*failoverList {
	var lists []*failoverList
	for index, node := range nodes {
		listIndex := slices.IndexFunc(lists, func(list *failoverList) bool { return nodes[list.nodes[0]].Client == node.Client })
		if listIndex < 0 {
			listIndex = len(lists)
			lists = append(lists, &failoverList{lastEntryIndex: -1, firstDialTimeMs: distantPastMs, lastDialTimeMs: distantPastMs})
		}
		lists[listIndex].nodes = append(lists[listIndex].nodes, index)
	}
	for _, list := range lists {
		list.dialBudget = newBudget(min(len(list.nodes), maxDialBurst), slotMs/dialsPerSlot)
		list.searchBudget = newBudget(maxHandshakeBurst, handshakeIntervalSlots*slotMs)
	}
	return lists
}

func (l *failoverList) removeConnection(conn *connection) {
	if l.current == conn {
		l.current, l.isUnhealthy = nil, false
		l.nextEntryIndex = conn.entryIndex + 1
	}
	if l.candidate == conn {
		l.candidate = nil
	}
}

func (c *Core) getHealth(conn *connection) health {
	switch {
	case !c.isUsable(conn):
		return unusable
	case !c.hasReportedAgreedHead(conn):
		return lacksAgreedHead
	case slices.ContainsFunc(c.connections, func(other *connection) bool { return c.isUsable(other) && other.status.Head.Outranks(conn.status.Head) }):
		return behindOtherNode
	default:
		return healthy
	}
}

// isIsolated reports whether a usable node sees no certificates and reaches too little stake to form one.
// Nodes that are cut off together agree with each other, so getHealth does not show it.
func (c *Core) isIsolated(conn *connection) bool {
	return c.isUsable(conn) && conn.clock != nil && !hasClockQuorum(conn) &&
		c.clockSlot > int64(conn.status.Head.JustifiedPosition.GetSlot())+maxCertificateAgeSlots
}

// mayBeCutOff reports whether a usable node lacks certificates for another reason than a few empty slots.
// A stall of the whole network looks the same, so this only starts a search.
func (c *Core) mayBeCutOff(conn *connection) bool {
	if !c.isUsable(conn) {
		return false
	}
	head := &conn.status.Head
	// The first block after empty slots has an old certificate too, so it takes a second one.
	hasUncertifiedBlocks := slices.ContainsFunc(conn.reports, func(reported *report) bool {
		return head.JustifiedPosition.GetSlot()+maxCertificateAgeSlots < reported.header.Position.GetSlot() &&
			reported.header.Position.GetSlot() < head.Position.GetSlot()
	})
	return hasUncertifiedBlocks || c.clockSlot > int64(head.JustifiedPosition.GetSlot())+maxEmptySlots || c.isIsolated(conn)
}

func (c *Core) advanceFailover(l *failoverList) {
	if l.current != nil && c.hasReached(l.current.getLastActivityMs()+maxSilenceSlots*max(c.slotMs, minTimeoutMs)) {
		c.logger.Warn("SIGNER-NODES-1: closing a silent connection", "node", c.describeNode(l.current))
		c.closeConnection(l.current)
	}
	if l.candidate != nil {
		c.evaluateCandidate(l)
	}
	// isSearching also sets the timer, so it runs even while a candidate is being tried.
	isSearching := c.isSearching(l)
	if l.candidate == nil {
		if isSearching || c.mayBeCutOff(l.current) && c.hasReached(l.searchBudget.getNextTokenTimeMs()) {
			c.dialSearchCandidate(l)
		} else if l.current.entryIndex > 0 && c.hasReached(l.lastDialTimeMs+c.slotMs) {
			c.dialCandidate(l, l.current.entryIndex) // A probe of the earlier entries.
		}
	}
}

func (conn *connection) getLastActivityMs() int64 {
	if conn.status == nil {
		return conn.startTimeMs
	}
	return conn.statusTimeMs
}

// getResponseTimeoutMs returns how long a working node may take to answer. It follows the measured
// rounds, so that an overload, in which every node is late, causes no more handshakes.
func (c *Core) getResponseTimeoutMs() int64 {
	timeoutMs := c.slotMs
	if finalizeRoundMs, isMeasured := c.getFinalizeRoundMs(); isMeasured {
		timeoutMs = min(timeoutMs, responseRoundFactor*(c.getBlockRoundMs()+finalizeRoundMs))
	}
	return max(timeoutMs, minTimeoutMs)
}

// isSearching reports whether the list has no connection, one that has not been healthy for a slot, or
// one that has sent nothing for the response timeout since a new head or its slot's status was due.
func (c *Core) isSearching(l *failoverList) bool {
	if l.current == nil {
		return true
	}
	if c.getHealth(l.current) == healthy {
		l.isUnhealthy = false
		return c.hasReached(l.current.messageTimeMs + c.slotMs + c.getResponseTimeoutMs())
	}
	if !l.isUnhealthy {
		l.isUnhealthy, l.unhealthySinceMs = true, c.now.MonotonicMs
	}
	return c.hasReached(min(l.unhealthySinceMs+c.slotMs, max(l.unhealthySinceMs, l.current.messageTimeMs)+c.getResponseTimeoutMs()))
}

// evaluateCandidate promotes the candidate, closes it, or leaves it for a later event.
func (c *Core) evaluateCandidate(l *failoverList) {
	candidate := l.candidate
	if candidate.status != nil {
		l.timeoutCount = 0
	}
	if candidate.isEstablished && c.isCandidateBetter(l) {
		if c.isInProposal(l.current) || c.isReceivingTransfers(l.current) && !c.isSearching(l) {
			return
		}
		// A node refuses a credential only after its Hello, so a refused signer gets here with each dial.
		const message = "using node"
		if l.current != nil || c.admitWarning(warningKey{message, candidate.node}) {
			c.logger.Info(message, "node", c.describeNode(candidate))
		}
		if l.current != nil {
			c.closeConnection(l.current)
		}
		l.current, l.candidate, l.nextEntryIndex = candidate, nil, candidate.entryIndex+1
		return
	}
	if c.hasReached(c.getCandidateDeadlineMs(candidate)) && !c.isInProposal(candidate) && !c.isProbeKept(l) {
		if candidate.status == nil {
			l.timeoutCount++
		}
		c.closeConnection(candidate)
	}
}

// isProbeKept reports whether the candidate is an earlier entry that answers and delays no search.
// Its open connection shows its recovery at once, without a handshake in each slot.
func (c *Core) isProbeKept(l *failoverList) bool {
	probe := l.candidate
	if l.current == nil || !c.isUsable(l.current) || probe.entryIndex > l.current.entryIndex || probe.status == nil {
		return false
	}
	if c.isSearching(l) && c.hasReached(l.searchBudget.getNextTokenTimeMs()) {
		return false
	}
	return !c.hasReached(min(probe.startTimeMs+handshakeIntervalSlots*c.slotMs, probe.statusTimeMs+maxStatusAgeSlots*c.slotMs))
}

// getCandidateDeadlineMs gives a candidate the response timeout to connect, and then one slot to prove better.
// The measurements may be outdated, so each sweep without an answer doubles that timeout, up to a slot.
func (c *Core) getCandidateDeadlineMs(candidate *connection) int64 {
	if candidate.status == nil {
		sweepCount := min(candidate.list.timeoutCount/len(candidate.list.nodes), maxTimeoutDoublings)
		return candidate.startTimeMs + min(c.getResponseTimeoutMs()<<sweepCount, max(c.slotMs, minTimeoutMs))
	}
	return candidate.startTimeMs + c.slotMs
}

// isCutOffFrom reports whether other is not isolated, and has a much later certificate than conn, or at
// least its certificate if conn is isolated. A node without recent blocks dials every member
// (NET-PEERS-6), so its clock stake does not make up for a head that is both worse and older.
func (c *Core) isCutOffFrom(conn, other *connection) bool {
	if !c.mayBeCutOff(conn) || !c.isUsable(other) || c.isIsolated(other) {
		return false
	}
	head, otherHead := conn.status.Head, other.status.Head
	if otherHead.JustifiedPosition.GetSlot() > head.JustifiedPosition.GetSlot()+maxCertificateAgeSlots {
		return true
	}
	return c.isIsolated(conn) && otherHead.JustifiedPosition.GetSlot() >= head.JustifiedPosition.GetSlot() &&
		(!head.Outranks(otherHead) || otherHead.Position.GetSlot() >= head.Position.GetSlot())
}

func (c *Core) isCandidateBetter(l *failoverList) bool {
	if l.current == nil || c.isCutOffFrom(l.current, l.candidate) {
		return true
	}
	if c.isCutOffFrom(l.candidate, l.current) {
		return false
	}
	candidateHealth, currentHealth := c.getHealth(l.candidate), c.getHealth(l.current)
	if l.candidate.entryIndex < l.current.entryIndex {
		// Equal health suffices only with the agreed head: current lacks it for a moment in most slots.
		return candidateHealth > currentHealth || candidateHealth == currentHealth && candidateHealth > lacksAgreedHead
	}
	return candidateHealth > currentHealth && c.isSearching(l)
}

// isInProposal reports whether closing conn could lose the block that is being built or confirmed.
func (c *Core) isInProposal(conn *connection) bool {
	p := c.proposal
	if p == nil || conn == nil || !c.isUsable(conn) {
		return false
	}
	return slices.Contains(p.unanswered, conn) || p.block != nil && (slices.Contains(p.holders, conn) || slices.Contains(p.pendingConfirmers, conn))
}

// dialSearchCandidate tries any other entry, within the dial budget.
func (c *Core) dialSearchCandidate(l *failoverList) {
	if l.current != nil && len(l.nodes) == 1 {
		return
	}
	isOptional := l.current != nil && c.isUsable(l.current)
	if isOptional && !c.hasReached(l.searchBudget.getNextTokenTimeMs()) || !c.hasReached(l.dialBudget.getNextTokenTimeMs()) {
		return
	}
	l.dialBudget.takeToken(c.now.MonotonicMs)
	c.dialCandidate(l, len(l.nodes))
	if isOptional {
		l.candidate.handshakeBudget = &l.searchBudget
	}
}

// dialCandidate dials the next of the first entryCount entries, other than the current one. A
// long sweep is interrupted once a slot for entry 0, which is the preferred node.
func (c *Core) dialCandidate(l *failoverList, entryCount int) {
	isCurrent := func(entryIndex int) bool { return l.current != nil && l.current.entryIndex == entryIndex }
	entryIndex := 0
	if isCurrent(0) || l.lastEntryIndex == 0 || c.now.MonotonicMs < l.firstDialTimeMs+c.slotMs {
		entryIndex = l.advanceSweep(entryCount)
		if isCurrent(entryIndex) {
			entryIndex = l.advanceSweep(entryCount)
		}
	} else {
		l.nextEntryIndex = max(l.nextEntryIndex, 1)
	}
	l.lastEntryIndex, l.lastDialTimeMs = entryIndex, c.now.MonotonicMs
	if entryIndex == 0 {
		l.firstDialTimeMs = c.now.MonotonicMs
	}
	l.candidate = c.openConnection(l, entryIndex)
	c.setTimer(c.getCandidateDeadlineMs(l.candidate))
}

func (l *failoverList) advanceSweep(entryCount int) int {
	if l.nextEntryIndex >= entryCount {
		l.nextEntryIndex = 0
	}
	l.nextEntryIndex++
	return l.nextEntryIndex - 1
}
