package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
)

// handoverPollInterval is short beside a segment interval. Neither condition of handOver has a signal of its own.
const handoverPollInterval = 5 * time.Millisecond

// handOver takes no further transfers and builds, and returns once a stop delays nobody: the blocks that this node has built
// are published, and its transfers are in the head or have had the time to reach every proposer and backup. It votes meanwhile.
func (n *core) handOver() {
	n.isStopping.Store(true)
	n.signers.StopBuilding()
	start := n.clock.Elapsed()
	for n.IsReady() {
		elapsed := n.clock.Elapsed() - start
		isForwarding := elapsed < n.chain.GetSegmentInterval() && n.pool.IsStreaming() && n.pool.CountQueued() > 0
		isPublishing := elapsed < n.network.GetDuration(timing.HandoverTimeout) && n.signers.HasUnpublishedBuild()
		if !isForwarding && !isPublishing {
			return
		}
		n.clock.Wait(nil, handoverPollInterval)
	}
}
