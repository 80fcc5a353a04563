package chain

import (
	"fmt"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// HandleRecord verifies a peer's record, whose handoffs the chain has, and finalizes its source or waits for it (FC-FINAL-2).
func (c *Chain) HandleRecord(record *types.FinalizedRecord) error {
	committee, err := c.VerifyRecord(c.GetView().Sets, record)
	if err != nil {
		return err
	}
	c.States.committees.Add(committee.Root, committee)
	c.testDivergence(&record.Proof.Data)
	c.handleVerifiedProof(record, true)
	return nil
}

// VerifyRecord verifies a record under sets, which may extend the chain's, and stores nothing (FC-FINAL-5).
func (c *Chain) VerifyRecord(sets *proof.SetHistory, record *types.FinalizedRecord) (*state.Committee, error) {
	committee, err := sets.VerifyRecord(c.Processor.Verifier, record)
	if err != nil {
		return nil, err
	}
	if err := c.GetView().getKnownPoint().CheckRecord(&c.Network.Config, record, sets); err != nil {
		return nil, err
	}
	if slot := record.Proof.Data.Source.Position.GetSlot(); c.Network.IsFuture(slot, c.clock.Now()) {
		return nil, types.Reject("FC-FINAL-5", types.CodeFutureSlot, "source.slot=%d is in the future", slot)
	}
	return committee, nil
}

func (v *View) getKnownPoint() proof.KnownPoint {
	return proof.KnownPoint{Position: v.Finalized.Header.Position, Sets: v.FinalizedState.Sets, SetsRoot: v.Finalized.Header.SetsRoot}
}

// HandleHandoffs verifies and stores the handoffs that the chain lacks. Retired sets may have forged them,
// so it stores those below the finalized state's set only if they lead to that set (PROOF-HANDOFF-2).
func (c *Chain) HandleHandoffs(records []types.FinalizedRecord) error {
	view := c.GetView()
	for len(records) > 0 && records[0].SetNumber < view.Sets.CountHandoffs() {
		records = records[1:]
	}
	sets, err := view.Sets.AppendHandoffs(c.Processor.Verifier, records)
	if err != nil || len(records) == 0 {
		return err
	}
	if known := view.getKnownPoint(); !known.IsOnHistory(sets, sets.CountHandoffs()) {
		return types.Reject("PROOF-HANDOFF-2", types.CodeRetiredSet, "%d handoffs do not lead to the finalized sets with set_number=%d",
			sets.CountHandoffs(), known.SetNumber)
	}
	c.lockAndApplyEdit(func(edit *edit) {
		if edit.Sets != view.Sets {
			return // They were verified against an earlier history. The caller finds the set unknown, and asks again.
		}
		for index := range records {
			edit.storeHandoff(&records[index])
		}
	})
	return nil
}

// GetHighestProof returns the data of the verified finality proof with the highest source.slot (SYNC-RETURN-1).
func (c *Chain) GetHighestProof() *types.VoteData { return c.highestProof.Load() }

// GetHighestCertified returns the data of the verified certificate with the highest slot that came outside a block (SYNC-RETURN-1).
func (c *Chain) GetHighestCertified() *types.VoteData { return c.highestCertified.Load() }

func (c *Chain) noteProof(data types.VoteData) {
	storeIfHigher(&c.highestProof, data, func(data *types.VoteData) types.Position { return data.Source.Position })
}

func storeIfHigher(target *atomic.Pointer[types.VoteData], data types.VoteData, getPosition func(*types.VoteData) types.Position) {
	for {
		highest := target.Load()
		if !getPosition(&data).IsAfter(getPosition(highest)) || target.CompareAndSwap(highest, &data) {
			return
		}
	}
}

// getHorizon returns the finalized horizon. Without a record, source is the start of an epoch.
func (c *Chain) getHorizon(source types.Position, record *types.FinalizedRecord) types.Position {
	if record == nil {
		return source
	}
	return c.Network.GetHorizon(&record.Proof.Data)
}

// handleVerifiedProof takes writeMutex only if the proof can change something.
func (c *Chain) handleVerifiedProof(record *types.FinalizedRecord, hasHeader bool) {
	view := c.GetView()
	c.noteProof(record.Proof.Data)
	if c.Network.GetHorizon(&record.Proof.Data).IsAfter(view.Horizon) || !record.Delta.IsEmpty() && record.SetNumber >= view.Sets.CountHandoffs() {
		c.lockAndApplyEdit(func(edit *edit) { edit.handleProof(record, hasHeader) })
	}
}

// storeHandoff keeps the next missing handoff (PROOF-HANDOFF-2) for a verified record with its source header.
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

// handleProof finalizes the source of a verified proof, or keeps the proof until that block arrives (FC-FINAL-2).
func (e *edit) handleProof(verified *types.FinalizedRecord, hasHeader bool) {
	c, record := e.chain, *verified
	c.noteProof(record.Proof.Data)
	source := c.index.getTreeEntry(record.Proof.Data.Source.Root, e.Finalized)
	if source != nil {
		record.SourceHeader = source.Header
	}
	// Retired sets may have forged an earlier handoff, so only HandleHandoffs stores those.
	if (source != nil || hasHeader) && record.SetNumber >= e.FinalizedState.Sets.SetNumber {
		e.storeHandoff(&record)
	}
	horizon := c.Network.GetHorizon(&record.Proof.Data)
	if !horizon.IsAfter(e.Horizon) {
		return
	}
	var sourceState *state.State
	if source != nil {
		sourceState = e.computeStateOrDiscard(source)
	}
	if sourceState != nil {
		if !c.index.isCanonical(source) {
			e.setHead(source)
		}
		e.finalizeBlock(source, sourceState, record.Proof.Data.Source.Position, &record)
	} else if e.Waiting == nil || horizon.IsAfter(c.Network.GetHorizon(&e.Waiting.Proof.Data)) {
		e.Waiting = &record
	}
}

// finalizeBlock makes a canonical block the finalized block. The record may be nil.
func (e *edit) finalizeBlock(block *Entry, post *state.State, source types.Position, record *types.FinalizedRecord) {
	c := e.chain
	e.Finalized, e.FinalizedState, e.Source, e.Record, e.needsCommit = block, post, source, record, true
	e.Checkpoint = c.index.findCheckpoint(e.View, c.Network.GetEpoch(source.GetSlot()))
	if record != nil {
		e.storeRecord(record)
	}
	e.Horizon = c.getHorizon(source, record)
	if e.Waiting != nil && !c.Network.GetHorizon(&e.Waiting.Proof.Data).IsAfter(e.Horizon) {
		e.Waiting = nil
	}
	e.chooseHead()
}

// ApplyAnchor replaces the tree with a verified anchor block (SYNC-JUMP-3). It does nothing if that block is in the tree or not above the finalized one.
func (c *Chain) ApplyAnchor(anchor *types.CheckpointAnchor, block *types.Block, chunks state.Source) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	view := c.GetView()
	if !block.Header.Position.IsAfter(view.Horizon) || c.index.getEntry(block.Root) != nil {
		return nil
	}
	if _, err := view.CheckAnchorAncestry(anchor); err != nil {
		return err // The finalized block has advanced since the caller's test.
	}
	// Such an anchor leaves no gap, so no backfill would find the conflict.
	if parent := c.index.getEntry(block.Header.ParentRoot); parent != nil && parent.Header.Position.IsBefore(view.Finalized.Header.Position) {
		return NewConflictError(block.Header.Position, view.Finalized)
	}
	post, err := state.Load(chunks, block.Header.StateRoot, view.HeadState)
	if err != nil {
		return fmt.Errorf("load the anchor state at slot=%d: %w", block.Header.Position, err)
	}
	entry := &Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindBackfilled)}
	c.store.SaveSnapshot(entry.getSnapshotID(), post)
	c.store.SyncSnapshots()
	c.States.recent.Purge()
	c.States.addState(entry.Root, post)
	c.applyEdit(func(edit *edit) {
		edit.update.IsCheckpointSync = true
		edit.setHead(edit.Finalized)
		c.index.addCanonical(entry)
		record := anchor.Record // A copy, so that the view does not retain the manifest.
		if record.Proof.Data.Source.Root == entry.Root {
			edit.finalizeBlock(entry, post, record.Proof.Data.Source.Position, &record)
		} else {
			edit.finalizeBlock(entry, post, c.Network.GetEpochStart(record.Proof.Data.Source.Position), nil)
		}
		edit.handleProof(&record, true)
		edit.setEarliest(entry)
	})
	return nil
}

// NoteAnchor remembers the blocks of a verified anchor's source_header and headers, in place of an earlier anchor's.
func (c *Chain) NoteAnchor(anchor *types.CheckpointAnchor) {
	roots := map[types.Root]bool{anchor.Record.Proof.Data.Source.Root: true, anchor.Record.SourceHeader.ParentRoot: true}
	for index := range anchor.Headers {
		roots[anchor.Headers[index].ParentRoot] = true
	}
	c.anchoredRoots.Store(&roots)
}

// IsAnchored reports whether the latest anchor proves a block final. Its import then skips the signatures in its body (SYNC-JUMP-2).
func (c *Chain) IsAnchored(root types.Root) bool {
	roots := c.anchoredRoots.Load()
	return roots != nil && (*roots)[root]
}
