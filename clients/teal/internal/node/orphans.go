package node

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Blocks with unknown parents cannot be fully validated, so their buffer is bounded (SYNC-HOLD-1).
const (
	maxOrphans          = 16
	maxOrphanBytes      = 8 << 20
	orphanLifetimeSlots = 4
)

type orphan struct {
	block      *types.SignedBlock
	member     uint64
	expirySlot int64
	// isPushed is true if a foreign link has pushed it, so that the own links get it once it is accepted (SEGMENT-PUSH-1).
	isPushed bool
}

// orphanBuffer holds gossiped blocks whose parents are unknown, in ascending order of position.
type orphanBuffer []orphan

// addBlock keeps a block if its proposer, one of groups, has signed it and that member has fewer than memberLimit here.
func (b *orphanBuffer) addBlock(verifier *committee.Verifier, groups []types.Group, memberLimit int, block *types.SignedBlock, clockSlot int64) {
	if block.Header.Proposer >= uint64(len(groups)) {
		return
	}
	member := groups[block.Header.Proposer].Member
	memberCount := 0
	for _, other := range *b {
		if other.block.Header == block.Header {
			return
		}
		if other.member == member {
			memberCount++
		}
	}
	if memberCount >= memberLimit || !proof.HasValidSignature(verifier, groups, block) || state.CheckBodyRoot(block) != nil {
		return
	}
	*b = append(*b, orphan{block: block, member: member, expirySlot: clockSlot + orphanLifetimeSlots})
	slices.SortStableFunc(*b, func(first, second orphan) int {
		return first.block.Header.Position.Compare(second.block.Header.Position)
	})
	for size, limit := b.measureBlocks(); len(*b) > maxOrphans || size > limit; size, limit = b.measureBlocks() {
		*b = slices.Delete(*b, len(*b)-1, len(*b))
	}
}

func (b *orphanBuffer) hasBlock(header *types.BlockHeader) bool {
	return slices.ContainsFunc(*b, func(current orphan) bool { return current.block.Header == *header })
}

func (b *orphanBuffer) markPushed(header *types.BlockHeader) {
	for index := range *b {
		if current := &(*b)[index]; current.block.Header == *header {
			current.isPushed = true
		}
	}
}

func (b *orphanBuffer) takeChildren(parentRoot types.Root) (children []orphan) {
	for _, current := range *b {
		if current.block.Header.ParentRoot == parentRoot {
			children = append(children, current)
		}
	}
	*b = slices.DeleteFunc(*b, func(current orphan) bool { return current.block.Header.ParentRoot == parentRoot })
	return children
}

func (b *orphanBuffer) expireBlocks(clockSlot int64) {
	*b = slices.DeleteFunc(*b, func(current orphan) bool { return current.expirySlot < clockSlot })
}

func (b *orphanBuffer) measureBlocks() (size, limit int) {
	for _, current := range *b {
		size += ssz.Measure(current.block)
	}
	return size, maxOrphanBytes
}
