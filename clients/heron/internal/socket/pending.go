package socket

import (
	"io"
	"sync"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
)

// Limits of NET-TRANSPORT-1.
const (
	maxPendingConnections = 1024
	authenticationTimeout = 10 * time.Second
)

// DescriptorShare is a number of sixteenths of the process's descriptors.
type DescriptorShare uint64

// The shares leave 5 sixteenths to the store, the peers and the links (NET-TRANSPORT-1). Two ports have a PendingShare.
const (
	APIShare           DescriptorShare = 4
	PendingShare       DescriptorShare = 2
	ForeignDirectShare DescriptorShare = 2
	OwnDirectShare     DescriptorShare = 1
)

// FitDescriptorLimit lowers a limit on connections to its share, so that the ports cannot leave the store without descriptors.
func FitDescriptorLimit(connectionCount int, share DescriptorShare) int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return connectionCount
	}
	return int(min(uint64(connectionCount), limit.Cur/16*uint64(share)))
}

// PendingTable holds a port's connections that are not authenticated yet. When it is full it closes
// the oldest of the source that has the most, so that a host displaces only its own (NET-TRANSPORT-2).
// It is safe for concurrent use.
type PendingTable struct {
	mutex       sync.Mutex
	connections *bounded.Map[string, *pendingConnection]
}

type pendingConnection struct {
	io.Closer
	source Source
	// timer closes the connection.
	timer *time.Timer
}

// NewPendingTable returns an empty table.
func NewPendingTable() *PendingTable {
	return &PendingTable{connections: bounded.NewMap[string, *pendingConnection](FitDescriptorLimit(maxPendingConnections, PendingShare))}
}

// Add closes connection unless Remove is called in time with the same remote address. It returns only when the
// connection that it evicts is closed, so that an accept loop cannot exceed its share of the descriptors.
func (t *PendingTable) Add(remoteAddress string, source Source, connection io.Closer) {
	if evicted := t.insertConnection(remoteAddress, source, connection); evicted != nil {
		_ = evicted.Close()
	}
}

func (t *PendingTable) insertConnection(remoteAddress string, source Source, connection io.Closer) (evicted *pendingConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.connections.IsFull() {
		evicted = t.evictConnection()
	}
	added := &pendingConnection{Closer: connection, source: source}
	added.timer = time.AfterFunc(authenticationTimeout, func() {
		_ = connection.Close()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if current, _ := t.connections.Get(remoteAddress); current == added {
			t.connections.Delete(remoteAddress)
		}
	})
	t.connections.Put(remoteAddress, added)
	return evicted
}

func (t *PendingTable) evictConnection() *pendingConnection {
	counts, maxCount := map[Source]int{}, 0
	for _, pending := range t.connections.All() {
		counts[pending.source]++
		maxCount = max(maxCount, counts[pending.source])
	}
	for address, pending := range t.connections.All() {
		if counts[pending.source] == maxCount {
			t.connections.Delete(address)
			pending.timer.Stop()
			return pending
		}
	}
	return nil
}

// Remove forgets a connection that is authenticated or closed.
func (t *PendingTable) Remove(remoteAddress string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pending, isPending := t.connections.Get(remoteAddress); isPending {
		pending.timer.Stop()
		t.connections.Delete(remoteAddress)
	}
}

// GetUsage reports the table under name, for connections of connectionBytes each.
func (t *PendingTable) GetUsage(name string, connectionBytes int) bounded.Usage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.connections.GetUsage(name, connectionBytes)
}
