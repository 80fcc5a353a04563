package syncer

import (
	"context"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// A record covers the blocks up to coveredSlots before its source block.
	coveredSlots     = 64
	maxRecordServers = 8
	// minRepeatSlots is the least time from the start of a pass to that of its repetition.
	minRepeatSlots = 16
)

// recordBackfill fetches the records that the finalized history lacks (SYNC-BACKFILL-2).
type recordBackfill struct {
	*Syncer
	nextSlot   uint64
	isFinished bool
	startedAt  time.Time
	// peersAtSkip has the peers of the moment when the pass first skipped an uncovered block while one of them lacked REQ-RECORD-2.
	peersAtSkip []wire.PeerStatus
	// unsupportedConnections has the ConnectedAt of each peer that lacks REQ-RECORD-2.
	unsupportedConnections *lru.Cache[types.EdKey, time.Time]
}

func newRecordBackfill(s *Syncer) *recordBackfill {
	return &recordBackfill{Syncer: s, unsupportedConnections: lru.New[types.EdKey, time.Time](maxTrackedPeers)}
}

// advanceCursor passes at least one block and returns true, or returns false if the backfill must wait or is finished.
func (r *recordBackfill) advanceCursor(ctx context.Context) bool {
	hasNewAnchor := r.hasNewAnchor.Swap(false)
	if hasNewAnchor || r.isRepeatDue() {
		r.nextSlot, r.isFinished, r.peersAtSkip = 0, false, nil
	}
	earliestSlot := r.store.GetEarliestSlot()
	if floor, isAllowed := r.node.GetBackfillFloor(); r.isFinished || !isAllowed || earliestSlot > floor || !r.isReady() {
		return false
	}
	if r.nextSlot == 0 {
		r.startedAt = time.Now()
	}
	headers, err := r.store.GetFinalizedHeaders(max(r.nextSlot, earliestSlot, 1), types.MaxSlot, 1)
	r.node.ExitOnError(err)
	if len(headers) == 0 {
		r.isFinished = true
		return false
	}
	slot := headers[0].Header.Slot
	// Where each block has a record, the first lookup passes many blocks at once.
	sourceSlot := r.findSourceSlot(slot + coveredSlots/2)
	if sourceSlot > slot+coveredSlots {
		sourceSlot = r.findSourceSlot(slot)
	}
	if sourceSlot > slot+coveredSlots {
		statuses := r.peers.ListStatuses()
		hasAnswer := r.fetchCoveringRecord(ctx, slot)
		sourceSlot = r.findSourceSlot(slot)
		if !hasAnswer || sourceSlot == types.MaxSlot {
			return false
		}
		if sourceSlot > slot+coveredSlots && r.peersAtSkip == nil && slices.ContainsFunc(slices.Concat(statuses, r.peers.ListSilentStatuses()), r.isUnsupported) {
			r.peersAtSkip = statuses
		}
	}
	r.nextSlot = sourceSlot + 1
	return true
}

// isRepeatDue reports whether a peer has become live that may have a record which the finished pass lacked.
func (r *recordBackfill) isRepeatDue() bool {
	if !r.isFinished || r.peersAtSkip == nil || time.Since(r.startedAt) < minRepeatSlots*r.slotDuration {
		return false
	}
	return slices.ContainsFunc(r.peers.ListStatuses(), func(status wire.PeerStatus) bool {
		return status.IsLive && !slices.ContainsFunc(r.peersAtSkip, func(old wire.PeerStatus) bool {
			return old.IsLive && old.Key == status.Key && old.ConnectedAt.Equal(status.ConnectedAt)
		})
	})
}

func (r *recordBackfill) isUnsupported(status wire.PeerStatus) bool {
	connectedAt, found := r.unsupportedConnections.Get(status.Key)
	return found && connectedAt.Equal(status.ConnectedAt)
}

// findSourceSlot returns the first slot from slot on whose block is a stored record's source, or types.MaxSlot.
func (r *recordBackfill) findSourceSlot(slot uint64) uint64 {
	record, err := r.store.GetRecord(slot)
	if errors.Is(err, chain.ErrNotFound) {
		return types.MaxSlot
	}
	r.node.ExitOnError(err)
	return record.SourceHeader.Slot
}

// fetchCoveringRecord asks peers until the block at slot is covered. It reports whether one of them sent a
// valid record or has none.
func (r *recordBackfill) fetchCoveringRecord(ctx context.Context, slot uint64) (hasAnswer bool) {
	servers := slices.DeleteFunc(r.listUsable(), func(status wire.PeerStatus) bool {
		return !status.IsLive || status.EarliestSlot > slot || r.isUnsupported(status)
	})
	for _, status := range servers[:min(len(servers), maxRecordServers)] {
		err := (&fetch{Syncer: r.Syncer, ctx: ctx, status: &status}).fetchRecordAt(slot)
		r.handleFailure(&status, err)
		if errors.Is(err, wire.ErrInvalidRequest) {
			r.unsupportedConnections.Add(status.Key, status.ConnectedAt)
		}
		if r.findSourceSlot(slot) <= slot+coveredSlots {
			return true
		}
		hasAnswer = hasAnswer || err == nil || errors.Is(err, wire.ErrUnavailable)
	}
	return hasAnswer
}

// fetchRecordAt stores the peer's record for slot if it proves a block of the finalized history.
func (f *fetch) fetchRecordAt(slot uint64) error {
	record, err := requestOne[types.FinalizedRecord](f, wire.RequestRecordAt, &wire.RecordAtRequest{Slot: slot})
	if err != nil {
		return err
	}
	sets := inspect(f.Syncer, (*chain.Chain).GetSetHistory)
	if err := sets.VerifyRecord(record); err != nil {
		return err
	}
	source, horizon := record.SourceHeader, record.GetHorizon(&f.verifier.Config)
	headers, err := f.store.GetFinalizedHeaders(source.Slot, source.Slot, 1)
	f.node.ExitOnError(err)
	if len(headers) > 0 && headers[0].Header == source && source.Slot >= slot && horizon <= f.node.GetView().FinalizedHorizon {
		f.node.ExitOnError(f.store.PutRecord(record, horizon))
	}
	return nil
}
