package chain

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// SelectParent chooses the block on which to build (FC-BUILD-1). It returns nil if there is no proposal for slot.
func (c *Chain) SelectParent(slot uint64, nowMs int64) *Entry {
	c.ExpireCertificates(nowMs)
	parent := c.findCertifiedParent(slot)
	if parent == nil && c.isStrandedAndDue(slot) {
		parent = c.highest.entry
	}
	parent = cmp.Or(parent, c.GetHead())
	if parent.Header.GetSlot() >= slot {
		return nil
	}
	return parent
}

// findCertifiedParent returns the last certified block of the slot before slot, unless the head continues it within that slot.
func (c *Chain) findCertifiedParent(slot uint64) (parent *Entry) {
	var highest types.Position
	for _, cached := range c.certificates {
		data := &cached.certificate.Data
		if entry := c.entries[data.BlockRoot]; entry != nil && data.GetBlockSlot()+1 == slot && (parent == nil || data.Position.IsAfter(highest)) {
			parent, highest = entry, data.Position
		}
	}
	if head := c.GetHead(); parent != nil && parent != head && head.Header.GetSlot()+1 == slot && head.Header.GetSlot() == parent.Header.GetSlot() &&
		c.isOnHeadChain(parent) {
		return nil
	}
	return parent
}

// BuildBlock assembles the unsigned initial block of slot (FC-BUILD-2 and FC-BUILD-3). It adds the cached certificates to those of
// candidates, which are preferred for their slots. The block is nil if this program lacks its version.
func (c *Chain) BuildBlock(parent *Entry, slot uint64, candidates state.Candidates) (*types.SignedBlock, error) {
	schedule, err := c.LoadSchedule(parent)
	if err != nil || schedule.Upgrade.GetVersion(slot) > types.LatestVersion {
		return nil, err
	}
	return c.BuildSegment(parent, schedule.Upgrade.GetInitialPosition(slot), candidates)
}

// ReadState calls read with the post-state of entry, which read must not change or keep.
func (c *Chain) ReadState(entry *Entry, read func(*state.State)) error {
	working, err := c.openCursor(entry)
	if err != nil {
		return err
	}
	read(working.state)
	return c.restoreMain()
}

// BuildSegment returns the unsigned child of parent at position, which must pass STF-HEADER-2.
func (c *Chain) BuildSegment(parent *Entry, position types.Position, candidates state.Candidates) (*types.SignedBlock, error) {
	for _, cached := range c.certificates {
		candidates.Certificates = append(candidates.Certificates, *cached.certificate)
	}
	if c.highest != nil {
		candidates.Certificates = append(candidates.Certificates, *c.highest.certificate)
	}
	slices.SortStableFunc(candidates.Certificates, func(a, b types.Certificate) int { return b.Data.Position.Compare(a.Data.Position) })
	working, err := c.openCursor(parent)
	if err != nil {
		return nil, err
	}
	block := working.state.BuildBlock(c.Verifier, &parent.Header, position, &candidates, c.ComputeRoot)
	c.verifiedBlocks.Add(block.Header.ComputeRoot(), struct{}{})
	return block, c.restoreMain()
}

// ConfirmBlock runs the transition of a child of parent without STF-HEADER-4 and changes nothing
// (SERVE-5). A later import of the block does not verify its contents' signatures again.
func (c *Chain) ConfirmBlock(parent *Entry, block *types.SignedBlock) error {
	working, err := c.openCursor(parent)
	if err != nil {
		return err
	}
	rejection := c.tryBlock(working, block)
	return cmp.Or(c.restoreMain(), rejection)
}

func (c *Chain) tryBlock(working *cursor, block *types.SignedBlock) error {
	if _, err := state.CheckHeader(c.Verifier.Network, &working.entry.Header, working.state.GetSchedule(&c.Verifier.Config), &block.Header); err != nil {
		return err
	}
	if err := state.CheckBody(block); err != nil {
		return err
	}
	root := block.Header.ComputeRoot()
	undo, err := working.state.ApplyBlock(c.Verifier, block, c.getOptions(root))
	if err != nil {
		return err
	}
	working.state.Revert(undo, &block.Body)
	c.verifiedBlocks.Add(root, struct{}{})
	return nil
}
