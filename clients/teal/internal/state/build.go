package state

import (
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Candidates are the items that a proposer offers for a block, each list in order of preference.
type Candidates struct {
	Certificates []types.Certificate
	// Attendance is included if it is valid and adds a signer to the selected certificate (GRID-PROPOSER-2).
	Attendance    []types.Certificate
	BlockEvidence []types.BlockEvidence
	VoteEvidence  []types.VoteEvidence
	Operations    []types.SignedOperation
	// SelectTransfers returns at most limit transfers that continue the accounts of parent
	// and verify under its keys. It must not modify parent, and may be nil.
	SelectTransfers func(parent *State, limit int) types.HashedTransfers
}

func selectValid[T any](candidates []T, limit int, apply func(*T) error) (selected []T) {
	for index := range candidates {
		if len(selected) < limit && apply(&candidates[index]) == nil {
			selected = append(selected, candidates[index])
		}
	}
	return selected
}

// BuildBlock returns the unsigned child of parent at position with the valid candidates (FC-BUILD-2, FC-BUILD-3).
// The state must be the post-state of parent and is unchanged afterwards. The block is valid if position may
// follow parent and, unless it is initial, the candidates have the parent's certificate.
func (s *State) BuildBlock(
	verifier *committee.Verifier, parent *types.BlockHeader, position types.Position, candidates *Candidates, computeRoot RootFunc,
) *types.SignedBlock {
	block := &types.SignedBlock{Header: types.BlockHeader{Position: position, ParentRoot: parent.ComputeRoot()}}
	block.Header.Proposer, _ = s.GetSchedule(&verifier.Config).GetChildProposer(verifier.GenesisRoot, parent, position)
	var transfers types.HashedTransfers
	if candidates.SelectTransfers != nil {
		transfers = candidates.SelectTransfers(s, s.Core.GetTransferRoom(&verifier.Config, position.GetSlot()))
	}
	t, body := s.beginTransition(verifier, &block.Header, Options{}), &block.Body
	t.appliesPolicy = true
	t.includeCertificates(body, candidates)
	if t.isFirstInSlot {
		body.BlockEvidence = selectValid(candidates.BlockEvidence, types.MaxEvidence, t.applyBlockEvidence)
		body.VoteEvidence = selectValid(candidates.VoteEvidence, types.MaxEvidence, t.applyVoteEvidence)
	}
	t.includeTransfers(body, transfers)
	if t.isFirstInSlot {
		body.Operations = selectValid(candidates.Operations, types.MaxOperations, t.applyOperation)
	}
	t.removeConvicted()
	s.fillSummary(&block.Header)
	block.Header.StateRoot, block.Header.BodyRoot = computeRoot(s), body.GetRoot()
	s.noteHashed(&block.Header)
	s.Revert(&t.undo, body)
	return block
}

func (t *transition) includeCertificates(body *types.BlockBody, candidates *Candidates) {
	body.Certificates = selectValid(candidates.Certificates, 1, t.checkCertificate)
	if len(body.Certificates) == 0 {
		return
	}
	selected, voters := body.Certificates[0], t.GetCommittee()
	for _, attendance := range candidates.Attendance {
		if t.version.HasSegments() && t.isFirstInSlot && t.checkAttendance(&attendance, selected.Data.Position) == nil &&
			len(voters.GetSigners(selected, attendance)) > len(voters.GetSigners(selected)) {
			body.Certificates = append(body.Certificates, attendance)
			break
		}
	}
	t.applyJustification(body.Certificates)
}

// includeTransfers applies transfers and records their results. An invalid one ends the list, so that
// it cannot cost the block.
func (t *transition) includeTransfers(body *types.BlockBody, selected types.HashedTransfers) {
	selected.HashRemainder()
	body.Results = make([]byte, 0, len(selected.Hashes))
	for index, hash := range selected.Hashes {
		transfer := selected.Transfers.Get(index)
		if index == t.transferRoom || t.checkSequence(transfer) != nil {
			selected = types.HashedTransfers{Transfers: selected.Transfers[:index*types.TransferSize]}
			break
		}
		body.Results = append(body.Results, t.computeResult(transfer))
		t.applyTransfer(transfer, [8]byte(hash[:]), body.Results[index])
	}
	body.SetTransfers(selected)
}
