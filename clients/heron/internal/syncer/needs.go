package syncer

import (
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func getWaitingHorizon(c *chain.Chain) (horizon types.Position, isWaiting bool) {
	if waiting := c.GetView().Waiting; waiting != nil {
		return c.GetHorizon(waiting), true
	}
	return types.Position{}, false
}

// needsRecord implements the condition of SYNC-FETCH-1.
func needsRecord(c *chain.Chain, status *wire.Status) bool {
	return status.FinalizedHorizon.IsAfter(getKnownHorizon(c))
}

// needsParent reports whether an orphan is worth a fetch. One that the head outranks is not:
// after a partition, its branch would take as long to import as the partition lasted.
func needsParent(c *chain.Chain, orphan *types.BlockHeader) bool {
	return orphan != nil && !c.GetView().Head.Header.Outranks(orphan) && c.IsMissing(orphan.ParentRoot)
}

// needsProofSource reports whether a proof waits for its source, and status has that proof's horizon.
func needsProofSource(c *chain.Chain, status *wire.Status) bool {
	horizon, isWaiting := getWaitingHorizon(c)
	return isWaiting && status.FinalizedHorizon.IsAtOrAfter(horizon)
}

// needsBlocks implements the conditions of SYNC-FETCH-2.
func needsBlocks(c *chain.Chain, status *wire.Status) bool {
	if needsProofSource(c, status) {
		return true
	}
	return status.Head.Outranks(&c.GetView().Head.Header) && !c.Rules.Config.IsFuture(status.Head.GetSlot(), c.Clock.NowMs()) &&
		!c.Failures.IsFailedOrDescendant(status.Head.Root()) // It outranks the head, so it is not in the tree.
}

// needsHandoffs implements the last sentence of PROOF-HANDOFF-2.
func needsHandoffs(c *chain.Chain) bool {
	record := c.GetView().Record
	return record != nil && record.SetNumber > c.Sets.GetHandoffCount()
}

// isCertificateNew reports whether a peer's unincluded certificate can become the highest (NET-STATUS-3).
func isCertificateNew(c *chain.Chain, data *types.VoteData) bool {
	view := c.GetView()
	return !data.IsFinalize() && data.Position.IsAfter(view.Head.Header.JustifiedPosition) &&
		(view.Highest == nil || data.Position.IsAfter(view.Highest.Data.Position)) &&
		!c.Rules.Config.IsFuture(data.Position.GetSlot(), c.Clock.NowMs())
}

// needsCertifiedBlock reports whether signers may be locked on a block that this node lacks (SYNC-FETCH-4).
func needsCertifiedBlock(c *chain.Chain, certificate *types.Certificate) bool {
	return certificate != nil && isCertificateNew(c, &certificate.Data) && certificate.Data.Position.IsAfter(c.GetView().Finalized.Header.Position) &&
		c.IsMissing(certificate.Data.BlockRoot)
}

// addUnincludedCertificate returns an error only for a certificate that it can verify and that is invalid.
func addUnincludedCertificate(c *chain.Chain, certificate *types.Certificate) error {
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
func getKnownHorizon(c *chain.Chain) types.Position {
	waitingHorizon, _ := getWaitingHorizon(c)
	return types.MaxPosition(c.GetView().Horizon, waitingHorizon)
}
