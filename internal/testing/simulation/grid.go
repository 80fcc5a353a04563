package simulation

import (
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// The frame kinds of spec/grid.md.
const (
	kindLinkState = 17 + iota
	kindVote
	kindSum
	kindCertificate
	kindCertificateRequest
	kindSumRequest
	kindAttendance

	kindPushedBlock, kindPing, kindPingAnswer = 26, 27, 28
	kindUnverifiedSum, kindSumRefusal         = 29, 30
)

const linkBanSlots = 256

// gridLink is one node's end of a link of the grid.
type gridLink struct {
	*link
	remote *nodeProcess
}

// gridPeer is what a process has for one other node.
type gridPeer struct {
	link          *gridLink // nil without one
	bannedUntilMs int64
	hasForged     bool
}

// dialLinks runs when a node becomes ready.
func (n *nodeProcess) dialLinks() {
	for _, other := range n.world.nodes {
		if other != n.owner {
			n.scheduleAction(n.world.drawDelayMs(), func() { openGridLink(n, other.current) })
		}
	}
}

// closeLinks runs when a node stops being ready.
func (n *nodeProcess) closeLinks() {
	for _, peer := range n.grid {
		if peer.link != nil {
			peer.link.closeLink()
		}
	}
}

func openGridLink(first, second *nodeProcess) {
	if first == nil || second == nil {
		return
	}
	first.closeStaleLink(second)
	second.closeStaleLink(first)
	if !first.mayLink(second) || !second.mayLink(first) {
		return
	}
	first.world.writeTrace("%s links to %s", first.name, second.name)
	l := first.world.openLink([2]*process{first.process, second.process},
		[2]func(){func() { first.endLink(second.index) }, func() { second.endLink(first.index) }})
	first.grid[second.index].link, second.grid[first.index].link = &gridLink{l, second}, &gridLink{l, first}
	first.callAdapter(func() { first.adapter.HandleLinkOpened(second.index) })
	second.callAdapter(func() { second.adapter.HandleLinkOpened(first.index) })
}

// closeStaleLink closes a half-open link with an earlier process of the other node.
func (n *nodeProcess) closeStaleLink(other *nodeProcess) {
	existing := n.grid[other.index].link
	if existing != nil && existing.remote != other && n.side == other.side {
		existing.closeLink()
	}
}

func (n *nodeProcess) mayLink(other *nodeProcess) bool {
	peer := n.grid[other.index]
	return !n.isPaused && n.side == other.side && n.view.State == Ready && peer.link == nil && n.world.nowMs >= peer.bannedUntilMs
}

func (n *nodeProcess) endLink(peer int) {
	n.world.writeTrace("%s loses its link to node%d", n.name, peer)
	n.grid[peer].link = nil
	n.callAdapter(func() { n.adapter.HandleLinkClosed(peer) })
}

func (n *nodeProcess) banLink(peer int, cause error) {
	banned := &n.grid[peer]
	if !banned.hasForged {
		n.world.reportViolation("GRID-BAN-1", "%s banned its link to node%d, whose frames were intact: %v", n.name, peer, cause)
	}
	banned.bannedUntilMs = n.world.nowMs + linkBanSlots*slotMs
	if banned.link != nil {
		banned.link.closeLink()
	}
}

func (n *nodeProcess) sendLinkFrame(peer int, frame Frame) {
	w, l := n.world, n.grid[peer].link
	n.checkLinkFrame(frame)
	if l == nil || w.violation != nil {
		return
	}
	if frame.Kind == kindPushedBlock {
		w.cutPush(n.owner, frame.Payload)
	}
	isForeign := w.peers[peer].Member != w.peers[n.index].Member
	// A stream loses no single frame, so loss breaks the link with all its later frames.
	if w.drawPercent(w.network.lossPercent / 3) {
		l.isBroken = true
	}
	if isForeign && (n.owner.losesForeignFrames || n.owner.sendsOnlyCertificates && frame.Kind != kindCertificate) {
		return
	}
	if isForeign && n.owner.forgesSums && (isSum(frame) || frame.Kind == kindCertificate) {
		frame = forgeFrame(frame)
		// An invalid unverified sum justifies no ban (SEGMENT-SUM-2).
		if frame.Kind != kindUnverifiedSum {
			l.remote.grid[n.index].hasForged = true
		}
	}
	l.sendOrdered(l.remote.process, func() {
		w.writeTrace("%s receives link frame kind=%d from %s", l.remote.name, frame.Kind, n.name)
		l.remote.callAdapter(func() { l.remote.adapter.HandleLinkFrame(n.index, frame) })
	})
}

// forgeFrame doubles the signatures of a valid sum or certificate, so that they are in the subgroup but do not verify.
func forgeFrame(frame Frame) Frame {
	doubleSignatures := func(votes *types.PointCertificate) {
		for _, point := range []*bls.Point{&votes.Commit.Signature, &votes.Plain.Signature} {
			signature := requireValue(point.Compress())
			*point = requireValue(requireValue(bls.AggregateSignatures([]bls.Signature{signature, signature})).Decompress())
		}
	}
	if isSum(frame) {
		sum := mustDecode[types.MemberSum](frame.Payload)
		doubleSignatures(&sum.Votes)
		return Frame{frame.Kind, ssz.MarshalUnchecked(sum)}
	}
	certificate := mustDecode[types.PointCertificate](frame.Payload)
	doubleSignatures(certificate)
	return Frame{kindCertificate, ssz.MarshalUnchecked(certificate)}
}

// requireValue panics on an error, which Run reports as a violation.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func mustDecode[T any](data []byte) *T {
	value := new(T)
	return requireValue(value, ssz.Unmarshal(data, value))
}

func isSum(frame Frame) bool { return frame.Kind == kindSum || frame.Kind == kindUnverifiedSum }
