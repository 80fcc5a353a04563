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
	parent := c.GetHead()
	if c.isStrandedAndDue(slot) {
		parent = c.highest.entry
	}
	for _, cached := range c.certificates {
		if data := &cached.certificate.Data; data.Slot+1 == slot && c.entries[data.BlockRoot] != nil {
			parent = c.entries[data.BlockRoot]
			break
		}
	}
	if parent.Header.Slot >= slot {
		return nil
	}
	return parent
}

// BuildBlock assembles an unsigned block (FC-BUILD-2 and FC-BUILD-3). It adds the cached certificates to those of
// candidates, which are preferred for their slots. The block is nil if this program lacks its version.
func (c *Chain) BuildBlock(parent *Entry, slot uint64, candidates state.Candidates) (*types.SignedBlock, error) {
	for _, cached := range c.certificates {
		candidates.Certificates = append(candidates.Certificates, *cached.certificate)
	}
	if c.highest != nil {
		candidates.Certificates = append(candidates.Certificates, *c.highest.certificate)
	}
	slices.SortStableFunc(candidates.Certificates, func(a, b types.Certificate) int { return cmp.Compare(b.Data.Slot, a.Data.Slot) })
	working, err := c.openCursor(parent)
	if err != nil {
		return nil, err
	}
	if working.state.Core.GetUpgrade().GetVersion(slot) > types.LatestVersion {
		return nil, c.restoreMain()
	}
	block := working.state.BuildBlock(c.Verifier, parent.Root, slot, &candidates, c.ComputeRoot)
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
	if _, err := state.CheckHeader(c.Verifier.Network, &working.entry.Header, working.state.GetSchedule(), &block.Header); err != nil {
		return err
	}
	if err := state.CheckBodyRoot(block); err != nil {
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
