package node

// The slots without a certificate from which SERVE-11 applies, and between its warnings.
const (
	clockLeadStallSlots           = 8
	clockLeadWarningIntervalSlots = 8
)

// isClockAhead reports whether the node must neither build nor offer a block (SERVE-11).
func (n *Node) isClockAhead() bool {
	snapshot, nowMs := n.snapshot.Load(), n.GetTimeMs()
	if int64(snapshot.GetHead().Header.JustifiedSlot) >= n.Network.GetSlotAt(nowMs)-clockLeadStallSlots {
		return false
	}
	survey := n.SurveyPeers(snapshot, nowMs)
	return 5*survey.LaggingStake >= 2*survey.TotalStake
}

// updateClockLead logs the warning of SERVE-11, and offers the head once its condition has ended.
func (s *signerService) updateClockLead(clockSlot int64) {
	n := s.node
	isAhead := n.isClockAhead()
	isDue := s.clockWarning.updateCondition(isAhead, clockSlot, clockLeadWarningIntervalSlots)
	if isDue {
		n.Logger.Warn("the node's clock is ahead of its peers, so it builds and offers no block: correct the system clock (SERVE-11)")
	}
	if s.hasWithheldOffer && !isAhead && n.Ledger.isReady() {
		s.hasWithheldOffer = false
		s.offerHead(s.listSessions()...)
	}
}
