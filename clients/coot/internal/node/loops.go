package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
)

func (n *node) startLoops() {
	go n.options.Faults.WatchFile(n.ctx, func() {
		n.CheckConnections()
		n.core.forwarder.CloseConnections(n.options.Faults.IsBlocked)
	})
	go n.core.chain.Processor.LoadKeys(n.core.chain.GetView().HeadState.Committee)
	linkTask := task{n.linkSignal, func() time.Duration { return n.links.Step(n.ctx) }}
	for _, current := range append(n.core.listTasks(), task{n.core.slotSignal, n.maintainConnections}, linkTask) {
		go n.runTask(current)
	}
}

func (n *node) runTask(current task) {
	timer := time.NewTimer(0)
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-current.signal:
		case <-timer.C:
		}
		timer.Reset(current.step())
	}
}

// maintainConnections runs once in each slot.
func (n *node) maintainConnections() time.Duration {
	isReady := n.core.IsReady()
	n.peers.MaintainReach(n.core.listRequiredPeers())
	n.peers.HandleSlot(isReady, n.core.syncer.IsPinUnavailable())
	if err := n.identity.RefreshCredential(isReady); err != nil {
		n.logger.Warn("cannot read the credential file", "error", err)
	}
	n.CheckConnections()
	roundTrips := n.links.ReadRoundTrips()
	n.core.votes.applyEvent(func(votes *grid.Pool) { votes.SetRoundTrips(roundTrips) })
	n.dialer.Endpoint.RenewDuplicate(n.ctx)
	n.logWarnings()
	return clock.Never
}
