package history

import (
	"errors"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxNonceBounds  = 16 << 10
	scanPageHeaders = 64
)

// IndexMiss is a finalized position that FindTransfers did not find.
type IndexMiss struct {
	types.Position
	// FinalizedNonce is the sender's nonce in the state of the reader's finalized block.
	FinalizedNonce uint64
}

// nonceBound says that the finalized blocks before slot used exactly a sender's nonces below nonce.
type nonceBound struct{ slot, nonce uint64 }

// MissVerifier distinguishes missing history from a damaged sender index, which has no checksums. It reads
// only blocks, never that index. It is safe for concurrent use.
type MissVerifier struct {
	scanMutex sync.Mutex // Serializes scans, so that a repeated query uses the result of the first.
	bounds    *lru.Cache[uint64, nonceBound]
}

// NewMissVerifier returns a verifier for one store.
func NewMissVerifier() *MissVerifier {
	return &MissVerifier{bounds: lru.New[uint64, nonceBound](maxNonceBounds)}
}

// VerifyMisses returns durable.ErrDamaged if a block from earliestSlot on has one of misses (NODE-STORE-3).
// The store must have had all those blocks throughout the search.
func (v *MissVerifier) VerifyMisses(reader Reader, earliestSlot uint64, misses []IndexMiss) error {
	if len(misses) > 0 && earliestSlot == 0 {
		return NewIndexError(misses[0].Position)
	}
	if len(v.selectUnverified(reader, earliestSlot, misses)) == 0 {
		return nil
	}
	v.scanMutex.Lock()
	defer v.scanMutex.Unlock()
	bounds := v.selectUnverified(reader, earliestSlot, misses)
	if err := reader.lowerBounds(bounds, earliestSlot); err != nil {
		return err
	}
	for _, miss := range misses {
		if bound, found := bounds[miss.Sender]; found && miss.Nonce >= bound.nonce {
			return NewIndexError(miss.Position)
		}
	}
	for sender, bound := range bounds {
		v.bounds.Put(sender, bound)
	}
	return nil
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
// firstSlot. It reads the blocks in ascending order, for each sender up to its first transfer.
func (r Reader) lowerBounds(bounds map[uint64]nonceBound, firstSlot uint64) error {
	var endSlot uint64
	pending := map[types.Position]bool{}
	for sender, bound := range bounds {
		pending[types.Position{Sender: sender}], endSlot = true, max(endSlot, bound.slot)
	}
	for slot := firstSlot; slot < endSlot && len(pending) > 0; {
		headers, err := r.Store.GetFinalizedHeaders(slot, endSlot-1, scanPageHeaders)
		if err != nil {
			return err
		}
		if len(headers) == 0 {
			break
		}
		for index := 0; index < len(headers) && len(pending) > 0; index++ {
			nonces, err := r.findLowestNonces(headers[index].Header.ComputeRoot(), pending)
			if err != nil {
				return err
			}
			for sender, nonce := range nonces {
				delete(pending, types.Position{Sender: sender})
				bounds[sender] = nonceBound{headers[index].Header.Slot, nonce}
			}
		}
		slot = headers[len(headers)-1].Header.Slot + 1
	}
	firstSlot = max(firstSlot, r.Store.GetEarliestSlot())
	for sender, bound := range bounds {
		bounds[sender] = nonceBound{min(bound.slot, firstSlot), bound.nonce}
	}
	return nil
}

// findLowestNonces returns the lowest nonce in a block for each of senders, whose positions have nonce 0.
// The result is empty if retention has deleted the block.
func (r Reader) findLowestNonces(root types.Root, senders map[types.Position]bool) (map[uint64]uint64, error) {
	nonces := map[uint64]uint64{}
	err := r.Store.SeekInBlock(root, senders, func(transfer *types.TransferRecord, _ int, _ uint8) {
		sender := transfer.GetSender()
		if lowest, found := nonces[sender]; senders[types.Position{Sender: sender}] && (!found || transfer.GetNonce() < lowest) {
			nonces[sender] = transfer.GetNonce()
		}
	})
	if errors.Is(err, chain.ErrNotFound) {
		return nil, nil
	}
	return nonces, err
}
