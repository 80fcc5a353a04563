package syncer

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// catchUpTimeoutSlots is the wait of SYNC-RETURN-1 (c).
const catchUpTimeoutSlots = 4

// TargetKind is a kind of verified evidence that the chain has reached a position.
type TargetKind int

// The position of a proof is its source's, and that of a certificate its block's.
const (
	TargetEpochProof TargetKind = iota
	TargetBlockProof
	TargetCertificate
)

// Target is a point of the chain that a ready node must reach in time. Only a certificate has a BlockRoot.
type Target struct {
	Kind      TargetKind
	Position  types.Position
	BlockRoot types.Root
	deadline  time.Time
}

func (t *Target) isReached(head *types.BlockHeader, finalizedHorizon types.Position) bool {
	reached := [...]types.Position{TargetEpochProof: head.JustifiedPosition, TargetBlockProof: finalizedHorizon, TargetCertificate: head.Position}
	return !reached[t.Kind].IsBefore(t.Position)
}

// Monitor keeps the deadlines of SYNC-RETURN-1 (c). It reads no clock, is safe for concurrent use, and
// never waits for the chain or the store (SYNC-RETURN-2).
type Monitor struct {
	SlotDuration time.Duration

	mutex                            sync.Mutex
	targets                          []Target
	highestProof, highestCertificate types.Position
	// missingCertificate is the highest certificate until its block is in the tree, and then zero.
	missingCertificate Target
}

// AddTarget starts the deadline of a target that is higher than any before.
func (m *Monitor) AddTarget(target Target, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	highest := &m.highestProof
	if target.Kind == TargetCertificate {
		highest = &m.highestCertificate
	}
	if target.Position.IsAfter(*highest) {
		*highest, target.deadline = target.Position, now.Add(catchUpTimeoutSlots*m.SlotDuration)
		m.targets = append(m.targets, target)
		if target.Kind == TargetCertificate {
			m.missingCertificate = target
		}
	}
}

// DropImportedTargets ends the deadlines of the certificates whose blocks are in the tree.
func (m *Monitor) DropImportedTargets(isInTree func(types.Root) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.targets = slices.DeleteFunc(m.targets, func(target Target) bool { return target.Kind == TargetCertificate && isInTree(target.BlockRoot) })
	if isInTree(m.missingCertificate.BlockRoot) {
		m.missingCertificate = Target{}
	}
}

// GetMissingCertificatePosition returns the position of the highest verified certificate if its block is not in the tree, or 0.
func (m *Monitor) GetMissingCertificatePosition() types.Position {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.missingCertificate.Position
}

// ExpireTargets removes the targets that are due, and reports whether the chain has missed one. It also returns the
// next deadline, or the zero time. It must be called several times a slot in every state.
func (m *Monitor) ExpireTargets(head *types.BlockHeader, finalizedHorizon types.Position, now time.Time) (hasMissed bool, nextDeadline time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isDue := func(target Target) bool { return !now.Before(target.deadline) }
	hasMissed = slices.ContainsFunc(m.targets, func(target Target) bool { return isDue(target) && !target.isReached(head, finalizedHorizon) })
	m.targets = slices.DeleteFunc(m.targets, isDue)
	if len(m.targets) > 0 {
		nextDeadline = m.targets[0].deadline
	}
	return hasMissed, nextDeadline
}
