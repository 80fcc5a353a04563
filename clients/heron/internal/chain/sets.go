package chain

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/proof"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SetRegistry holds the handoffs, and with them the validator sets under which records verify.
type SetRegistry struct {
	*Reader
	mutex   sync.Mutex
	history *proof.SetHistory
}

func newSetRegistry(reader *Reader, states *StateCache) *SetRegistry {
	s := &SetRegistry{Reader: reader, history: proof.NewSetHistory(reader.Rules, reader.Store.GetNetwork().GenesisSet)}
	s.history.FindCommittee = states.FindCommittee
	s.extendSetHistory()
	return s
}

// extendSetHistory appends the stored handoffs that continue the history.
func (s *SetRegistry) extendSetHistory() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	history := s.history
	for handoff := s.Store.GetHandoff(history.GetHandoffCount()); handoff != nil; handoff = s.Store.GetHandoff(history.GetHandoffCount()) {
		history.AppendVerified(handoff)
	}
}

// GetHandoffCount returns the number of consecutive handoffs from set 0.
func (s *SetRegistry) GetHandoffCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history.GetHandoffCount()
}

// ListHandoffs returns consecutive handoffs from firstSetNumber, as many as fit a frame.
func (s *SetRegistry) ListHandoffs(firstSetNumber uint64) *types.Handoffs {
	handoffs, size := new(types.Handoffs), 8
	for handoff := s.Store.GetHandoff(firstSetNumber); handoff != nil; handoff = s.Store.GetHandoff(handoff.SetNumber + 1) {
		size += 4 + ssz.GetSize(handoff)
		if size > wire.ProofFrameLimit {
			break
		}
		handoffs.Records = append(handoffs.Records, *handoff)
	}
	return handoffs
}

// saveHandoff durably stores a verified record if it is a new handoff (PROOF-HANDOFF-2).
func (s *SetRegistry) saveHandoff(record *types.FinalizedRecord) {
	isNew := s.putHandoff(record)
	if isNew {
		s.Store.Sync()
	}
}

// VerifyRecord checks that record proves finality under a stored set (PROOF-1 to PROOF-8).
func (s *SetRegistry) VerifyRecord(record *types.FinalizedRecord) error {
	return s.StartExtension().VerifyRecord(record)
}

// putHandoff is saveHandoff without the fsync. It reports whether it wrote anything.
func (s *SetRegistry) putHandoff(record *types.FinalizedRecord) bool {
	if record.Delta.IsEmpty() || s.Store.GetHandoff(record.SetNumber) != nil {
		return false
	}
	complete := *record
	if source := s.Store.GetEntry(record.Proof.Data.Source.Root); source != nil {
		complete.SourceHeader = source.Header
	}
	if !proof.IsHandoff(&complete) {
		return false
	}
	s.Store.Write(func(batch *store.Batch) { batch.PutHandoff(&complete) })
	s.extendSetHistory()
	return true
}

// SetExtension is the stored handoffs and further verified ones. Retired sets can sign anything, so
// those are stored only after everything that came with them has passed.
type SetExtension struct {
	*proof.SetHistory
	registry *SetRegistry
	added    []types.FinalizedRecord
}

// StartExtension returns an extension that adds nothing yet.
func (s *SetRegistry) StartExtension() *SetExtension {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &SetExtension{SetHistory: s.history.Clone(), registry: s}
}

// AddHandoffs verifies handoffs that start at firstSetNumber <= GetHandoffCount().
func (e *SetExtension) AddHandoffs(firstSetNumber uint64, handoffs *types.Handoffs) error {
	if err := e.Extend(firstSetNumber, handoffs.Records); err != nil {
		return err
	}
	e.added = append(e.added, handoffs.Records...)
	return nil
}

// VerifyRecord checks record's proof, and that its set is not retired (PROOF-1 to PROOF-8).
func (e *SetExtension) VerifyRecord(record *types.FinalizedRecord) error {
	if err := e.SetHistory.VerifyRecord(record); err != nil {
		return err
	}
	finalized := e.registry.GetView().FinalizedState
	err := proof.NewKnownPoint(finalized).CheckNotRetired(&e.registry.Rules.Config, &record.Proof.Data, record.SetNumber)
	if err != nil || e.registry.GetHorizon(record).IsAtOrBefore(finalized.Core.Position) {
		return err
	}
	return e.checkLeadsTo(&finalized.Core.Sets, record.SetNumber)
}

// checkLeadsTo requires the handoffs up to set setNumber to pass through the finalized sets.
func (e *SetExtension) checkLeadsTo(known *types.Sets, setNumber uint64) error {
	if setNumber < known.SetNumber || !slices.Equal(e.GetActiveSet(known.SetNumber), known.Active) ||
		setNumber > known.SetNumber && len(known.Pending) > 0 && !slices.Equal(e.GetActiveSet(known.SetNumber+1), known.Pending) {
		return rule.NewError("PROOF-8", rule.CodeRetiredSet, "the handoffs do not lead to the finalized sets with set_number=%d", known.SetNumber)
	}
	return nil
}

// Commit stores the added handoffs if they lead to the finalized state's set (PROOF-HANDOFF-2).
func (e *SetExtension) Commit() error {
	if len(e.added) == 0 {
		return nil
	}
	if err := e.checkLeadsTo(&e.registry.GetView().FinalizedState.Core.Sets, e.GetHandoffCount()); err != nil {
		return err
	}
	for i := range e.added {
		e.registry.saveHandoff(&e.added[i])
	}
	return nil
}
