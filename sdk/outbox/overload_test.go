package outbox_test

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk/outbox"
)

// In an overloaded network no node gets transfers into blocks, and every failover only adds work.
func TestBacklogIsNotSpreadOverTheNodes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var batch []outbox.Payment
		for sender := range 16 {
			batch = slices.Concat(batch, newPayments(uint64(sender), 100*sender, 100))
		}
		log := &requestLog{next: f.Network}
		box := f.openThrough(f.newPath(), 0, log)
		f.acknowledge(box, batch)
		stop := f.RunSlots(func(int) { f.AddEmptyBlock() })
		time.Sleep(100 * time.Second)
		stop()
		resentCount, queryCount := box.GetStatistics().ResentCount, log.countRequests("/transfers/status")
		if resentCount > 2*uint64(len(batch)) || queryCount > 20 {
			f.t.Errorf("%d transfers were resent, with %d status queries, expected at most twice the backlog of %d, and 20", resentCount, queryCount, len(batch))
		}
		for _, node := range f.Nodes {
			node.Wipe()
		}
		f.finalize(box, batch)
	})
}
