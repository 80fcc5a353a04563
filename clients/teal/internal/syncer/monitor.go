package syncer

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// The waits of SYNC-RETURN-1 (c) and (d).
const (
	catchUpTimeoutSlots = 4
	aheadTimeoutSlots   = 2
)

// TargetKind is a kind of verified evidence that the chain has reached a slot.
type TargetKind int

// The slot of a proof is its source's, and that of a certificate its block's.
const (
	TargetEpochProof TargetKind = iota
	TargetBlockProof
	TargetCertificate
)

// Target is a point of the chain that a ready node must reach in time. Only a certificate has a BlockRoot.
type Target struct {
	Kind      TargetKind
	Slot      uint64
	BlockRoot types.Root
	deadline  time.Time
}

func (t *Target) isReached(observation *Observation) bool {
	reachedSlots := [...]uint64{TargetEpochProof: observation.Head.JustifiedSlot, TargetBlockProof: observation.FinalizedHorizon, TargetCertificate: observation.Head.Slot}
	return reachedSlots[t.Kind] >= t.Slot
}

// Monitor decides SYNC-RETURN-1 (b) to (d) by the monotonic clock. It is safe for concurrent use, and
// never waits for the chain or the store (SYNC-RETURN-2).
type Monitor struct {
	SlotDuration time.Duration

	mutex                      sync.Mutex
	targets                    []Target
	proofSlot, certificateSlot uint64 // The highest so far.
	// missingCertificate is the highest certificate until its block is in the tree, and then zero.
	missingCertificate Target
	// aheadSince is zero unless more than a third of the stake was ahead at the last observation.
	aheadSince time.Time
}

// AddTarget starts the deadline of a target that is higher than any before.
func (m *Monitor) AddTarget(target Target) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	highestSlot := &m.proofSlot
	if target.Kind == TargetCertificate {
		highestSlot = &m.certificateSlot
	}
	if target.Slot > *highestSlot {
		*highestSlot, target.deadline = target.Slot, time.Now().Add(catchUpTimeoutSlots*m.SlotDuration)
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

// GetMissingCertificateSlot returns the slot of the highest verified certificate if its block is not in the tree, or 0.
func (m *Monitor) GetMissingCertificateSlot() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.missingCertificate.Slot
}

// FindReturnCause returns why a ready node must return to syncing, or "". It reports a missed deadline once.
// It must be called several times a slot in every state.
func (m *Monitor) FindReturnCause(observation Observation) (cause string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	isDue := func(target Target) bool { return !now.Before(target.deadline) }
	hasMissedTarget := slices.ContainsFunc(m.targets, func(target Target) bool { return isDue(target) && !target.isReached(&observation) })
	m.targets = slices.DeleteFunc(m.targets, isDue)
	if !observation.IsThirdAhead {
		m.aheadSince = time.Time{}
	} else if m.aheadSince.IsZero() {
		m.aheadSince = now
	}
	switch {
	case observation.IsIsolated:
		return "no peer is current, or in a stall no member with stake"
	case hasMissedTarget:
		return "the head is behind a finality proof or a certificate"
	case observation.IsThirdAhead && now.Sub(m.aheadSince) >= aheadTimeoutSlots*m.SlotDuration:
		return "members with more than a third of the stake are ahead"
	}
	return ""
}
