package model

import (
	"fmt"
	"strings"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// contestedSlot is the slot of every attempt. Block 0, which is certified, is three slots earlier.
	contestedSlot = 4
	// recoveryView is left to the backup that polls after the network has become synchronous.
	recoveryView = types.ViewCount - 1
)

// pollBlock is a segment that can be signed once the block at index justified is certified.
type pollBlock struct {
	header            types.BlockHeader
	id                protection.BlockID
	parent, justified uint8
	// depth counts the segments of contestedSlot in its chain.
	depth int
}

func (b *pollBlock) isViewChange() bool {
	return b.id.Position.GetView() > 0 && b.id.Position.GetNumber() == 1
}

// pollTree has every segment of one search, parents first. It fits a blockMask.
type pollTree struct {
	blocks []pollBlock
	// initial is the index of the initial segment of contestedSlot.
	initial uint8
}

// listPollTrees returns a tree for each parent of the initial segment, with and without that parent's certificate.
func listPollTrees(bounds PollBounds) (trees []pollTree) {
	for parent := range uint8(bounds.EarlierCount + 1) {
		trees = append(trees, newPollTree(bounds, parent, parent))
		if parent > 0 {
			trees = append(trees, newPollTree(bounds, parent, parent-1))
		}
	}
	return trees
}

func newPollTree(bounds PollBounds, initialParent, initialJustified uint8) (t pollTree) {
	t.blocks = []pollBlock{{id: protection.BlockID{Position: types.NewSegmentPosition(contestedSlot-3, 0, 1), Root: types.Root{1}}}}
	for parent := range uint8(bounds.EarlierCount) {
		if bounds.Fault == UncertifiedChain {
			t.addBlock(types.NewSegmentPosition(contestedSlot-2+uint64(parent), 0, 1), parent, 0)
		} else {
			t.addBlock(types.NewSegmentPosition(contestedSlot-1, 1, 1+uint64(parent)), parent, parent)
		}
	}
	t.initial = uint8(len(t.blocks))
	t.addBlock(types.NewSegmentPosition(contestedSlot, 0, 1), initialParent, initialJustified)
	for parent := uint8(0); int(parent) < len(t.blocks); parent++ {
		b, view := t.blocks[parent], uint64(0)
		if b.depth == bounds.PositionCount || b.id.Position.GetView() == recoveryView {
			continue
		}
		if b.depth > 0 {
			view = b.id.Position.GetView()
			t.addBlock(b.id.Position.GetSuccessor(), parent, parent)
		}
		for view++; view <= recoveryView; view++ {
			t.addBlock(types.NewSegmentPosition(contestedSlot, view, 1), parent, parent)
		}
	}
	return t
}

func (t *pollTree) addBlock(position types.Position, parent, justified uint8) {
	b := pollBlock{
		id: protection.BlockID{Position: position, Root: types.Root{byte(len(t.blocks) + 1)}}, parent: parent, justified: justified, depth: t.blocks[parent].depth,
		header: types.BlockHeader{
			Position: position, ParentRoot: t.blocks[parent].id.Root, Height: t.blocks[parent].header.Height + 1, JustifiedPosition: t.blocks[justified].id.Position,
		},
	}
	if position.GetSlot() == contestedSlot {
		b.depth++
	}
	t.blocks = append(t.blocks, b)
}

func (t *pollTree) describeBlocks() string {
	var lines []string
	for index, b := range t.blocks {
		position := b.id.Position
		lines = append(lines, fmt.Sprintf("block %d: position=%d/%d/%d parent=%d justified=%d",
			index, position.GetSlot(), position.GetView(), position.GetNumber(), b.parent, b.justified))
	}
	return strings.Join(lines, "\n")
}
