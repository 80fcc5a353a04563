package node

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
)

const (
	// batchDelayDivisor gives the fraction of a slot for which votes and aggregates are collected
	// for one verification. Several hops of it must fit into one step of AGG-1. It is prime, so that a
	// batch does not end at the instant of a timer of AGG-2, which would make a simulation's order random.
	batchDelayDivisor = 127
	// routineVoteDelayDivisor applies to a vote that cannot advance finality. Only the next proposer
	// waits for it, and each batch saved is one pairing.
	routineVoteDelayDivisor = 61
	// maxBatchClaims keeps a batch well within the verifier's caches.
	maxBatchClaims = 128
)

// batcher verifies the signatures of concurrently validated messages together.
type batcher struct {
	verifier *committee.Verifier
	mutex    sync.Mutex
	open     *claimBatch
}

type claimBatch struct {
	claims   []committee.Claim
	done     chan struct{}
	deadline time.Time
	timer    *time.Timer
}

// getDelay returns how long a message may wait for others.
func (b *batcher) getDelay(message any, finalizedBoundary uint64) time.Duration {
	if vote, isVote := message.(gossip.SubnetVote); isVote && b.verifier.GetBoundary(vote.Vote.Data.Source.Slot) <= finalizedBoundary {
		return b.verifier.GetDuration(1) / routineVoteDelayDivisor
	}
	return b.verifier.GetDuration(1) / batchDelayDivisor
}

// preverify returns once the verifier has cached the results of claims. Their batch starts within delay.
func (b *batcher) preverify(claims []committee.Claim, delay time.Duration) {
	deadline := time.Now().Add(delay)
	b.mutex.Lock()
	if b.open == nil || len(b.open.claims) >= maxBatchClaims {
		opened := &claimBatch{done: make(chan struct{}), deadline: deadline}
		b.open = opened
		opened.timer = time.AfterFunc(delay, func() { b.runBatch(opened) })
	} else if deadline.Before(b.open.deadline) && b.open.timer.Stop() {
		b.open.deadline = deadline
		b.open.timer.Reset(delay)
	}
	batch := b.open
	batch.claims = append(batch.claims, claims...)
	b.mutex.Unlock()
	<-batch.done
}

func (b *batcher) runBatch(batch *claimBatch) {
	b.mutex.Lock()
	if b.open == batch {
		b.open = nil
	}
	b.mutex.Unlock()
	b.verifier.Preverify(batch.claims)
	close(batch.done)
}
