package simulation

import (
	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxBareStatusCount statuses may lack the unincluded certificate, so that a node need not send both in one call.
const maxBareStatusCount = 2

// checkCertified checks a report on which a signer may lock, and records that the disk must keep it.
func (n *nodeProcess) checkCertified(report *direct.Certified) {
	h, image := &n.world.history, &n.owner.image
	n.checkService("reported a certificate")
	certified := h.blocks[report.BlockRoot]
	if certified == nil || certified.header.Position != report.Position || !certified.hasFinalizeRound() ||
		!h.voters[certified.GetVoteData()].AreQuorum(certified.State.Core.Sets) {
		n.world.reportViolation("SERVE-9", "%s reported block %s as certified in slot=%d, expected a block of version 2 or later with the votes of a quorum",
			n.name, h.describeBlock(report.BlockRoot), report.Position.GetSlot())
		return
	}
	n.hasReportedCertified = true
	if image.certified == nil || report.Position.IsAfter(image.certified.header.Position) {
		image.certified = certified
	}
}

// mustKeep reports whether b, which may be nil, can be in the node's tree.
func (n *nodeProcess) mustKeep(b *block) bool {
	return b != nil && b.descendsFrom(n.owner.image.finalized) && !n.world.chain.Config.IsFutureSlot(b.header.Position.GetSlot(), n.getUnixMs())
}

// checkRecoveredCertificate checks that a restarted node tells each signer, before its first ready
// status, of a certificate at least as high as the one that it reported before the crash.
func (l *signerLink) checkRecoveredCertificate(message direct.Message) {
	n := l.node
	switch message := message.(type) {
	case *direct.Certified:
		l.certifiedPosition = types.MaxPosition(l.certifiedPosition, message.Position)
	case *direct.NodeStatus:
		if message.State == direct.StateReady && n.mustKeep(n.certifiedAtStart) && l.certifiedPosition.IsBefore(n.certifiedAtStart.header.Position) {
			n.world.reportViolation("NODE-STORE-2", "%s told %s that it is ready after Certified for slot=%d, expected at least %s, "+
				"which it reported before its crash (SERVE-9)",
				n.name, l.signer.name, l.certifiedPosition.GetSlot(), n.world.history.describeBlock(n.certifiedAtStart.root))
		}
	}
}

// checkUnincludedCertificate runs for each status that the node sends on s.
func (n *nodeProcess) checkUnincludedCertificate(s *session, status *types.Status) {
	certified := n.owner.image.certified
	if !n.hasReportedCertified || !n.mustKeep(certified) ||
		!certified.header.Position.IsAfter(types.MaxPosition(status.Head.JustifiedPosition, n.getHead().JustifiedPosition)) ||
		int64(certified.header.Position.GetSlot()) > n.getClockSlot()-2 {
		s.bareStatusCount = 0
		return
	}
	s.bareStatusCount++
	if s.bareStatusCount > maxBareStatusCount {
		n.world.reportViolation("NET-STATUS-3", "%s sent %d statuses without its unincluded certificate for %s",
			n.name, s.bareStatusCount, n.world.history.describeBlock(certified.root))
	}
}
