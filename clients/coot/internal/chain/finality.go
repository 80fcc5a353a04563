package chain

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// GetHighestProofSlot returns the highest source.slot of any verified finality proof (SYNC-RETURN-1).
func (c *Chain) GetHighestProofSlot() uint64 { return c.highestProofSlot.Load() }

// HandleRecord verifies a peer's record and passes it to FC-FINAL-2.
func (c *Chain) HandleRecord(record *types.FinalizedRecord) error {
	committee, err := c.GetView().Sets.VerifyRecord(c.Processor.Verifier, record)
	if err != nil {
		return err
	}
	c.States.committees.Add(committee.Root, committee)
	c.testDivergence(&record.Proof.Data)
	c.handleVerifiedProof(record, true)
	return nil
}

// HandleHandoffs verifies and stores the handoffs that the chain lacks.
func (c *Chain) HandleHandoffs(records []types.FinalizedRecord) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	sets := c.GetView().Sets
	for len(records) > 0 && records[0].SetNumber < sets.CountHandoffs() {
		records = records[1:]
	}
	if _, err := sets.AppendHandoffs(c.Processor.Verifier, records); err != nil || len(records) == 0 {
		return err
	}
	c.change(func(edit *edit) {
		for index := range records {
			edit.storeHandoff(&records[index])
		}
	})
	return nil
}

func (c *Chain) noteProofSlot(slot uint64) {
	for highest := c.highestProofSlot.Load(); slot > highest && !c.highestProofSlot.CompareAndSwap(highest, slot); {
		highest = c.highestProofSlot.Load()
	}
}

// handleVerifiedProof takes writeMutex only if the proof can change something.
func (c *Chain) handleVerifiedProof(record *types.FinalizedRecord, hasHeader bool) {
	sourceSlot, view := record.Proof.Data.Source.Slot, c.GetView()
	c.noteProofSlot(sourceSlot)
	if c.Network.GetBoundary(sourceSlot) > c.GetBoundaryOf(view) || !record.Delta.IsEmpty() && record.SetNumber >= view.Sets.CountHandoffs() {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		c.change(func(edit *edit) { edit.handleProof(record, hasHeader) })
	}
}

// storeHandoff implements PROOF-HANDOFF-2 for a verified record with its source header.
func (e *edit) storeHandoff(record *types.FinalizedRecord) {
	if record.SetNumber == e.Sets.CountHandoffs() && record.IsHandoff() {
		e.chain.index.Put(makeKey(prefixHandoff, record.SetNumber), types.Encode(record))
		e.Sets, e.needsCommit = e.Sets.Append(record), true
	}
}

func (e *edit) retryWaiting() {
	if e.Waiting != nil {
		e.handleProof(e.Waiting, false)
	}
}

// handleProof implements FC-FINAL-2.
func (e *edit) handleProof(verified *types.FinalizedRecord, hasHeader bool) {
	c, record := e.chain, *verified
	c.noteProofSlot(record.Proof.Data.Source.Slot)
	source := c.index.getTreeEntry(record.Proof.Data.Source.Root, e.Finalized)
	if source != nil {
		record.SourceHeader = source.Header
	}
	if source != nil || hasHeader {
		e.storeHandoff(&record)
	}
	boundary := c.Network.GetBoundary(record.Proof.Data.Source.Slot)
	if boundary <= c.GetBoundaryOf(e.View) {
		return
	}
	var sourceState *state.State
	if source != nil {
		sourceState = e.getState(source)
	}
	if sourceState != nil {
		if !c.index.isCanonical(source) {
			e.setHead(source)
		}
		e.finalize(source, sourceState, record.Proof.Data.Source.Slot, &record)
	} else if e.Waiting == nil || boundary > c.Network.GetBoundary(e.Waiting.Proof.Data.Source.Slot) {
		e.Waiting = &record
	}
}

// finalize makes a canonical block the finalized block. The record may be nil.
func (e *edit) finalize(block *Entry, post *state.State, sourceSlot uint64, record *types.FinalizedRecord) {
	c := e.chain
	e.Finalized, e.FinalizedState, e.SourceSlot, e.Record, e.needsCommit = block, post, sourceSlot, record, true
	e.Checkpoint = c.index.findCheckpoint(e.View, c.Network.GetEpoch(sourceSlot))
	if record != nil {
		c.index.Put(makeKey(prefixRecord, block.Header.Slot, sourceSlot), types.Encode(record))
	}
	if e.Waiting != nil && c.Network.GetBoundary(e.Waiting.Proof.Data.Source.Slot) <= c.Network.GetBoundary(sourceSlot) {
		e.Waiting = nil
	}
	e.chooseHead()
}

// Jump implements SYNC-JUMP-3 for a verified anchor and anchor block. It does nothing unless the block is above the head.
func (c *Chain) Jump(anchor *types.CheckpointAnchor, block *types.Block, chunks state.Source) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	view := c.GetView()
	if block.Header.Slot <= view.Head.Header.Slot {
		return nil
	}
	post, err := state.Load(chunks, block.Header.StateRoot, view.HeadState)
	if err != nil {
		return fmt.Errorf("load the anchor state at slot=%d: %w", block.Header.Slot, err)
	}
	entry := &Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindBackfilled)}
	c.store.SaveSnapshot(entry.getSnapshotID(), post)
	c.store.SyncSnapshots()
	c.States.recent.Purge()
	c.States.addState(entry.Root, post)
	c.change(func(edit *edit) {
		edit.setHead(edit.Finalized)
		c.index.removeSide(entry) // The anchor block may have been imported on a branch that ranks lower than the head.
		c.index.addCanonical(entry)
		record := anchor.Record // A copy, so that the view does not retain the manifest.
		if record.Proof.Data.Source.Root == entry.Root {
			edit.finalize(entry, post, record.Proof.Data.Source.Slot, &record)
		} else {
			edit.finalize(entry, post, c.Network.GetEpochStart(record.Proof.Data.Source.Slot), nil)
		}
		edit.handleProof(&record, true)
		edit.setEarliest(entry)
	})
	return nil
}
