package p2p

import (
	"fmt"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func (h *Host) handleStatus(current *peer, status *wire.Status) {
	now := time.Now()
	if current.statusCounter.countFrame(now, h.slotDuration) == maxStatusesTaken+1 {
		h.addPenalty(current.key, wire.PenaltyGossip, fmt.Errorf("more than %d statuses in one slot", maxStatusesTaken))
	}
	current.status.Update(status, now)
	h.Handler.HandleStatus()
}

// BroadcastStatus sends the node's status to every authenticated peer, at once or, to stay within
// NET-STATUS-1, a sixteenth of a slot after the previous one.
func (h *Host) BroadcastStatus() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isBroadcastDue {
		return
	}
	h.isBroadcastDue = true
	time.AfterFunc(time.Until(h.lastBroadcast.Add(h.slotDuration/maxStatusesSent)), func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.isBroadcastDue, h.lastBroadcast = false, time.Now()
		for _, current := range h.peers {
			if current.isServed() {
				current.wakeWriters()
			}
		}
	})
}

// GetLastBroadcast returns when the status was last sent to all peers.
func (h *Host) GetLastBroadcast() time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.lastBroadcast
}

// encodeBacking returns the frame that precedes a status, or nil if the peer knows its value (SYNC-BACKING-1).
func (h *Host) encodeBacking(current *peer, writer *sessionWriter) []byte {
	backing := wire.Backing{IsBacked: h.Handler.IsBacked()}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current.wasToldUnbacked = current.wasToldUnbacked || !backing.IsBacked
	if !current.wasToldUnbacked || writer.sentBacking != nil && *writer.sentBacking == backing {
		return nil
	}
	writer.sentBacking = &backing
	return wire.EncodeFrame(wire.KindBacking, &backing)
}
