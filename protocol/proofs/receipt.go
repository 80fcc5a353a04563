package proofs

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// The generalized positions of the two lists in a BlockBody, and the depths of their trees with the length mix-in.
const (
	transfersFieldIndex = 4
	resultsFieldIndex   = 5
	transfersDepth      = 19 + 1
	resultsDepth        = 14 + 1
	partDepth           = 10
	bodyDepth           = 3
	resultsPerChunk     = 32
	recentRootsDepth    = 6
)

// Outcome is what a valid receipt proves about its transfer.
type Outcome struct {
	// Header is the header of the finalized block that includes the transfer.
	Header types.BlockHeader
	Result uint8
}

// VerifyReceipt returns the finalized outcome that receipt proves (RECEIPT-1 to RECEIPT-4).
func (v *Verifier) VerifyReceipt(receipt *types.Receipt) (Outcome, error) {
	if receipt.Version != FormatVersion || receipt.GenesisRoot != v.chain.GenesisRoot {
		return Outcome{}, rule.Errorf("RECEIPT-1", rule.WrongChain, "version=%d and genesis_root=%s, expected %d and %s", receipt.Version, receipt.GenesisRoot, FormatVersion, v.chain.GenesisRoot)
	}
	if err := v.VerifyFromGenesis(receipt.Handoffs, &receipt.Record); err != nil {
		return Outcome{}, err
	}
	header := receipt.Record.SourceHeader
	for position, link := range receipt.Links {
		if link.Index >= types.RecentRootCount || ssz.ComputeBranchRoot(link.Header.Root(), link.Branch[:], link.Index) != header.RecentRootsRoot {
			return Outcome{}, rule.Errorf("RECEIPT-2", rule.WrongLink, "links[%d] does not prove its header at index=%d under recent_roots_root=%s", position, link.Index, header.RecentRootsRoot)
		}
		header = link.Header
	}
	index := receipt.TransferIndex
	if index >= types.MaxTransfers || ssz.ComputeBranchRoot(ssz.HashTreeRoot(&receipt.Transfer), receipt.TransferBranch[:], transfersFieldIndex<<transfersDepth|index) != header.BodyRoot {
		return Outcome{}, rule.Errorf("RECEIPT-3", rule.WrongTransferBranch, "transfer_branch does not prove the transfer at index=%d under body_root=%s", index, header.BodyRoot)
	}
	if ssz.ComputeBranchRoot(receipt.ResultsChunk, receipt.ResultsBranch[:], resultsFieldIndex<<resultsDepth|index/resultsPerChunk) != header.BodyRoot {
		return Outcome{}, rule.Errorf("RECEIPT-4", rule.WrongResultBranch, "results_branch does not prove chunk=%d under body_root=%s", index/resultsPerChunk, header.BodyRoot)
	}
	return Outcome{Header: header, Result: receipt.ResultsChunk[index%resultsPerChunk]}, nil
}

// HeaderLookup returns the header of the block with the given root.
type HeaderLookup func(root types.Root) (types.BlockHeader, error)

// BuildReceipt returns the receipt of transfer transferIndex of block, which is
// an ancestor of the record's source. handoffs holds at least those before the
// record's set. getHeader is called for the headers from the source back to
// block, and for up to 64 slots before it; a header may be requested twice.
func BuildReceipt(chain consensus.Chain, handoffs types.Handoffs, record types.FinalizedRecord, block *types.SignedBlock, transferIndex int, getHeader HeaderLookup) (*types.Receipt, error) {
	manifest, parts := types.SplitBlock(block)
	if transferIndex < 0 || transferIndex >= len(block.Body.Transfers) {
		return nil, fmt.Errorf("transfer index=%d, expected below %d", transferIndex, len(block.Body.Transfers))
	}
	return BuildReceiptFromPart(chain, handoffs, record, manifest, &parts[transferIndex/types.TransfersPerPart], transferIndex, getHeader)
}

// BuildReceiptFromPart is BuildReceipt given the block's manifest and the one part that has the transfer.
// It does not verify them: a wrong one gives an invalid receipt.
func BuildReceiptFromPart(chain consensus.Chain, handoffs types.Handoffs, record types.FinalizedRecord, manifest *types.BlockManifest, part *types.BlockPart, transferIndex int, getHeader HeaderLookup) (*types.Receipt, error) {
	if record.SetNumber > uint64(len(handoffs.Records)) {
		return nil, fmt.Errorf("handoff count=%d, expected at least set_number=%d", len(handoffs.Records), record.SetNumber)
	}
	block, partIndex, indexInPart := &manifest.Block, transferIndex/types.TransfersPerPart, transferIndex%types.TransfersPerPart
	if transferIndex < 0 || indexInPart >= len(part.Transfers) || partIndex >= len(manifest.PartRoots) {
		return nil, fmt.Errorf("transfer index=%d, but the block has %d parts and the part has %d transfers", transferIndex, len(manifest.PartRoots), len(part.Transfers))
	}
	resultProof, err := ssz.Prove(&block.Body, "results", transferIndex)
	if err != nil {
		return nil, err
	}
	// The manifest's body has no transfers, so their root, the sibling of the results, comes from the transfer's branch.
	transferBranch := buildTransferBranch(manifest, part, partIndex, indexInPart)
	resultProof.Branch[resultsDepth] = ssz.ComputeBranchRoot(ssz.HashTreeRoot(&part.Transfers[indexInPart]), transferBranch[:transfersDepth], uint64(transferIndex))
	links, err := BuildLinks(record.SourceHeader, block.Header, getHeader)
	if err != nil {
		return nil, err
	}
	return &types.Receipt{
		Version:        FormatVersion,
		GenesisRoot:    chain.GenesisRoot,
		Handoffs:       types.Handoffs{Records: handoffs.Records[:record.SetNumber]},
		Record:         record,
		Links:          links,
		Transfer:       part.Transfers[indexInPart],
		TransferIndex:  uint64(transferIndex),
		TransferBranch: [23]types.Root(transferBranch),
		ResultsChunk:   resultProof.Leaf,
		ResultsBranch:  [18]types.Root(resultProof.Branch),
	}, nil
}

// buildTransferBranch goes up through the part, the other parts, the list's length and the body's other fields.
func buildTransferBranch(manifest *types.BlockManifest, part *types.BlockPart, partIndex, indexInPart int) []types.Root {
	partRoots := slices.Repeat([]types.Root{types.ComputePartRoot(nil)}, types.MaxTransfers/types.TransfersPerPart)
	copy(partRoots, manifest.PartRoots)
	return slices.Concat(
		ssz.BuildBranch(new(types.SignedTransfer).AppendRootsSSZ(nil, part.Transfers), uint64(indexInPart), partDepth),
		ssz.BuildBranch(partRoots, uint64(partIndex), transfersDepth-1-partDepth),
		[]types.Root{ssz.HashTreeRoot(manifest.TransferCount)},
		ssz.BuildBranch(ssz.GetLeaves(&manifest.Block.Body), transfersFieldIndex, bodyDepth),
	)
}

// BuildLinks returns the fewest links that lead from the header current to its ancestor target.
func BuildLinks(current, target types.BlockHeader, getHeader HeaderLookup) (links []types.AncestorLink, err error) {
	for current != target {
		if current.Position.Unreviewed() <= target.Position.Unreviewed() {
			return nil, fmt.Errorf("block=%s at slot=%d is not an ancestor of the record's source", target.Root(), target.Position.Unreviewed())
		}
		// Rebuild the recent_roots of current from its ancestors, and link to the oldest of them that is not before target.
		var link types.AncestorLink
		recentRoots := make([]types.Root, types.RecentRootCount)
		ancestor, ancestorRoot := current, types.Root{}
		for age := uint64(1); age <= min(current.Position.Unreviewed(), types.RecentRootCount); age++ {
			slot := current.Position.Unreviewed() - age
			if ancestor.Position.Unreviewed() > slot {
				ancestorRoot = ancestor.ParentRoot
				ancestor, err = getHeader(ancestorRoot)
				if err != nil {
					return nil, fmt.Errorf("get header=%s: %w", ancestorRoot, err)
				}
				if ancestor.Root() != ancestorRoot {
					return nil, fmt.Errorf("header has root=%s, expected %s", ancestor.Root(), ancestorRoot)
				}
			}
			recentRoots[slot%types.RecentRootCount] = ancestorRoot
			if slot >= target.Position.Unreviewed() {
				link.Header, link.Index = ancestor, slot%types.RecentRootCount
			}
		}
		link.Branch = [recentRootsDepth]types.Root(ssz.BuildBranch(recentRoots, link.Index, recentRootsDepth))
		links, current = append(links, link), link.Header
	}
	return links, nil
}
