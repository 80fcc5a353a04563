package syncer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// backfillBatchBytes of blocks, or the rest of a response, share one commit.
const backfillBatchBytes = 1 << 20

// backfillState belongs to the goroutine that calls StepBackfill.
type backfillState struct {
	requestCount int
	nextPinLogAt time.Duration
	records      recordBackfill
	epochs       epochBackfill
	// startAt is a monotonic time, or zero while the node is not ready.
	startAt time.Duration
}

// StepBackfill makes one request of SYNC-BACKFILL-1 or SYNC-PIN-1, if one is due, and returns the time after which to call it again.
// An error is fatal: the finalized chain contradicts the pin, or the history from before a checkpoint sync.
func (s *Syncer) StepBackfill(ctx context.Context) (time.Duration, error) {
	if !s.Chain.IsPinEstablished() {
		if err := s.Chain.CheckPin(); err != nil {
			return 0, err
		}
		s.logUnavailablePin()
		s.Signal.Notify()
	}
	root, isMissing := s.Chain.GetMissingAncestor()
	if isMissing {
		s.backfill.epochs.end = max(s.backfill.epochs.end, s.Chain.Network.GetEpoch(s.Chain.GetView().Earliest.Header.GetSlot())+1)
	}
	idle := s.Chain.Network.GetDuration(timing.Slot)
	if !s.Chain.IsPinEstablished() {
		idle /= 8
	} else if s.RefreshState() != Ready {
		s.backfill.startAt = 0
		return idle, nil
	} else {
		s.backfill.startAt = cmp.Or(s.backfill.startAt, s.Clock.Elapsed()+s.getDuration(timing.BackfillDelay))
		if wait := s.backfill.startAt - s.Clock.Elapsed(); wait > 0 {
			return wait, nil
		}
		if s.backfillEpochRecord(ctx) {
			return 0, nil
		}
		if !isMissing {
			return s.backfillRecord(ctx), nil
		}
	}
	peers := slices.DeleteFunc(s.listPeers(), s.isPinRetryPending)
	if !isMissing || len(peers) == 0 {
		return idle, nil
	}
	// A peer with a gap in its history may still have the block, so the others are asked only if no peer announces it.
	slices.SortStableFunc(peers, func(left, right wire.PeerStatus) int { return cmp.Compare(left.EarliestSlot, right.EarliestSlot) })
	earliest, start := s.Chain.GetView().Earliest, s.Clock.Elapsed()
	earliestSlot := s.Chain.GetView().GetEarliestSlot()
	if count := slices.IndexFunc(peers, func(peer wire.PeerStatus) bool { return peer.EarliestSlot >= earliestSlot }); count > 0 {
		peers = peers[:count]
	}
	s.backfill.requestCount++
	request := s.newFetch(ctx, peers[s.backfill.requestCount%len(peers)])
	err := request.fetchAncestors(root)
	if errors.Is(err, chain.ErrFinalizedConflict) {
		return idle, err
	}
	request.recordPinResponse(err)
	if s.Chain.GetView().Earliest.Root == earliest.Root {
		return idle, nil
	}
	if !s.Chain.IsPinEstablished() {
		return 0, nil
	}
	return min(idle, 2*(s.Clock.Elapsed()-start)), nil // A third of the time, to stay behind the node's other work.
}

// fetchAncestors stores the block with root and its missing ancestors, as far as one response has them.
func (f *fetch) fetchAncestors(root types.Root) error {
	var batch []*types.Block
	batchBytes := 0
	err := f.sendRequest(f.ctx, wire.RequestAncestors, &types.AncestorsRequest{Root: root, Count: wire.MaxRequestCount}, func(frame []byte) error {
		block, err := types.DecodeBlock(frame)
		if err == nil && block.Root != root {
			err = fmt.Errorf("block root=%s, expected %s", block.Root, root)
		}
		if err == nil {
			err = f.Chain.VerifyAncestor(block)
		}
		if err != nil {
			return wire.MarkInvalid(err)
		}
		batch, batchBytes, root = append(batch, block), batchBytes+len(frame), block.Header.ParentRoot
		if !f.Chain.IsAboveRetentionLimit(f.Chain.GetView(), block.Header.Position) || f.Chain.Tree.GetEntry(root) != nil {
			return wire.ErrStop
		}
		if batchBytes >= backfillBatchBytes {
			err = f.Chain.AddAncestors(batch...)
			batch, batchBytes = nil, 0
		}
		return err
	})
	return errors.Join(err, f.Chain.AddAncestors(batch...))
}
