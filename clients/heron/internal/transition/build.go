package transition

import (
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Proposal lists the candidates for a block's body, each list in order of preference.
type Proposal struct {
	Certificates []*types.Certificate
	// Attendance, if set, is a certificate for an earlier segment of the parent's slot (GRID-PROPOSER-2).
	Attendance    *types.Certificate
	BlockEvidence []types.BlockEvidence
	VoteEvidence  []types.VoteEvidence
	Operations    []*types.SignedOperation
	// Transfers are verified under the parent state's keys and fit the block. BuildBlock takes
	// ownership of Transfers and TransferHashes.
	Transfers      []types.SignedTransfer
	TransferHashes []ssz.Hash
	// PartRoots holds the roots of the first parts of Transfers, which previews have computed.
	PartRoots []ssz.Hash
}

// BuildBlock returns an unsigned block at a position that can follow the parent's, and its post-state. It leaves out each candidate
// that is invalid (FC-BUILD-2, FC-BUILD-3). Only a slot's first block takes evidence and operations.
func (r *Rules) BuildBlock(parentRoot types.Root, parent *state.State, position types.Position, proposal *Proposal) (*types.Block, *state.State) {
	e := r.startExecution(parentRoot, parent, position)
	e.state.Proposer = parent.GetSchedule().GetSegmentProposer(r.GenesisRoot, position)
	block := types.SignedBlock{Header: types.BlockHeader{Position: position, Proposer: e.state.Proposer, ParentRoot: parentRoot}}
	body := &block.Body
	body.Certificates = e.selectCertificates(proposal)
	e.applyCertificates(body)
	if !e.isFirstInSlot {
		proposal = &Proposal{Transfers: proposal.Transfers, TransferHashes: proposal.TransferHashes, PartRoots: proposal.PartRoots}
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
	e.countTransfers(len(body.Transfers))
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

// selectCertificates returns the first valid certificate, and the attendance certificate if that adds a signer.
func (e *execution) selectCertificates(proposal *Proposal) []types.Certificate {
	for _, certificate := range proposal.Certificates {
		selected := []types.Certificate{*certificate}
		if e.checkCertificates(&types.BlockBody{Certificates: selected}, false) != nil {
			continue
		}
		attendance := proposal.Attendance
		if attendance == nil || !e.isFirstInSlot || e.checkAttendance(attendance, certificate.Data.Position, false) != nil {
			return selected
		}
		if signers := attendance.GetSigners(); signers.CountCommon(certificate.GetSigners()) < signers.Count() {
			selected = append(selected, *attendance)
		}
		return selected
	}
	return nil
}
