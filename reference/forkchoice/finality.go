package forkchoice

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
)

type heldCertificate struct {
	types.Certificate
	hasFinalityProof bool
	signerCount      int
}

// verifiedProof is a finality proof with the sets under which it was verified.
type verifiedProof struct {
	types.FinalityProof
	sets types.Sets
}

// GetFinalized returns the finalized block.
func (s *Store) GetFinalized() consensus.Snapshot { return s.tree[0] }

// GetFinalizedBoundary implements FC-FINAL-1.
func (s *Store) GetFinalizedBoundary() uint64 {
	return s.Config.Boundary(s.finalizedProof.Data.Source.Slot)
}

// GetCheckpoint returns the checkpoint of the finalized epoch (FC-FINAL-4).
func (s *Store) GetCheckpoint() types.BlockHeader {
	epochStart := s.Config.Epoch(s.finalizedProof.Data.Source.Slot) * s.Config.SlotsPerEpoch
	index := len(s.history) - 1
	for s.history[index].Slot > epochStart {
		index--
	}
	return s.history[index]
}

// HoldCertificate takes a certificate that was verified under sets (FC-CERT-1), and handles its finality proof if it has one.
func (s *Store) HoldCertificate(sets types.Sets, certificate types.Certificate) {
	s.handleCertificate(sets, certificate)
	candidate := heldCertificate{
		Certificate:      certificate,
		hasFinalityProof: consensus.ContainsFinalityProof(sets, certificate),
		signerCount:      len(consensus.GetSigners(consensus.GetCommittee(sets), certificate.Commit, certificate.Plain)),
	}
	index := slices.IndexFunc(s.held, func(held heldCertificate) bool { return held.Data == certificate.Data })
	if index < 0 {
		s.held = append(s.held, candidate)
	} else if candidate.isBetterThan(s.held[index]) {
		s.held[index] = candidate
	}
	s.dropOldCertificates()
}

// handleCertificate applies FC-DIVERGE-2 and FC-FINAL-2 to a certificate that was verified under sets.
func (s *Store) handleCertificate(sets types.Sets, certificate types.Certificate) {
	s.checkDivergence(certificate.Data)
	if consensus.ContainsFinalityProof(sets, certificate) {
		s.handleProof(verifiedProof{types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit}, sets})
	}
}

func (c heldCertificate) isBetterThan(other heldCertificate) bool {
	if c.hasFinalityProof != other.hasFinalityProof {
		return c.hasFinalityProof
	}
	return c.signerCount > other.signerCount
}

func (s *Store) dropOldCertificates() {
	s.held = slices.DeleteFunc(s.held, func(held heldCertificate) bool { return s.IsOldSlot(held.Data.Slot) })
}

// AddRecord verifies a peer's record with the stored handoffs, and handles its proof.
func (s *Store) AddRecord(record *types.FinalizedRecord) error {
	sets, err := s.verifier.VerifyRecord(record)
	if err != nil {
		return err
	}
	s.storeHandoff(*record)
	s.checkDivergence(record.Proof.Data)
	s.handleProof(verifiedProof{record.Proof, sets})
	return nil
}

// storeHandoff implements PROOF-HANDOFF-2.
func (s *Store) storeHandoff(record types.FinalizedRecord) {
	// A record that is not the next handoff is refused, which is no error here.
	_ = s.verifier.AddHandoffs(record)
}

// handleProof implements FC-FINAL-2.
func (s *Store) handleProof(proof verifiedProof) {
	source := proof.Data.Source
	sourceBlock, found := s.FindBlock(source.Root)
	if found {
		s.storeHandoff(proofs.BuildRecord(proof.FinalityProof, sourceBlock.Block.Header, proof.sets))
	}
	boundary := s.Config.Boundary(source.Slot)
	if boundary <= s.GetFinalizedBoundary() {
		return
	}
	if found {
		s.finalizedProof = proof.FinalityProof
		s.pruneTree(source.Root)
		if s.waiting != nil && s.Config.Boundary(s.waiting.Data.Source.Slot) <= boundary {
			s.waiting = nil
		}
	} else if s.waiting == nil || boundary > s.Config.Boundary(s.waiting.Data.Source.Slot) {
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
	s.checkRecovery()
}
