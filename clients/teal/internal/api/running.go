package api

import (
	"net"
	"net/http"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// getOwnerRequestLimit returns how many requests one owner may have running, besides event streams. It is half of the
// connections that event streams leave, so that new connections always find idle ones to replace (API-LIMIT-2).
func getOwnerRequestLimit() int { return connlimit.ScaleLimit((maxConnections - maxEventStreams) / 2) }

// runningRequests has the calls of each owner, oldest first. It is safe for concurrent use.
type runningRequests struct {
	mutex   sync.Mutex
	byOwner map[bodyOwner][]*call
}

// addCall counts a call. An owner at its limit loses its oldest upload that is still being read, so that a stalled
// program shuts out neither other owners nor another program at its address. Without one, the call is refused.
func (r *runningRequests) addCall(added *call, limit int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner := added.getBodyOwner()
	calls := r.byOwner[owner]
	if len(calls) >= limit {
		index := slices.IndexFunc(calls, func(other *call) bool { return other.isReadingBody.Load() })
		if index < 0 {
			return newHTTPError(http.StatusTooManyRequests, types.CodeRateLimited, "%d requests of this caller are in progress (API-LIMIT-2)", limit)
		}
		// Its handler may not run for long on a busy processor, and until then the connection would count as active.
		evicted := calls[index].getConnection()
		added.connections.Remove(evicted)
		_ = getSocket(evicted).Close()
		calls = slices.Delete(calls, index, index+1)
	}
	r.byOwner[owner] = append(calls, added)
	return nil
}

func (r *runningRequests) removeCall(removed *call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner := removed.getBodyOwner()
	r.byOwner[owner] = slices.DeleteFunc(r.byOwner[owner], func(other *call) bool { return other == removed })
	if len(r.byOwner[owner]) == 0 {
		delete(r.byOwner, owner)
	}
}

func (c *call) getConnection() net.Conn { return c.request.Context().Value(connectionKey{}).(net.Conn) }
