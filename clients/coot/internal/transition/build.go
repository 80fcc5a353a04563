package transition

import (
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Candidates is what a block may include, in order of preference.
type Candidates struct {
	// Body has everything but transfers and results.
	Body types.BlockBody
	// Transfers must have been verified under the parent state's keys. Build does not modify them.
	Transfers []types.HashedTransfers
}

// Build returns an unsigned block and its post-state. It takes the valid candidates up to the limits, so that an invalid one never costs the block (FC-BUILD-3).
func (p *Processor) Build(parentRoot types.Root, parent *state.State, slot uint64, candidates *Candidates) (*types.Block, *state.State) {
	current := p.startExecution(parent.Edit(), parentRoot, slot, false)
	current.appliesPolicy = true
	var manifest types.BlockManifest
	header, body := &manifest.Block.Header, &manifest.Block.Body
	body.Certificates = selectValid(candidates.Body.Certificates, 1, current.applyCertificate)
	body.BlockEvidence = selectValid(candidates.Body.BlockEvidence, types.MaxEvidence, current.applyBlockEvidence)
	body.VoteEvidence = selectValid(candidates.Body.VoteEvidence, types.MaxEvidence, current.applyVoteEvidence)
	transfers, hashes, results := current.selectValidTransfers(candidates.Transfers)
	body.Results, manifest.TransferCount = results, uint64(len(results))
	body.Operations = selectValid(candidates.Body.Operations, types.MaxOperations, current.applyOperation)
	current.removeConvicted()
	post := current.Commit()

	encodedBody := manifest.AllocateBody()
	encodedTransfers := types.SliceTransfers(encodedBody)[:0]
	for _, signed := range transfers {
		encodedTransfers = signed.AppendTo(encodedTransfers)
	}
	manifest.PartRoots = types.ComputePartRoots(types.ViewTransfers(encodedTransfers), hashes)
	*header = types.BlockHeader{
		Slot: slot, Proposer: parent.GetSchedule(p.Network).GetProposer(slot).GroupID, ParentRoot: parentRoot, BodyRoot: manifest.ComputeBodyRoot(),
	}
	post.Summarize(header)
	header.StateRoot = p.ComputeStateRoot(post)
	return manifest.AssembleBlock(encodedBody, hashes), post
}

func (e *execution) selectValidTransfers(candidates []types.HashedTransfers) (transfers []*types.SignedTransfer, hashes []types.Root, results []byte) {
	candidateCount := 0
	for _, batch := range candidates {
		candidateCount += len(batch.Transfers)
	}
	limit := min(candidateCount, e.processor.GetBlockLimit(&e.StateCore))
	transfers, hashes, results = make([]*types.SignedTransfer, 0, limit), make([]types.Root, 0, limit), make([]byte, 0, limit)
	for _, batch := range candidates {
		for index := 0; index < len(batch.Transfers) && len(results) < limit; index++ {
			signed := &batch.Transfers[index]
			_, result, err := e.applyTransfer(&signed.Transfer, &batch.Hashes[index])
			if err == nil {
				transfers, hashes, results = append(transfers, signed), append(hashes, batch.Hashes[index]), append(results, result)
			}
		}
	}
	return transfers, hashes, results
}

func selectValid[T any](candidates []T, limit int, apply func(*T) error) (selected []T) {
	for index := range candidates {
		if len(selected) < limit && apply(&candidates[index]) == nil {
			selected = append(selected, candidates[index])
		}
	}
	return selected
}
