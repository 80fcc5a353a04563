package simulation

import (
	"cmp"
	"slices"
)

const (
	minDelayMs     = 5
	healthyDelayMs = 200
)

// network has the open connections and the current conditions.
type network struct {
	links []*link
	// extraDelayMs raises the upper bound of each message's delay.
	extraDelayMs int64
	// lossPercent applies to gossip, requests, responses and transfer batches, and a third of it to link frames.
	lossPercent     int
	connectionCount int
	// hasForwardedTransfers is true once any node has sent a transfer batch.
	hasForwardedTransfers bool
}

// link is a connection between two processes.
type link struct {
	ends [2]*process
	// handleClose notifies each end.
	handleClose [2]func()
	// lastArrivalMs keeps the ordered messages to each end in order.
	lastArrivalMs [2]int64
	// A broken link delivers nothing, and its ends do not know that until it is closed.
	isBroken, isClosed bool
}

func (w *world) openLink(ends [2]*process, handleClose [2]func()) *link {
	l := &link{ends: ends, handleClose: handleClose}
	w.network.links = append(w.network.links, l)
	return l
}

func (w *world) drawDelayMs() int64 {
	return w.drawMs(minDelayMs, cmp.Or(w.profile.maxDelayMs, healthyDelayMs)+w.network.extraDelayMs)
}

func (l *link) isPartitioned() bool { return l.ends[0].side != l.ends[1].side }

// sendOrdered delivers in order, as one stream does. A partition breaks the link instead of leaving a gap.
func (l *link) sendOrdered(recipient *process, deliver func()) {
	w, end := recipient.world, slices.Index(l.ends[:], recipient)
	l.lastArrivalMs[end] = max(l.lastArrivalMs[end], w.nowMs+w.drawDelayMs())
	l.transmitMessage(recipient, l.lastArrivalMs[end]-w.nowMs, deliver)
}

// sendUnordered may lose or reorder the message.
func (l *link) sendUnordered(recipient *process, deliver func()) {
	if w := recipient.world; !w.drawPercent(w.network.lossPercent) {
		l.transmitMessage(recipient, w.drawDelayMs(), deliver)
	}
}

// transmitMessage still delivers what was in flight when the link broke, but nothing after it is closed.
func (l *link) transmitMessage(recipient *process, delayMs int64, deliver func()) {
	l.isBroken = l.isBroken || l.isPartitioned()
	if l.isBroken {
		return
	}
	recipient.scheduleAction(delayMs, func() {
		if !l.isClosed {
			deliver()
		}
	})
}

func (l *link) closeLink() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	for end, p := range l.ends {
		p.scheduleAction(0, l.handleClose[end])
	}
}

// maintainLinks lets broken links time out, and connects every pair of nodes that can be connected.
func (w *world) maintainLinks() {
	for _, l := range w.network.links {
		isRefused := !l.isPartitioned() && !l.ends[0].isCrashed && !l.ends[1].isCrashed
		if l.isBroken && (isRefused || w.drawPercent(15)) {
			l.closeLink()
		}
	}
	w.network.links = slices.DeleteFunc(w.network.links, func(l *link) bool { return l.isClosed })
	for index, first := range w.nodes {
		for _, second := range w.nodes[:index] {
			w.scheduleAction(w.drawMs(1, slotMs/4), func() { connectNodes(first.current, second.current) })
			w.scheduleAction(w.drawMs(1, slotMs/4), func() { openGridLink(first.current, second.current) })
		}
	}
}
