package state

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// CanInclude reports whether a certificate with data passes STF-CERT-1 to STF-CERT-3 in the initial block of
// slot. The state must be the post-state of parentRoot and is unchanged afterwards.
func (s *State) CanInclude(verifier *committee.Verifier, parentRoot types.Root, slot uint64, data *types.VoteData) bool {
	t := s.beginTrial(verifier, parentRoot, slot)
	defer s.Revert(&t.undo, &types.BlockBody{})
	return t.checkCertificateData(data) == nil
}

func (t *transition) isParentCertificate(data *types.VoteData) bool {
	return t.version.HasBlockFinality() && data.Position == t.undo.Core.Position && data.BlockRoot == t.parentRoot
}

func (t *transition) checkCertificateData(data *types.VoteData) error {
	core, isParent := &t.Core, t.isParentCertificate(data)
	slot, certifiedSlot := core.Position.GetSlot(), data.Position.GetSlot()
	if data.IsFinalize() || !data.Position.IsAfter(core.Justified.Position) || !data.Position.IsBefore(core.Position) ||
		!isParent && (slot == certifiedSlot || slot-certifiedSlot > types.MaxCertificateAge) {
		return types.Reject("STF-CERT-1", types.CodeWrongCertificateSlot,
			"data.position=%d, expected after justified position=%d and 1..%d slots before slot=%d",
			data.Position, core.Justified.Position, types.MaxCertificateAge, slot)
	}
	roots := &core.RecentRoots
	if !isParent && (roots[certifiedSlot%types.RecentRootCount] != data.BlockRoot || roots[(certifiedSlot-1)%types.RecentRootCount] == data.BlockRoot) {
		return types.Reject("STF-CERT-2", types.CodeWrongCertificateBlock, "block_root=%#x is not this chain's last block of slot=%d",
			data.BlockRoot, certifiedSlot)
	}
	return t.checkCertificateSets(data)
}

func (t *transition) checkCertificateSets(data *types.VoteData) error {
	if expected := t.GetCommittee().Root; data.SetsRoot != expected {
		return types.Reject("STF-CERT-3", types.CodeWrongCertificateSets, "sets_root=%#x, expected %#x", data.SetsRoot, expected)
	}
	return nil
}

func (t *transition) checkCertificateVotes(certificate *types.Certificate) error {
	if t.options.SkipSignatures {
		return nil
	}
	return t.verifier.VerifyCertificate(t.GetCommittee(), certificate)
}

// checkCertificate validates a block's first certificate (STF-SEGMENT-1, STF-CERT-1 to STF-CERT-6).
func (t *transition) checkCertificate(certificate *types.Certificate) error {
	if !t.Core.Position.IsInitial() && !t.isParentCertificate(&certificate.Data) {
		return t.rejectMissingCertificate()
	}
	if err := t.checkCertificateData(&certificate.Data); err != nil {
		return err
	}
	return t.checkCertificateVotes(certificate)
}

func (t *transition) rejectMissingCertificate() error {
	return types.Reject("STF-SEGMENT-1", types.CodeMissingParentCertificate, "position=%d is not initial, expected a certificate of parent_root=%#x",
		t.Core.Position, t.parentRoot)
}

// checkAttendance validates the certificate that follows one for certified (STF-CERT-9).
func (t *transition) checkAttendance(attendance *types.Certificate, certified types.Position) error {
	data := &attendance.Data
	if data.IsFinalize() || data.Position.GetSlot() != certified.GetSlot() || !data.Position.IsBefore(certified) {
		return types.Reject("STF-CERT-9", types.CodeWrongCertificateSlot, "the attendance certificate has position=%d, expected one before %d in the same slot",
			data.Position, certified)
	}
	if err := t.checkCertificateSets(data); err != nil {
		return err
	}
	return t.checkCertificateVotes(attendance)
}

// applyCertificates verifies a body's certificates and updates justification (step 2 of the transition).
func (t *transition) applyCertificates(body *types.BlockBody) error {
	certificates := body.Certificates
	if len(certificates) == 0 {
		if !t.Core.Position.IsInitial() {
			return t.rejectMissingCertificate()
		}
		return nil
	}
	if err := t.checkCertificate(&certificates[0]); err != nil {
		return err
	}
	if count := len(certificates) - 1 + len(body.BlockEvidence) + len(body.VoteEvidence) + len(body.Operations); count > 0 && !t.isFirstInSlot {
		return types.Reject("STF-SEGMENT-2", types.CodeNotFirstSegment,
			"position=%d has %d attendance certificates, items of evidence and operations, expected them only in a slot's first segment",
			t.Core.Position, count)
	}
	if len(certificates) > 1 {
		if err := t.checkAttendance(&certificates[1], certificates[0].Data.Position); err != nil {
			return err
		}
	}
	t.applyJustification(certificates)
	return nil
}

// getCheckpoint returns the root that a certificate justifies (STF-CERT-7).
func (t *transition) getCheckpoint(data *types.VoteData) types.Root {
	boundary, roots, isParent := t.verifier.GetBoundary(data.Position), &t.Core.RecentRoots, t.isParentCertificate(data)
	if isParent { // After a long gap, this block has overwritten the entry.
		roots = &t.undo.Core.RecentRoots
	}
	switch {
	case data.Position.IsSegment():
		return roots[(max(boundary.GetSlot(), 1)-1)%types.RecentRootCount]
	case isParent && boundary == data.Position:
		return t.parentRoot
	}
	return roots[boundary.GetSlot()%types.RecentRootCount]
}

// applyJustification applies one or two valid certificates (STF-CERT-7, STF-CERT-8).
func (t *transition) applyJustification(certificates []types.Certificate) {
	core, data, voters := &t.Core, &certificates[0].Data, t.GetCommittee()
	core.Justified = types.Justified{Position: data.Position, Root: t.getCheckpoint(data)}
	t.signers = voters.GetSigners(certificates...)
	if t.isFirstInSlot {
		t.countAttendance(voters)
	}
	if len(core.Sets.Pending) > 0 && !t.verifier.GetBoundary(data.Source.Position).IsBefore(core.PendingPosition) && voters.ContainsProof(&certificates[0]) {
		t.promotePending()
	}
}

func (t *transition) countAttendance(voters *committee.Committee) {
	for _, groupID := range t.signers {
		t.Core.Participation[groupID]++
	}
	if !t.version.SkipsAbsentProposers() {
		return
	}
	missed := slices.Clone(t.Core.Missed)
	for _, entry := range voters.Entries {
		missed[entry.GroupID] = min(missed[entry.GroupID]+1, types.MaxMissed)
	}
	for _, groupID := range t.signers {
		missed[groupID] = 0
	}
	t.Core.Missed = missed
}

func (t *transition) promotePending() {
	t.replaceSets(types.Sets{SetNumber: t.Core.Sets.SetNumber + 1, Active: t.Core.Sets.Pending}, types.Position{})
}
