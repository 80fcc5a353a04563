package chain

import (
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// maxMainDistance is the number of blocks that the head's state is moved for one import. Beyond it
	// the import gets an overlay, or fetching a long branch would cost quadratic time.
	maxMainDistance = 3
	// maxConfirmDistance bounds the replay that a signer's request can cause.
	maxConfirmDistance = 8
	// Finality that is minStallSlots later than usual is a stall. Its backlog is expected to drain within drainSlots.
	minStallSlots = 16
	drainSlots    = 256
)

var errReplayFailed = errors.New("a stored block fails on replay")

// cursor is a mutable state and the block whose post-state it is.
type cursor struct {
	state *state.State
	entry *Entry
}

// findPath returns the blocks to revert and then the blocks to apply, each in that order.
func findPath(from, to *Entry) (reverted, applied []*Entry) {
	for from != to {
		if from.Header.Height >= to.Header.Height {
			reverted, from = append(reverted, from), from.parent
		} else {
			applied, to = append(applied, to), to.parent
		}
	}
	slices.Reverse(applied)
	return reverted, applied
}

func measureDistance(from, to *Entry) int {
	reverted, applied := findPath(from, to)
	return len(reverted) + len(applied)
}

// IsNearHead reports whether an entry's post-state is at most a few blocks from the head's.
func (c *Chain) IsNearHead(entry *Entry) bool {
	return measureDistance(c.GetHead(), entry) <= maxConfirmDistance
}

// openCursor returns a cursor at target. The caller must call restoreMain afterwards.
func (c *Chain) openCursor(target *Entry) (*cursor, error) {
	working := c.main
	if c.isSideNearer(target) {
		working = c.side
	} else if measureDistance(c.main.entry, target) > maxMainDistance {
		c.releaseSide()
		c.side = &cursor{c.main.state.NewOverlayWithTrees(), c.main.entry}
		working = c.side
	}
	return working, c.moveCursor(working, target)
}

func (c *Chain) isSideNearer(target *Entry) bool {
	return c.side != nil && c.main.entry != target && measureDistance(c.side.entry, target) < measureDistance(c.main.entry, target)
}

func (c *Chain) releaseSide() {
	if c.side != nil {
		c.side.state.Release()
		c.side = nil
	}
}

// restoreMain moves the main cursor to the head. After a reorg onto the side cursor's branch, that
// cursor keeps the former head, so that neither branch is replayed if both go on.
func (c *Chain) restoreMain() error {
	if c.isSideNearer(c.GetHead()) {
		c.main.state.Swap(c.side.state)
		c.main.entry, c.side.entry = c.side.entry, c.main.entry
	}
	return c.moveCursor(c.main, c.GetHead())
}

func (c *Chain) moveCursor(working *cursor, target *Entry) error {
	reverted, applied := findPath(working.entry, target)
	for _, entry := range reverted {
		block, err := c.loadBlock(entry.Root)
		if err != nil {
			return err
		}
		effects, err := c.Store.GetEffects(entry.Root)
		if err != nil {
			return fmt.Errorf("read the undo log of block_root=%#x: %w", entry.Root, err)
		}
		working.state.Revert(&effects.Undo, &block.Body)
		working.entry = entry.parent
	}
	for _, entry := range applied {
		if err := c.replayBlock(working.state, entry.Root, nil); err != nil {
			return err
		}
		working.entry = entry
	}
	return nil
}

func (c *Chain) loadBlock(root types.Root) (*types.SignedBlock, error) {
	block, err := c.Store.GetBlock(root)
	if err != nil {
		return nil, fmt.Errorf("read block_root=%#x: %w", root, err)
	}
	return block, nil
}

// HasTransfers reads the stored block of entry, and reports whether it has a transfer.
func (c *Chain) HasTransfers(entry *Entry) (bool, error) {
	block, err := c.loadBlock(entry.Root)
	return err == nil && block.Body.Transfers.Len() > 0, err
}

// replayBlock applies a stored block without its signatures. Its error is never a rejection.
func (c *Chain) replayBlock(target *state.State, root types.Root, computeRoot state.RootFunc) error {
	block, err := c.loadBlock(root)
	if err != nil {
		return err
	}
	if _, err := target.ApplyBlock(c.Verifier, block, state.Options{SkipSignatures: true, ComputeRoot: computeRoot}); err != nil {
		return fmt.Errorf("%w: position=%d: %s", errReplayFailed, block.Header.Position, err.Error())
	}
	return nil
}

// resizeTrees gives the memory of the lowest Merkle levels to a stall's overlays and backlog, at a
// constant cost in hashing (journal/teal-memory.md).
func (c *Chain) resizeTrees() {
	head, headState := c.GetHead(), c.main.state
	usualLagSlots := 3 * c.Verifier.SlotsPerCheckpoint
	if head.Version.HasBlockFinality() {
		usualLagSlots = c.Verifier.SlotsPerCheckpoint // That of a node which replays blocks after a checkpoint.
	}
	switch {
	case head.Header.GetSlot() > c.GetFinalized().Header.GetSlot()+usualLagSlots+minStallSlots:
		if c.stallSlot == 0 {
			fullBytes := headState.Measure()
			headState.ShrinkTrees()
			c.shrunkBytes = fullBytes - headState.Measure()
		}
		c.stallSlot = head.Header.GetSlot()
	case c.stallSlot != 0 && head.Header.GetSlot() > c.stallSlot+drainSlots:
		headState.RestoreTrees()
		c.stallSlot, c.shrunkBytes = 0, 0
	}
}

// HasStallBacklog reports whether finality is stalled or was within the last drainSlots.
func (c *Chain) HasStallBacklog() bool { return c.stallSlot != 0 }

// MeasureStates returns the bytes of the states with their Merkle trees, and their limit, which is
// reached if the checkpoint, the finalized block and a side branch all differ from the head in every record.
func (c *Chain) MeasureStates() (size, limit int) {
	size = c.finalizedState.Measure() + c.main.state.Measure()
	if c.side != nil {
		size += c.side.state.Measure()
	}
	if c.deferredCheckpoint != nil {
		size += c.deferredCheckpoint.State.Measure()
	}
	return size, 7 * c.main.state.MeasureRecords()
}
