package node

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// maxBytesPerBlock is the limit of NODE-MEMORY-1 for the index entry of one unfinalized block.
const maxBytesPerBlock = 512

// importRecorder is a chain.Store that records imported blocks independently of the chain's entries.
// The ChainService's lock guards it.
type importRecorder struct {
	chain.Store
	node *Node
	// children maps a parent root to the set of its imported children's roots.
	children map[types.Root]map[types.Root]struct{}
}

// installImportRecorder wraps the chain's store and records the blocks that earlier processes
// imported. It must be called before Node.Run.
func installImportRecorder(node *Node) (*importRecorder, error) {
	stored, err := node.store.GetUnfinalized()
	if err != nil {
		return nil, err
	}
	recorder := &importRecorder{Store: node.Chain.chain.Store, node: node, children: map[types.Root]map[types.Root]struct{}{}}
	for index := range stored {
		recorder.recordBlock(stored[index].Header.ComputeRoot(), stored[index].Header.ParentRoot)
	}
	node.Chain.chain.Store = recorder
	return recorder, nil
}

func (r *importRecorder) recordBlock(root, parentRoot types.Root) {
	if r.children[parentRoot] == nil {
		r.children[parentRoot] = map[types.Root]struct{}{}
	}
	r.children[parentRoot][root] = struct{}{}
}

// PutBlock implements chain.Store.
func (r *importRecorder) PutBlock(root types.Root, block *types.SignedBlock, effects *chain.Effects) error {
	r.recordBlock(root, block.Header.ParentRoot)
	return r.Store.PutBlock(root, block, effects)
}

func (r *importRecorder) countDescendants(root types.Root) (count int) {
	for child := range r.children[root] {
		count += 1 + r.countDescendants(child)
	}
	return count
}

// checkTreeSize allows maxBytesPerBlock for the finalized block and for each imported descendant.
func (r *importRecorder) checkTreeSize() error {
	r.node.Chain.mutex.Lock()
	defer r.node.Chain.mutex.Unlock()
	size, _ := r.node.Chain.chain.MeasureTree()
	count := r.countDescendants(r.node.Chain.chain.GetFinalized().Root)
	if limit := maxBytesPerBlock * (count + 1); size > limit {
		return fmt.Errorf("NODE-MEMORY-1: block_tree=%d bytes, expected at most %d for unfinalized_block_count=%d", size, limit, count)
	}
	return nil
}
