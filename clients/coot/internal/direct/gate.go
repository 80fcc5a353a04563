package direct

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// maxLargeBatches above wire.DefaultFrameLimit are read and verified at a time. The others wait in the sockets.
	maxLargeBatches = 2
)

// batchGate limits the memory of forwarded batches when many nodes send a backlog at once.
// Each member has one waiter in the shared queue, so many connections give it no advantage.
type batchGate struct {
	readTimeout time.Duration
	members     [types.MaxMembers]chan struct{}
	shared      chan struct{}
}

func newBatchGate(readTimeout time.Duration) *batchGate {
	gate := &batchGate{readTimeout: readTimeout, shared: make(chan struct{}, maxLargeBatches)}
	for member := range gate.members {
		gate.members[member] = make(chan struct{}, 1)
	}
	return gate
}

// runBatch waits for a turn, and calls read and, if that succeeds, handle. A slow read gives up its turn and continues.
func (g *batchGate) runBatch(member uint64, read, handle func() error) error {
	g.members[member] <- struct{}{}
	g.shared <- struct{}{}
	release := sync.OnceFunc(func() {
		<-g.shared
		<-g.members[member]
	})
	defer release()
	timer := time.AfterFunc(g.readTimeout, release)
	err := read()
	timer.Stop()
	if err != nil {
		return err
	}
	return handle()
}
