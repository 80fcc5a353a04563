package chain

import (
	"fmt"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/proof"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// proofTracker holds the set history and the proofs whose source is not in the tree. A record
// that was made from a certificate has no source header until it is adopted.
type proofTracker struct {
	mutex   sync.Mutex
	history *proof.SetHistory
	// waiting and jumpRecord change only under Chain.writer as well.
	waiting    *types.FinalizedRecord
	jumpRecord *types.FinalizedRecord
}

func (c *Chain) initializeProofs() {
	c.proofs.history = proof.NewSetHistory(c.Rules, c.Store.GetNetwork().GenesisSet)
	c.proofs.history.FindCommittee = c.FindCommittee
	c.extendSetHistory()
}

// extendSetHistory appends the stored handoffs that continue the history.
func (c *Chain) extendSetHistory() {
	c.proofs.mutex.Lock()
	defer c.proofs.mutex.Unlock()
	history := c.proofs.history
	for handoff := c.Store.GetHandoff(history.GetHandoffCount()); handoff != nil; handoff = c.Store.GetHandoff(history.GetHandoffCount()) {
		history.AppendVerified(handoff)
	}
}

// GetHandoffCount returns the number of consecutive handoffs from set 0.
func (c *Chain) GetHandoffCount() uint64 {
	c.proofs.mutex.Lock()
	defer c.proofs.mutex.Unlock()
	return c.proofs.history.GetHandoffCount()
}

// ListHandoffs returns consecutive handoffs from firstSetNumber, as many as fit a frame.
func (c *Chain) ListHandoffs(firstSetNumber uint64) *types.Handoffs {
	handoffs, size := new(types.Handoffs), 8
	for handoff := c.Store.GetHandoff(firstSetNumber); handoff != nil; handoff = c.Store.GetHandoff(handoff.SetNumber + 1) {
		if size += 4 + ssz.GetSize(handoff); size > wire.ProofFrameLimit {
			break
		}
		handoffs.Records = append(handoffs.Records, *handoff)
	}
	return handoffs
}

// AddHandoffs verifies and stores handoffs that start at firstSetNumber <= GetHandoffCount().
func (c *Chain) AddHandoffs(firstSetNumber uint64, handoffs *types.Handoffs) error {
	for i := range handoffs.Records {
		c.proofs.mutex.Lock()
		err := c.proofs.history.VerifyHandoff(firstSetNumber+uint64(i), &handoffs.Records[i])
		c.proofs.mutex.Unlock()
		if err != nil {
			return err
		}
		c.saveHandoff(&handoffs.Records[i])
	}
	return nil
}

// saveHandoff implements PROOF-HANDOFF-2 for a verified record.
func (c *Chain) saveHandoff(record *types.FinalizedRecord) {
	if !record.Delta.IsEmpty() && c.Store.GetHandoff(record.SetNumber) == nil {
		complete := *record
		if source := c.Store.GetEntry(record.Proof.Data.Source.Root); source != nil {
			complete.SourceHeader = source.Header
		}
		if proof.IsHandoff(&complete) {
			c.Store.Write(func(batch *store.Batch) { batch.PutHandoff(&complete) })
			c.Store.Sync()
			c.extendSetHistory()
		}
	}
}

// VerifyRecord implements PROOF-1 to PROOF-7.
func (c *Chain) VerifyRecord(record *types.FinalizedRecord) error {
	c.proofs.mutex.Lock()
	defer c.proofs.mutex.Unlock()
	return c.proofs.history.VerifyRecord(record)
}

// AddRecord verifies a peer's record and passes it to FC-FINAL-2.
func (c *Chain) AddRecord(record *types.FinalizedRecord) error {
	if err := c.VerifyRecord(record); err != nil {
		return err
	}
	c.testForDivergence(&record.Proof.Data)
	c.observeProof(record)
	c.addProof(record)
	return nil
}

// AddCertificate holds a certificate that was combined from verified votes (AGG-4).
func (c *Chain) AddCertificate(certificate *types.Certificate, committee *state.Committee) {
	c.holdCertificate(certificate, committee)
	if record := c.observeCertificate(certificate, committee); record != nil {
		c.addProof(record)
	}
}

// observeCertificate tests a verified certificate for divergence, and returns its finality proof, if any.
func (c *Chain) observeCertificate(certificate *types.Certificate, committee *state.Committee) *types.FinalizedRecord {
	c.testForDivergence(&certificate.Data)
	if !committee.IsQuorum(certificate.Commit.Bits) {
		return nil
	}
	record := &types.FinalizedRecord{
		Proof:     types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit},
		SetNumber: committee.Sets.SetNumber, Delta: committee.GetDelta(),
	}
	c.observeProof(record)
	return record
}

func (c *Chain) observeProof(record *types.FinalizedRecord) {
	c.saveHandoff(record)
	if c.Hooks.OnProof != nil {
		c.Hooks.OnProof(record.Proof.Data.Source.Slot)
	}
}

func (c *Chain) getBoundary(record *types.FinalizedRecord) uint64 {
	return c.Rules.Config.Boundary(record.Proof.Data.Source.Slot)
}

// addProof waits for a running import only if the proof can raise the finalized boundary.
func (c *Chain) addProof(record *types.FinalizedRecord) {
	if c.getBoundary(record) > c.GetView().Boundary {
		c.writer.Lock()
		defer c.writer.Unlock()
		c.change(nil, func() { c.handleProof(record) })
	}
}

// GetWaitingRecord returns the waiting proof, or nil. Its source header may be missing.
func (c *Chain) GetWaitingRecord() *types.FinalizedRecord {
	c.proofs.mutex.Lock()
	defer c.proofs.mutex.Unlock()
	if jumpRecord := c.proofs.jumpRecord; jumpRecord != nil && (c.proofs.waiting == nil || c.getBoundary(jumpRecord) >= c.getBoundary(c.proofs.waiting)) {
		return jumpRecord
	}
	return c.proofs.waiting
}

func (c *Chain) setProof(field **types.FinalizedRecord, record *types.FinalizedRecord) {
	c.proofs.mutex.Lock()
	defer c.proofs.mutex.Unlock()
	*field = record
}

// handleProof implements FC-FINAL-2, inside Chain.change.
func (c *Chain) handleProof(record *types.FinalizedRecord) {
	if !c.resolveProof(record) && (c.proofs.waiting == nil || c.getBoundary(record) > c.getBoundary(c.proofs.waiting)) {
		c.setProof(&c.proofs.waiting, record)
	}
}

func (c *Chain) adoptWaitingProofs() {
	for _, field := range []**types.FinalizedRecord{&c.proofs.jumpRecord, &c.proofs.waiting, &c.proofs.jumpRecord} {
		if *field != nil && c.resolveProof(*field) {
			c.setProof(field, nil)
		}
	}
}

// resolveProof adopts a proof if it can. It returns false if the proof has to wait.
func (c *Chain) resolveProof(record *types.FinalizedRecord) bool {
	if c.getBoundary(record) <= c.next.Boundary {
		return true
	}
	source := c.findInTree(&c.next, record.Proof.Data.Source.Root)
	if source == nil {
		return false
	}
	sourceState, err := c.loadState(source)
	if err == nil && !c.Store.IsCanonical(source.Root, source.Header.Slot) {
		err = c.moveCanonical(source, nil)
	}
	if err != nil {
		c.discardUnreadable(err)
		return false
	}
	adopted := *record
	adopted.SourceHeader = source.Header
	c.saveHandoff(&adopted)
	next := &c.next
	next.Finalized, next.FinalizedState, next.Boundary, next.Record = source, sourceState, c.getBoundary(record), &adopted
	next.Checkpoint = c.FindCheckpoint(next, c.GetFinalizedEpoch(next))
	c.Store.Write(func(batch *store.Batch) {
		batch.PutRecord(&adopted, next.Boundary)
		c.putFinality(batch)
	})
	c.pruneConflictingBranches()
	c.states.releaseBefore(source.Header.Slot)
	return true
}

// Jump makes a verified anchor block the finalized block and the head (SYNC-JUMP-3).
func (c *Chain) Jump(record *types.FinalizedRecord, block *types.Block, anchorState *state.State) error {
	c.snapshots.Lock()
	defer c.snapshots.Unlock()
	c.writer.Lock()
	defer c.writer.Unlock()
	next := &c.next
	if block.Header.Slot <= next.Finalized.Header.Slot || c.FindInTree(block.Root) != nil {
		return fmt.Errorf("anchor block %s at slot=%d is in the tree or not above the finalized block", block.Root, block.Header.Slot)
	}
	entry := c.Store.AppendBlock(block)
	c.Store.WriteSnapshot(entry.GetSnapshotID(), anchorState)
	c.states.releaseBefore(types.MaxSlot)
	c.states.add(block.Root, anchorState)
	c.change(nil, func() {
		c.Store.Write(func(batch *store.Batch) {
			c.truncateCanonical(batch, next.Finalized.Header.Slot)
			next.Head, next.Finalized, next.Checkpoint, next.Earliest, next.FinalizedState = entry, entry, entry, entry, anchorState
			next.Boundary, next.Record = c.Rules.Config.EpochStart(c.getBoundary(record)), nil
			if record.Proof.Data.Source.Root == block.Root {
				next.Boundary, next.Record = c.getBoundary(record), record
				batch.PutRecord(record, next.Boundary)
			}
			batch.PutJumpRecord(record)
			batch.PutEntry(entry)
			batch.PutTip(entry.Root)
			batch.PutCanonical(entry, block)
			c.putFinality(batch)
		})
		c.tips = append(c.tips, entry)
		c.setProof(&c.proofs.jumpRecord, record)
		c.pruneConflictingBranches()
	})
	for _, id := range c.Store.ListSnapshots() {
		if id != entry.GetSnapshotID() {
			c.Store.DeleteSnapshot(id)
		}
	}
	c.Store.DeleteSavedChunks()
	return nil
}
