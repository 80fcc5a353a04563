package model

import (
	"fmt"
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
	view        protection.Block
	recentRoots [types.RecentRootCount]types.Root // a root's first byte is the block's index plus 1
	parent      int
	certified   int // the block whose certificate this block carries, or none
	ancestors   blockMask
	justified   int // the block that justified.root names
	sets        sets
	pendingSlot uint64

	// The next fields summarize the tree up to and including this block.
	requiredCertificates blockMask // the blocks whose certificate some block carries
	requiredProofs       blockMask // those whose certificate must contain a finality proof
	usedSetCount         int
}

func (b *block) getSlot() uint64       { return b.view.Rank.Position.GetSlot() }
func (b *block) getSourceSlot() uint64 { return b.view.Rank.JustifiedPosition.GetSlot() }

// tree is a block tree that grows and shrinks at its end. Slots never decrease with the index.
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
}

func (t *tree) getBoundary(slot uint64) uint64 { return slot - slot%t.bounds.SlotsPerCheckpoint }

// findAncestor returns the latest ancestor at or before slot. It follows parent links,
// and so does not depend on the signer's use of recent_roots.
func (t *tree) findAncestor(index int, slot uint64) int {
	for t.blocks[index].getSlot() > slot {
		index = t.blocks[index].parent
	}
	return index
}

// forEachExtension appends each valid next block in turn and calls visit, until visit returns false.
func (t *tree) forEachExtension(visit func() bool) {
	lastSlot := t.blocks[t.blockCount].getSlot()
	firstSlot := lastSlot + 1
	if t.bounds.HasEquivocation && lastSlot > 0 {
		firstSlot = lastSlot
	}
	t.blockCount++
	defer func() { t.blockCount-- }()
	for slot := firstSlot; slot <= lastSlot+1; slot++ {
		for parent := 0; parent < t.blockCount && t.blocks[parent].getSlot() < slot; parent++ { // A parent's slot is lower (STF-HEADER-2).
			for certified := none; certified < t.blockCount; certified++ {
				if certified != none && !t.isCertificateValid(slot, parent, certified) {
					continue
				}
				if !t.visitBlock(slot, parent, certified, false, visit) {
					return
				}
				if t.canPromote(parent, certified) && !t.visitBlock(slot, parent, certified, true, visit) {
					return
				}
			}
		}
	}
}

// isCertificateValid is STF-CERT-1 to STF-CERT-3 without the age limit, which only removes trees.
func (t *tree) isCertificateValid(slot uint64, parent, certified int) bool {
	parentBlock, certifiedBlock := &t.blocks[parent], &t.blocks[certified]
	return parentBlock.getSourceSlot() < certifiedBlock.getSlot() && certifiedBlock.getSlot() < slot &&
		(parentBlock.ancestors.contains(certified) || t.bounds.Mutation == CertificateInNonDescendant) &&
		certifiedBlock.sets == parentBlock.sets
}

// canPromote reports whether the certificate promotes the pending set if it contains a finality proof (STF-CERT-8).
func (t *tree) canPromote(parent, certified int) bool {
	if certified == none || t.blocks[parent].sets.pending == none {
		return false
	}
	switch t.bounds.Mutation {
	case PromotionOnAnyProof:
		return true
	case PromotionOnJustification:
		return t.getBoundary(t.blocks[certified].getSlot()) >= t.blocks[parent].pendingSlot
	default:
		return t.getBoundary(t.blocks[certified].getSourceSlot()) >= t.blocks[parent].pendingSlot
	}
}

// visitBlock writes the newest block and calls visit without a set change and with each possible one.
func (t *tree) visitBlock(slot uint64, parent, certified int, isPromoting bool, visit func() bool) bool {
	b := t.writeBlock(slot, parent, certified, isPromoting)
	if !visit() {
		return false
	}
	if b.sets.pending != none { // One change is pending at a time (GOV-SET-2).
		return true
	}
	// Sets are introduced in index order, and any earlier one may return. GOV-SET-7 only removes behaviours.
	usedSetCount := b.usedSetCount
	for pending := range min(usedSetCount+1, len(t.bounds.Sets)) {
		if pending == b.sets.active {
			continue
		}
		b.sets.pending, b.pendingSlot, b.usedSetCount = pending, slot, max(usedSetCount, pending+1)
		if !visit() {
			return false
		}
	}
	return true
}

// writeBlock derives the newest block's state from its parent's (STF-SLOT-1, STF-CERT-7, STF-CERT-8).
func (t *tree) writeBlock(slot uint64, parent, certified int, isPromoting bool) *block {
	b, previous, parentBlock := &t.blocks[t.blockCount], &t.blocks[t.blockCount-1], &t.blocks[parent]
	b.parent, b.certified, b.ancestors = parent, certified, parentBlock.ancestors|1<<t.blockCount
	b.justified, b.sets, b.pendingSlot = parentBlock.justified, parentBlock.sets, parentBlock.pendingSlot
	b.requiredCertificates, b.requiredProofs, b.usedSetCount = previous.requiredCertificates, previous.requiredProofs, previous.usedSetCount
	b.view.Rank = types.Rank{JustifiedPosition: types.NewPlainPosition(parentBlock.getSourceSlot()), Height: parentBlock.view.Rank.Height + 1, Position: types.NewPlainPosition(slot)}
	b.view.ParentRoot = parentBlock.view.Root
	copy(b.recentRoots[:], parentBlock.recentRoots[:parentBlock.getSlot()])
	for earlierSlot := parentBlock.getSlot(); earlierSlot < slot; earlierSlot++ {
		b.recentRoots[earlierSlot] = parentBlock.view.Root
	}
	if certified != none {
		b.view.Rank.JustifiedPosition = types.NewPlainPosition(t.blocks[certified].getSlot())
		b.justified = t.findAncestor(parent, t.getBoundary(b.getSourceSlot()))
		b.requiredCertificates |= 1 << certified
	}
	if isPromoting {
		b.sets, b.pendingSlot = sets{number: b.sets.number + 1, active: b.sets.pending, pending: none}, 0
		if t.bounds.Mutation != PromotionOnJustification {
			b.requiredProofs |= 1 << certified
		}
	}
	return b
}

// isSupportedBy reports whether quorums, a result of combineHistories, has every certificate that a block carries.
func (t *tree) isSupportedBy(quorums history) bool {
	newest := &t.blocks[t.blockCount]
	return quorums.includes(history{votes: newest.requiredCertificates, commits: newest.requiredProofs})
}

// getCertifiedAncestor returns the block at the source slot of a block, or no block if that slot is 0.
func (t *tree) getCertifiedAncestor(index int) blockMask {
	return 1 << t.findAncestor(index, t.blocks[index].getSourceSlot()) &^ genesisMask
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
		fmt.Fprintf(&text, "block %d: slot=%d parent=%d certifies=%d source=(%d, block %d) active=%d pending=%d\n",
			index, b.getSlot(), b.parent, b.certified, b.getSourceSlot(), b.justified, b.sets.active, b.sets.pending)
	}
	return text.String()
}
