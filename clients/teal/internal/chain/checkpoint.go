package chain

import (
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// advanceCheckpoint makes header the latest epoch checkpoint, and describes its post-state.
func (c *Chain) advanceCheckpoint(header *types.BlockHeader, postState *state.State, chunkRoots types.ChunkRoots) *Snapshot {
	snapshot := &Snapshot{Header: *header, State: postState, ChunkRoots: chunkRoots, Changes: postState.TakeChanges(), PreviousStateRoot: c.checkpoint.StateRoot}
	c.checkpoint = *header
	return snapshot
}

// setCheckpoint makes header, whose post-state is finalizedState, the latest epoch checkpoint. Every node
// gets here in the same slot, so the state stays in an overlay until WriteDeferredCheckpoint. After a
// stall the backlog needs that memory, and the state is written at once.
func (c *Chain) setCheckpoint(header *types.BlockHeader) error {
	if c.deferredCheckpoint != nil {
		if err := c.Store.PutCheckpointState(c.deferredCheckpoint); err != nil {
			return err
		}
		c.releaseDeferredCheckpoint()
	}
	snapshot := c.advanceCheckpoint(header, c.finalizedState, c.finalizedChunkRoots)
	if c.HasStallBacklog() {
		return c.Store.PutCheckpointState(snapshot)
	}
	snapshot.State, c.deferredCheckpoint = c.finalizedState.CloneOverlay(), snapshot
	c.Store.DeferCheckpointState(snapshot)
	return nil
}

// WriteDeferredCheckpoint writes the latest checkpoint's state if it is only in memory. It uses the chain only within withLock,
// for one chunk at a time, so it may run concurrently with other methods, though not with itself.
func (c *Chain) WriteDeferredCheckpoint(withLock func(action func())) error {
	var deferred *Snapshot
	withLock(func() { deferred = c.deferredCheckpoint })
	if deferred == nil {
		return nil
	}
	snapshot := *deferred
	snapshot.Access = func(use func()) (isCurrent bool) {
		withLock(func() {
			isCurrent = c.deferredCheckpoint == deferred
			if isCurrent {
				use()
			}
		})
		return isCurrent
	}
	defer snapshot.Access(c.releaseDeferredCheckpoint)
	return c.Store.PutCheckpointState(&snapshot)
}

func (c *Chain) releaseDeferredCheckpoint() {
	if c.deferredCheckpoint != nil {
		c.deferredCheckpoint.State.Release()
		c.deferredCheckpoint = nil
	}
}
