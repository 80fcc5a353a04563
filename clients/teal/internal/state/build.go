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
	// SelectTransfers returns transfers whose signatures verify under the keys of parent, which
	// it must not modify. It may be nil.
	SelectTransfers func(parent *State) types.Transfers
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
		Slot: slot, Proposer: s.GetCommittee().GetProposer(verifier.GenesisRoot, slot).GroupID, ParentRoot: parentRoot,
	}}
	var transfers types.Transfers
	if candidates.SelectTransfers != nil {
		transfers = candidates.SelectTransfers(s)
	}
	t, body := s.beginTransition(verifier, &block.Header, Options{}), &block.Body
	body.Certificates = selectValid(candidates.Certificates, 1, t.applyCertificate)
	body.BlockEvidence = selectValid(candidates.BlockEvidence, types.MaxEvidence, t.applyBlockEvidence)
	body.VoteEvidence = selectValid(candidates.VoteEvidence, types.MaxEvidence, t.applyVoteEvidence)
	body.Transfers, body.Results = transfers[:0], make([]byte, 0, transfers.Len())
	for index, hash := range transfers.ComputeHashes() {
		if transfer := transfers.Get(index); uint64(t.transferCount) < verifier.MaxTransfersPerBlock && s.checkSequence(transfer) == nil {
			result := s.computeResult(transfer)
			t.applyTransfer(transfer, [8]byte(hash[:]), result)
			body.Transfers, body.Results = append(body.Transfers, transfer[:]...), append(body.Results, result)
		}
	}
	body.Operations = selectValid(candidates.Operations, types.MaxOperations, t.applyOperation)
	t.removeConvicted()
	s.fillSummary(&block.Header)
	block.Header.StateRoot, block.Header.BodyRoot = computeRoot(s), body.GetRoot()
	s.Revert(&t.undo, body)
	return block
}
