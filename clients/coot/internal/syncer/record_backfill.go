package syncer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// maxRecordRequests are made for one uncovered block.
const maxRecordRequests = 8

// connectionID tells a peer from the same peer after a restart.
type connectionID struct {
	key         types.EdKey
	connectedAt time.Duration
}

func getConnectionID(peer wire.PeerStatus) connectionID {
	return connectionID{peer.Key, peer.ConnectedAt}
}

// recordBackfill is the progress of SYNC-BACKFILL-2. It belongs to the goroutine that calls StepBackfill.
type recordBackfill struct {
	isDone bool
	// next is the position from which blocks are yet to be tested.
	next types.Position
	// requestCount and answeredPeers describe the requests for the block at requested.
	requested     types.Position
	requestCount  int
	answeredPeers []types.EdKey
	// unsupportedPeers are connected, and have answered invalid_request.
	unsupportedPeers []connectionID
	// retryAt is the earliest monotonic time of the next traversal, or zero until this one begins.
	retryAt time.Duration
	// needsRetry says that a block was passed beside an unsupported peer. knownPeers have been live ever since, and hasNewPeer says that another has become live.
	needsRetry, hasNewPeer bool
	knownPeers             []connectionID
}

// backfillRecord makes one request of SYNC-BACKFILL-2, if one is due, and returns the time after which to call it again.
func (s *Syncer) backfillRecord(ctx context.Context) time.Duration {
	search, idle, start := &s.backfill.records, s.getDuration(timing.Slot), s.Clock.Elapsed()
	s.noteNewRecordServers()
	if s.anchors.hasNewAnchor.Swap(false) || search.hasNewPeer && search.isDone && start >= search.retryAt {
		*search = recordBackfill{unsupportedPeers: search.unsupportedPeers}
	}
	if search.isDone {
		return idle
	}
	search.retryAt = cmp.Or(search.retryAt, start+s.getDuration(timing.RecordRetry))
	position := s.Chain.Tree.FindUncoveredBlock(search.next)
	if position.IsZero() {
		search.isDone = true
		return idle
	}
	if position != search.requested {
		search.next, search.requested, search.requestCount, search.answeredPeers = position, position, 0, nil
	}
	peers := s.listRecordServers(position.GetSlot())
	if search.requestCount >= maxRecordRequests || len(peers) == 0 && len(search.answeredPeers) > 0 {
		if len(search.unsupportedPeers) > 0 && !search.needsRetry {
			search.needsRetry, search.knownPeers = true, s.listLiveConnections()
		}
		source := s.Chain.Tree.FindRecordSource(position)
		search.next, search.isDone = source.GetSuccessor(), source.IsZero()
		return 0
	}
	if len(peers) == 0 {
		return idle
	}
	switch err := s.newFetch(ctx, peers[0]).fetchRecordAt(position); {
	case errors.Is(err, wire.ErrInvalidRequest):
		search.unsupportedPeers = append(search.unsupportedPeers, getConnectionID(peers[0]))
	case err == nil || errors.Is(err, wire.ErrUnavailable):
		search.requestCount, search.answeredPeers = search.requestCount+1, append(search.answeredPeers, peers[0].Key)
	default:
		search.requestCount++
		return idle
	}
	return min(idle, 2*(s.Clock.Elapsed()-start))
}

func (s *Syncer) listLiveConnections() (ids []connectionID) {
	for _, peer := range s.Network.ListStatuses() {
		if peer.IsLive() {
			ids = append(ids, getConnectionID(peer))
		}
	}
	return ids
}

// noteNewRecordServers sets hasNewPeer for step 4 of SYNC-BACKFILL-2.
func (s *Syncer) noteNewRecordServers() {
	search := &s.backfill.records
	if search.needsRetry && !search.hasNewPeer {
		live := s.listLiveConnections()
		search.hasNewPeer = slices.ContainsFunc(live, func(id connectionID) bool { return !slices.Contains(search.knownPeers, id) })
		search.knownPeers = live
	}
}

// listRecordServers returns the peers that may still be asked for the record at slot.
func (s *Syncer) listRecordServers(slot uint64) []wire.PeerStatus {
	search, connected := &s.backfill.records, s.listAuthenticatedPeers()
	search.unsupportedPeers = slices.DeleteFunc(search.unsupportedPeers, func(id connectionID) bool {
		return !slices.ContainsFunc(connected, func(peer wire.PeerStatus) bool { return getConnectionID(peer) == id })
	})
	return slices.DeleteFunc(s.listPeers(), func(peer wire.PeerStatus) bool {
		return !peer.IsLive() || peer.EarliestSlot > slot || slices.Contains(search.answeredPeers, peer.Key) ||
			slices.Contains(search.unsupportedPeers, getConnectionID(peer))
	})
}

func (f *fetch) fetchRecordAt(position types.Position) error {
	return requestOne(f, wire.RequestRecordAt, &types.RecordAtRequest{Position: position}, func(record *types.FinalizedRecord) error {
		_, err := f.Chain.GetView().Sets.VerifyRecord(f.Chain.Processor.Verifier, record)
		if types.GetCode(err) == types.CodeUnknownSet {
			return err
		}
		if err == nil && !record.SourceHeader.Position.IsBefore(position) {
			f.Chain.AddHistoricalRecord(record)
		}
		return wire.MarkInvalid(err)
	})
}

// maxEpochRecordRequests are made for one epoch. Without the record the node only keeps more history.
const maxEpochRecordRequests = 3

// epochBackfill follows the backfill down through the epochs, and asks for the records that the retention limit counts.
type epochBackfill struct {
	// end follows the next epoch to test. It is zero while no block has been missing.
	end          uint64
	requestCount int
}

// backfillEpochRecord makes one request for a completed epoch that does not count, and reports whether one was due (SYNC-BACKFILL-1).
func (s *Syncer) backfillEpochRecord(ctx context.Context) (isDue bool) {
	search, view := &s.backfill.epochs, s.Chain.GetView()
	lowestSlot := max(view.GetEarliestSlot(), s.Chain.GetRetentionLimit(view))
	for ; search.end > 0 && (search.end-1)*s.Chain.Network.SlotsPerEpoch >= lowestSlot; search.end, search.requestCount = search.end-1, 0 {
		if !s.Chain.LacksProgressRecord(search.end-1) || search.requestCount == maxEpochRecordRequests {
			continue
		}
		firstSlot := (search.end - 1) * s.Chain.Network.SlotsPerEpoch
		peers := slices.DeleteFunc(s.listPeers(), func(peer wire.PeerStatus) bool { return !peer.IsLive() || peer.EarliestSlot > firstSlot })
		if len(peers) == 0 {
			continue
		}
		err := s.newFetch(ctx, peers[search.requestCount%len(peers)]).fetchRecordAt(types.NewSlotPosition(firstSlot))
		search.requestCount++
		if err == nil {
			search.requestCount = maxEpochRecordRequests
		}
		return true
	}
	return false
}
