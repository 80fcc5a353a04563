// Package signertest builds the synthetic blocks that the signer's tests offer. Their headers, vote
// data and recent roots are consistent, which is all that a signer can check; they have no state.
package signertest

import (
	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Block is an immutable block with a link to its parent.
type Block struct {
	Header types.BlockHeader
	Root   types.Root
	Parent *Block

	body               types.BlockBody
	slotsPerCheckpoint uint64
	recentRoots        [types.RecentRootCount]types.Root
}

// NewGenesis returns the first block of a chain.
func NewGenesis(slotsPerCheckpoint uint64) *Block {
	return &Block{Root: types.BlockHeader{}.Root(), slotsPerCheckpoint: slotsPerCheckpoint}
}

// Extend returns a child with an empty body, proposed by group 0. Children that differ only in variant are different blocks.
func (b *Block) Extend(slot, justifiedSlot uint64, variant byte) *Block {
	return b.ExtendAt(types.NewPlainPosition(slot), types.NewPlainPosition(justifiedSlot), variant)
}

// ExtendAt is Extend for any positions.
func (b *Block) ExtendAt(position, justified types.Position, variant byte) *Block {
	slot := position.GetSlot()
	child := &Block{Parent: b, slotsPerCheckpoint: b.slotsPerCheckpoint, recentRoots: b.recentRoots}
	for earlierSlot := max(b.Header.Position.GetSlot(), slot-min(slot, types.RecentRootCount)); earlierSlot < slot; earlierSlot++ {
		child.recentRoots[earlierSlot%types.RecentRootCount] = b.Root
	}
	child.Header = types.BlockHeader{
		Position: position, ParentRoot: b.Root, StateRoot: types.Root{variant}, BodyRoot: ssz.HashTreeRoot(&types.BlockBody{}),
		Height: b.Header.Height + 1, JustifiedPosition: justified, RecentRootsRoot: ssz.HashTreeRoot(&child.recentRoots),
	}
	child.Root = child.Header.Root()
	return child
}

// WithTransfers returns a sibling of b whose body has transferCount zero transfers.
func (b *Block) WithTransfers(transferCount int) *Block {
	sibling := *b
	sibling.body = types.BlockBody{Transfers: make([]types.SignedTransfer, transferCount), Results: make([]uint8, transferCount)}
	sibling.Header.BodyRoot = ssz.HashTreeRoot(&sibling.body)
	sibling.Root = sibling.Header.Root()
	return &sibling
}

// ExtendCertified returns a child that justifies b.
func (b *Block) ExtendCertified(slot uint64, variant byte) *Block {
	return b.Extend(slot, b.Header.Position.GetSlot(), variant)
}

// FindCheckpoint follows parent links to the latest ancestor at or before boundary(slot).
func (b *Block) FindCheckpoint(slot uint64) *Block {
	for b.Header.Position.IsAfter(types.NewPlainPosition(slot / b.slotsPerCheckpoint * b.slotsPerCheckpoint)) {
		b = b.Parent
	}
	return b
}

// NewOffer returns the offer that a node sends for b.
func (b *Block) NewOffer() *direct.Offer {
	source := types.Justified{Position: b.Header.JustifiedPosition, Root: b.FindCheckpoint(b.Header.JustifiedPosition.GetSlot()).Root}
	return &direct.Offer{Header: b.Header, Data: types.VoteData{Position: b.Header.Position, BlockRoot: b.Root, Source: source}, RecentRoots: b.recentRoots}
}

// NewBuildResponse returns the response of a node that has built b.
func (b *Block) NewBuildResponse() *direct.BuildResponse {
	return &direct.BuildResponse{Slot: b.Header.Position.GetSlot(),
		Proposals: []types.Proposal{types.NewProposal(&types.SignedBlock{Header: b.Header, Body: b.body})}}
}

// NewCertified returns the report of a node that has b's certificate.
func (b *Block) NewCertified() *direct.Certified {
	return &direct.Certified{Position: b.Header.Position, BlockRoot: b.Root}
}
