package core

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxHandover bounds the time from the signal to stop until the node leaves the network.
const maxHandover = time.Second

// BeginHandover makes signers turn to other nodes. Until it leaves, the node still forwards its
// transfers, passes on votes and publishes what it has built. It returns the longest useful wait for IsHandedOver.
func (c *Core) BeginHandover() (timeout time.Duration) {
	c.isHandingOver.Store(true)
	c.Signals.Signers.Notify()
	c.Signals.Jobs.Notify()
	if !c.IsReady() {
		return 0
	}
	return min(3*c.Chain.GetSegmentInterval(), maxHandover)
}

// IsHandedOver reports whether the head includes every queued transfer, and no block of this builder awaits its certificate.
func (c *Core) IsHandedOver() bool {
	return c.Pool.GetQueuedCount() == 0 && !slices.ContainsFunc(c.Signers.listSigners(), func(signer *Signer) bool {
		built := signer.builtRoot.Load()
		return built != nil && c.isAwaitingCertificate(signer, *built)
	})
}

func (c *Core) isAwaitingCertificate(signer *Signer, root types.Root) bool {
	block := signer.findKeptBlock(root)
	return block != nil && block.Header.GetSlot() >= c.Chain.GetCurrentSlot() && c.Chain.Proposals.FindCertificate(root) == nil
}

// getServingState returns the sync state that signers get: a ready node that is handing over is syncing to them.
func (c *Core) getServingState() syncer.State {
	state := c.Sync.RefreshState()
	if state == syncer.Ready && c.isHandingOver.Load() {
		return syncer.Syncing
	}
	return state
}
