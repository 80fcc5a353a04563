package syncer

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxPeersPerRecord peers are asked for one uncovered block.
	maxPeersPerRecord = 8
	// minRecordScanSlots is the least time between the starts of a scan of the history and of its repetition.
	minRecordScanSlots = 16
)

// recordBackfill is the progress of SYNC-BACKFILL-2. Its fields belong to RunBackfill, except for needsRestart.
type recordBackfill struct {
	// needsRestart is set by a checkpoint sync.
	needsRestart atomic.Bool
	isComplete   bool
	// slot is the first one that has not been passed, and askedKeys lists the peers that were asked for it.
	slot      uint64
	askedKeys []types.EdKey
	// isRepeatNeeded is set once the scan has passed an uncovered block while a peer lacked record_at, and
	// newLivePeerCount is the Machine's at that time. repeatAt is 0 until the scan starts (step 4).
	isRepeatNeeded   bool
	newLivePeerCount uint64
	repeatAt         time.Duration
}

func (b *recordBackfill) moveToSlot(slot uint64) {
	if slot != b.slot {
		b.slot, b.askedKeys = slot, nil
	}
}

// backfillRecords makes at most one request of SYNC-BACKFILL-2, and reports whether it made progress.
func (f *Fetcher) backfillRecords(ctx context.Context, view *chain.View, attempt int) bool {
	b := &f.recordBackfill
	needsRestart := b.needsRestart.Swap(false)
	if needsRestart || f.isRecordScanDue() {
		b.isComplete, b.isRepeatNeeded, b.repeatAt = false, false, 0
		b.moveToSlot(0)
		return true // The view may be from before the checkpoint sync.
	}
	if b.isComplete {
		return false
	}
	b.repeatAt = cmp.Or(b.repeatAt, f.machine.getNow()+f.machine.config.Slots(minRecordScanSlots))
	slot, isUncovered := f.chain.Archive.FindUncoveredSlot(view, b.slot)
	b.moveToSlot(slot)
	if !isUncovered {
		b.isComplete = slot > view.Finalized.Header.Slot
		return true
	}
	newLivePeerCount, hasOlderPeer := f.machine.surveyRecordPeers() // A peer that arrives after the next line must count as new.
	peers := slices.DeleteFunc(f.machine.listRecordServers(slot), func(peer Peer) bool { return slices.Contains(b.askedKeys, peer.Key) })
	switch {
	case len(peers) > 0 && len(b.askedKeys) < maxPeersPerRecord:
		f.fetchRecordAt(ctx, peers[attempt%len(peers)], slot)
	case len(b.askedKeys) == 0:
		return false
	default: // A stall leaves blocks that no record covers.
		next := f.chain.Store.FindRecord(slot)
		if next == nil {
			return false
		}
		if hasOlderPeer && !b.isRepeatNeeded {
			b.isRepeatNeeded, b.newLivePeerCount = true, newLivePeerCount
		}
		b.moveToSlot(next.SourceHeader.Slot + 1)
	}
	return true
}

// isRecordScanDue implements step 4 of SYNC-BACKFILL-2.
func (f *Fetcher) isRecordScanDue() bool {
	b := &f.recordBackfill
	newLivePeerCount, _ := f.machine.surveyRecordPeers()
	return b.isComplete && b.isRepeatNeeded && newLivePeerCount > b.newLivePeerCount && f.machine.getNow() >= b.repeatAt
}

// surveyRecordPeers returns m.newLivePeerCount, and whether a connected peer lacks record_at.
func (m *Machine) surveyRecordPeers() (newLivePeerCount uint64, hasOlderPeer bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.peers {
		hasOlderPeer = hasOlderPeer || peer.lacksRecordAt
	}
	return m.newLivePeerCount, hasOlderPeer
}

func (f *Fetcher) fetchRecordAt(ctx context.Context, peer Peer, slot uint64) {
	source := &server{Fetcher: f, ctx: ctx, peer: peer}
	record, err := requestOne[types.FinalizedRecord](source, wire.RequestRecordAt, &wire.RecordAtRequest{Slot: slot})
	if rule.GetCode(err) == rule.CodeInvalidRequest {
		f.machine.editPeer(peer.Key, func(state *peerState) { state.lacksRecordAt = true })
		return
	}
	f.recordBackfill.askedKeys = append(f.recordBackfill.askedKeys, peer.Key)
	if err == nil {
		_ = source.reject(f.chain.BackfillRecord(slot, record)) // reject has logged any fault of the peer.
	}
}

// listRecordServers returns the live peers that may answer record_at for slot.
func (m *Machine) listRecordServers(slot uint64) (peers []Peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listUsablePeers() {
		if !peer.IsUnverified && !peer.lacksRecordAt && peer.status.EarliestSlot <= slot {
			peers = append(peers, peer.Peer)
		}
	}
	return peers
}
