package chain

import "puddlewick.example/puddlewick/clients/coot/internal/types"

// GetReportedFinality returns the finalized block's position and source.slot, which are zero until the pin is established.
func (c *Chain) GetReportedFinality(view *View) (block, source types.Position) {
	if !c.IsPinEstablished() {
		return block, source
	}
	return view.Finalized.Header.Position, view.Source
}

// GetStatus returns the chain's part of a Status.
func (c *Chain) GetStatus() *types.Status {
	view := c.GetView()
	status := &types.Status{ClockMs: uint64(c.clock.Now().UnixMilli()), Head: view.Head.Header, EarliestSlot: view.GetEarliestSlot()}
	if c.IsPinEstablished() {
		status.FinalizedHorizon = view.Horizon
	}
	return status
}

// GetAnchor returns what a new node needs to checkpoint sync to the finalized epoch's checkpoint (REQ-ANCHOR-1), or nil if the node has none.
func (c *Chain) GetAnchor() (*types.CheckpointAnchor, error) { return c.readAnchor(c.Tree, c.States) }

func (c *Chain) readAnchor(tree *Tree, states *States) (*types.CheckpointAnchor, error) {
	view := c.GetView()
	if view.Record == nil || c.Network.GetEpoch(view.Source.GetSlot()) == 0 || !c.IsPinEstablished() {
		return nil, nil
	}
	source, err := states.OpenState(view.Checkpoint)
	if err != nil || source == nil {
		return nil, err
	}
	anchor := &types.CheckpointAnchor{Record: *view.Record, Manifest: *source.GetManifest()}
	for entry := view.Finalized; entry.Root != view.Checkpoint.Root; {
		entry = tree.GetEntry(entry.Header.ParentRoot)
		if entry == nil {
			return nil, nil
		}
		anchor.Headers = append(anchor.Headers, entry.Header)
	}
	return anchor, nil
}
