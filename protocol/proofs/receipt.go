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
		return Outcome{}, rule.Errorf("RECEIPT-1", rule.WrongChain, "version=%d and genesis_root=%s, expected %d and %s",
			receipt.Version, receipt.GenesisRoot, FormatVersion, v.chain.GenesisRoot)
	}
	if err := v.VerifyFromGenesis(receipt.Handoffs, &receipt.Record); err != nil {
		return Outcome{}, err
	}
	header := receipt.Record.SourceHeader
	for linkIndex, link := range receipt.Links {
		if !isValidLink(header, link) {
			return Outcome{}, rule.Errorf("RECEIPT-2", rule.WrongLink, "links[%d] does not prove its header at index=%d under block=%s", linkIndex, link.Index,
				header.Root())
		}
		header = link.Header
	}
	index := receipt.TransferIndex
	if index >= types.MaxTransfers || ssz.ComputeBranchRoot(ssz.HashTreeRoot(&receipt.Transfer),
		receipt.TransferBranch[:], transfersFieldIndex<<transfersDepth|index) != header.BodyRoot {
		return Outcome{}, rule.Errorf("RECEIPT-3", rule.WrongTransferBranch, "transfer_branch does not prove the transfer at index=%d under body_root=%s",
			index, header.BodyRoot)
	}
	if ssz.ComputeBranchRoot(receipt.ResultsChunk, receipt.ResultsBranch[:], resultsFieldIndex<<resultsDepth|index/resultsPerChunk) != header.BodyRoot {
		return Outcome{}, rule.Errorf("RECEIPT-4", rule.WrongResultBranch, "results_branch does not prove chunk=%d under body_root=%s",
			index/resultsPerChunk, header.BodyRoot)
	}
	return Outcome{Header: header, Result: receipt.ResultsChunk[index%resultsPerChunk]}, nil
}

func isValidLink(current types.BlockHeader, link types.AncestorLink) bool {
	if link.Index == types.ParentLinkIndex {
		return link.Branch == [recentRootsDepth]types.Root{} && link.Header.Root() == current.ParentRoot
	}
	return link.Index < types.RecentRootCount && ssz.ComputeBranchRoot(link.Header.Root(), link.Branch[:], link.Index) == current.RecentRootsRoot
}

// HeaderLookup returns the header of the block with the given root.
type HeaderLookup func(root types.Root) (types.BlockHeader, error)

// BuildReceipt returns the receipt of transfer transferIndex of block, which is
// an ancestor of the record's source. handoffs holds at least those before the
// record's set. getHeader is called for the headers from the source back to
// block, and for up to 64 slots before it; a header may be requested twice.
func BuildReceipt(chain consensus.Chain, handoffs types.Handoffs, record types.FinalizedRecord,
	block *types.SignedBlock, transferIndex int, getHeader HeaderLookup) (*types.Receipt, error) {
	manifest, parts := types.SplitBlock(block)
	if transferIndex < 0 || transferIndex >= len(block.Body.Transfers) {
		return nil, fmt.Errorf("transfer index=%d, expected below %d", transferIndex, len(block.Body.Transfers))
	}
	return BuildReceiptFromPart(chain, handoffs, record, manifest, &parts[transferIndex/types.TransfersPerPart], transferIndex, getHeader)
}

// BuildReceiptFromPart is BuildReceipt given the block's manifest and the one part that has the transfer.
// It does not verify them: a wrong one gives an invalid receipt.
func BuildReceiptFromPart(chain consensus.Chain, handoffs types.Handoffs, record types.FinalizedRecord, manifest *types.BlockManifest,
	part *types.BlockPart, transferIndex int, getHeader HeaderLookup) (*types.Receipt, error) {
	if record.SetNumber > uint64(len(handoffs.Records)) {
		return nil, fmt.Errorf("handoff count=%d, expected at least set_number=%d", len(handoffs.Records), record.SetNumber)
	}
	block, partIndex, indexInPart := &manifest.Block, transferIndex/types.TransfersPerPart, transferIndex%types.TransfersPerPart
	if transferIndex < 0 || indexInPart >= len(part.Transfers) || partIndex >= len(manifest.PartRoots) {
		return nil, fmt.Errorf("transfer index=%d, but the block has %d parts and the part has %d transfers",
			transferIndex, len(manifest.PartRoots), len(part.Transfers))
	}
	resultProof, err := ssz.Prove(&block.Body, "results", transferIndex)
	if err != nil {
		return nil, err
	}
	// The manifest's body has no transfers, so their root, the sibling of the results, comes from the transfer's branch.
	transferBranch := buildTransferBranch(manifest, part, partIndex, indexInPart)
	resultProof.Branch[resultsDepth] = ssz.ComputeBranchRoot(ssz.HashTreeRoot(&part.Transfers[indexInPart]),
		transferBranch[:transfersDepth], uint64(transferIndex))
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
// The recent roots show only a slot's last segment, so links to parents cover the rest of target's slot.
func BuildLinks(current, target types.BlockHeader, getHeader HeaderLookup) (links []types.AncestorLink, err error) {
	for current != target {
		if !current.Position.IsAfter(target.Position) {
			return nil, fmt.Errorf("block=%s at position=%d is not an ancestor of the record's source", target.Root(), target.Position)
		}
		link := types.AncestorLink{Index: types.ParentLinkIndex}
		if targetSlot := target.Position.GetSlot(); current.Position.GetSlot() == targetSlot {
			link.Header, err = getHeader.getParent(current)
		} else {
			link, err = buildRecentLink(current, targetSlot, getHeader)
		}
		if err != nil {
			return nil, err
		}
		links, current = append(links, link), link.Header
	}
	return links, nil
}

// buildRecentLink rebuilds the recent roots of current from its ancestors, and links to the oldest entry that is not before targetSlot.
func buildRecentLink(current types.BlockHeader, targetSlot uint64, getHeader HeaderLookup) (link types.AncestorLink, err error) {
	recentRoots := make([]types.Root, types.RecentRootCount)
	currentSlot, ancestor, ancestorRoot := current.Position.GetSlot(), current, types.Root{}
	for age := uint64(1); age <= min(currentSlot, types.RecentRootCount); age++ {
		slot := currentSlot - age
		for ancestor.Position.GetSlot() > slot {
			ancestorRoot = ancestor.ParentRoot
			ancestor, err = getHeader.getParent(ancestor)
			if err != nil {
				return link, err
			}
		}
		recentRoots[slot%types.RecentRootCount] = ancestorRoot
		if slot >= targetSlot {
			link.Header, link.Index = ancestor, slot%types.RecentRootCount
		}
	}
	link.Branch = [recentRootsDepth]types.Root(ssz.BuildBranch(recentRoots, link.Index, recentRootsDepth))
	return link, nil
}

func (lookup HeaderLookup) getParent(child types.BlockHeader) (types.BlockHeader, error) {
	parent, err := lookup(child.ParentRoot)
	if err != nil {
		return parent, fmt.Errorf("get header=%s: %w", child.ParentRoot, err)
	}
	if parent.Root() != child.ParentRoot {
		return parent, fmt.Errorf("header has root=%s, expected %s", parent.Root(), child.ParentRoot)
	}
	return parent, nil
}
