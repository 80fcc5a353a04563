package dashboard

import (
	"cmp"
	"context"
	"maps"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// block is what the page shows of a block.
type block struct {
	types.BlockHeader
	root          types.Root
	transferCount int
	// source is the node that served the block.
	source *sdk.Client
	// nextProposers has the groups that were to propose a child in the following slots. It is set only
	// if a poll read this block's state, on which the schedule depends (SET-3).
	nextProposers []uint64
}

// blockTree holds the blocks of the window from every branch that a node has had as its head, and
// the last block before the window.
type blockTree map[types.Root]*block

// readChain downloads each new block's manifest once, from one node.
func (d *Dashboard) readChain(ctx context.Context, o *observation) {
	source := cmp.Or(o.head, o.finalized)
	if source == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout) // The next poll continues an unfinished download.
	defer cancel()
	firstSlot, _ := o.getWindow()
	maps.DeleteFunc(d.tree, func(_ types.Root, known *block) bool { return known.Position.GetSlot()+windowSlots < firstSlot })
	isVisited := map[types.Root]bool{}
	visit := func(client *sdk.Client, tip sdk.Header) {
		if tip.Root != (types.Root{}) && !isVisited[tip.Root] && tip.Header.Position.GetSlot() >= firstSlot {
			isVisited[tip.Root] = true
			d.tree.addBranch(ctx, client, tip.Root, firstSlot)
		}
	}
	visit(source.Client, source.Head)
	if o.finalized != nil {
		visit(o.finalized.Client, o.finalized.Finalized)
	}
	for _, node := range o.nodes {
		visit(node.Client, node.Head)
	}
}

// readRegistry downloads the state's core from the best node.
func (d *Dashboard) readRegistry(ctx context.Context, o *observation) {
	source := cmp.Or(o.head, o.finalized)
	if source == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	state := sdk.Finalized
	if source.hasHead() {
		state = sdk.Head
	}
	if manifest, err := source.Client.GetManifest(ctx, state); err == nil {
		d.core = &manifest.Core
	}
	head := d.tree[source.Head.Root]
	if head != nil && head.nextProposers == nil && d.core != nil && d.core.Position == head.Position {
		for offset := range uint64(windowSlots) {
			head.nextProposers = append(head.nextProposers, d.network.GetChain().GetProposer(d.core, head.Position.GetSlot()+1+offset))
		}
	}
}

// addBranch adds a block and its ancestors down to firstSlot, as far as the node serves them.
func (t blockTree) addBranch(ctx context.Context, client *sdk.Client, root types.Root, firstSlot uint64) {
	for range 2 * windowSlots * types.MaxSegments {
		if t[root] == nil {
			manifest, err := client.GetBlockManifest(ctx, sdk.AtRoot(root))
			if err != nil || manifest.Block.Root() != root {
				return
			}
			t[root] = &block{BlockHeader: manifest.Block.Header, root: root, source: client, transferCount: int(min(manifest.TransferCount, types.MaxTransfers))}
		}
		if !t[root].Position.IsAfter(types.NewInitialPosition(types.Version3, firstSlot)) {
			return
		}
		root = t[root].ParentRoot
	}
}

// slotBlock is a slot's block on one branch, which has one or more segments.
type slotBlock struct {
	first, last   *block
	transferCount int
	// transferCounts has those of the segments, from the last to the first.
	transferCounts []int
}

// branch is a block with its ancestors. It has them all from firstKnownPosition on, and the slots from firstKnownSlot on.
type branch struct {
	blocksBySlot       map[uint64]*slotBlock
	roots              map[types.Root]bool
	firstKnownPosition types.Position
	firstKnownSlot     uint64
}

func (t blockTree) getBranch(tip sdk.Header) branch {
	result := branch{
		blocksBySlot: map[uint64]*slotBlock{}, roots: map[types.Root]bool{},
		firstKnownPosition: tip.Header.Position.GetSuccessor(), firstKnownSlot: tip.Header.Position.GetSlot() + 1,
	}
	for known := t[tip.Root]; known != nil; known = t[known.ParentRoot] {
		slot := known.Position.GetSlot()
		result.roots[known.root], result.firstKnownPosition, result.firstKnownSlot = true, known.Position, slot
		whole := cmp.Or(result.blocksBySlot[slot], &slotBlock{last: known})
		whole.first = known
		whole.transferCount += known.transferCount
		whole.transferCounts = append(whole.transferCounts, known.transferCount)
		result.blocksBySlot[slot] = whole
		if t[known.ParentRoot] == nil && !known.Position.IsInitial() { // Earlier segments of the slot may be missing.
			delete(result.blocksBySlot, slot)
			result.firstKnownSlot++
		}
	}
	return result
}

func (b branch) containsBlock(known *block) bool {
	return b.roots[known.root]
}

// countTransfersAfter returns the transfers of tip and its ancestors after position. isComplete is false if the tree lacks one of those blocks.
func (t blockTree) countTransfersAfter(tip sdk.Header, position types.Position) (transferCount uint64, isComplete bool) {
	for known := t[tip.Root]; known != nil; known = t[known.ParentRoot] {
		if !known.Position.IsAfter(position) {
			return transferCount, true
		}
		transferCount += uint64(known.transferCount)
	}
	return transferCount, false
}

// copyForkBlocks returns the blocks that are known to be outside the best chain.
func (o *observation) copyForkBlocks() map[types.Root]block {
	canonical, _ := o.getBranches()
	forkBlocks := map[types.Root]block{}
	for root, known := range o.tree {
		if known.Position.GetSlot() >= canonical.firstKnownSlot && !canonical.containsBlock(known) {
			forkBlocks[root] = *known
		}
	}
	return forkBlocks
}

// getBranches returns the best head's chain and the finalized chain. They are the same unless a head extends the finalized block.
func (o *observation) getBranches() (canonical, finalized branch) {
	finalized.firstKnownSlot = ^uint64(0)
	if o.finalized != nil {
		finalized = o.tree.getBranch(o.finalized.Finalized)
	}
	if o.head == nil || o.lacksFinalizedBlock(o.head) {
		return finalized, finalized
	}
	return o.tree.getBranch(o.head.Head), finalized
}
