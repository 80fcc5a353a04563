package transition

import (
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Build returns an unsigned block and its post-state (FC-BUILD-3). It takes the items of candidates
// that are valid, in order and up to the limits; their results are ignored. The certificate and
// the transfers' signatures must have been verified, the latter under the parent state's keys.
// It takes ownership of candidates.Transfers.
func (p *Processor) Build(parentRoot types.Root, parent *state.State, slot uint64, candidates *types.BlockBody) (*types.Block, *state.State) {
	current := p.startRun(parent.Edit(), parentRoot, slot, true)
	var block types.SignedBlock
	body := &block.Body
	body.Certificates = selectValid(candidates.Certificates, 1, current.applyCertificate)
	// Evidence and operations were verified on another state, in which keys may differ.
	current.isTrusted = false
	body.BlockEvidence = selectValid(candidates.BlockEvidence, types.MaxEvidence, current.applyBlockEvidence)
	body.VoteEvidence = selectValid(candidates.VoteEvidence, types.MaxEvidence, current.applyVoteEvidence)
	hashes := types.HashTransfers(candidates.Transfers)
	body.Transfers = candidates.Transfers[:0]
	for index := range min(len(hashes), int(p.MaxTransfersPerBlock)) {
		if _, result, err := current.applyTransfer(&candidates.Transfers[index].Transfer, &hashes[index]); err == nil {
			hashes[len(body.Transfers)] = hashes[index]
			body.Transfers, body.Results = append(body.Transfers, candidates.Transfers[index]), append(body.Results, result)
		}
	}
	hashes = hashes[:len(body.Transfers)]
	body.Operations = selectValid(candidates.Operations, types.MaxOperations, current.applyOperation)
	current.removeConvicted()
	post := current.Commit()

	block.Header = types.BlockHeader{
		Slot: slot, Proposer: parent.Committee.GetProposer(p.GenesisRoot, slot).GroupID,
		ParentRoot: parentRoot, BodyRoot: types.ComputeBodyRoot(body, hashes),
	}
	post.Summarize(&block.Header)
	block.Header.StateRoot = p.ComputeStateRoot(post)
	// The transfers alias the encoding, so that the block does not retain a second copy.
	encoded := types.Encode(&block)
	encodedTransfers, _ := types.SliceTransfers(encoded)
	body.Transfers = types.ViewTransfers(encodedTransfers)
	return &types.Block{
		SignedBlock: block, Root: types.ComputeRoot(&block.Header), TransferHashes: hashes,
		ActualBodyRoot: block.Header.BodyRoot, Encoded: encoded,
	}, post
}

func selectValid[T any](candidates []T, limit int, apply func(*T) error) (selected []T) {
	for index := range candidates {
		if len(selected) < limit && apply(&candidates[index]) == nil {
			selected = append(selected, candidates[index])
		}
	}
	return selected
}
