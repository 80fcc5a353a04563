package syncer

import (
	"context"
	"errors"
	"math"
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
	// uncheckedEpochCount is the number of epochs, from 0, that countNextEpoch has not passed.
	uncheckedEpochCount uint64
	next                types.Position
	isFinished          bool
	startedAt           time.Time
	// peersAtSkip has the peers of the moment when the pass first skipped an uncovered block while one of them lacked REQ-RECORD-2.
	peersAtSkip []wire.PeerStatus
	// unsupportedConnections has the ConnectedAt of each peer that lacks REQ-RECORD-2.
	unsupportedConnections *lru.Cache[types.EdKey, time.Time]
}

func newRecordBackfill(s *Syncer) *recordBackfill {
	return &recordBackfill{Syncer: s, uncheckedEpochCount: math.MaxUint64, unsupportedConnections: lru.New[types.EdKey, time.Time](maxTrackedPeers)}
}

// advanceCursor passes at least one block and returns true, or returns false if the backfill must wait or is finished.
func (r *recordBackfill) advanceCursor(ctx context.Context) bool {
	start := r.store.GetHistoryStart()
	if floor, isAllowed := r.node.GetBackfillFloor(); r.isFinished || !isAllowed || start.EarliestSlot > floor || !r.isReady() {
		return false
	}
	if r.next.IsZero() {
		r.startedAt = r.clock.Now()
	}
	first := types.GetLater(types.GetLater(r.next, start.Oldest), types.NewPlainPosition(1))
	headers, err := r.store.GetFinalizedHeaders(first, types.GetMaxPosition(), 1)
	r.node.ExitOnError(err)
	if len(headers) == 0 {
		r.isFinished = true
		return false
	}
	position := headers[0].Header.Position
	// Where each block has a record, the first lookup passes many blocks at once.
	source := r.findSource(types.NewPlainPosition(position.GetSlot() + coveredSlots/2))
	if !isCovered(position, source) {
		source = r.findSource(position)
	}
	if !isCovered(position, source) {
		statuses := r.peers.ListStatuses()
		hasAnswer := r.fetchRecordUntil(ctx, position, func() bool { return isCovered(position, r.findSource(position)) })
		source = r.findSource(position)
		if !hasAnswer || source == types.GetMaxPosition() {
			return false
		}
		if !isCovered(position, source) && r.peersAtSkip == nil && slices.ContainsFunc(slices.Concat(statuses, r.peers.ListSilentStatuses()), r.isUnsupported) {
			r.peersAtSkip = statuses
		}
	}
	r.next = source.GetSuccessor()
	return true
}

func isCovered(block, source types.Position) bool {
	return source.GetSlot() <= block.GetSlot()+coveredSlots
}

func (r *recordBackfill) restartIfDue() {
	hasNewAnchor := r.hasNewAnchor.Swap(false)
	if hasNewAnchor || r.isRepeatDue() {
		r.next, r.uncheckedEpochCount, r.isFinished, r.peersAtSkip = types.Position{}, math.MaxUint64, false, nil
	}
}

// countNextEpoch goes down through the epochs that the store has whole, and requests a record for one that does not
// count yet. Otherwise backfilled epochs would never count, and the retention limit would stay 0 (SYNC-BACKFILL-1).
// It reports whether it passed an epoch.
func (r *recordBackfill) countNextEpoch(ctx context.Context) bool {
	floor, isAllowed := r.node.GetBackfillFloor()
	if !isAllowed || !r.store.HasRetention() || !r.isReady() {
		return false
	}
	r.uncheckedEpochCount = min(r.uncheckedEpochCount, r.node.GetView().FinalizedEpoch)
	epoch := r.uncheckedEpochCount - 1
	if r.uncheckedEpochCount == 0 || epoch*r.verifier.SlotsPerEpoch < max(floor, r.store.GetEarliestSlot()) {
		return false
	}
	isCounted := func() bool {
		isCounted, err := r.store.IsEpochCounted(epoch)
		r.node.ExitOnError(err)
		return isCounted
	}
	isPassed := isCounted() || r.fetchRecordUntil(ctx, types.NewPlainPosition(epoch*r.verifier.SlotsPerEpoch), isCounted)
	if isPassed {
		r.uncheckedEpochCount--
	}
	return isPassed
}

// isRepeatDue reports whether a peer has become live that may have a record which the finished pass lacked.
func (r *recordBackfill) isRepeatDue() bool {
	if !r.isFinished || r.peersAtSkip == nil || r.measureSince(r.startedAt) < minRepeatSlots*r.slotDuration {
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

// findSource returns the first position from first on whose block is a stored record's source, or types.GetMaxPosition.
func (r *recordBackfill) findSource(first types.Position) types.Position {
	record, err := r.store.GetRecord(first)
	if errors.Is(err, chain.ErrNotFound) {
		return types.GetMaxPosition()
	}
	r.node.ExitOnError(err)
	return record.SourceHeader.Position
}

// fetchRecordUntil asks peers for the record at position until isDone. It reports whether one of them sent a
// valid record or has none.
func (r *recordBackfill) fetchRecordUntil(ctx context.Context, position types.Position, isDone func() bool) (hasAnswer bool) {
	servers := slices.DeleteFunc(r.listUsable(), func(status wire.PeerStatus) bool {
		return !status.IsLive || status.EarliestSlot > position.GetSlot() || r.isUnsupported(status)
	})
	for _, status := range servers[:min(len(servers), maxRecordServers)] {
		err := (&fetch{Syncer: r.Syncer, ctx: ctx, status: &status}).fetchRecordAt(position)
		r.handleFailure(&status, err)
		if errors.Is(err, wire.ErrInvalidRequest) {
			r.unsupportedConnections.Add(status.Key, status.ConnectedAt)
		}
		if isDone() {
			return true
		}
		hasAnswer = hasAnswer || err == nil || errors.Is(err, wire.ErrUnavailable)
	}
	return hasAnswer
}

// fetchRecordAt stores the peer's record for position if it proves a block of the finalized history.
func (f *fetch) fetchRecordAt(position types.Position) error {
	record, err := requestOne[types.FinalizedRecord](f, wire.RequestRecordAt, &wire.RecordAtRequest{Position: position})
	if err != nil {
		return err
	}
	sets := inspectChain(f.Syncer, (*chain.Chain).GetSetHistory)
	if err := sets.VerifyRecord(record); err != nil {
		return err
	}
	source, horizon := record.SourceHeader, record.GetHorizon(&f.verifier.Config)
	headers, err := f.store.GetFinalizedHeaders(source.Position, source.Position, 1)
	f.node.ExitOnError(err)
	if len(headers) > 0 && headers[0].Header == source && !source.Position.IsBefore(position) && !horizon.IsAfter(f.node.GetView().FinalizedHorizon) {
		f.node.ExitOnError(f.store.PutRecord(record))
	}
	return nil
}
