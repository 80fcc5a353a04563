package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// checkCertificates makes the checks of the transition's step 2, in their order.
func (e *execution) checkCertificates(body *types.BlockBody, isTrusted bool) error {
	certificate, position := body.GetCertificate(), e.state.Core.Position
	if !position.IsInitial() && (certificate == nil || !e.isParentCertificate(&certificate.Data)) {
		return rule.NewError("STF-SEGMENT-1", rule.CodeMissingParentCertificate,
			"position=%d is not initial, and lacks the certificate of its parent %s", position, e.parentRoot)
	}
	if certificate == nil {
		return nil
	}
	if err := e.checkCertificateData(&certificate.Data); err != nil {
		return err
	}
	if err := e.verifyCertificate(certificate, isTrusted); err != nil {
		return err
	}
	if count := len(body.Certificates) - 1 + len(body.BlockEvidence) + len(body.VoteEvidence) + len(body.Operations); count > 0 && !e.isFirstInSlot {
		return rule.NewError("STF-SEGMENT-2", rule.CodeNotFirstSegment,
			"position=%d has %d attendance certificates, items of evidence or operations, expected none after its slot's first segment", position, count)
	}
	if len(body.Certificates) == 1 {
		return nil
	}
	return e.checkAttendance(&body.Certificates[1], certificate.Data.Position, isTrusted)
}

// checkAttendance implements STF-CERT-9 for a block whose certificate has the position certified.
func (e *execution) checkAttendance(attendance *types.Certificate, certified types.Position, isTrusted bool) error {
	data := &attendance.Data
	if data.IsFinalize() || data.Position.GetSlot() != certified.GetSlot() || data.Position.IsAtOrAfter(certified) {
		return rule.NewError("STF-CERT-9", rule.CodeWrongCertificateSlot,
			"the attendance certificate has position=%d, expected one below %d in its slot", data.Position, certified)
	}
	if err := e.checkCertificateSets(data); err != nil {
		return err
	}
	return e.verifyCertificate(attendance, isTrusted)
}

func (e *execution) verifyCertificate(certificate *types.Certificate, isTrusted bool) error {
	if isTrusted {
		return nil
	}
	return e.rules.VerifyCertificate(e.state.Committee, certificate)
}

// applyCertificates implements STF-CERT-7 and STF-CERT-8 for a body that has passed checkCertificates.
func (e *execution) applyCertificates(body *types.BlockBody) {
	core, certificate := &e.state.Core, body.GetCertificate()
	if certificate == nil {
		return
	}
	core.Justified = types.Justified{Position: certificate.Data.Position, Root: e.findCheckpointRoot(&certificate.Data)}
	e.countSigners(body.GetSigners())
	boundary := types.NewPlainPosition(e.rules.Config.GetBoundary(certificate.Data.Source.Position.GetSlot()))
	if len(core.Sets.Pending) > 0 && e.state.Committee.IsProof(&certificate.Commit) && boundary.IsAtOrAfter(core.PendingPosition) {
		e.promotePendingSet()
	}
}

func (e *execution) promotePendingSet() {
	core := &e.state.Core
	e.state.SetSets(types.Sets{SetNumber: core.Sets.SetNumber + 1, Active: core.Sets.Pending})
	core.PendingPosition = types.Position{}
}

// haveSignersTwoThirds reports whether this block's signers hold two thirds of set (SET-2).
func (e *execution) haveSignersTwoThirds(set []types.SetEntry) bool {
	var signerStake, totalStake uint64
	for _, entry := range set {
		totalStake += entry.Stake
		if e.signerIDs[entry.GroupID] {
			signerStake += entry.Stake
		}
	}
	return state.IsTwoThirds(signerStake, totalStake)
}

func (e *execution) setPending(pending []types.SetEntry) {
	sets := e.state.Core.Sets
	sets.Pending = pending
	e.state.SetSets(sets)
	e.state.Core.PendingPosition = e.state.Core.Position
}

// removeConvictedGroups proposes the active set without its convicted groups as the pending set (STF-REMOVE-1).
func (e *execution) removeConvictedGroups() {
	core := &e.state.Core
	var convicted []uint64
	for _, entry := range core.Sets.Active {
		if core.Groups[entry.GroupID].IsConvicted {
			convicted = append(convicted, entry.GroupID)
		}
	}
	if len(convicted) == 0 || len(core.Sets.Pending) > 0 {
		return
	}
	if remaining, _ := state.RemoveEntries(core.Sets.Active, convicted); len(remaining) > 0 && e.haveSignersTwoThirds(remaining) {
		e.setPending(remaining)
	}
}

// isParentCertificate reports whether data is valid at any age, because signers may be locked on it.
func (e *execution) isParentCertificate(data *types.VoteData) bool {
	return e.version.HasBlockProofs() && data.Position == e.parent.Core.Position && data.BlockRoot == e.parentRoot
}

// CheckCertificateData implements STF-CERT-1 to STF-CERT-3 for the initial block of slot on parent.
func (r *Rules) CheckCertificateData(parentRoot types.Root, parent *state.State, slot uint64, data *types.VoteData) error {
	return r.startExecution(parentRoot, parent, parent.GetParameters().GetInitialPosition(slot)).checkCertificateData(data)
}

func (e *execution) checkCertificateData(data *types.VoteData) error {
	core, isForParent, certifiedSlot := &e.state.Core, e.isParentCertificate(data), data.Position.GetSlot()
	getRecentRoot := func(slot uint64) types.Root { return core.RecentRoots[slot%types.RecentRootCount] }
	isRecent := certifiedSlot < e.slot && e.slot-certifiedSlot <= types.MaxCertificateAge
	switch {
	case data.IsFinalize() || data.Position.IsAtOrBefore(core.Justified.Position) || data.Position.IsAtOrAfter(core.Position) || !isForParent && !isRecent:
		return rule.NewError("STF-CERT-1", rule.CodeWrongCertificateSlot,
			"data has position=%d, expected one above the justified %d and 1..%d slots before slot=%d",
			data.Position, core.Justified.Position, types.MaxCertificateAge, e.slot)
	case !isForParent && (getRecentRoot(certifiedSlot) != data.BlockRoot || getRecentRoot(certifiedSlot-1) == data.BlockRoot):
		return rule.NewError("STF-CERT-2", rule.CodeWrongCertificateBlock, "data.block_root=%s is not this chain's last block of slot=%d",
			data.BlockRoot, certifiedSlot)
	}
	return e.checkCertificateSets(data)
}

func (e *execution) checkCertificateSets(data *types.VoteData) error {
	if data.SetsRoot != e.state.Committee.Root {
		return rule.NewError("STF-CERT-3", rule.CodeWrongCertificateSets, "data.sets_root=%s, expected %s", data.SetsRoot, e.state.Committee.Root)
	}
	return nil
}

// findCheckpointRoot returns the block that a certificate justifies (STF-CERT-7). After a long gap,
// only the parent's state still has its root.
func (e *execution) findCheckpointRoot(data *types.VoteData) types.Root {
	roots, boundary := &e.state.Core.RecentRoots, e.rules.Config.GetBoundary(data.Position.GetSlot())
	if e.isParentCertificate(data) {
		roots = &e.parent.Core.RecentRoots
	}
	switch {
	case data.Position.IsSegment(): // The boundary precedes its slot's segments.
		return roots[(max(boundary, 1)-1)%types.RecentRootCount]
	case e.isParentCertificate(data) && boundary == data.Position.GetSlot():
		return e.parentRoot
	}
	return roots[boundary%types.RecentRootCount]
}

// countSigners sets e.signerIDs. Only a slot's first block updates participation and missed, so that they count slots (STF-CERT-7).
func (e *execution) countSigners(signers ssz.Bitlist) {
	entries := e.state.Committee.Entries
	e.signerIDs = make(map[uint64]bool, len(entries))
	for index := range signers.Indices() {
		e.signerIDs[entries[index].GroupID] = true
	}
	if !e.isFirstInSlot {
		return
	}
	participation := *e.state.EditParticipation()
	for index := range signers.Indices() {
		participation[entries[index].GroupID]++
	}
	if !e.version.SkipsAbsentProposers() {
		return
	}
	missed := slices.Clone(e.state.Core.Missed)
	for index := range entries {
		if count := &missed[entries[index].GroupID]; signers.Has(index) {
			*count = 0
		} else {
			*count = min(*count+1, types.MaxMissed)
		}
	}
	e.state.Core.Missed = missed
}
