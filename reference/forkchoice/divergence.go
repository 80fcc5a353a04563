package forkchoice

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// The limits of FC-DIVERGE-1.
const (
	maxFailedRoots       = 64
	maxFailedDescendants = 1024
)

// failedBlock is a failed block or a failed descendant.
type failedBlock struct {
	root types.Root
	// failedHeader is the header of the block itself, or of a failed descendant's failed ancestor.
	failedHeader types.BlockHeader
}

type divergence struct {
	failed, descendants []failedBlock
	// cause is the failedBlock that a certificate named, or nil if the node is not diverged.
	cause         *failedBlock
	recoveryCount int
}

// IsDiverged reports whether FC-DIVERGE-2 applies.
func (s *Store) IsDiverged() bool { return s.cause != nil }

// GetRecoveryCount returns how often FC-DIVERGE-3 has ended a divergence. A real node then returns to syncing.
func (s *Store) GetRecoveryCount() int { return s.recoveryCount }

func (s *Store) findFailedBlock(root types.Root) *failedBlock {
	for _, candidate := range slices.Concat(s.failed, s.descendants) {
		if candidate.root == root {
			return &candidate
		}
	}
	return nil
}

// addFailedBlock appends to list, which keeps its latest limit elements, and applies FC-DIVERGE-2.
func (s *Store) addFailedBlock(list *[]failedBlock, limit int, added failedBlock) {
	if s.findFailedBlock(added.root) == nil {
		*list = append((*list)[max(0, len(*list)+1-limit):], added)
	}
	for _, cached := range s.cached {
		s.checkDivergence(cached.Data)
	}
	if s.waiting != nil {
		s.checkDivergence(s.waiting.Data)
	}
}

func (s *Store) recordFailure(block *types.SignedBlock) {
	s.addFailedBlock(&s.failed, maxFailedRoots, failedBlock{block.Root(), block.Header})
}

// NoteUnknownParent applies FC-DIVERGE-1 to a block whose parent is not in the tree.
func (s *Store) NoteUnknownParent(block *types.SignedBlock) {
	header, groups, parent := block.Header, s.GetHead().State.Core.Groups, s.findFailedBlock(block.Header.ParentRoot)
	if parent == nil || header.Proposer >= uint64(len(groups)) || !types.VerifyBLS(groups[header.Proposer].PublicKey, header, s.GenesisRoot, block.Signature) {
		return
	}
	s.addFailedBlock(&s.descendants, maxFailedDescendants, failedBlock{block.Root(), parent.failedHeader})
	for _, certificate := range getOwnCertificates(block) {
		if sets, found := s.FindSets(certificate.Data.SetsRoot); found && transition.VerifyCertificate(s.Chain, sets, certificate) == nil {
			s.handleCertificate(sets, certificate)
		}
	}
}

// checkDivergence applies FC-DIVERGE-2 to the data of a verified certificate or finality proof.
func (s *Store) checkDivergence(data types.VoteData) {
	for _, root := range []types.Root{data.BlockRoot, data.Source.Root} {
		if s.cause == nil {
			s.cause = s.findFailedBlock(root)
		}
	}
	s.checkRecovery()
}

// checkRecovery implements FC-DIVERGE-3. The transition is deterministic, so a retry never succeeds here.
func (s *Store) checkRecovery() {
	if s.cause == nil {
		return
	}
	if _, canDescend := s.FindBlock(s.cause.failedHeader.ParentRoot); !canDescend {
		s.divergence = divergence{recoveryCount: s.recoveryCount + 1}
	}
}
