package node

import (
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestFinalizingVoteShortensAnOpenBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotDuration, finalizedBoundary = 6 * time.Second, 32
		config := types.Config{SlotDurationMs: uint64(slotDuration.Milliseconds()), SlotsPerEpoch: 32, SlotsPerCheckpoint: 32}
		batches := &batcher{verifier: committee.NewVerifier(types.NewNetwork(config, types.Root{}))}
		measureWait := func(sourceSlot uint64) time.Duration {
			vote, start := gossip.SubnetVote{SignedVote: new(types.SignedVote)}, time.Now()
			vote.Vote.Data.Source.Slot = sourceSlot
			batches.preverify(nil, batches.getDelay(vote, finalizedBoundary))
			return time.Since(start)
		}
		if wait, expected := measureWait(63), slotDuration/routineVoteDelayDivisor; wait != expected {
			t.Errorf("source.slot=63: wait=%v, expected %v", wait, expected)
		}
		go measureWait(63)
		synctest.Wait()
		if wait, expected := measureWait(64), slotDuration/batchDelayDivisor; wait != expected {
			t.Errorf("source.slot=64: wait=%v, expected %v", wait, expected)
		}
	})
}
