package chain

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// A certificate that arrived late is due after dueDelayFactor times its delay: on a slow network
	// the next one is on its way (FC-CERT-3).
	dueDelayFactor = 5
	maxDueSlots    = 64
	// A delay above maxNetworkDelaySlots is an outage, so the certificate is due immediately.
	maxNetworkDelaySlots = 16
)

// HighestCertificate is the certificate on which signers may be locked although no block includes it.
type HighestCertificate struct {
	*types.Certificate
	// DueSlot is the first slot whose proposal may abandon the head for the certificate's block.
	DueSlot uint64
	// RaisedAt is the monotonic time at which it became the highest, or 0 for one read at the start.
	RaisedAt time.Duration
}

// GetUnincludedCertificate returns the highest certificate if the head's chain does not include it, or else nil.
func (v *View) GetUnincludedCertificate() *HighestCertificate {
	if v.Highest != nil && v.Highest.Data.Position.IsAfter(v.Head.Header.JustifiedPosition) {
		return v.Highest
	}
	return nil
}

// canBecomeHighest reports whether a verified certificate with data would replace view.Highest (FC-CERT-2).
func (r *Reader) canBecomeHighest(view *View, data *types.VoteData) bool {
	if view.Highest != nil && data.Position.IsAtOrBefore(view.Highest.Data.Position) || data.Position.IsBefore(view.Finalized.Header.Position) {
		return false
	}
	entry := r.findInTree(view, data.BlockRoot)
	// An upgrade is scheduled epochs ahead, so a block's own parameters give its version too.
	return entry != nil && entry.Header.Position == data.Position && entry.Header.SetsRoot == data.SetsRoot &&
		r.Store.GetParameters(entry.Root).GetVersion(data.Position.GetSlot()).HasBlockProofs()
}

func (t *tree) raiseHighestCertificate(certificate *types.Certificate) {
	if !t.canBecomeHighest(&t.next, &certificate.Data) {
		return
	}
	delaySlots := uint64(max(0, t.GetClockSlot()-int64(certificate.Data.Position.GetSlot())))
	dueSlot := certificate.Data.GetBlockSlot()
	if delaySlots <= maxNetworkDelaySlots {
		dueSlot += min(dueDelayFactor*delaySlots, maxDueSlots)
	}
	t.next.Highest = &HighestCertificate{certificate, dueSlot, t.Clock.Monotonic()}
	t.Store.Write(func(batch *store.Batch) { batch.PutHighestCertificate(certificate) })
}

// isOnlyTipOfHighestCertificate reports whether deleting tip's branch could delete the highest certificate's block.
func (t *tree) isOnlyTipOfHighestCertificate(tip *store.Entry) bool {
	hasBlock := func(tip *store.Entry) bool {
		roots, _ := t.listSideBranch(tip)
		return slices.Contains(roots, t.next.Highest.Data.BlockRoot)
	}
	return t.next.Highest != nil && hasBlock(tip) && !slices.ContainsFunc(t.tips, func(other *store.Entry) bool { return other != tip && hasBlock(other) })
}

// dropPrunedCertificate forgets a highest certificate whose block has left the tree.
func (t *tree) dropPrunedCertificate() {
	if highest := t.next.Highest; highest != nil && t.findInTree(&t.next, highest.Data.BlockRoot) == nil {
		t.next.Highest = nil
	}
}

// testCertificatesOf tests the certificate in an imported block, and those that arrived before the block itself.
func (t *tree) testCertificatesOf(block *types.Block) {
	t.dropPrunedCertificate()
	if certificate := block.Body.GetCertificate(); certificate != nil {
		t.raiseHighestCertificate(certificate)
	}
	for _, certificate := range t.certificates.ListFunc(func(data *types.VoteData) bool { return data.BlockRoot == block.Root }) {
		t.raiseHighestCertificate(certificate)
	}
}
