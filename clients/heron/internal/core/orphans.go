package core

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	maxOrphans          = 16
	maxOrphanBytes      = 8 << 20
	orphanLifetimeSlots = 4
)

type orphan struct {
	*types.Block
	// member is the proposer's. Each has at most one slot's segments in the buffer.
	member    uint64
	expiresAt time.Duration
	// needsRelay is set if a foreign link has pushed the block.
	needsRelay bool
}

// orphanBuffer keeps gossiped blocks with unknown parents, ordered by position (SYNC-HOLD-1).
type orphanBuffer struct {
	mutex  sync.Mutex
	blocks []orphan
}

func (b *orphanBuffer) countBytes() (byteCount int) {
	for _, buffered := range b.blocks {
		byteCount += len(buffered.GetEncoding())
	}
	return byteCount
}

func (b *orphanBuffer) getUsage() bounded.Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return bounded.Usage{Name: "orphan_blocks", Bytes: b.countBytes(), LimitBytes: maxOrphanBytes}
}

// isAuthentic reports whether a registered group has signed this header and this body.
func (c *Core) isAuthentic(block *types.Block) bool {
	return c.Chain.Rules.VerifyBlockSignature(c.Chain.GetView().HeadState, block) && block.GetBodyRoot() == block.Header.BodyRoot
}

// bufferOrphan buffers an authentic block, and asks for the sender's chain.
func (c *Core) bufferOrphan(peer types.EdKey, block *types.Block) {
	if !c.isAuthentic(block) {
		return
	}
	c.Sync.RecordOrphan(peer, block.Header)
	groups := c.Chain.GetView().HeadState.Core.Groups
	if block.Header.Proposer >= uint64(len(groups)) { // A reorg has just removed the group.
		return
	}
	b, member := &c.orphans, groups[block.Header.Proposer].Member
	b.mutex.Lock()
	defer b.mutex.Unlock()
	memberCount := 0
	for _, buffered := range b.blocks {
		if buffered.Root == block.Root {
			return
		}
		if buffered.member == member {
			memberCount++
		}
	}
	if memberCount >= c.Chain.GetSegmentLimit() {
		return
	}
	b.blocks = append(b.blocks, orphan{Block: block, member: member, expiresAt: c.Chain.Clock.Monotonic() + c.Config.Slots(orphanLifetimeSlots)})
	slices.SortStableFunc(b.blocks, func(a, b orphan) int { return a.Header.Position.Compare(b.Header.Position) })
	for len(b.blocks) > maxOrphans || b.countBytes() > maxOrphanBytes {
		b.blocks = slices.Delete(b.blocks, len(b.blocks)-1, len(b.blocks))
	}
}

// takeImportable drops expired blocks, and removes and returns one whose parent has arrived.
func (c *Core) takeImportable() *orphan {
	b, now := &c.orphans, c.Chain.Clock.Monotonic()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.blocks = slices.DeleteFunc(b.blocks, func(buffered orphan) bool { return now > buffered.expiresAt })
	for index, buffered := range b.blocks {
		if c.Chain.FindInTree(buffered.Header.ParentRoot) != nil || c.Chain.Failures.IsFailedOrDescendant(buffered.Header.ParentRoot) {
			b.blocks = slices.Delete(b.blocks, index, index+1)
			return &buffered
		}
	}
	return nil
}

// ImportOrphans imports the buffered blocks whose parents have arrived. The node calls it after each import.
func (c *Core) ImportOrphans() {
	for buffered := c.takeImportable(); buffered != nil; buffered = c.takeImportable() {
		if buffered.needsRelay {
			c.Links.relayOrphan(buffered.Block)
		}
		c.ImportAccepted(buffered.Block)
	}
}

func (b *orphanBuffer) markForRelay(root types.Root) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := slices.IndexFunc(b.blocks, func(buffered orphan) bool { return buffered.Root == root }); index >= 0 {
		b.blocks[index].needsRelay = true
	}
}
