package p2p

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
)

// batcher collects the signatures of votes and aggregates for a short window, because all those
// of one message then share one pairing check.
type batcher struct {
	verifier *bls.Verifier
	window   time.Duration
	mutex    sync.Mutex
	open     *batch
}

type batch struct {
	checks  []bls.Check
	results []bool
	done    chan struct{}
}

// verify implements votes.VerifyFunc. The caller that opens a batch also verifies it.
func (b *batcher) verify(checks []bls.Check) []bool {
	b.mutex.Lock()
	isFirst := b.open == nil
	if isFirst {
		b.open = &batch{done: make(chan struct{})}
	}
	joined, start := b.open, len(b.open.checks)
	joined.checks = append(joined.checks, checks...)
	b.mutex.Unlock()
	if isFirst {
		time.Sleep(b.window)
		b.mutex.Lock()
		b.open = nil
		b.mutex.Unlock()
		joined.results = b.verifier.VerifyChecks(joined.checks)
		close(joined.done)
	}
	<-joined.done
	return joined.results[start : start+len(checks)]
}
