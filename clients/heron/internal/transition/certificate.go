package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// processCertificate implements STF-CERT-1 to STF-CERT-8. On error, the state is unchanged.
func (e *execution) processCertificate(certificate *types.Certificate, isReplay bool) error {
	core, data, committee := &e.state.Core, &certificate.Data, e.state.Committee
	if err := e.checkCertificateData(data); err != nil {
		return err
	}
	if !isReplay {
		if err := e.rules.VerifyCertificate(committee, certificate); err != nil {
			return err
		}
	}
	core.Justified = types.Justified{Slot: data.Slot, Root: e.findCheckpointRoot(data)}
	e.countSigners(certificate.Commit.Bits.Union(certificate.Plain.Bits))
	if len(core.Sets.Pending) > 0 && committee.IsProof(&certificate.Commit) && e.rules.Config.Boundary(data.Source.Slot) >= core.PendingSlot {
		e.promotePendingSet()
	}
	return nil
}

func (e *execution) promotePendingSet() {
	core := &e.state.Core
	e.state.SetSets(types.Sets{SetNumber: core.Sets.SetNumber + 1, Active: core.Sets.Pending})
	core.PendingSlot = 0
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
	e.state.Core.PendingSlot = e.state.Core.Slot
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
	return e.version.HasBlockProofs() && data.Slot == e.parent.Core.Slot && data.BlockRoot == e.parentRoot
}

// CheckCertificateData implements STF-CERT-1 to STF-CERT-3 for a block at slot on parent.
func (r *Rules) CheckCertificateData(parentRoot types.Root, parent *state.State, slot uint64, data *types.VoteData) error {
	return r.startExecution(parentRoot, parent, slot).checkCertificateData(data)
}

func (e *execution) checkCertificateData(data *types.VoteData) error {
	core, isForParent := &e.state.Core, e.isParentCertificate(data)
	getRecentRoot := func(slot uint64) types.Root { return core.RecentRoots[slot%types.RecentRootCount] }
	switch {
	case data.Slot <= core.Justified.Slot || data.Slot >= core.Slot || !isForParent && core.Slot-data.Slot > types.MaxCertificateAge:
		return rule.NewError("STF-CERT-1", rule.CodeWrongCertificateSlot, "data.slot=%d, expected above justified.slot=%d and 1..%d below slot=%d",
			data.Slot, core.Justified.Slot, types.MaxCertificateAge, core.Slot)
	case !isForParent && (getRecentRoot(data.Slot) != data.BlockRoot || getRecentRoot(data.Slot-1) == data.BlockRoot):
		return rule.NewError("STF-CERT-2", rule.CodeWrongCertificateBlock, "data.block_root=%s is not this chain's block at slot=%d", data.BlockRoot, data.Slot)
	case data.SetsRoot != e.state.Committee.Root:
		return rule.NewError("STF-CERT-3", rule.CodeWrongCertificateSets, "data.sets_root=%s, expected %s", data.SetsRoot, e.state.Committee.Root)
	}
	return nil
}

// findCheckpointRoot returns the block that a certificate justifies (STF-CERT-7). After a long gap,
// only the parent's state still has its root.
func (e *execution) findCheckpointRoot(data *types.VoteData) types.Root {
	switch boundary := e.rules.Config.Boundary(data.Slot); {
	case !e.isParentCertificate(data):
		return e.state.Core.RecentRoots[boundary%types.RecentRootCount]
	case boundary == data.Slot:
		return e.parentRoot
	default:
		return e.parent.Core.RecentRoots[boundary%types.RecentRootCount]
	}
}

// countSigners updates participation and missed (STF-CERT-7).
func (e *execution) countSigners(signers ssz.Bitlist) {
	entries, participation, missed := e.state.Committee.Entries, *e.state.EditParticipation(), slices.Clone(e.state.Core.Missed)
	e.signerIDs = make(map[uint64]bool, len(entries))
	for index := range signers.Indices() {
		participation[entries[index].GroupID]++
		e.signerIDs[entries[index].GroupID] = true
	}
	if !e.version.SkipsAbsentProposers() {
		return
	}
	for index := range entries {
		if count := &missed[entries[index].GroupID]; signers.Has(index) {
			*count = 0
		} else {
			*count = min(*count+1, types.MaxMissed)
		}
	}
	e.state.Core.Missed = missed
}
