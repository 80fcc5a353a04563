package chain

import "puddlewick.example/puddlewick/clients/coot/internal/types"

// sideTipImports is the number of other imports for which the state of a growing side branch stays cached.
const sideTipImports = 32

// sideTip is the latest block of a side branch of two or more blocks. If the head's imports evicted its state, the branch's
// next block would cost a replay from the fork, during which enough imports queue up to evict it again.
type sideTip struct {
	root             types.Root
	remainingImports int
}

// retainSideTip runs after each import, under writeMutex.
func (c *Chain) retainSideTip(imported *Entry) {
	switch parent := c.index.getEntry(imported.Header.ParentRoot); {
	case parent != nil && !c.index.isCanonical(parent):
		c.sideTip = sideTip{imported.Root, sideTipImports}
	case imported.Header.ParentRoot == c.sideTip.root:
		c.sideTip = sideTip{}
	case c.sideTip.remainingImports > 0:
		c.sideTip.remainingImports--
		c.States.recent.Get(c.sideTip.root)
	}
}
