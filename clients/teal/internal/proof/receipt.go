package proof

import (
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Leaf indices of the first transfer and of the first results chunk under body_root: the field
// index, then 0 for the elements rather than the length, then the list's own levels.
const (
	firstTransferIndex = 4 << (1 + 19)
	firstResultsIndex  = 5 << (1 + 14)
)

// VerifyReceipt implements RECEIPT-1 to RECEIPT-4 on a history without handoffs, and returns the
// header of the transfer's block and the transfer's result.
func (h *SetHistory) VerifyReceipt(receipt *types.Receipt) (*types.BlockHeader, uint8, error) {
	if receipt.Version != 1 || receipt.GenesisRoot != h.verifier.GenesisRoot {
		return nil, 0, types.Reject("RECEIPT-1", "wrong_chain", "version=%d and genesis_root=%#x, expected 1 and %#x", receipt.Version, receipt.GenesisRoot, h.verifier.GenesisRoot)
	}
	if err := h.AddHandoffs(receipt.Handoffs.Records...); err != nil {
		return nil, 0, err
	}
	if _, err := h.VerifyRecord(&receipt.Record); err != nil {
		return nil, 0, err
	}
	header := &receipt.Record.SourceHeader
	for number := range receipt.Links {
		link := &receipt.Links[number]
		if link.Index >= types.RecentRootCount || merkle.FoldBranch(link.Header.ComputeRoot(), link.Branch[:], link.Index) != header.RecentRootsRoot {
			return nil, 0, types.Reject("RECEIPT-2", "wrong_link", "links[%d] with index=%d is not under recent_roots_root=%#x", number, link.Index, header.RecentRootsRoot)
		}
		header = &link.Header
	}
	index := receipt.TransferIndex
	if index >= types.MaxTransfers || merkle.FoldBranch(ssz.ComputeRoot(&receipt.Transfer), receipt.TransferBranch[:], firstTransferIndex+index) != header.BodyRoot {
		return nil, 0, types.Reject("RECEIPT-3", "wrong_transfer_branch", "the transfer at index=%d is not under body_root=%#x", index, header.BodyRoot)
	}
	if merkle.FoldBranch(receipt.ResultsChunk, receipt.ResultsBranch[:], firstResultsIndex+index/32) != header.BodyRoot {
		return nil, 0, types.Reject("RECEIPT-4", "wrong_result_branch", "results chunk=%d is not under body_root=%#x", index/32, header.BodyRoot)
	}
	return header, receipt.ResultsChunk[index%32], nil
}
