package transition

import (
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// CheckCertificateContext applies STF-CERT-1 to STF-CERT-3 to the vote data of a certificate in a block at slot on parent.
func CheckCertificateContext(parent consensus.Snapshot, slot uint64, data types.VoteData) error {
	core := parent.State.Core
	advanceSlot(&core, parent.Block.Root(), slot)
	return checkCertificateContext(&core, data, isParentCertificate(&parent.State.Core, parent.Block.Root(), slot, data))
}

// isParentCertificate reports whether a block at slot may include a certificate for data at any age.
func isParentCertificate(parent *types.StateCore, parentRoot types.Root, slot uint64, data types.VoteData) bool {
	return parent.GetVersion(slot) >= types.Version2 && data.Position.Unreviewed() == parent.Position.Unreviewed() && data.BlockRoot == parentRoot
}

func checkCertificateContext(core *types.StateCore, data types.VoteData, isForParent bool) error {
	if data.Position.Unreviewed() <= core.Justified.Position.Unreviewed() || data.Position.Unreviewed() >= core.Position.Unreviewed() || !isForParent && core.Position.Unreviewed()-data.Position.Unreviewed() > types.MaxCertificateAge {
		return rule.Errorf("STF-CERT-1", rule.WrongCertificateSlot, "data.slot=%d, expected above justified.slot=%d and 1 to %d slots before slot=%d", data.Position.Unreviewed(), core.Justified.Position.Unreviewed(), types.MaxCertificateAge, core.Position.Unreviewed())
	}
	if !isForParent && (getRecentRoot(core, data.Position.Unreviewed()) != data.BlockRoot || getRecentRoot(core, data.Position.Unreviewed()-1) == data.BlockRoot) {
		return rule.Errorf("STF-CERT-2", rule.WrongCertificateBlock, "data.block_root=%s, expected this chain's block at exactly slot=%d", data.BlockRoot, data.Position.Unreviewed())
	}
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

func (t *blockTransition) processCertificate(certificate types.Certificate) error {
	core, data := t.core, certificate.Data
	isForParent := isParentCertificate(t.parentCore, t.block.Header.ParentRoot, core.Position.Unreviewed(), data)
	if err := checkCertificateContext(core, data, isForParent); err != nil {
		return err
	}
	if err := checkCertificateSigners(core.Sets, certificate); err != nil {
		return err
	}
	if !t.isProposal && !t.isReplay {
		if err := CheckCertificateSignatures(t.Chain, core.Sets, certificate); err != nil {
			return err
		}
	}

	core.Justified = types.Justified{Position: data.Position, Root: t.getCheckpoint(data, isForParent)}
	t.countSigners(certificate)

	// The pending set takes over once the block that made it pending is finalized (STF-CERT-8).
	if consensus.ContainsFinalityProof(core.Sets, certificate) && len(core.Sets.Pending) > 0 && t.Config.Boundary(data.Source.Position.Unreviewed()) >= core.PendingPosition.Unreviewed() {
		promotePendingSet(core)
	}
	return nil
}

func promotePendingSet(core *types.StateCore) {
	core.Sets = types.Sets{SetNumber: core.Sets.SetNumber + 1, Active: core.Sets.Pending}
	core.PendingPosition = types.NewPlainPosition(0)
}

// getCheckpoint returns the latest block at or before the boundary of data.Slot (STF-CERT-7).
func (t *blockTransition) getCheckpoint(data types.VoteData, isForParent bool) types.Root {
	boundary := t.Config.Boundary(data.Position.Unreviewed())
	if !isForParent {
		return getRecentRoot(t.core, boundary)
	}
	if boundary == data.Position.Unreviewed() {
		return data.BlockRoot
	}
	// After a long gap, the new state's recent_roots have lost the boundary.
	return getRecentRoot(t.parentCore, boundary)
}

// countSigners updates participation and missed, and keeps the signers for later steps (STF-CERT-7).
func (t *blockTransition) countSigners(certificate types.Certificate) {
	committee := consensus.GetCommittee(t.core.Sets)
	t.signers = consensus.GetSigners(committee, certificate.Commit, certificate.Plain)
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
