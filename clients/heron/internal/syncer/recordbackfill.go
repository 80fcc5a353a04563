package syncer

import (
	"context"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxPeersPerRecord peers are asked for one uncovered block.
const maxPeersPerRecord = 8

// recordBackfill is the progress of SYNC-BACKFILL-2. Its fields belong to RunBackfill, except for needsRestart.
type recordBackfill struct {
	// needsRestart is set by a checkpoint sync.
	needsRestart atomic.Bool
	isComplete   bool
	// slot is the first one that has not been passed, and askedKeys lists the peers that were asked for it.
	slot      uint64
	askedKeys []types.EdKey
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
	if needsRestart {
		b.isComplete = false
		b.moveToSlot(0)
		return true // The view may be from before the checkpoint sync.
	}
	if b.isComplete {
		return false
	}
	slot, isUncovered := f.chain.Archive.FindUncoveredSlot(view, b.slot)
	b.moveToSlot(slot)
	if !isUncovered {
		b.isComplete = slot > view.Finalized.Header.Slot
		return true
	}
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
		b.moveToSlot(next.SourceHeader.Slot + 1)
	}
	return true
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
