package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// checkVoteData implements STF-CERT-1 to STF-CERT-3.
func (r *run) checkVoteData(data *types.VoteData) error {
	if data.Slot <= r.Justified.Slot || data.Slot >= r.Slot || r.Slot-data.Slot > types.MaxCertificateAge {
		return types.Reject("STF-CERT-1", "wrong_certificate_slot", "data.slot=%d, expected above justified.slot=%d and 1..%d before slot=%d",
			data.Slot, r.Justified.Slot, types.MaxCertificateAge, r.Slot)
	}
	if r.RecentRoots.GetAt(data.Slot) != data.BlockRoot || r.RecentRoots.GetAt(data.Slot-1) == data.BlockRoot {
		return types.Reject("STF-CERT-2", "wrong_certificate_block", "block_root=%s is not this chain's block at slot=%d", data.BlockRoot, data.Slot)
	}
	if data.SetsRoot != r.Committee.Root {
		return types.Reject("STF-CERT-3", "wrong_certificate_sets", "sets_root=%s, expected %s", data.SetsRoot, r.Committee.Root)
	}
	return nil
}

func (r *run) applyCertificate(certificate *types.Certificate) error {
	data, committee := &certificate.Data, r.Committee
	if err := r.checkVoteData(data); err != nil {
		return err
	}
	signers := verify.GetSigners(committee, certificate)
	if !r.isTrusted || signers == nil {
		if err := r.processor.VerifyCertificate(committee, certificate); err != nil {
			return err
		}
	}
	// STF-CERT-7
	r.signers, r.signerCommittee = signers, committee
	r.Justified = types.Justified{Slot: data.Slot, Root: r.RecentRoots.GetAt(r.processor.GetBoundary(data.Slot))}
	r.Participation = slices.Clone(r.Participation)
	for index := range signers.All {
		r.Participation[committee.Entries[index].GroupID]++
	}
	// STF-CERT-8
	if len(r.Sets.Pending) > 0 && r.processor.GetBoundary(data.Source.Slot) >= r.PendingSlot && committee.IsQuorum(certificate.Commit.Bits) {
		r.SetSets(types.Sets{SetNumber: r.Sets.SetNumber + 1, Active: r.Sets.Pending}, 0)
	}
	return nil
}

// SelectCertificate implements FC-BUILD-2 for verified certificates in the order in which they were first held.
func (p *Processor) SelectCertificate(parentRoot types.Root, parent *state.State, slot uint64, held []*types.Certificate) (best *types.Certificate) {
	current := p.startRun(parent.Edit(), parentRoot, slot, true)
	for _, certificate := range held {
		if (best == nil || certificate.Data.Slot > best.Data.Slot) && current.checkVoteData(&certificate.Data) == nil {
			best = certificate
		}
	}
	return best
}
