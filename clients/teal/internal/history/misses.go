package history

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxNonceBounds  = 16 << 10
	scanPageHeaders = 64
)

// IndexMiss is a finalized sender nonce that FindTransfers did not find.
type IndexMiss struct {
	types.SenderNonce
	// FinalizedNonce is the sender's nonce in the state of the reader's finalized block.
	FinalizedNonce uint64
}

// nonceBound says that the finalized blocks before slot used exactly a sender's nonces below nonce.
type nonceBound struct{ slot, nonce uint64 }

// idleRange says that the finalized blocks from firstSlot to before endSlot have no transfer of a sender.
type idleRange struct{ firstSlot, endSlot uint64 }

// MissVerifier distinguishes missing history from a damaged sender index, which has no checksums. It reads
// only blocks, never that index. It is safe for concurrent use.
type MissVerifier struct {
	scanPermit *semaphore.Weighted // Serializes scans, so that a repeated query uses the result of the first.
	bounds     *lru.Cache[uint64, nonceBound]
	// idleRanges has the progress of cancelled scans, so that a caller with a short timeout gets its answer by retrying.
	idleRanges *lru.Cache[uint64, idleRange]
}

// NewMissVerifier returns a verifier for one store.
func NewMissVerifier() *MissVerifier {
	return &MissVerifier{
		scanPermit: semaphore.NewWeighted(1), bounds: lru.New[uint64, nonceBound](maxNonceBounds), idleRanges: lru.New[uint64, idleRange](maxNonceBounds),
	}
}

// VerifyMisses returns durable.ErrDamaged if a block from earliestSlot on has one of misses (NODE-STORE-3).
// The store must have had all those blocks throughout the search.
func (v *MissVerifier) VerifyMisses(ctx context.Context, reader Reader, earliestSlot uint64, misses []IndexMiss) error {
	if len(misses) > 0 && earliestSlot == 0 {
		return NewIndexError(misses[0].SenderNonce)
	}
	if len(v.selectUnverified(reader, earliestSlot, misses)) == 0 {
		return nil
	}
	if err := v.scanPermit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.scanPermit.Release(1)
	bounds := v.selectUnverified(reader, earliestSlot, misses)
	err := v.lowerBounds(ctx, reader, bounds, earliestSlot)
	for _, miss := range misses {
		if bound, found := bounds[miss.Sender]; found && miss.Nonce >= bound.nonce {
			return NewIndexError(miss.SenderNonce)
		}
	}
	return err
}

// selectUnverified returns a bound for each sender with a miss that is not known to precede earliestSlot.
func (v *MissVerifier) selectUnverified(reader Reader, earliestSlot uint64, misses []IndexMiss) map[uint64]nonceBound {
	bounds := map[uint64]nonceBound{}
	for _, miss := range misses {
		bound, found := v.bounds.Get(miss.Sender)
		if !found || miss.Nonce >= bound.nonce {
			bound = nonceBound{reader.GetFinalized().Header.Slot + 1, miss.FinalizedNonce}
		}
		if bound.slot > max(earliestSlot, bounds[miss.Sender].slot) {
			bounds[miss.Sender] = bound
		}
	}
	return bounds
}

// lowerBounds moves each sender's bound down to firstSlot, or to the earliest slot if retention has passed
// firstSlot. It caches its progress, and after an error deletes the bounds that it has not finished.
func (v *MissVerifier) lowerBounds(ctx context.Context, reader Reader, bounds map[uint64]nonceBound, firstSlot uint64) error {
	resumeSlot, endSlot, pending := uint64(types.MaxSlot), uint64(0), map[types.SenderNonce]bool{}
	for sender, bound := range bounds {
		idle, found := v.idleRanges.Get(sender)
		if !found || idle.firstSlot > firstSlot {
			idle.endSlot = firstSlot
		}
		pending[types.SenderNonce{Sender: sender}], resumeSlot, endSlot = true, min(resumeSlot, idle.endSlot), max(endSlot, bound.slot)
	}
	nextSlot, err := reader.scanFirstTransfers(ctx, bounds, pending, max(resumeSlot, firstSlot), endSlot)
	firstSlot = max(firstSlot, reader.Store.GetEarliestSlot())
	for sender, bound := range bounds {
		if err != nil && pending[types.SenderNonce{Sender: sender}] {
			v.idleRanges.Add(sender, idleRange{firstSlot, nextSlot})
			delete(bounds, sender)
			continue
		}
		bounds[sender] = nonceBound{min(bound.slot, firstSlot), bound.nonce}
		v.bounds.Add(sender, bounds[sender])
	}
	return err
}

// scanFirstTransfers reads the blocks from slot to before endSlot. At a pending sender's first transfer it sets
// that sender's bound and removes it from pending. It returns the slot before which it has read every block.
func (r Reader) scanFirstTransfers(ctx context.Context, bounds map[uint64]nonceBound, pending map[types.SenderNonce]bool, slot, endSlot uint64) (uint64, error) {
	for slot < endSlot && len(pending) > 0 {
		headers, err := r.Store.GetFinalizedHeaders(slot, endSlot-1, scanPageHeaders)
		if len(headers) == 0 {
			return slot, err
		}
		for index := 0; index < len(headers) && len(pending) > 0; index++ {
			if err := ctx.Err(); err != nil {
				return slot, err
			}
			nonces, err := r.findLowestNonces(headers[index].Header.ComputeRoot(), pending)
			if err != nil {
				return slot, err
			}
			for sender, nonce := range nonces {
				delete(pending, types.SenderNonce{Sender: sender})
				bounds[sender] = nonceBound{headers[index].Header.Slot, nonce}
			}
			slot = headers[index].Header.Slot + 1
		}
	}
	return slot, nil
}

// findLowestNonces returns the lowest nonce in a block for each of senders, whose sender nonces have nonce 0.
// The result is empty if retention has deleted the block.
func (r Reader) findLowestNonces(root types.Root, senders map[types.SenderNonce]bool) (map[uint64]uint64, error) {
	nonces := map[uint64]uint64{}
	err := r.Store.SeekInBlock(root, senders, func(transfer *types.TransferRecord, _ int, _ uint8) {
		sender := transfer.GetSender()
		if lowest, found := nonces[sender]; senders[types.SenderNonce{Sender: sender}] && (!found || transfer.GetNonce() < lowest) {
			nonces[sender] = transfer.GetNonce()
		}
	})
	if errors.Is(err, chain.ErrNotFound) {
		return nil, nil
	}
	return nonces, err
}
