package syncer

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxAheadSlots is the wait of SYNC-RETURN-1 (d).
	maxAheadSlots = 2
	// StallSlots is the age of the head's justified_slot above which a node sees a stall (NET-PEERS-4).
	StallSlots = 4
)

type proofDeadline struct {
	data     types.VoteData
	deadline time.Duration
}

// deadlineList holds the verified proofs, or certificates, with which the node has yet to catch up.
type deadlineList struct {
	highestSlot uint64
	highestRoot types.Root
	deadlines   []proofDeadline
}

func (l *deadlineList) addDeadline(slot uint64, added proofDeadline) {
	if slot > l.highestSlot {
		l.highestSlot, l.highestRoot = slot, added.data.BlockRoot
		l.deadlines = append(l.deadlines[:min(len(l.deadlines), maxProofDeadlines-1)], added)
	}
}

// takeExpired removes the deadlines up to now, and reports whether isReached is false for one.
func (l *deadlineList) takeExpired(now time.Duration, isReached func(*types.VoteData) bool) (isMissed bool) {
	for len(l.deadlines) > 0 && now >= l.deadlines[0].deadline {
		isMissed = isMissed || !isReached(&l.deadlines[0].data)
		l.deadlines = l.deadlines[1:]
	}
	return isMissed
}

// conditionTimer measures how long a condition has held at every update.
type conditionTimer struct {
	isRunning bool
	startedAt time.Duration
}

// updateCondition reports whether the condition has held for minDuration.
func (t *conditionTimer) updateCondition(isTrue bool, now, minDuration time.Duration) bool {
	if !t.isRunning {
		t.startedAt = now
	}
	t.isRunning = isTrue
	return isTrue && now-t.startedAt >= minDuration
}

// RecordProof implements chain.Hooks.OnProof.
func (m *Machine) RecordProof(data *types.VoteData) { m.addDeadline(&m.proofs, data.Source.Slot, data) }

// RecordVerifiedCertificate implements chain.Hooks.OnCertificate.
func (m *Machine) RecordVerifiedCertificate(data *types.VoteData) {
	m.addDeadline(&m.certificates, data.Slot, data)
}

func (m *Machine) addDeadline(list *deadlineList, slot uint64, data *types.VoteData) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	list.addDeadline(slot, proofDeadline{*data, m.getNow() + m.config.Slots(proofTimeoutSlots)})
}

// expireReadiness implements cases (b) to (d) of SYNC-RETURN-1.
func (m *Machine) expireReadiness() {
	now, view := m.getNow(), m.Chain.GetView()
	isProofMissed := m.proofs.takeExpired(now, func(data *types.VoteData) bool {
		if data.IsFinalize() {
			return view.Horizon >= data.Source.Slot
		}
		return view.Head.Header.JustifiedSlot >= data.Source.Slot
	})
	isCertificateMissed := m.certificates.takeExpired(now, func(data *types.VoteData) bool { return m.hasReachedBlock(data.Slot, data.BlockRoot) })
	isBehind := m.behindThird.updateCondition(m.state == Ready && m.isThirdAhead(), now, m.config.Slots(maxAheadSlots))
	switch {
	case m.state != Ready:
	case isProofMissed:
		m.setState(Syncing, "SYNC-RETURN-1: the head is behind a finality proof")
	case isCertificateMissed:
		m.setState(Syncing, "SYNC-RETURN-1: the head is behind a certificate")
	case isBehind:
		m.setState(Syncing, "SYNC-RETURN-1: members with more than a third of the stake are ahead")
	case m.isIsolated():
		m.setState(Syncing, "SYNC-RETURN-1: no peer, or none with stake, has a current status")
	}
}

func (m *Machine) hasReachedBlock(slot uint64, root types.Root) bool {
	return m.Chain.GetView().Head.Header.Slot >= slot || m.Chain.FindInTree(root) != nil
}

// isBehindRecentCertificate reports whether a quorum has lately certified a block that the node has not reached (SYNC-ROUND-2).
func (m *Machine) isBehindRecentCertificate(clockSlot int64) bool {
	const maxAgeSlots = 32
	slot := m.certificates.highestSlot
	return !types.IsOlder(slot, clockSlot, maxAgeSlots) && !m.hasReachedBlock(slot, m.certificates.highestRoot)
}

func (m *Machine) isThirdAhead() bool {
	committee := m.Chain.GetView().HeadState.Committee
	return m.holdsWithoutAnyClient(func(isCounted peerFilter) bool {
		ahead := m.findMembers(func(peer *peerState) bool { return isCounted(peer) && m.isAhead(peer) })
		return IsAboveOneThird(ahead.sumStakes(committee), committee.GetTotalStake())
	})
}

// isIsolated implements SYNC-RETURN-1 (b).
func (m *Machine) isIsolated() bool {
	nowMs, view := m.Chain.Clock.NowMs(), m.Chain.GetView()
	committee := view.HeadState.Committee
	// The head's justified_slot is at most its slot, so such an old head implies a stall.
	needsStake := types.IsOlder(view.Head.Header.Slot, m.config.SlotAt(nowMs), StallSlots) && committee.GetMemberStake(m.Member) == 0
	for _, peer := range m.peers {
		if m.isCurrent(peer, nowMs) && (!needsStake || committee.GetMemberStake(peer.Member) > 0) {
			return false
		}
	}
	return m.ArePeersConfigured()
}
