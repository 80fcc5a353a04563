package p2p

import (
	"fmt"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// maxRotatedStatuses leaves part of maxStatusesSent to the broadcasts.
const maxRotatedStatuses = 12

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

// SendStatusInRotation sends the status to the peer that has had none for longest (SEGMENT-STATUS-2), unless
// that could exceed the limit of NET-STATUS-1.
func (h *Host) SendStatusInRotation() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var next *peer
	for _, current := range h.peers {
		if current.isServed() && (next == nil || current.statusDueAt.Before(next.statusDueAt)) {
			next = current
		}
	}
	if next != nil && time.Since(next.statusDueAt) >= h.slotDuration/maxRotatedStatuses {
		next.wakeWriters()
	}
}

// SendMissingStatuses sends the status to each peer whose last one had another head (SEGMENT-STATUS-2).
func (h *Host) SendMissingStatuses() {
	head := h.Handler.GetStatus().Head
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, current := range h.peers {
		if current.isServed() && current.sentHead != head {
			current.wakeWriters()
		}
	}
}

func (h *Host) noteSentHead(current *peer, head *types.BlockHeader) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current.sentHead = *head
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
