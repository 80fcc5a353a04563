package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
)

func (n *node) startLoops() {
	go n.forwarder.Run(n.ctx)
	go n.Faults.Watch(n.ctx, n.checkConnections)
	go n.chain.Processor.LoadKeys(n.chain.GetView().HeadState.Committee)
	for _, current := range append(n.listTasks(n.Exit), task{n.connectionSignal, n.maintainConnections}) {
		go n.runTask(current)
	}
}

func (n *node) runTask(current task) {
	for timer := time.NewTimer(0); ; timer.Reset(current.step()) {
		select {
		case <-n.ctx.Done():
			return
		case <-current.signal:
		case <-timer.C:
		}
	}
}

// maintainConnections runs once in each slot.
func (n *node) maintainConnections() time.Duration {
	n.network.HandleSlot(n.GetState() == syncer.Ready)
	if err := n.identity.RefreshCredential(); err != nil {
		n.logger.Warn("cannot read the credential file", "error", err)
	}
	n.checkConnections()
	return forever
}

func (n *node) checkConnections() {
	n.network.CheckPeers()
	n.direct.CheckConnections()
	n.forwardSignal.Notify()
}
