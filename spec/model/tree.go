package model

import (
	"fmt"
	"math"
	"math/bits"
	"strings"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// blockMask is a set of block indices. Index 0 is the genesis block.
type blockMask uint16

func (m blockMask) contains(index int) bool { return m&(1<<index) != 0 }

const genesisMask blockMask = 1

// listIndices is an iterator over the set, in ascending order.
func (m blockMask) listIndices(yield func(int) bool) {
	for m != 0 && yield(bits.TrailingZeros16(uint16(m))) {
		m &= m - 1
	}
}

// findLastIndex returns the genesis block's index for the empty set.
func (m blockMask) findLastIndex() int { return bits.Len16(uint16(m|genesisMask)) - 1 }

// none stands for an absent block index or set index.
const none = -1

// sets is the state's Sets value, with indices into Bounds.Sets.
type sets struct{ number, active, pending int }

// block is a block with the consensus fields of its post-state.
type block struct {
	view            protection.Block
	recentRoots     [types.RecentRootCount]types.Root // a root's first byte is the block's index plus 1
	parent          int
	certified       int // the block whose certificate this block carries, or none
	ancestors       blockMask
	justified       int // the block that justified.root names
	sets            sets
	pendingPosition types.Position
	upgradeSlot     uint64

	// The next fields summarize the tree up to and including this block.
	requiredCertificates blockMask // the blocks whose certificate some block carries
	requiredProofs       blockMask // those whose certificate must contain a finality proof
	usedSetCount         int
}

func (b *block) getPosition() types.Position { return b.view.Rank.Position }
func (b *block) getSource() types.Position   { return b.view.Rank.JustifiedPosition }
func (b *block) getSlot() uint64             { return b.getPosition().GetSlot() }

// tree is a block tree that grows and shrinks at its end. Positions never decrease with the index.
type tree struct {
	bounds     *Bounds
	blocks     [MaxBlocks + 1]block
	blockCount int // not counting genesis
}

func (t *tree) initialize(bounds *Bounds) {
	t.bounds = bounds
	for index := range t.blocks {
		t.blocks[index].view = protection.Block{Root: types.Root{byte(index + 1)}, RecentRoots: &t.blocks[index].recentRoots}
	}
	genesis := &t.blocks[0]
	genesis.ancestors, genesis.sets, genesis.usedSetCount = 1, sets{pending: none}, 1
	genesis.upgradeSlot = bounds.UpgradeSlot
	if bounds.ViewCount == 0 {
		genesis.upgradeSlot = math.MaxUint64
	}
}

func (t *tree) getBoundary(position types.Position) types.Position {
	slot := position.GetSlot()
	return types.NewPlainPosition(slot - slot%t.bounds.SlotsPerCheckpoint)
}

// getSlotEnd returns the last position of position's slot.
func getSlotEnd(position types.Position) types.Position {
	return types.NewSegmentPosition(position.GetSlot(), types.ViewCount-1, types.MaxSegments)
}

// findAncestor returns the latest ancestor at or before position. It follows parent links,
// and so does not depend on the signer's use of recent_roots.
func (t *tree) findAncestor(index int, position types.Position) int {
	for t.blocks[index].getPosition().IsAfter(position) {
		index = t.blocks[index].parent
	}
	return index
}

// hasAncestorInSlot reports whether the chain of the block at index has a block of the other one's slot.
func (t *tree) hasAncestorInSlot(index, other int) bool {
	return t.blocks[t.findAncestor(index, getSlotEnd(t.blocks[other].getPosition()))].getSlot() == t.blocks[other].getSlot()
}

// isSupportedBy reports whether quorums, a result of combineHistories, has every certificate that a block carries.
func (t *tree) isSupportedBy(quorums history) bool {
	newest := &t.blocks[t.blockCount]
	return quorums.includes(history{votes: newest.requiredCertificates, commits: newest.requiredProofs})
}

// getCertifiedAncestor returns the block at the source position of a block, or no block if that is 0.
func (t *tree) getCertifiedAncestor(index int) blockMask {
	return 1 << t.findAncestor(index, t.blocks[index].getSource()) &^ genesisMask
}

// listDescendants includes the block itself.
func (t *tree) listDescendants(ancestor int) (descendants blockMask) {
	for index := ancestor; index <= t.blockCount; index++ {
		if t.blocks[index].ancestors.contains(ancestor) {
			descendants |= 1 << index
		}
	}
	return descendants
}

func (t *tree) isOutranked(index int, others blockMask) bool {
	for other := range others.listIndices {
		if t.blocks[other].view.Rank.Compare(t.blocks[index].view.Rank) > 0 {
			return true
		}
	}
	return false
}

func (t *tree) describeBlocks() string {
	var text strings.Builder
	for index := 1; index <= t.blockCount; index++ {
		b := &t.blocks[index]
		fmt.Fprintf(&text, "block %d: slot=%d view=%d number=%d parent=%d certifies=%d checkpoint=%d active=%d pending=%d\n",
			index, b.getSlot(), b.getPosition().GetView(), b.getPosition().GetNumber(), b.parent, b.certified, b.justified, b.sets.active, b.sets.pending)
	}
	return text.String()
}
