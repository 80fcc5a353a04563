package chain

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// AddRecord verifies a peer's record and passes it to FC-FINAL-2. The code future_slot is no fault of the peer (FC-FINAL-5).
func (c *Chain) AddRecord(record *types.FinalizedRecord) error {
	if err := c.Sets.VerifyRecord(record); err != nil {
		return err
	}
	if err := c.CheckRecordSlot(record); err != nil {
		return err
	}
	c.reportProof(&record.Proof.Data)
	c.Failures.testForDivergence(&record.Proof.Data)
	c.observeProof(record)
	c.addProof(record)
	return nil
}

// AddCertificate takes a verified quorum of block votes or of finalize votes. It never waits for a
// transition, but for the fsync of a new finalized block.
func (c *Chain) AddCertificate(certificate *types.Certificate, committee *state.Committee) {
	if !certificate.Data.IsFinalize() {
		c.Certificates.addCertificate(certificate, committee)
	}
	// The proof comes first, since it may remove the block of a higher certificate (FC-CERT-2).
	if record := c.observeCertificate(certificate, committee); record != nil {
		c.addProof(record)
	}
	if c.canBecomeHighest(c.GetView(), &certificate.Data) {
		c.lockAndChange(func() { c.tree.raiseHighestCertificate(certificate) })
	}
}

// observeCertificate tests a verified certificate for divergence, and returns its finality proof, if any.
func (c *Chain) observeCertificate(certificate *types.Certificate, committee *state.Committee) *types.FinalizedRecord {
	c.ReportCertificate(certificate, committee)
	c.Failures.testForDivergence(&certificate.Data)
	if !committee.IsProof(&certificate.Commit) {
		return nil
	}
	record := &types.FinalizedRecord{
		Proof:     types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit},
		SetNumber: committee.Sets.SetNumber, Delta: committee.GetDelta(),
	}
	c.observeProof(record)
	return record
}

// ReportCertificate calls the hooks for a verified certificate. It takes none of the chain's locks (SYNC-RETURN-2).
func (c *Chain) ReportCertificate(certificate *types.Certificate, committee *state.Committee) {
	if !certificate.Data.IsFinalize() && c.Hooks.OnCertificate != nil {
		c.Hooks.OnCertificate(&certificate.Data)
	}
	if committee.IsProof(&certificate.Commit) {
		c.reportProof(&certificate.Data)
	}
}

func (c *Chain) reportProof(data *types.VoteData) {
	if c.Hooks.OnProof != nil {
		c.Hooks.OnProof(data)
	}
}

func (c *Chain) observeProof(record *types.FinalizedRecord) {
	// Retired sets can sign anything, so an older handoff is stored only by SetExtension.Commit (PROOF-HANDOFF-2).
	if finalized := c.GetView().Record; finalized == nil || record.SetNumber >= finalized.SetNumber {
		c.Sets.saveHandoff(record)
	}
}

func (c *Chain) addProof(record *types.FinalizedRecord) {
	if c.GetHorizon(record).IsAfter(c.GetView().Horizon) {
		c.lockAndChange(func() { c.tree.handleProof(record) })
	}
}

// handleProof adopts a verified record, or keeps the highest one that has to wait for its block (FC-FINAL-2).
func (t *tree) handleProof(record *types.FinalizedRecord) {
	isResolved := t.resolveProof(record)
	if !isResolved && (t.waiting == nil || t.GetHorizon(record).IsAfter(t.GetHorizon(t.waiting))) {
		t.waiting = record
	}
}

// adoptWaitingProofs tries anchorRecord again at the end, since adopting waiting can make it obsolete.
func (t *tree) adoptWaitingProofs() {
	for _, field := range []**types.FinalizedRecord{&t.anchorRecord, &t.waiting, &t.anchorRecord} {
		if *field != nil && t.resolveProof(*field) {
			*field = nil
		}
	}
	t.next.Waiting = t.waiting
	if t.anchorRecord != nil && (t.waiting == nil || t.GetHorizon(t.anchorRecord).IsAtOrAfter(t.GetHorizon(t.waiting))) {
		t.next.Waiting = t.anchorRecord
	}
}

// resolveProof adopts a proof if it can. It returns false if the proof has to wait.
func (t *tree) resolveProof(record *types.FinalizedRecord) bool {
	if t.GetHorizon(record).IsAtOrBefore(t.next.Horizon) {
		return true
	}
	source := t.findInTree(&t.next, record.Proof.Data.Source.Root)
	if source == nil {
		return false
	}
	sourceState, err := t.states.loadState(source)
	if err == nil && !t.Store.IsCanonical(source.Root, source.Header.Position) {
		err = t.moveCanonical(source, nil)
	}
	if err != nil {
		t.discardUnreadable(err)
		return false
	}
	adopted := *record
	adopted.SourceHeader = source.Header
	t.sets.putHandoff(&adopted)
	next := &t.next
	next.Finalized, next.FinalizedState, next.Horizon, next.Record = source, sourceState, t.GetHorizon(record), &adopted
	next.Checkpoint = t.FindCheckpoint(next, t.GetFinalizedEpoch(next))
	t.Store.Write(func(batch *store.Batch) {
		batch.PutRecord(&adopted, next.Horizon)
		t.putFinality(batch)
	})
	t.noteStoredRecord(&adopted)
	t.pruneConflictingBranches()
	t.states.releaseBefore(source.Header.Position)
	return true
}

func (t *tree) putFinality(batch *store.Batch) {
	batch.PutFinality(&store.Finality{Root: t.next.Finalized.Root, Horizon: t.next.Horizon, EarliestRoot: t.next.Earliest.Root})
}

// loadFinality fills t.next from the store, except for the head's state.
func (t *tree) loadFinality() (err error) {
	finality, next := t.Store.GetFinality(), &t.next
	next.Finalized, next.Earliest, next.Horizon = t.Store.GetEntry(finality.Root), t.Store.GetEntry(finality.EarliestRoot), finality.Horizon
	if next.Finalized == nil || next.Earliest == nil {
		return t.describeDamage(fmt.Errorf("finalized block %s is missing", finality.Root))
	}
	next.Record = t.Store.GetRecord(next.Finalized.Header.Position, next.Horizon)
	next.Checkpoint = t.FindCheckpoint(next, t.GetFinalizedEpoch(next))
	next.Head = t.Store.FindLastCanonical()
	next.IsPinPending = t.Pin != nil && (t.Store.GetPin() == nil || *t.Store.GetPin() != *t.Pin)
	if record := t.Store.GetAnchorRecord(); record != nil && t.GetHorizon(record).IsAfter(next.Horizon) {
		t.anchorRecord = record
	}
	if certificate := t.Store.GetHighestCertificate(); certificate != nil {
		next.Highest = &HighestCertificate{Certificate: certificate, DueSlot: certificate.Data.Position.GetSlot()}
	}
	next.FinalizedState, err = t.states.loadState(next.Finalized)
	if err != nil {
		return t.describeDamage(err)
	}
	return nil
}

// CheckRecordSlot ignores a record from the future (FC-FINAL-5).
func (r *Reader) CheckRecordSlot(record *types.FinalizedRecord) error {
	if slot := record.Proof.Data.Source.Position.GetSlot(); r.Rules.Config.IsFuture(slot, r.Clock.NowMs()) {
		return rule.NewError("FC-FINAL-5", rule.CodeFutureSlot, "source.slot=%d, expected at most clock_slot=%d", slot, r.GetClockSlot())
	}
	return nil
}
