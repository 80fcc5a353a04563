package transition

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// CheckCertificateContext applies STF-CERT-1 to STF-CERT-3 to the vote data of a certificate in the initial block of slot on parent.
func CheckCertificateContext(parent consensus.Snapshot, slot uint64, data types.VoteData) error {
	core := parent.State.Core
	advancePosition(&core, parent.Block.Root(), core.GetInitialPosition(slot))
	return checkCertificateContext(&core, data, isParentCertificate(&parent.State.Core, parent.Block.Root(), slot, data))
}

// isParentCertificate reports whether a block at slot may include a certificate for data at any age.
func isParentCertificate(parent *types.StateCore, parentRoot types.Root, slot uint64, data types.VoteData) bool {
	return parent.GetVersion(slot) >= types.Version2 && data.Position == parent.Position && data.BlockRoot == parentRoot
}

func checkCertificateContext(core *types.StateCore, data types.VoteData, isForParent bool) error {
	slot, certifiedSlot := core.Position.GetSlot(), data.Position.GetSlot()
	isInOrder := !data.IsFinalize() && data.Position.IsAfter(core.Justified.Position) && data.Position.IsBefore(core.Position)
	if !isInOrder || !isForParent && (certifiedSlot == slot || slot-certifiedSlot > types.MaxCertificateAge) {
		return rule.Errorf("STF-CERT-1", rule.WrongCertificateSlot, "data.slot=%d, expected a position after justified.slot=%d and 1 to %d slots before slot=%d",
			data.Position, core.Justified.Position, types.MaxCertificateAge, slot)
	}
	if !isForParent && (getRecentRoot(core, certifiedSlot) != data.BlockRoot || getRecentRoot(core, certifiedSlot-1) == data.BlockRoot) {
		return rule.Errorf("STF-CERT-2", rule.WrongCertificateBlock, "data.block_root=%s, expected this chain's last block of slot=%d", data.BlockRoot, certifiedSlot)
	}
	return checkCertificateSets(core, data)
}

func checkCertificateSets(core *types.StateCore, data types.VoteData) error {
	if setsRoot := ssz.HashTreeRoot(&core.Sets); data.SetsRoot != setsRoot {
		return rule.Errorf("STF-CERT-3", rule.WrongCertificateSets, "data.sets_root=%s, expected %s", data.SetsRoot, setsRoot)
	}
	return nil
}

func getRecentRoot(core *types.StateCore, slot uint64) types.Root {
	return core.RecentRoots[slot%types.RecentRootCount]
}

// VerifyCertificate runs the checks that need only the sets: bits, quorum and signatures.
func VerifyCertificate(chain consensus.Chain, sets types.Sets, certificate types.Certificate) error {
	if err := checkCertificateSigners(sets, certificate); err != nil {
		return err
	}
	return CheckCertificateSignatures(chain, sets, certificate)
}

// CheckCertificateBits checks that both aggregates have a bit for each committee entry, and share no signer.
func CheckCertificateBits(committee []types.SetEntry, certificate types.Certificate) error {
	commit, plain := certificate.Commit, certificate.Plain
	if len(commit.Bits) != len(committee) || len(plain.Bits) != len(committee) {
		return rule.Errorf("STF-CERT-4", rule.WrongCertificateBits, "bit counts=(%d, %d), expected %d", len(commit.Bits), len(plain.Bits), len(committee))
	}
	for index := range committee {
		if commit.Bits[index] && plain.Bits[index] {
			return rule.Errorf("STF-CERT-4", rule.WrongCertificateBits, "bit=%d is set in both aggregates", index)
		}
	}
	return nil
}

func checkCertificateSigners(sets types.Sets, certificate types.Certificate) error {
	committee := consensus.GetCommittee(sets)
	if err := CheckCertificateBits(committee, certificate); err != nil {
		return err
	}
	if signers := consensus.GetSigners(committee, certificate.Commit, certificate.Plain); !signers.AreQuorum(sets) {
		return rule.Errorf("STF-CERT-5", rule.NoQuorum, "%d of %d groups signed, expected two thirds of the stake of each set", len(signers), len(committee))
	}
	return nil
}

// CheckCertificateSignatures implements STF-CERT-6 for a certificate that passed STF-CERT-4.
func CheckCertificateSignatures(chain consensus.Chain, sets types.Sets, certificate types.Certificate) error {
	committee := consensus.GetCommittee(sets)
	if !chain.VerifyAggregate(committee, types.Vote{Data: certificate.Data, Commit: true}, certificate.Commit) {
		return rule.Errorf("STF-CERT-6", rule.BadCertificateSignature, "the commit aggregate does not verify")
	}
	if !chain.VerifyAggregate(committee, types.Vote{Data: certificate.Data}, certificate.Plain) {
		return rule.Errorf("STF-CERT-6", rule.BadCertificateSignature, "the plain aggregate does not verify")
	}
	return nil
}

// processCertificates implements step 2 of the transition.
func (t *blockTransition) processCertificates() error {
	core, certificates := t.core, t.block.Body.Certificates
	isForParent := len(certificates) > 0 && isParentCertificate(t.parentCore, t.block.Header.ParentRoot, core.Position.GetSlot(), certificates[0].Data)
	if !isForParent && !core.Position.IsInitial() {
		return rule.Errorf("STF-SEGMENT-1", rule.MissingParentCertificate, "position=%d is not initial, expected a certificate of the parent", core.Position)
	}
	if len(certificates) == 0 {
		return nil // Such a block is initial, and so its slot's first.
	}
	certificate, data := certificates[0], certificates[0].Data
	if err := checkCertificateContext(core, data, isForParent); err != nil {
		return err
	}
	if err := t.verifyCertificate(certificate); err != nil {
		return err
	}
	if err := t.checkLaterSegmentBody(); err != nil {
		return err
	}
	for _, attendance := range certificates[1:] {
		if err := t.checkAttendance(attendance, data.Position); err != nil {
			return fmt.Errorf("attendance certificate: %w", err)
		}
	}

	core.Justified = types.Justified{Position: data.Position, Root: t.getCheckpoint(data, isForParent)}
	t.countSigners(certificates)

	// The pending set takes over once the block that made it pending is finalized (STF-CERT-8).
	isPendingFinalized := len(core.Sets.Pending) > 0 && !data.Source.Position.GetBoundary(t.Config).IsBefore(core.PendingPosition)
	if isPendingFinalized && consensus.ContainsFinalityProof(core.Sets, certificate) {
		promotePendingSet(core)
	}
	return nil
}

// verifyCertificate applies STF-CERT-4 to STF-CERT-6.
func (t *blockTransition) verifyCertificate(certificate types.Certificate) error {
	if t.isProposal || t.isReplay {
		return checkCertificateSigners(t.core.Sets, certificate)
	}
	return VerifyCertificate(t.Chain, t.core.Sets, certificate)
}

// checkLaterSegmentBody keeps the cost of evidence and operations to once a slot (STF-SEGMENT-2).
func (t *blockTransition) checkLaterSegmentBody() error {
	body := &t.block.Body
	evidenceCount := len(body.BlockEvidence) + len(body.VoteEvidence)
	if !t.isFirstInSlot() && (len(body.Certificates) > 1 || evidenceCount > 0 || len(body.Operations) > 0) {
		return rule.Errorf("STF-SEGMENT-2", rule.NotFirstSegment,
			"%d certificates, %d items of evidence and %d operations, expected 1, 0 and 0 after a slot's first segment",
			len(body.Certificates), evidenceCount, len(body.Operations))
	}
	return nil
}

// checkAttendance implements STF-CERT-9. certified is the position of the block's own certificate.
func (t *blockTransition) checkAttendance(attendance types.Certificate, certified types.Position) error {
	data := attendance.Data
	if data.IsFinalize() || data.Position.GetSlot() != certified.GetSlot() || !data.Position.IsBefore(certified) {
		return rule.Errorf("STF-CERT-9", rule.WrongCertificateSlot, "data.slot=%d, expected an earlier position in the slot of position=%d", data.Position, certified)
	}
	if err := checkCertificateSets(t.core, data); err != nil {
		return err
	}
	return t.verifyCertificate(attendance)
}

func promotePendingSet(core *types.StateCore) {
	core.Sets = types.Sets{SetNumber: core.Sets.SetNumber + 1, Active: core.Sets.Pending}
	core.PendingPosition = types.Position{}
}

// getCheckpoint returns the latest block at or before the boundary of data.Position (STF-CERT-7).
func (t *blockTransition) getCheckpoint(data types.VoteData, isForParent bool) types.Root {
	boundary, core := data.Position.GetBoundary(t.Config), t.core
	if isForParent {
		core = t.parentCore // After a long gap, the new state's recent_roots have lost the boundary.
	}
	switch {
	case data.Position.IsSegment():
		return getRecentRoot(core, max(boundary.GetSlot(), 1)-1) // The segments of the boundary's own slot are after it.
	case isForParent && boundary == data.Position:
		return data.BlockRoot
	}
	return getRecentRoot(core, boundary.GetSlot())
}

// countSigners keeps the signers for later steps, and once a slot updates participation and missed (STF-CERT-7).
func (t *blockTransition) countSigners(certificates []types.Certificate) {
	committee := consensus.GetCommittee(t.core.Sets)
	var aggregates []types.Aggregate
	for _, certificate := range certificates {
		aggregates = append(aggregates, certificate.Commit, certificate.Plain)
	}
	t.signers = consensus.GetSigners(committee, aggregates...)
	if !t.isFirstInSlot() {
		return
	}
	for groupID := range t.signers {
		t.core.Participation[groupID]++
	}
	if t.version < types.Version2 {
		return
	}
	for _, entry := range committee {
		if t.signers[entry.GroupID] {
			t.core.Missed[entry.GroupID] = 0
		} else {
			t.core.Missed[entry.GroupID] = min(t.core.Missed[entry.GroupID]+1, types.MaxMissed)
		}
	}
}
