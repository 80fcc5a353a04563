package testpeer

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

// Chain is one branch from the genesis block, with the finality that its certificates prove.
// It is immutable, so a branch point is simply an older Chain. Extend and ExtendCertified use the
// builder, which is not safe for concurrent use; the other methods are.
type Chain struct {
	// Blocks starts with the genesis block.
	Blocks []consensus.Snapshot
	// Record is nil while only the genesis block is finalized.
	Record   *types.FinalizedRecord
	Handoffs types.Handoffs
	// Unincluded is the highest certificate if no block includes it, and otherwise nil.
	Unincluded *CertifiedChain

	roots          []types.Root             // of Blocks
	adoptedRecords []*types.FinalizedRecord // each value that Record has had
	builder        *builder.Builder
}

// CertifiedChain is a certificate with the chain whose head it certifies.
type CertifiedChain struct {
	Certificate types.Certificate
	Chain       *Chain
}

// NewChain returns the chain that has only the genesis block of b.
func NewChain(b *builder.Builder) *Chain {
	return &Chain{Blocks: []consensus.Snapshot{b.Origin}, roots: []types.Root{b.GenesisRoot}, builder: b}
}

// Extend returns c followed by a block with the given slot and valid body.
func (c *Chain) Extend(slot uint64, body types.BlockBody) *Chain {
	return c.appendValid(c.builder.Extend(c.GetHead(), slot, body))
}

// ExtendAt returns c followed by a segment at position, with a certificate for the head in which every group commits.
func (c *Chain) ExtendAt(position types.Position, body types.BlockBody) *Chain {
	return c.appendValid(c.builder.ExtendAt(c.GetHead(), position, body))
}

func (c *Chain) appendValid(snapshot consensus.Snapshot) *Chain {
	sets, body, next := c.GetHead().State.Core.Sets, &snapshot.Block.Body, c.Append(snapshot)
	if len(body.Certificates) == 0 || !consensus.ContainsFinalityProof(sets, body.Certificates[0]) {
		return next
	}
	proof := body.Certificates[0].GetFinalityProof()
	return next.adoptRecord(proofs.BuildRecord(proof, c.Blocks[c.FindBlock(proof.Data.Source.Root)].Block.Header, sets))
}

// FinalizeHead returns c with a block proof of all groups for its head. It uses the builder.
func (c *Chain) FinalizeHead() *Chain {
	return c.adoptRecord(c.builder.BuildBlockRecord(c.GetHead(), builder.GetGroupIDs(c.GetHead().State.Core.Sets)))
}

func (c *Chain) adoptRecord(record types.FinalizedRecord) *Chain {
	next := new(*c)
	if record.Proof.GetHorizon(c.builder.Config).IsAfter(c.GetFinalizedHorizon()) {
		next.Record = &record
		next.adoptedRecords = append(slices.Clip(c.adoptedRecords), &record)
	}
	if proofs.IsHandoff(&record) && record.SetNumber == uint64(len(c.Handoffs.Records)) {
		next.Handoffs.Records = append(slices.Clip(c.Handoffs.Records), record)
	}
	return next
}

// ExtendCertified is Extend with a certificate for the head in which every group commits, unless
// the head is the genesis block or too old for one (STF-CERT-1).
func (c *Chain) ExtendCertified(slot uint64, body types.BlockBody) *Chain {
	if headSlot := c.GetHead().Block.Header.Position.GetSlot(); headSlot > 0 && slot-headSlot <= types.MaxCertificateAge {
		body.Certificates = []types.Certificate{c.builder.CertifyAll(c.GetHead())}
	}
	return c.Extend(slot, body)
}

// Append returns c followed by a block that need not be valid. The finality stays that of c.
func (c *Chain) Append(snapshot consensus.Snapshot) *Chain {
	next := *c
	next.Blocks = append(slices.Clip(c.Blocks), snapshot)
	next.roots = append(slices.Clip(c.roots), snapshot.Block.Root())
	return &next
}

// GetHead returns the last block.
func (c *Chain) GetHead() consensus.Snapshot { return c.Blocks[len(c.Blocks)-1] }

// FindBlock returns the index in Blocks of the block with root, or -1.
func (c *Chain) FindBlock(root types.Root) int { return slices.Index(c.roots, root) }

// GetFinalized returns the finalized block (FC-FINAL-1).
func (c *Chain) GetFinalized() consensus.Snapshot {
	if c.Record == nil {
		return c.Blocks[0]
	}
	return c.Blocks[c.FindBlock(c.Record.Proof.Data.Source.Root)]
}

// GetFinalizedHorizon returns the finalized horizon (FC-FINAL-1).
func (c *Chain) GetFinalizedHorizon() types.Position {
	if c.Record == nil {
		return types.Position{}
	}
	return c.Record.Proof.GetHorizon(c.builder.Config)
}

// GetFinalizedEpoch returns the finalized epoch (FC-FINAL-4).
func (c *Chain) GetFinalizedEpoch() uint64 {
	return c.builder.Config.Epoch(c.GetFinalizedHorizon().GetSlot())
}

// GetCheckpoint returns the latest block at or before the first slot of epoch (FC-FINAL-4).
func (c *Chain) GetCheckpoint(epoch uint64) consensus.Snapshot {
	index := len(c.Blocks) - 1
	for c.Blocks[index].Block.Header.Position.IsAfter(types.NewPlainPosition(epoch * c.builder.Config.SlotsPerEpoch)) {
		index--
	}
	return c.Blocks[index]
}

// BuildBundle returns the checkpoint of the finalized epoch, or nil in epoch 0.
func (c *Chain) BuildBundle() *types.CheckpointBundle {
	if c.GetFinalizedEpoch() == 0 {
		return nil
	}
	// The look-up is only for ancestors of the finalized block, so it cannot fail.
	bundle, _ := proofs.BuildCheckpoint(c.builder.Config, c.Handoffs, *c.Record, func(root types.Root) (consensus.Snapshot, error) {
		return c.Blocks[c.FindBlock(root)], nil
	})
	return bundle
}
