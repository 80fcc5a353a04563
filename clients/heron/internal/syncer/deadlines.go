package syncer

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	proofTimeoutSlots = 4
	// maxProofDeadlines exceeds the proofs of proofTimeoutSlots slots, except during a catch-up.
	maxProofDeadlines = 256
)

type proofDeadline struct {
	data     types.VoteData
	deadline time.Duration
	// isImported is set once the block of data is known to have entered the tree.
	isImported bool
}

// deadlineList holds the verified proofs, or certificates, with which the node has yet to catch up.
type deadlineList struct {
	// highest is the latest one that was added, and highestPosition what it was compared by.
	highest         proofDeadline
	highestPosition types.Position
	deadlines       []proofDeadline
}

func (l *deadlineList) addDeadline(position types.Position, added proofDeadline) {
	if position.IsAfter(l.highestPosition) {
		l.highestPosition, l.highest = position, added
		l.deadlines = append(l.deadlines[:min(len(l.deadlines), maxProofDeadlines-1)], added)
	}
}

func (l *deadlineList) markImported(root types.Root) {
	l.highest.isImported = l.highest.isImported || l.highest.data.BlockRoot == root
	for index := range l.deadlines {
		listed := &l.deadlines[index]
		listed.isImported = listed.isImported || listed.data.BlockRoot == root
	}
}

// getMissingPosition returns the highest position, or zero if its block was imported.
func (l *deadlineList) getMissingPosition() types.Position {
	if l.highest.isImported {
		return types.Position{}
	}
	return l.highestPosition
}

// takeExpired removes the deadlines up to now, and reports whether isReached is false for one.
func (l *deadlineList) takeExpired(now time.Duration, isReached func(*proofDeadline) bool) (isMissed bool) {
	for len(l.deadlines) > 0 && now >= l.deadlines[0].deadline {
		isMissed = isMissed || !isReached(&l.deadlines[0])
		l.deadlines = l.deadlines[1:]
	}
	return isMissed
}

// conditionTimer measures how long a condition has held at every update.
type conditionTimer struct {
	isRunning bool
	startedAt time.Duration
}

func (t *conditionTimer) recordCondition(isTrue bool, now time.Duration) {
	if !t.isRunning {
		t.startedAt = now
	}
	t.isRunning = isTrue
}

// getDuration returns 0 if the condition was false at the latest update.
func (t *conditionTimer) getDuration(now time.Duration) time.Duration {
	if !t.isRunning {
		return 0
	}
	return now - t.startedAt
}

// fetchingTimer gives View.FetchingMs in one period of syncing.
type fetchingTimer struct {
	conditionTimer
	justified types.Position
}

// updateDuration stops the timer if justified has risen, and returns its duration.
func (t *fetchingTimer) updateDuration(justified types.Position, now time.Duration) time.Duration {
	if justified.IsAfter(t.justified) {
		*t = fetchingTimer{justified: justified}
	}
	return t.getDuration(now)
}

// RecordProof implements chain.Hooks.OnProof.
func (m *Monitor) RecordProof(data *types.VoteData) {
	m.addDeadline(&m.proofs, data.Source.Position, data)
}

// RecordVerifiedCertificate implements chain.Hooks.OnCertificate. It notes the deadline before it reads the store.
func (m *Monitor) RecordVerifiedCertificate(data *types.VoteData) {
	m.addDeadline(&m.certificates, data.Position, data)
	if view := m.Chain.GetView(); data.BlockRoot == view.Head.Root || m.Chain.FindInTree(data.BlockRoot) != nil {
		m.RecordImport(data.BlockRoot)
	}
}

// RecordImport follows each block that enters the tree.
func (m *Monitor) RecordImport(root types.Root) {
	m.lockForChange()
	defer m.mutex.Unlock()
	m.certificates.markImported(root)
}

func (m *Monitor) addDeadline(list *deadlineList, position types.Position, data *types.VoteData) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	list.addDeadline(position, proofDeadline{data: *data, deadline: m.getNow() + m.config.Slots(proofTimeoutSlots)})
}

// takeMissedDeadline returns the interruption of SYNC-RETURN-1 (c), or "".
func (m *Monitor) takeMissedDeadline() (interruption string) {
	now, view := m.getNow(), m.Chain.GetView()
	isProofMissed := m.proofs.takeExpired(now, func(proof *proofDeadline) bool {
		if proof.data.IsFinalize() {
			return view.Horizon.IsAtOrAfter(proof.data.Source.Position)
		}
		return view.Head.Header.JustifiedPosition.IsAtOrAfter(proof.data.Source.Position)
	})
	isCertificateMissed := m.certificates.takeExpired(now, func(certificate *proofDeadline) bool {
		return certificate.isImported || view.Head.Header.Position.IsAtOrAfter(certificate.data.Position)
	})
	switch {
	case isProofMissed:
		return "the head is behind a finality proof"
	case isCertificateMissed:
		return "the head is behind a certificate"
	}
	return ""
}
