package transition

import (
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Proposal lists the candidates for a block's body, each list in order of preference.
type Proposal struct {
	Certificates  []*types.Certificate
	BlockEvidence []types.BlockEvidence
	VoteEvidence  []types.VoteEvidence
	Operations    []*types.SignedOperation
	// Transfers are verified under the parent state's keys and fit the block. Build takes
	// ownership of Transfers and TransferHashes.
	Transfers      []types.SignedTransfer
	TransferHashes []ssz.Hash
	// PartRoots holds the roots of the first parts of Transfers, which previews have computed.
	PartRoots []ssz.Hash
}

// Build returns an unsigned block for a slot above the parent's, and its post-state. It leaves
// out each candidate that is invalid (FC-BUILD-2, FC-BUILD-3).
func (r *Rules) Build(parentRoot types.Root, parent *state.State, slot uint64, proposal *Proposal) (*types.Block, *state.State) {
	e := r.startExecution(parentRoot, parent, slot)
	block := types.SignedBlock{Header: types.BlockHeader{Slot: slot, Proposer: parent.GetSchedule().GetProposer(r.GenesisRoot, slot), ParentRoot: parentRoot}}
	body := &block.Body
	for _, certificate := range proposal.Certificates {
		if e.processCertificate(certificate, false) == nil {
			body.Certificates = []types.Certificate{*certificate}
			break
		}
	}
	for _, evidence := range proposal.BlockEvidence {
		if len(body.BlockEvidence) < types.MaxEvidence && e.processEvidence(r.NewBlockConflict(&evidence)) == nil {
			body.BlockEvidence = append(body.BlockEvidence, evidence)
		}
	}
	for _, evidence := range proposal.VoteEvidence {
		if len(body.VoteEvidence) < types.MaxEvidence && e.processEvidence(r.NewVoteConflict(&evidence)) == nil {
			body.VoteEvidence = append(body.VoteEvidence, evidence)
		}
	}
	body.Transfers, body.Results = proposal.Transfers[:0], make([]uint8, 0, len(proposal.Transfers))
	hashes := proposal.TransferHashes[:0]
	for i := range proposal.Transfers {
		if result, err := e.applyTransfer(&proposal.Transfers[i].Transfer, &proposal.TransferHashes[i]); err == nil {
			body.Transfers, body.Results = append(body.Transfers, proposal.Transfers[i]), append(body.Results, result)
			hashes = append(hashes, proposal.TransferHashes[i])
		}
	}
	for _, operation := range proposal.Operations {
		if len(body.Operations) == types.MaxOperations {
			break
		}
		e.state.Commit()
		attempt := new(*e)
		attempt.state, attempt.isPolicyApplied = e.state.Clone(), true
		if attempt.processOperation(operation) == nil {
			e, body.Operations = attempt, append(body.Operations, *operation)
		}
	}
	e.removeConvictedGroups()
	partRoots := proposal.PartRoots
	if len(body.Transfers) < len(proposal.Transfers) {
		partRoots = nil
	}
	e.fillHeader(&block.Header, false)
	return types.NewBuiltBlock(&block, hashes, partRoots), e.state
}
