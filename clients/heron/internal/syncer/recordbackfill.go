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
	// position is the first one that has not been passed, and askedKeys lists the peers that were asked for it.
	position  types.Position
	askedKeys []types.EdKey
	// isRepeatNeeded is set once the scan has passed an uncovered block while a peer lacked record_at, and
	// newLivePeerCount is the Scheduler's at that time. repeatAt is 0 until the scan starts (step 4).
	isRepeatNeeded   bool
	newLivePeerCount uint64
	repeatAt         time.Duration
}

func (b *recordBackfill) moveTo(position types.Position) {
	if position != b.position {
		b.position, b.askedKeys = position, nil
	}
}

// appendCompletedEpochs appends the epochs that start in firstSlot..endSlot-1, latest first. A block has extended the history
// over that range, so all but the two outer ones are empty, and record_at would give the same answer for them.
func appendCompletedEpochs(epochs []uint64, config *types.Config, firstSlot, endSlot uint64) []uint64 {
	if firstSlot >= endSlot || config.EpochStart(endSlot-1) < firstSlot {
		return epochs
	}
	return slices.Compact(append(epochs, config.GetEpoch(endSlot-1), config.GetEpoch(firstSlot+config.SlotsPerEpoch-1)))
}

// fetchEpochRecords makes backfilled epochs with finality count, so that the retention limit ends the backfill (SYNC-BACKFILL-1).
func (f *Fetcher) fetchEpochRecords(ctx context.Context, peer Peer, epochs []uint64) {
	for _, epoch := range epochs {
		if f.chain.NeedsEpochRecord(epoch) {
			f.fetchRecordAt(ctx, peer, types.NewPlainPosition(epoch*f.machine.config.SlotsPerEpoch))
		}
	}
}

// backfillRecords makes at most one request of SYNC-BACKFILL-2, and reports whether it made progress.
func (f *Fetcher) backfillRecords(ctx context.Context, view *chain.View, attempt int) bool {
	b := &f.recordBackfill
	needsRestart := b.needsRestart.Swap(false)
	if needsRestart || f.isRecordScanDue() {
		b.isComplete, b.isRepeatNeeded, b.repeatAt = false, false, 0
		b.moveTo(types.Position{})
		return true // The view may be from before the checkpoint sync.
	}
	if b.isComplete {
		return false
	}
	b.repeatAt = cmp.Or(b.repeatAt, f.machine.getNow()+f.machine.config.Slots(minRecordScanSlots))
	position, isUncovered := f.chain.Archive.FindUncoveredBlock(view, b.position)
	b.moveTo(position)
	if !isUncovered {
		b.isComplete = position.IsAfter(view.Finalized.Header.Position)
		return true
	}
	newLivePeerCount, hasOlderPeer := f.machine.surveyRecordPeers() // A peer that arrives after the next line must count as new.
	peers := slices.DeleteFunc(f.machine.listRecordServers(position.GetSlot()), func(peer Peer) bool { return slices.Contains(b.askedKeys, peer.Key) })
	switch {
	case len(peers) > 0 && len(b.askedKeys) < maxPeersPerRecord:
		peer := peers[attempt%len(peers)]
		isSupported := f.fetchRecordAt(ctx, peer, position)
		if isSupported {
			b.askedKeys = append(b.askedKeys, peer.Key)
		}
	case len(b.askedKeys) == 0:
		return false
	default: // A stall leaves blocks that no record covers.
		next := f.chain.Store.FindRecord(position)
		if next == nil {
			return false
		}
		if hasOlderPeer && !b.isRepeatNeeded {
			b.isRepeatNeeded, b.newLivePeerCount = true, newLivePeerCount
		}
		b.moveTo(next.SourceHeader.Position.GetSuccessor())
	}
	return true
}

// isRecordScanDue implements step 4 of SYNC-BACKFILL-2.
func (f *Fetcher) isRecordScanDue() bool {
	b := &f.recordBackfill
	newLivePeerCount, _ := f.machine.surveyRecordPeers()
	return b.isComplete && b.isRepeatNeeded && newLivePeerCount > b.newLivePeerCount && f.machine.getNow() >= b.repeatAt
}

// surveyRecordPeers returns s.newLivePeerCount, and whether a connected peer lacks record_at.
func (s *Scheduler) surveyRecordPeers() (newLivePeerCount uint64, hasOlderPeer bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range s.peers {
		hasOlderPeer = hasOlderPeer || peer.lacksRecordAt
	}
	return s.newLivePeerCount, hasOlderPeer
}

// fetchRecordAt stores the peer's answer if it is useful. It reports false if the peer lacks the request.
func (f *Fetcher) fetchRecordAt(ctx context.Context, peer Peer, position types.Position) (isSupported bool) {
	// A record takes a few KiB, but a faulty peer can stretch a frame of 16 MiB for hours.
	ctx, cancel := context.WithTimeout(ctx, 2*wire.GetRequestTimeout(f.machine.config))
	defer cancel()
	source := &server{Fetcher: f, ctx: ctx, peer: peer}
	record, err := requestOne[types.FinalizedRecord](source, wire.RequestRecordAt, &wire.RecordAtRequest{Position: position})
	if rule.GetCode(err) == rule.CodeInvalidRequest {
		f.machine.editPeerState(peer.Key, func(state *peerState) { state.lacksRecordAt = true })
		return false
	}
	if err == nil {
		_ = source.rejectData(f.chain.BackfillRecord(position, record)) // reject has logged any fault of the peer.
	}
	return true
}

// listRecordServers returns the live peers that may answer record_at for slot.
func (s *Scheduler) listRecordServers(slot uint64) (peers []Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range s.listUsablePeers() {
		if !peer.IsUnverified && !peer.lacksRecordAt && peer.status.EarliestSlot <= slot {
			peers = append(peers, peer.Peer)
		}
	}
	return peers
}
