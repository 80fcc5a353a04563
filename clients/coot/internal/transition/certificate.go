package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// isParentCertificate reports whether a certificate is valid at any age, because signers may be locked on it.
func (e *execution) isParentCertificate(data *types.VoteData) bool {
	return e.version >= types.Version2 && data.Round == e.parentCheckpoint.Position.Encoded && data.BlockRoot == e.parentRoot
}

// checkVoteData checks that data names an ancestor that this block may justify (STF-CERT-1, STF-CERT-2).
func (e *execution) checkVoteData(data *types.VoteData) error {
	position, slot := data.GetPosition(), data.GetSlot()
	age := e.Position.GetSlot() - slot
	isInRange := !data.IsFinalize() && position.IsAfter(e.Justified.Position) && position.IsBefore(e.Position)
	if !isInRange || (age == 0 || age > types.MaxCertificateAge) && !e.isParentCertificate(data) {
		return types.Reject("STF-CERT-1", types.CodeWrongCertificateSlot, "data.slot=%d, expected after the justified position=%d and 1..%d slots before position=%d",
			data.Round, e.Justified.Position, types.MaxCertificateAge, e.Position)
	}
	isAncestor := e.RecentRoots.GetAt(slot) == data.BlockRoot && e.RecentRoots.GetAt(slot-1) != data.BlockRoot
	if !isAncestor && !e.isParentCertificate(data) {
		return types.Reject("STF-CERT-2", types.CodeWrongCertificateBlock, "block_root=%s is not this chain's last block of slot=%d", data.BlockRoot, slot)
	}
	return e.checkVotingSets(data)
}

func (e *execution) checkVotingSets(data *types.VoteData) error {
	if data.SetsRoot != e.Committee.Root {
		return types.Reject("STF-CERT-3", types.CodeWrongCertificateSets, "sets_root=%s, expected %s", data.SetsRoot, e.Committee.Root)
	}
	return nil
}

// verifySigners returns the signers of a certificate that passes STF-CERT-4 to STF-CERT-6.
func (e *execution) verifySigners(certificate *types.Certificate) (types.Bits, error) {
	signers := verify.GetSigners(e.Committee, certificate.Commit.Bits, certificate.Plain.Bits)
	if e.isTrusted && signers != nil {
		return signers, nil
	}
	return signers, e.processor.VerifyCertificate(e.Committee, certificate)
}

// verifyCertificate returns the signers of a valid certificate for this block.
func (e *execution) verifyCertificate(certificate *types.Certificate) (types.Bits, error) {
	if err := e.checkVoteData(&certificate.Data); err != nil {
		return nil, err
	}
	return e.verifySigners(certificate)
}

// verifyAttendance returns the signers of a valid attendance certificate beside a certificate for justified (STF-CERT-9).
func (e *execution) verifyAttendance(attendance *types.Certificate, justified types.Position) (types.Bits, error) {
	data := &attendance.Data
	if data.IsFinalize() || data.GetSlot() != justified.GetSlot() || !data.GetPosition().IsBefore(justified) {
		return nil, types.Reject("STF-CERT-9", types.CodeWrongCertificateSlot, "data.slot=%d, expected an earlier position in the slot of position=%d",
			data.Round, justified)
	}
	if err := e.checkVotingSets(data); err != nil {
		return nil, err
	}
	return e.verifySigners(attendance)
}

// applyCertificates is step 2 of the transition.
func (e *execution) applyCertificates(body *types.BlockBody) error {
	certificate := body.GetCertificate()
	if !e.Position.IsInitial() && (certificate == nil || !e.isParentCertificate(&certificate.Data)) {
		return types.Reject("STF-SEGMENT-1", types.CodeMissingParentCertificate, "the segment at position=%d lacks the certificate of its parent", e.Position)
	}
	if certificate == nil {
		return nil // The block is initial, and so its slot's first.
	}
	signers, err := e.verifyCertificate(certificate)
	if err != nil {
		return err
	}
	if itemCount := len(body.Certificates[1:]) + len(body.BlockEvidence) + len(body.VoteEvidence) + len(body.Operations); itemCount > 0 && !e.isFirst {
		return types.Reject("STF-SEGMENT-2", types.CodeNotFirstSegment, "position=%d has %d items that only a slot's first segment may have", e.Position, itemCount)
	}
	if len(body.Certificates) > 1 {
		attendees, err := e.verifyAttendance(&body.Certificates[1], certificate.Data.GetPosition())
		if err != nil {
			return err
		}
		signers.SetAll(attendees)
	}
	e.justifyBlock(certificate, signers)
	return nil
}

// findCheckpointRoot reads the checkpoint at a position from recent_roots. A segment's is the last block before its boundary.
func (e *execution) findCheckpointRoot(position types.Position) types.Root {
	boundarySlot := e.processor.GetBoundarySlot(position.GetSlot())
	if position.IsSegment() {
		return e.RecentRoots.GetAt(max(boundarySlot, 1) - 1)
	}
	return e.RecentRoots.GetAt(boundarySlot)
}

// justifyBlock applies the effects of a valid certificate (STF-CERT-7, STF-CERT-8). signers includes those of the attendance certificate.
func (e *execution) justifyBlock(certificate *types.Certificate, signers types.Bits) {
	data := &certificate.Data
	e.signers, e.signerCommittee = signers, e.Committee
	e.Justified = types.Justified{Position: data.GetPosition(), Root: e.findCheckpointRoot(data.GetPosition())}
	if e.isParentCertificate(data) {
		e.Justified = e.parentCheckpoint
	}
	if e.isFirst {
		e.countSigners()
	}
	// The pending set takes over once the block that proposed it is final.
	isProposalFinal := !e.processor.GetBoundary(data.Source.Position).IsBefore(e.PendingPosition)
	if len(e.Sets.Pending) > 0 && isProposalFinal && e.Committee.IsFinalityProof(&certificate.Commit) {
		e.promotePending()
	}
}

func (e *execution) promotePending() {
	e.SetSets(types.Sets{SetNumber: e.Sets.SetNumber + 1, Active: e.Sets.Pending}, types.Position{})
}

// countSigners updates participation and missed (STF-CERT-7).
func (e *execution) countSigners() {
	e.Participation = slices.Clone(e.Participation)
	for index := range e.signers.All {
		e.Participation[e.signerCommittee.Entries[index].GroupID]++
	}
	if e.version < types.Version2 {
		return
	}
	e.Missed = slices.Clone(e.Missed)
	for index, entry := range e.signerCommittee.Entries {
		if e.signers.Has(index) {
			e.Missed[entry.GroupID] = 0
		} else {
			e.Missed[entry.GroupID] = min(e.Missed[entry.GroupID]+1, types.MaxMissed)
		}
	}
}

// SelectCertificate chooses the certificate that a slot's initial block carries (FC-BUILD-2) for verified certificates in the order in
// which they were first held.
func (p *Processor) SelectCertificate(parentRoot types.Root, parent *state.State, slot uint64, held []*types.Certificate) (best *types.Certificate) {
	current := p.startExecution(parent.Edit(), parentRoot, parent.GetUpgrade().GetInitialPosition(slot), true)
	for _, certificate := range held {
		if (best == nil || certificate.Data.GetPosition().IsAfter(best.Data.GetPosition())) && current.checkVoteData(&certificate.Data) == nil {
			best = certificate
		}
	}
	return best
}
