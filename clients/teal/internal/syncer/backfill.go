package syncer

import (
	"context"
	"errors"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// maxBackfillBatchBytes is the size from which fetched blocks are stored before their response ends.
const maxBackfillBatchBytes = 1 << 20

// runBackfill fetches the history below the earliest stored block (SYNC-BACKFILL-1).
func (s *Syncer) runBackfill(ctx context.Context) {
	records := newRecordBackfill(s)
	for ctx.Err() == nil {
		records.restartIfDue()
		// The records come first, because they decide how far the blocks are needed.
		hasAdvanced := records.countNextEpoch(ctx) || s.backfillOnce(ctx) || records.advanceCursor(ctx)
		if !hasAdvanced {
			s.waitForTimeout(ctx, s.slotDuration, nil)
		}
	}
}

// backfillOnce reports whether a request extended the history.
func (s *Syncer) backfillOnce(ctx context.Context) bool {
	// The block at or before the floor is needed too: in version 3 it is the checkpoint of the floor's epoch.
	oldest := s.store.GetHistoryStart().Oldest
	floorSlot, isAllowed := s.node.GetBackfillFloor()
	floor := types.NewPlainPosition(floorSlot)
	if !isAllowed || !oldest.IsAfter(floor) {
		return false
	}
	headers, err := s.store.GetFinalizedHeaders(oldest, oldest, 1)
	s.node.ExitOnError(err)
	if len(headers) == 0 {
		return false
	}
	pinSlot, isUnestablished := s.node.GetUnestablishedPinSlot()
	for _, status := range s.listUsable() {
		// Only its answer shows that a peer lacks the pin (SYNC-PIN-2).
		mayLackPin := isUnestablished && status.FinalizedHorizon.GetSlot() >= pinSlot
		// A peer has a part of the slot before its earliest, if that slot has segments.
		mayHaveParent := status.EarliestSlot < oldest.GetSlot() || oldest.IsSegment() && status.EarliestSlot == oldest.GetSlot()
		if !mayHaveParent && !mayLackPin || s.isPinRetryDelayed(&status) {
			continue
		}
		err := s.fetchAncestors(ctx, status.Key, &headers[0].Header, floor)
		s.recordPinResponse(&status, err)
		s.handleFailure(&status, err)
		if s.store.GetHistoryStart().Oldest != oldest {
			return true
		}
	}
	return false
}

// fetchAncestors stores the valid blocks of one response in batches, each with one commit.
func (s *Syncer) fetchAncestors(ctx context.Context, key types.EdKey, child *types.BlockHeader, floor types.Position) error {
	var batch []*types.SignedBlock
	groups, batchChild, batchBytes := s.node.GetView().HeadCore.Groups, child, 0
	storeBatch := func() {
		if err := s.store.PutAncestor(batchChild.ComputeRoot(), batch...); !errors.Is(err, chain.ErrNotFound) {
			s.node.ExitOnError(err)
		}
		batch, batchChild, batchBytes = nil, child, 0
	}
	defer storeBatch()
	request := &wire.AncestorsRequest{Root: child.ParentRoot, Count: wire.MaxRequestBlocks}
	return s.peers.Request(ctx, key, wire.RequestAncestors, request, func(payload []byte) error {
		block, err := types.Decode[types.SignedBlock](payload)
		if err != nil {
			return err
		}
		if block.Header.ComputeRoot() != child.ParentRoot || block.Body.GetRoot() != block.Header.BodyRoot || !proof.HasValidSignature(s.verifier, groups, block) {
			return types.Reject("SYNC-BACKFILL-1", types.CodeWrongAncestor, "the block at position=%d lacks the root %#x, its body or its signature",
				block.Header.Position, child.ParentRoot)
		}
		batch, batchBytes, child = append(batch, block), batchBytes+len(payload), &block.Header
		if batchBytes >= maxBackfillBatchBytes {
			storeBatch()
		}
		// storeBatch reports any other error of this lookup.
		_, err = s.store.GetHeader(child.ParentRoot)
		if !child.Position.IsAfter(floor) || !errors.Is(err, chain.ErrNotFound) || s.store.GetHistoryStart().Oldest != batchChild.Position {
			return wire.ErrStopReading
		}
		return nil
	})
}
