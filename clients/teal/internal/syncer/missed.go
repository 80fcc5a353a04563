package syncer

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// maxMissedBlockPeers bounds the peers that are asked for one missed block. Statuses then take over.
const maxMissedBlockPeers = 3

// missedBlock is a block that the node lacks although it has its certificate or a child.
type missedBlock struct {
	root types.Root
	// maxPosition is the block's position or a later one.
	maxPosition types.Position
	notedAt     time.Time
}

// NoteMissedBlock makes a ready node fetch a block that no status has announced yet. A pushed segment is not gossiped
// (SEGMENT-PUSH-1), and only one peer in rotation hears of it (SEGMENT-STATUS-2).
func (s *Syncer) NoteMissedBlock(root types.Root, maxPosition types.Position) {
	if s.missed.CompareAndSwap(nil, &missedBlock{root, maxPosition, s.clock.Now()}) {
		s.Wake()
	}
}

// getGrace returns how long a ready node leaves a block to gossip and pushes (SYNC-FETCH-3).
func (s *Syncer) getGrace() time.Duration {
	return min(s.slotDuration/gossipGraceDivisor, s.slotDuration/time.Duration(2*s.node.GetView().HeadSchedule.SegmentLimit))
}

// fetchMissedBlock returns how long the missed block must still wait for its grace period, or 0.
func (s *Syncer) fetchMissedBlock(ctx context.Context) (delay time.Duration) {
	missed := s.missed.Load()
	if missed == nil {
		return 0
	}
	if remaining := s.getGrace() - s.measureSince(missed.notedAt); remaining > 0 {
		return remaining
	}
	defer s.missed.Store(nil)
	isMissing := func() bool {
		return s.node.GetSyncDelay(missed.root) == 0 && inspectChain(s, func(tree *chain.Chain) bool {
			return !tree.IsProcessed(missed.root) && missed.maxPosition.IsAfter(tree.GetHead().Header.Position)
		})
	}
	askedCount := 0
	for _, status := range s.listUsable() {
		if askedCount == maxMissedBlockPeers || !isMissing() {
			break
		}
		if status.IsReady && !s.reputation.wasSlow(&status) {
			askedCount++
			_ = s.runFetch(ctx, &status, func(f *fetch) error { return f.fetchChain(wire.RequestBlocksAfter, missed.maxPosition, isMissing) })
		}
	}
	return 0
}
