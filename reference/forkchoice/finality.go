package forkchoice

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

// verifiedProof is a finality proof with the sets under which it was verified.
type verifiedProof struct {
	types.FinalityProof
	sets types.Sets
}

// GetFinalized returns the finalized block.
func (s *Store) GetFinalized() consensus.Snapshot { return s.tree[0] }

// GetFinalizedHorizon returns the position up to which the chain is fixed (FC-FINAL-1).
func (s *Store) GetFinalizedHorizon() types.Position {
	return s.finalizedProof.GetHorizon(s.Config)
}

// GetCheckpoint returns the checkpoint of the finalized epoch (FC-FINAL-4).
func (s *Store) GetCheckpoint() types.BlockHeader {
	epochStart := types.NewPlainPosition(s.Config.Epoch(s.finalizedProof.Data.Source.Position.GetSlot()) * s.Config.SlotsPerEpoch)
	index := len(s.history) - 1
	for s.history[index].Position.IsAfter(epochStart) {
		index--
	}
	return s.history[index]
}

// handleCertificate applies FC-DIVERGE-2 and FC-FINAL-2 to a certificate that was verified under sets.
func (s *Store) handleCertificate(sets types.Sets, certificate types.Certificate) {
	s.checkDivergence(certificate.Data)
	if consensus.ContainsFinalityProof(sets, certificate) {
		s.handleProof(verifiedProof{certificate.GetFinalityProof(), sets})
	}
}

// AddRecord verifies a peer's record with the stored handoffs, and handles its proof.
func (s *Store) AddRecord(record *types.FinalizedRecord) error {
	finalized := &s.GetFinalized().State.Core
	sets, err := s.verifier.WithKnownPoint(finalized.Position, finalized.Sets).VerifyRecord(record)
	if err != nil {
		return err
	}
	if slot := record.Proof.Data.Source.Position.GetSlot(); s.IsFutureSlot(slot) {
		return rule.Errorf("FC-FINAL-5", rule.FutureSlot, "source.slot=%d is in the future at clock_slot=%d", slot, s.GetClockSlot())
	}
	s.storeHandoff(*record)
	s.checkDivergence(record.Proof.Data)
	s.handleProof(verifiedProof{record.Proof, sets})
	return nil
}

// storeHandoff keeps the first record that finalizes each set change (PROOF-HANDOFF-2).
func (s *Store) storeHandoff(record types.FinalizedRecord) {
	// A record that is not the next handoff is refused, which is no error here.
	_ = s.verifier.AddHandoffs(record)
}

// handleProof adopts a proof, or lets it wait for its source (FC-FINAL-2).
func (s *Store) handleProof(proof verifiedProof) {
	source := proof.Data.Source
	sourceBlock, found := s.FindBlock(source.Root)
	if found {
		s.storeHandoff(proofs.BuildRecord(proof.FinalityProof, sourceBlock.Block.Header, proof.sets))
	}
	horizon := proof.GetHorizon(s.Config)
	if !horizon.IsAfter(s.GetFinalizedHorizon()) {
		return
	}
	if found {
		s.finalizedProof = proof.FinalityProof
		s.pruneTree(source.Root)
		if s.waiting != nil && !s.waiting.GetHorizon(s.Config).IsAfter(horizon) {
			s.waiting = nil
		}
	} else if s.waiting == nil || horizon.IsAfter(s.waiting.GetHorizon(s.Config)) {
		s.waiting = &proof
	}
}

// pruneTree makes the block with finalizedRoot the finalized block.
func (s *Store) pruneTree(finalizedRoot types.Root) {
	previousLength := len(s.history)
	for root := finalizedRoot; root != s.tree[0].Block.Root(); {
		ancestor, _ := s.FindBlock(root)
		header := ancestor.Block.Header
		s.history, root = slices.Insert(s.history, previousLength, header), header.ParentRoot
	}
	var tree []consensus.Snapshot
	isKept := map[types.Root]bool{}
	for _, snapshot := range s.tree {
		if root := snapshot.Block.Root(); root == finalizedRoot || isKept[snapshot.Block.Header.ParentRoot] {
			tree, isKept[root] = append(tree, snapshot), true
		}
	}
	s.tree = tree
	if s.highest != nil && !isKept[s.highest.Data.BlockRoot] {
		s.highest = nil
	}
	s.checkRecovery()
}
