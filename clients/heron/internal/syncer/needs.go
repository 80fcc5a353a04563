package syncer

import (
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func getWaitingHorizon(c *chain.Chain) (horizon uint64, isWaiting bool) {
	if waiting := c.GetView().Waiting; waiting != nil {
		return c.GetHorizon(waiting), true
	}
	return 0, false
}

// needsRecord implements the condition of SYNC-FETCH-1.
func needsRecord(c *chain.Chain, status *wire.Status) bool {
	return status.FinalizedHorizon > getKnownHorizon(c)
}

// needsParent reports whether an orphan is worth a fetch. One that the head outranks is not:
// after a partition, its branch would take as long to import as the partition lasted.
func needsParent(c *chain.Chain, orphan *types.BlockHeader) bool {
	return orphan != nil && !c.GetView().Head.Header.Outranks(orphan) && c.IsMissing(orphan.ParentRoot)
}

// needsBlocks implements the conditions of SYNC-FETCH-2.
func needsBlocks(c *chain.Chain, status *wire.Status) bool {
	if horizon, isWaiting := getWaitingHorizon(c); isWaiting && status.FinalizedHorizon >= horizon {
		return true
	}
	return status.Head.Outranks(&c.GetView().Head.Header) && !c.Rules.Config.IsFuture(status.Head.Slot, c.Clock.NowMs()) && c.IsMissing(status.Head.Root())
}

// needsHandoffs implements the last sentence of PROOF-HANDOFF-2.
func needsHandoffs(c *chain.Chain) bool {
	record := c.GetView().Record
	return record != nil && record.SetNumber > c.Sets.GetHandoffCount()
}

// isCertificateNew reports whether a peer's loose certificate can become the highest (NET-STATUS-3).
func isCertificateNew(c *chain.Chain, data *types.VoteData) bool {
	view := c.GetView()
	return data.Slot > view.Head.Header.JustifiedSlot && (view.Highest == nil || data.Slot > view.Highest.Data.Slot) && !c.Rules.Config.IsFuture(data.Slot, c.Clock.NowMs())
}

// needsCertifiedBlock reports whether signers may be locked on a block that this node lacks (SYNC-FETCH-4).
func needsCertifiedBlock(c *chain.Chain, certificate *types.Certificate) bool {
	return certificate != nil && isCertificateNew(c, &certificate.Data) && certificate.Data.Slot > c.GetView().Finalized.Header.Slot && c.IsMissing(certificate.Data.BlockRoot)
}

// addLooseCertificate returns an error only for a certificate that it can verify and that is invalid.
func addLooseCertificate(c *chain.Chain, certificate *types.Certificate) error {
	committee := c.States.FindVotingCommittee(&certificate.Data)
	if committee == nil || !isCertificateNew(c, &certificate.Data) {
		return nil
	}
	if err := c.Rules.VerifyCertificate(committee, certificate); err != nil {
		return err
	}
	c.AddCertificate(certificate, committee)
	return nil
}

// getKnownHorizon returns the highest horizon of a verified record.
func getKnownHorizon(c *chain.Chain) uint64 {
	waitingHorizon, _ := getWaitingHorizon(c)
	return max(c.GetView().Horizon, waitingHorizon)
}
