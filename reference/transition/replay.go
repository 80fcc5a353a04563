package transition

import (
	"fmt"
	"iter"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// Replay audits a history. It applies blocks, which start with a child of the
// genesis block, verifying every signature and root, and returns the last
// snapshot. If visit is not nil, it receives each snapshot, the genesis first.
// Replay stops at the first error of blocks, of the transition or of visit.
func Replay(genesis *types.Genesis, blocks iter.Seq2[*types.SignedBlock, error], visit func(consensus.Snapshot) error) (consensus.Snapshot, error) {
	if visit == nil {
		visit = func(consensus.Snapshot) error { return nil }
	}
	chain, head, err := consensus.BuildGenesis(genesis)
	if err != nil {
		return consensus.Snapshot{}, err
	}
	if err := visit(head); err != nil {
		return consensus.Snapshot{}, err
	}
	for block, err := range blocks {
		if err != nil {
			return consensus.Snapshot{}, err
		}
		if head, err = ApplyBlock(chain, head, block); err != nil {
			return consensus.Snapshot{}, fmt.Errorf("block at slot=%d with root=%s: %w", block.Header.Slot, block.Root(), err)
		}
		if err := visit(head); err != nil {
			return consensus.Snapshot{}, err
		}
	}
	return head, nil
}
