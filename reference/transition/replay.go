package transition

import (
	"fmt"
	"iter"

	"puddlewick.example/puddlewick/reference/types"
)

// Replay audits a history. It applies blocks, which start with a child of the
// genesis block, verifying every signature and root, and returns the last
// snapshot. If visit is not nil, it receives each snapshot, the genesis first.
// Replay stops at the first error of blocks, of the transition or of visit.
func Replay(genesis *types.Genesis, blocks iter.Seq2[*types.SignedBlock, error], visit func(Snapshot) error) (Snapshot, error) {
	if visit == nil {
		visit = func(Snapshot) error { return nil }
	}
	chain, head, err := BuildGenesis(genesis)
	if err != nil {
		return Snapshot{}, err
	}
	if err := visit(head); err != nil {
		return Snapshot{}, err
	}
	for block, err := range blocks {
		if err != nil {
			return Snapshot{}, err
		}
		if head, err = chain.ApplyBlock(head, block); err != nil {
			return Snapshot{}, fmt.Errorf("block at slot=%d with root=%s: %w", block.Header.Slot, block.Root(), err)
		}
		if err := visit(head); err != nil {
			return Snapshot{}, err
		}
	}
	return head, nil
}
