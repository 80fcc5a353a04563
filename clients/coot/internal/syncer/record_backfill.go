package syncer

import (
	"context"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// maxRecordRequests are made for one uncovered block.
const maxRecordRequests = 8

// recordBackfill is the progress of SYNC-BACKFILL-2. It belongs to the goroutine that calls Backfill.
type recordBackfill struct {
	isDone     bool
	passedSlot uint64
	// requestCount and answeredPeers describe the requests for the block at requestedSlot.
	requestedSlot uint64
	requestCount  int
	answeredPeers []types.EdKey
	// unsupportedPeers are connected, and have answered invalid_request.
	unsupportedPeers []types.EdKey
}

// backfillRecord makes one request of SYNC-BACKFILL-2, if one is due, and returns the time after which to call it again.
func (s *Syncer) backfillRecord(ctx context.Context) time.Duration {
	search, idle, start := &s.backfill.records, s.getDuration(1), s.Clock.Elapsed()
	if s.hasNewAnchor.Swap(false) {
		*search = recordBackfill{unsupportedPeers: search.unsupportedPeers}
	}
	if search.isDone {
		return idle
	}
	slot := s.Chain.Tree.FindUncoveredSlot(search.passedSlot)
	if slot == 0 {
		search.isDone = true
		return idle
	}
	if slot != search.requestedSlot {
		search.passedSlot, search.requestedSlot, search.requestCount, search.answeredPeers = slot-1, slot, 0, nil
	}
	peers := s.listRecordServers(slot)
	if search.requestCount >= maxRecordRequests || len(peers) == 0 && len(search.answeredPeers) > 0 {
		search.passedSlot = s.Chain.Tree.FindRecordSlot(slot)
		search.isDone = search.passedSlot == 0
		return 0
	}
	if len(peers) == 0 {
		return idle
	}
	switch err := s.newFetch(ctx, peers[0]).fetchRecordAt(slot); {
	case errors.Is(err, wire.ErrInvalidRequest):
		search.unsupportedPeers = append(search.unsupportedPeers, peers[0].Key)
	case err == nil || errors.Is(err, wire.ErrUnavailable):
		search.requestCount, search.answeredPeers = search.requestCount+1, append(search.answeredPeers, peers[0].Key)
	default:
		search.requestCount++
		return idle
	}
	return min(idle, 2*(s.Clock.Elapsed()-start))
}

// listRecordServers returns the peers that may still be asked for the record at slot.
func (s *Syncer) listRecordServers(slot uint64) []wire.PeerStatus {
	search, connected := &s.backfill.records, s.listAuthenticatedPeers()
	search.unsupportedPeers = slices.DeleteFunc(search.unsupportedPeers, func(key types.EdKey) bool {
		return !slices.ContainsFunc(connected, func(peer wire.PeerStatus) bool { return peer.Key == key })
	})
	return slices.DeleteFunc(s.listPeers(), func(peer wire.PeerStatus) bool {
		return !peer.IsLive() || peer.EarliestSlot > slot || slices.Contains(search.answeredPeers, peer.Key) || slices.Contains(search.unsupportedPeers, peer.Key)
	})
}

func (f *fetch) fetchRecordAt(slot uint64) error {
	return requestOne(f, wire.RequestRecordAt, &types.RecordAtRequest{Slot: slot}, func(record *types.FinalizedRecord) error {
		_, err := f.Chain.GetView().Sets.VerifyRecord(f.Chain.Processor.Verifier, record)
		if types.GetCode(err) == types.CodeUnknownSet {
			return err
		}
		if err == nil && record.SourceHeader.Slot >= slot {
			f.Chain.AddHistoricalRecord(record)
		}
		return wire.MarkInvalid(err)
	})
}
