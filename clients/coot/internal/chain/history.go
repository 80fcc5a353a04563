package chain

import (
	"encoding/binary"
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxPrunedBlocks bounds one edit when --retain-epochs is first set on a long history. Later epochs prune the rest.
const maxPrunedBlocks = 4096

// Pin is a checkpoint that the operator trusts (SYNC-PIN-1).
type Pin struct {
	Root  types.Root
	Epoch uint64
}

func (p *Pin) String() string { return fmt.Sprintf("%s:%d", p.Root, p.Epoch) }

// IsPinEstablished reports whether there is no pin or the finalized chain is known to have it.
func (c *Chain) IsPinEstablished() bool { return c.isPinEstablished.Load() }

// GetUnfinalizedPin returns the pin if its epoch is not finalized on this node yet, and otherwise nil.
func (c *Chain) GetUnfinalizedPin() *Pin {
	if c.IsPinEstablished() || c.options.Pin.Epoch <= c.Network.GetEpoch(c.GetView().SourceSlot) {
		return nil
	}
	return c.options.Pin
}

// CheckPin tries to establish the pin. It returns an error if the finalized chain has another checkpoint.
func (c *Chain) CheckPin() error {
	if c.IsPinEstablished() {
		return nil
	}
	pin := c.options.Pin
	checkpoint, _ := c.Tree.GetCheckpoint(pin.Epoch)
	if checkpoint == nil {
		return nil
	}
	if checkpoint.Root != pin.Root {
		return types.Reject("SYNC-PIN-1", types.CodeWrongCheckpoint, "the checkpoint of epoch=%d is %s, expected %s from --wss-checkpoint", pin.Epoch, checkpoint.Root, pin.Root)
	}
	c.SetFlag(pin.String())
	c.isPinEstablished.Store(true)
	return nil
}

// getRetainedSlot returns the slot whose latest block is the oldest that the node keeps.
func (c *Chain) getRetainedSlot(view *View) uint64 {
	epoch := c.Network.GetEpoch(view.SourceSlot)
	if !c.IsPinEstablished() {
		return min(epoch, c.options.Pin.Epoch) * c.Network.SlotsPerEpoch
	}
	if c.options.RetainEpochs == 0 {
		return 0
	}
	return (epoch - min(epoch, c.options.RetainEpochs)) * c.Network.SlotsPerEpoch
}

// GetMissingAncestor returns the root of the next block to backfill, if there is one (SYNC-BACKFILL-1).
func (c *Chain) GetMissingAncestor() (root types.Root, isMissing bool) {
	view := c.GetView()
	return view.Earliest.Header.ParentRoot, view.Earliest.Header.Slot > c.getRetainedSlot(view)
}

// AddAncestor verifies and stores the block that GetMissingAncestor names.
func (c *Chain) AddAncestor(block *types.Block) error {
	if err := transition.CheckBodyRoot(block); err != nil {
		return err
	}
	if !c.Processor.VerifyProposerSignature(c.GetView().FinalizedState.Groups, &block.Header, block.Signature) {
		return types.Reject("SYNC-BACKFILL-1", types.CodeBadBlockSignature, "the signature at slot=%d does not verify", block.Header.Slot)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if root, isMissing := c.GetMissingAncestor(); isMissing && root == block.Root {
		entry := &Entry{block.Header, block.Signature, block.Root, c.store.AppendBlock(block, KindBackfilled)}
		c.uncommittedCount++
		c.applyEdit(func(edit *edit) {
			c.index.addCanonical(entry)
			edit.setEarliest(entry)
			edit.needsCommit = edit.Earliest.Header.Slot <= c.getRetainedSlot(edit.View)
		})
	}
	return nil
}

// setEarliest extends the gapless part of the history from a finalized block down through what is stored.
func (e *edit) setEarliest(entry *Entry) {
	for ; entry != nil; entry = e.chain.index.getEntry(entry.Header.ParentRoot) {
		e.Earliest = entry
	}
}

// pruneHistory applies --retain-epochs when the finalized epoch has risen, and returns the slot below which blocks are gone.
func (e *edit) pruneHistory() (prunedSlot uint64) {
	c := e.chain
	if c.options.RetainEpochs == 0 || !c.IsPinEstablished() || c.Network.GetEpoch(e.SourceSlot) == c.Network.GetEpoch(e.update.Old.SourceSlot) {
		return 0
	}
	// The finalized state must remain reachable from a durable snapshot.
	var snapshotSlot uint64
	for id, isDurable := range c.store.ListSnapshots() {
		if entry := c.index.getEntry(id.BlockRoot); isDurable && entry != nil && entry.Header.Slot <= e.Finalized.Header.Slot {
			snapshotSlot = max(snapshotSlot, entry.Header.Slot)
		}
	}
	oldest := c.index.findAtOrBefore(min(snapshotSlot, c.getRetainedSlot(e.View)))
	deletedCount := 0
	for entry := range c.index.scanEntries(makeKey(prefixCanonical, 1)) {
		if entry.Header.Slot >= oldest.Header.Slot {
			break
		}

		if deletedCount == maxPrunedBlocks {
			oldest = entry
			break
		}
		deletedCount++
		c.index.Delete(makeKey(prefixCanonical, entry.Header.Slot))
		c.index.Delete(makeEntryKey(entry.Root))
	}
	for key := range c.index.scan([]byte{prefixRecord}) {
		if binary.BigEndian.Uint64(key[1:]) >= oldest.Header.Slot {
			break
		}
		c.index.Delete(key)
	}
	if oldest.Header.Slot > e.Earliest.Header.Slot {
		e.Earliest = oldest
	}
	return oldest.Header.Slot
}

// GetReportedFinality returns the finalized block's slot and source.slot, which are zero until the pin is established.
func (c *Chain) GetReportedFinality(view *View) (blockSlot, sourceSlot uint64) {
	if !c.IsPinEstablished() {
		return 0, 0
	}
	return view.Finalized.Header.Slot, view.SourceSlot
}

// GetStatus returns the chain's part of a Status.
func (c *Chain) GetStatus() *types.Status {
	view := c.GetView()
	status := &types.Status{ClockMs: uint64(c.clock.Now().UnixMilli()), Head: view.Head.Header, EarliestSlot: view.Earliest.Header.Slot}
	if c.IsPinEstablished() {
		status.FinalizedHorizon = view.Horizon
	}
	return status
}

// GetAnchor returns what a new node needs to checkpoint sync to the finalized epoch's checkpoint (REQ-ANCHOR-1), or nil if the node has none.
func (c *Chain) GetAnchor() (*types.CheckpointAnchor, error) {
	view := c.GetView()
	if view.Record == nil || c.Network.GetEpoch(view.SourceSlot) == 0 || !c.IsPinEstablished() {
		return nil, nil
	}
	source, err := c.States.OpenState(view.Checkpoint)
	if err != nil || source == nil {
		return nil, err
	}
	anchor := &types.CheckpointAnchor{Record: *view.Record, Manifest: *source.GetManifest()}
	for entry := view.Finalized; entry.Root != view.Checkpoint.Root; {
		entry = c.Tree.GetEntry(entry.Header.ParentRoot)
		if entry == nil {
			return nil, nil
		}
		anchor.Headers = append(anchor.Headers, entry.Header)
	}
	return anchor, nil
}
