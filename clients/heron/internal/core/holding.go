package core

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	maxHeldBlocks = 16
	holdingSlots  = 4
)

type heldBlock struct {
	*types.Block
	expiresAt time.Duration
}

// holdingArea keeps gossiped blocks with unknown parents, ordered by slot (SYNC-HOLD-1).
type holdingArea struct {
	mutex      sync.Mutex
	blocks     []heldBlock
	limitBytes int
}

func (h *holdingArea) countBytes() (byteCount int) {
	for _, held := range h.blocks {
		byteCount += len(held.GetEncoding())
	}
	return byteCount
}

func (h *holdingArea) getUsage() bounded.Usage {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return bounded.Usage{Name: "held_blocks", Bytes: h.countBytes(), LimitBytes: h.limitBytes}
}

// isAuthentic reports whether a registered group has signed this header and this body.
func (c *Core) isAuthentic(block *types.Block) bool {
	return c.Chain.Rules.VerifyBlockSignature(c.Chain.GetView().HeadState, block) && block.GetBodyRoot() == block.Header.BodyRoot
}

// holdBlock holds an authentic block, and asks for the sender's chain.
func (c *Core) holdBlock(peer types.EdKey, block *types.Block) {
	if !c.isAuthentic(block) {
		return
	}
	c.Sync.RecordOrphan(peer, block.Header)
	h := &c.holding
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if slices.ContainsFunc(h.blocks, func(held heldBlock) bool { return held.Root == block.Root }) {
		return
	}
	h.blocks = append(h.blocks, heldBlock{block, c.Chain.Clock.Monotonic() + c.Config.Slots(holdingSlots)})
	slices.SortStableFunc(h.blocks, func(a, b heldBlock) int { return cmp.Compare(a.Header.Slot, b.Header.Slot) })
	for len(h.blocks) > maxHeldBlocks || h.countBytes() > h.limitBytes {
		h.blocks = slices.Delete(h.blocks, len(h.blocks)-1, len(h.blocks))
	}
}

// takeImportable drops expired blocks, and removes and returns one whose parent has arrived.
func (c *Core) takeImportable() *types.Block {
	h, now := &c.holding, c.Chain.Clock.Monotonic()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.blocks = slices.DeleteFunc(h.blocks, func(held heldBlock) bool { return now > held.expiresAt })
	for index, held := range h.blocks {
		if c.Chain.FindInTree(held.Header.ParentRoot) != nil || c.Chain.Failures.IsFailedOrDescendant(held.Header.ParentRoot) {
			h.blocks = slices.Delete(h.blocks, index, index+1)
			return held.Block
		}
	}
	return nil
}

// ImportHeldBlocks imports the held blocks whose parents have arrived. The node calls it after each import.
func (c *Core) ImportHeldBlocks() {
	for block := c.takeImportable(); block != nil; block = c.takeImportable() {
		c.ImportAccepted(block)
	}
}
