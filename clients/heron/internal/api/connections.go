package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
)

// maxConnections is the limit of API-LIMIT-2. Half of them may be event streams.
const maxConnections = 2048

// One member or, without tokens, one source has at most these shares of the connections (API-LIMIT-2).
const (
	runningRequestsDivisor = 4
	slowUploadsDivisor     = 8
	// hurriedBodyTimeout replaces bodyTimeout for an upload beyond that share. Stalled uploads thus
	// end quickly, and the same sender's other submissions still go through.
	hurriedBodyTimeout = 250 * time.Millisecond
)

// requestCounts counts the requests in progress of one member or source.
type requestCounts struct{ running, uploads atomic.Int64 }

// connectionTable makes room for each new connection, so that nobody can lock others out by
// holding many. It is safe for concurrent use.
type connectionTable struct {
	limit int
	mutex sync.Mutex
	// Each connection is in one of these, by remote address and in the order in which it entered.
	idle, active, streams *bounded.Map[string, net.Conn]
}

func newConnectionTable(limit int) *connectionTable {
	newMap := bounded.NewMap[string, net.Conn]
	return &connectionTable{limit: limit, idle: newMap(limit), active: newMap(limit), streams: newMap(limit / 2)}
}

// updateState implements http.Server.ConnState.
func (t *connectionTable) updateState(connection net.Conn, state http.ConnState) {
	address := connection.RemoteAddr().String()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch state {
	case http.StateNew:
		if t.idle.Len()+t.active.Len()+t.streams.Len() >= t.limit {
			t.closeOldest()
		}
		t.idle.Put(address, connection)
	case http.StateActive: // The connection counts as idle until markActive.
	case http.StateIdle:
		t.moveConnection(address, t.idle)
	default:
		t.moveConnection(address, nil)
	}
}

// markActive protects a connection whose request has passed API-AUTH-1, until that request ends.
func (t *connectionTable) markActive(address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.moveConnection(address, t.active)
}

// moveConnection puts a connection in target, or drops it if that is nil. One that was closed for another stays out.
func (t *connectionTable) moveConnection(address string, target *bounded.Map[string, net.Conn]) {
	for _, source := range []*bounded.Map[string, net.Conn]{t.idle, t.active, t.streams} {
		if connection, isPresent := source.Get(address); isPresent {
			source.Delete(address)
			if target != nil {
				target.Put(address, connection)
			}
			return
		}
	}
}

// closeOldest closes the longest idle connection or, if none is idle, the one with the oldest request.
func (t *connectionTable) closeOldest() {
	source := t.idle
	if source.Len() == 0 {
		source = t.active
	}
	_, oldest := source.TakeOldest()
	if encrypted, isTLS := oldest.(*tls.Conn); isTLS {
		oldest = encrypted.NetConn() // Closing the TLS layer would block on an alert.
	}
	_ = oldest.Close()
}

// startStream reports false if there are too many event streams.
func (t *connectionTable) startStream(address string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.streams.IsFull() {
		return false
	}
	t.moveConnection(address, t.streams)
	return true
}
