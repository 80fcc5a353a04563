package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// isParentCertificate reports whether a certificate is valid at any age, because signers may be locked on it.
func (e *execution) isParentCertificate(data *types.VoteData) bool {
	return e.version >= types.Version2 && data.Slot == e.parentCheckpoint.Slot && data.BlockRoot == e.parentRoot
}

// checkVoteData checks that data names an ancestor that this block may justify, under the current sets.
func (e *execution) checkVoteData(data *types.VoteData) error {
	if data.Slot <= e.Justified.Slot || data.Slot >= e.Slot || e.Slot-data.Slot > types.MaxCertificateAge && !e.isParentCertificate(data) {
		return types.Reject("STF-CERT-1", types.CodeWrongCertificateSlot, "data.slot=%d, expected above justified.slot=%d and 1..%d before slot=%d",
			data.Slot, e.Justified.Slot, types.MaxCertificateAge, e.Slot)
	}
	isAncestor := e.RecentRoots.GetAt(data.Slot) == data.BlockRoot && e.RecentRoots.GetAt(data.Slot-1) != data.BlockRoot
	if !isAncestor && !e.isParentCertificate(data) {
		return types.Reject("STF-CERT-2", types.CodeWrongCertificateBlock, "block_root=%s is not this chain's block at slot=%d", data.BlockRoot, data.Slot)
	}
	if data.SetsRoot != e.Committee.Root {
		return types.Reject("STF-CERT-3", types.CodeWrongCertificateSets, "sets_root=%s, expected %s", data.SetsRoot, e.Committee.Root)
	}
	return nil
}

func (e *execution) applyCertificate(certificate *types.Certificate) error {
	data, committee := &certificate.Data, e.Committee
	if err := e.checkVoteData(data); err != nil {
		return err
	}
	signers := verify.GetSigners(committee, certificate.Commit.Bits, certificate.Plain.Bits)
	if !e.isTrusted || signers == nil {
		if err := e.processor.VerifyCertificate(committee, certificate); err != nil {
			return err
		}
	}

	e.signers, e.signerCommittee = signers, committee
	e.Justified = types.Justified{Slot: data.Slot, Root: e.RecentRoots.GetAt(e.processor.GetBoundary(data.Slot))}
	if e.isParentCertificate(data) {
		e.Justified = e.parentCheckpoint
	}
	e.countSigners()

	// The pending set takes over once the block that proposed it is final (STF-CERT-8).
	if len(e.Sets.Pending) > 0 && e.processor.GetBoundary(data.Source.Slot) >= e.PendingSlot && committee.IsFinalityProof(&certificate.Commit) {
		e.promotePending()
	}
	return nil
}

func (e *execution) promotePending() {
	e.SetSets(types.Sets{SetNumber: e.Sets.SetNumber + 1, Active: e.Sets.Pending}, 0)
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

// SelectCertificate chooses the certificate that a block carries (FC-BUILD-2) for verified certificates in the order in which they were first held.
func (p *Processor) SelectCertificate(parentRoot types.Root, parent *state.State, slot uint64, held []*types.Certificate) (best *types.Certificate) {
	current := p.startExecution(parent.Edit(), parentRoot, slot, true)
	for _, certificate := range held {
		if (best == nil || certificate.Data.Slot > best.Data.Slot) && current.checkVoteData(&certificate.Data) == nil {
			best = certificate
		}
	}
	return best
}
