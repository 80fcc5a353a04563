package state

import (
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Candidates are the items that a proposer offers for a block, each list in order of preference.
type Candidates struct {
	Certificates  []types.Certificate
	BlockEvidence []types.BlockEvidence
	VoteEvidence  []types.VoteEvidence
	Operations    []types.SignedOperation
	// SelectTransfers returns at most the block limit of transfers that continue the accounts of parent
	// and verify under its keys. It must not modify parent, and may be nil.
	SelectTransfers func(parent *State) types.HashedTransfers
}

func selectValid[T any](candidates []T, limit int, apply func(*T) error) (selected []T) {
	for index := range candidates {
		if len(selected) < limit && apply(&candidates[index]) == nil {
			selected = append(selected, candidates[index])
		}
	}
	return selected
}

// BuildBlock returns the unsigned block at slot with the valid candidates (FC-BUILD-2, FC-BUILD-3).
// The state must be the post-state of parentRoot and is unchanged afterwards.
func (s *State) BuildBlock(verifier *committee.Verifier, parentRoot types.Root, slot uint64, candidates *Candidates, computeRoot RootFunc) *types.SignedBlock {
	block := &types.SignedBlock{Header: types.BlockHeader{
		Slot: slot, Proposer: s.GetSchedule().GetProposer(verifier.GenesisRoot, slot).GroupID, ParentRoot: parentRoot,
	}}
	var transfers types.HashedTransfers
	if candidates.SelectTransfers != nil {
		transfers = candidates.SelectTransfers(s)
	}
	t, body := s.beginTransition(verifier, &block.Header, Options{}), &block.Body
	t.appliesPolicy = true

	body.Certificates = selectValid(candidates.Certificates, 1, t.applyCertificate)
	body.BlockEvidence = selectValid(candidates.BlockEvidence, types.MaxEvidence, t.applyBlockEvidence)
	body.VoteEvidence = selectValid(candidates.VoteEvidence, types.MaxEvidence, t.applyVoteEvidence)
	t.includeTransfers(body, transfers)
	body.Operations = selectValid(candidates.Operations, types.MaxOperations, t.applyOperation)
	t.removeConvicted()
	s.fillSummary(&block.Header)
	block.Header.StateRoot, block.Header.BodyRoot = computeRoot(s), body.GetRoot()
	s.Revert(&t.undo, body)
	return block
}

// includeTransfers applies transfers and records their results. An invalid one ends the list, so that
// it cannot cost the block.
func (t *transition) includeTransfers(body *types.BlockBody, selected types.HashedTransfers) {
	selected.HashRemainder()
	body.Results = make([]byte, 0, len(selected.Hashes))
	limit := t.Core.GetBlockLimit(&t.verifier.Config)
	for index, hash := range selected.Hashes {
		transfer := selected.Transfers.Get(index)
		if index == limit || t.checkSequence(transfer) != nil {
			selected = types.HashedTransfers{Transfers: selected.Transfers[:index*types.TransferSize]}
			break
		}
		body.Results = append(body.Results, t.computeResult(transfer))
		t.applyTransfer(transfer, [8]byte(hash[:]), body.Results[index])
	}
	body.SetTransfers(selected)
}
