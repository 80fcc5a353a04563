package p2p

import (
	"fmt"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxPartSetsPerSlot = 2048
	// maxQueuedPartSetBytes bounds the frames that wait for a peer that does not read its session.
	maxQueuedPartSetBytes = 64 << 10
)

// updateExchange calls update under the mutex and then performs what the exchange has made due.
func (h *Host) updateExchange(update func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update()
	h.pollExchange()
}

func (h *Host) pollExchange() {
	actions := h.exchange.Poll(h.iterateLiveStatuses, time.Now())
	for index := range actions.Messages {
		message := &actions.Messages[index]
		if current := h.findPeer(message.Peer); len(current.queuedPartSets) < maxQueuedPartSetBytes {
			current.queuedPartSets = append(current.queuedPartSets, wire.EncodeFrame(message.Kind, &message.Set)...)
			signalChannel(current.writers[current.primary].wake)
		}
	}
	for _, block := range actions.Blocks {
		h.Handler.ImportAssembled(block)
	}
	if actions.NextPoll.IsZero() {
		h.exchangeTimer.Stop()
	} else {
		h.exchangeTimer.Reset(time.Until(actions.NextPoll))
	}
}

func (h *Host) iterateLiveStatuses(yield func(*wire.PeerStatus) bool) {
	for _, current := range h.peers {
		if h.isLive(current) && !yield(&current.status) {
			return
		}
	}
}

// StartAssembly fetches and serves the parts of an accepted manifest; see broadcast.Exchange.
func (h *Host) StartAssembly(manifest *types.BlockManifest, transfers types.Transfers) {
	h.updateExchange(func() { h.exchange.StartAssembly(manifest, transfers, time.Now()) })
}

// StartPreview is StartAssembly for an accepted preview.
func (h *Host) StartPreview(preview *wire.Preview, transfers types.Transfers, hashes []types.Root) {
	h.updateExchange(func() { h.exchange.StartPreview(preview, transfers, hashes, time.Now()) })
}

// ExpirePreviews is that of broadcast.Exchange.
func (h *Host) ExpirePreviews(importedSlot uint64, clockSlot int64) {
	h.updateExchange(func() { h.exchange.ExpirePreviews(importedSlot, clockSlot) })
}

// FindPart returns the read-only transfers and hashes of a verified part with that root, or nil.
func (h *Host) FindPart(partRoot types.Root) (types.Transfers, []types.Root) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.exchange.FindPart(partRoot)
}

// ListAssembling returns the headers of the blocks whose parts are being fetched.
func (h *Host) ListAssembling() []types.BlockHeader {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.exchange.ListAssembling()
}

// FindGrowingPosition returns the highest position of a manifest whose assembly has started or gained a part after since.
func (h *Host) FindGrowingPosition(since time.Time) types.Position {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.exchange.FindGrowingPosition(since)
}

// StopPartRequests notes that the block with root is in the tree or has failed.
func (h *Host) StopPartRequests(root types.Root) {
	h.updateExchange(func() { h.exchange.StopRequests(root) })
}

// GetSyncDelay returns how much longer PART-SYNC-1 leaves the block with root to its assembly, or 0.
func (h *Host) GetSyncDelay(root types.Root) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.exchange.GetSyncDelay(root, time.Now())
}

// MeasureAssemblies returns the approximate bytes of the assemblies, and their limit.
func (h *Host) MeasureAssemblies(blockLimit int) (size, limit int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.exchange.Measure(blockLimit)
}

// handlePartSet takes a have or a request from an authenticated peer.
func (h *Host) handlePartSet(current *peer, kind uint8, set *wire.PartSet) {
	switch count := current.partSetCounter.countFrame(time.Now(), h.slotDuration); {
	case count == maxPartSetsPerSlot+1:
		h.addPenalty(current.key, wire.PenaltyGossip, fmt.Errorf("more than %d PartSet frames in one slot", maxPartSetsPerSlot))
	case count > maxPartSetsPerSlot:
	case kind == wire.KindHave:
		h.exchange.HandleHave(current.key, current.getMember(), set)
		h.pollExchange()
	case h.Handler.IsUnresponsive():
	case h.exchange.HandleRequest(current.key, set) && !current.isSendingParts:
		current.isSendingParts = true
		go h.sendParts(current)
	}
}
