package history

import (
	"context"
	"errors"
	"slices"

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

// nonceBound says that the finalized blocks before end used exactly a sender's nonces below nonce.
type nonceBound struct {
	end   types.Position
	nonce uint64
}

// idleRange says that the finalized blocks from first to before end have no transfer of a sender.
type idleRange struct{ first, end types.Position }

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

// VerifyMisses returns durable.ErrDamaged if a block from oldest on has one of misses (NODE-STORE-3).
// The store must have had all those blocks throughout the search.
func (v *MissVerifier) VerifyMisses(ctx context.Context, reader Reader, oldest types.Position, misses []IndexMiss) error {
	if len(misses) > 0 && oldest.IsZero() {
		return NewIndexError(misses[0].SenderNonce)
	}
	if len(v.selectUnverified(reader, oldest, misses)) == 0 {
		return nil
	}
	if err := v.scanPermit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.scanPermit.Release(1)
	bounds := v.selectUnverified(reader, oldest, misses)
	err := v.lowerBounds(ctx, reader, bounds, oldest)
	for _, miss := range misses {
		if bound, found := bounds[miss.Sender]; found && miss.Nonce >= bound.nonce {
			return NewIndexError(miss.SenderNonce)
		}
	}
	return err
}

// selectUnverified returns a bound for each sender with a miss that is not known to precede oldest.
func (v *MissVerifier) selectUnverified(reader Reader, oldest types.Position, misses []IndexMiss) map[uint64]nonceBound {
	bounds := map[uint64]nonceBound{}
	for _, miss := range misses {
		bound, found := v.bounds.Get(miss.Sender)
		if !found || miss.Nonce >= bound.nonce {
			bound = nonceBound{reader.GetFinalized().Header.Position.GetSuccessor(), miss.FinalizedNonce}
		}
		if bound.end.IsAfter(types.GetLater(oldest, bounds[miss.Sender].end)) {
			bounds[miss.Sender] = bound
		}
	}
	return bounds
}

// lowerBounds moves each sender's bound down to first, or to the start of the history if retention has passed
// first. It caches its progress, and after an error deletes the bounds that it has not finished.
func (v *MissVerifier) lowerBounds(ctx context.Context, reader Reader, bounds map[uint64]nonceBound, first types.Position) error {
	resume, end, pending := types.GetMaxPosition(), types.Position{}, map[types.SenderNonce]bool{}
	for sender, bound := range bounds {
		idle, found := v.idleRanges.Get(sender)
		if !found || idle.first.IsAfter(first) {
			idle.end = first
		}
		pending[types.SenderNonce{Sender: sender}] = true
		resume, end = types.GetEarlier(resume, idle.end), types.GetLater(end, bound.end)
	}
	next, err := reader.scanFirstTransfers(ctx, bounds, pending, types.GetLater(resume, first), end)
	first = types.GetLater(first, reader.Store.GetHistoryStart().Oldest)
	for sender, bound := range bounds {
		if err != nil && pending[types.SenderNonce{Sender: sender}] {
			v.idleRanges.Add(sender, idleRange{first, next})
			delete(bounds, sender)
			continue
		}
		bounds[sender] = nonceBound{types.GetEarlier(bound.end, first), bound.nonce}
		v.bounds.Add(sender, bounds[sender])
	}
	return err
}

// scanFirstTransfers reads the blocks from next to before end. At a pending sender's first transfer it sets
// that sender's bound and removes it from pending. It returns the position before which it has read every block.
func (r Reader) scanFirstTransfers(
	ctx context.Context, bounds map[uint64]nonceBound, pending map[types.SenderNonce]bool, next, end types.Position,
) (types.Position, error) {
	for next.IsBefore(end) && len(pending) > 0 {
		headers, err := r.Store.GetFinalizedHeaders(next, end, scanPageHeaders)
		headers = slices.DeleteFunc(headers, func(signed types.SignedBlockHeader) bool { return !signed.Header.Position.IsBefore(end) })
		if len(headers) == 0 {
			return next, err
		}
		for index := 0; index < len(headers) && len(pending) > 0; index++ {
			if err := ctx.Err(); err != nil {
				return next, err
			}
			nonces, err := r.findLowestNonces(headers[index].Header.ComputeRoot(), pending)
			if err != nil {
				return next, err
			}
			for sender, nonce := range nonces {
				delete(pending, types.SenderNonce{Sender: sender})
				bounds[sender] = nonceBound{headers[index].Header.Position, nonce}
			}
			next = headers[index].Header.Position.GetSuccessor()
		}
	}
	return next, nil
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
