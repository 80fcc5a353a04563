package socket

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type closeCounter struct{ atomic.Int64 }

func (c *closeCounter) Close() error {
	c.Add(1)
	return nil
}

// NET-TRANSPORT-2: the flood comes from many addresses of one IPv6 prefix.
func TestSourceDisplacesOnlyItsOwnConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, peer, flood := NewPendingTable(), new(closeCounter), new(closeCounter)
		addConnection := func(address string, connection *closeCounter) { table.Add(address, ParseSource(address), connection) }
		addConnection("192.0.2.1:1", peer)
		addConnection("192.0.2.1:2", peer)
		for index := range FitDescriptorLimit(maxPendingConnections, PendingShare) {
			addConnection(fmt.Sprintf("[2001:db8::%x]:1", index), flood)
		}
		synctest.Wait()
		if peer.Load() != 0 || flood.Load() != 2 {
			t.Errorf("closed %d of the peer's connections and %d of the flood's, expected 0 and 2", peer.Load(), flood.Load())
		}
		time.Sleep(2 * authenticationTimeout)
		if count := table.GetUsage("", 1).Bytes; count != 0 {
			t.Errorf("%d connections count after their timeout, expected 0", count)
		}
	})
}

// NET-TRANSPORT-1: an accept loop cannot get ahead of the evictions, so the open descriptors stay within the share.
func TestEvictedConnectionIsClosedBeforeAddReturns(t *testing.T) {
	table, connections, limit := NewPendingTable(), new(closeCounter), FitDescriptorLimit(maxPendingConnections, PendingShare)
	for index := range 2 * limit {
		address := fmt.Sprintf("192.0.2.1:%d", index)
		table.Add(address, ParseSource(address), connections)
		defer table.Remove(address)
		if openCount := index + 1 - int(connections.Load()); openCount > limit {
			t.Fatalf("open connection count=%d, expected at most %d", openCount, limit)
		}
	}
}
