package chain

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// branchSweep is the monotonic time of a run of PruneDeadBranches, and the location of the latest block that was imported before it.
type branchSweep struct {
	startedAt time.Duration
	location  uint64
}

// PruneDeadBranches deletes, at most once in timing.DeadBranch, the side branches without an import since it last did so.
// The time of import counts, not the slot, so an old branch survives while it is being fetched. Call it from one goroutine.
func (c *Chain) PruneDeadBranches() {
	previous, now := c.lastSweep, c.clock.Elapsed()
	if previous.startedAt > 0 && now < previous.startedAt+c.Network.GetDuration(timing.DeadBranch) {
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.lastSweep = branchSweep{now, c.lastImportLocation}
	if dead := c.index.listDeadBlocks(previous.location, c.GetView().Highest); len(dead) > 0 {
		c.applyEdit(func(edit *edit) {
			for _, root := range dead {
				edit.removeBlock(c.index.requireEntry(root))
			}
		})
	}
}

// listDeadBlocks returns the side blocks that are, with all their descendants, at or below lastLocation and not certified by highest.
func (t *blockIndex) listDeadBlocks(lastLocation uint64, highest *HighestCertificate) (dead []types.Root) {
	var roots []types.Root
	for _, root := range t.scanRows([]byte{prefixSide}) {
		roots = append(roots, types.Root(root))
	}
	hasLiveChild := map[types.Root]bool{}
	for _, root := range slices.Backward(roots) { // Children come first, because keys start with the position.
		if entry := t.requireEntry(root); entry.Location > lastLocation || hasLiveChild[root] || highest != nil && highest.Data.BlockRoot == root {
			hasLiveChild[entry.Header.ParentRoot] = true
		} else {
			dead = append(dead, root)
		}
	}
	return dead
}

// removeBlock removes a side block from the tree. Its disk space is freed after the commit.
func (e *edit) removeBlock(entry *Entry) {
	e.chain.index.removeSide(entry)
	e.chain.States.recent.Remove(entry.Root)
	e.removedLocations, e.needsCommit = append(e.removedLocations, entry.Location), true
}

// hasBlockAt reports whether the tree or the history refers to the stored copy of a block at a location.
func (t *blockIndex) hasBlockAt(root types.Root, location uint64) bool {
	entry := t.getEntry(root)
	return entry != nil && entry.Location == location
}
