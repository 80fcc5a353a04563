package pool

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxHeldChainTags = 1 << 20
	maxHeldPrefixes  = 4096
	// predecessorBatchTransfers bounds the working memory of HoldPredecessors.
	predecessorBatchTransfers = 16384
)

// History is the head's chain as of a submission. history.Reader implements it.
type History interface {
	FindTransfers(senderNonces []types.SenderNonce) (map[types.SenderNonce]*history.Inclusion, error)
	GetRootAt(position types.Position) (types.Root, error)
}

// predecessorRange has the nonces of a sender's included transfers that must be held, and may not be (HOLD-5).
type predecessorRange struct {
	firstNonce, endNonce uint64
	// chainTag, if not 0, is the sender's entry of heldChainTags once they are held.
	chainTag uint32
}

// heldPrefix says that on any chain with a block, a sender's unfinalized transfers below endNonce are held.
type heldPrefix struct {
	endNonce      uint64
	blockPosition types.Position
	blockRoot     types.Root
}

// getChainTag identifies the transfer that a sender's next one must continue. It is never 0.
func (s *submission) getChainTag(sender uint64) uint32 {
	_, previousHash := s.getExpected(sender, s.Head.GetAccount(sender))
	return binary.LittleEndian.Uint32(previousHash[:]) | 1
}

func (p *Pool) setChainTag(sender uint64, tag uint32) {
	index := int(sender % maxHeldChainTags)
	p.heldChainTags = append(p.heldChainTags, make([]uint32, max(0, index+1-len(p.heldChainTags)))...)
	p.heldChainTags[index] = cmp.Or(tag, p.heldChainTags[index])
}

// isChainHeld reports whether all of a sender's unfinalized transfers up to the end of its queue are known to be held.
func (s *submission) isChainHeld(sender uint64) bool {
	index := int(sender % maxHeldChainTags)
	return index < len(s.heldChainTags) && s.Head.GetAccount(sender) != nil && s.heldChainTags[index] == s.getChainTag(sender)
}

// trackPredecessors schedules the predecessors of an accepted transfer for HoldPredecessors. wasChainHeld is
// the result of isChainHeld before it was submitted.
func (s *submission) trackPredecessors(answer *Answer, wasChainHeld bool) {
	if answer.Err != nil || answer.Status == StatusFinal {
		return
	}
	senderNonce := answer.ID.GetSenderNonce()
	needed := s.batch.predecessors[senderNonce.Sender]
	needed.firstNonce, needed.endNonce = s.Finalized.GetNonce(senderNonce.Sender),
		max(needed.endNonce, min(senderNonce.Nonce, s.Head.GetNonce(senderNonce.Sender)))
	if answer.Status == StatusPending {
		needed.chainTag = s.getChainTag(senderNonce.Sender)
	}
	if wasChainHeld || needed.endNonce <= needed.firstNonce {
		s.setChainTag(senderNonce.Sender, needed.chainTag)
	} else {
		s.batch.predecessors[senderNonce.Sender] = needed
	}
}

// MayNeedPredecessors predicts NeedsPredecessors for a Submit of transfers, without verifying them or changing the pool.
func (p *Pool) MayNeedPredecessors(current *Chain, transfers types.Transfers) bool {
	s := &submission{Pool: p, Chain: current}
	for index := range transfers.Len() {
		senderNonce := transfers.Get(index).GetSenderNonce()
		hasPredecessors := min(senderNonce.Nonce, s.Head.GetNonce(senderNonce.Sender)) > s.Finalized.GetNonce(senderNonce.Sender)
		if hasPredecessors && !s.isChainHeld(senderNonce.Sender) {
			return true
		}
	}
	return false
}

// NeedsPredecessors reports whether HoldPredecessors and FinishPredecessors must follow the batch's Submit.
func (b *Batch) NeedsPredecessors() bool { return len(b.predecessors) > 0 }

// HoldPredecessors appends to the log the unfinalized transfers that the accepted ones of batch continue (HOLD-5).
// In a stall that takes long, so it needs no exclusive access to the pool.
func (p *Pool) HoldPredecessors(batch *Batch, source History) error {
	p.predecessorMutex.Lock()
	defer p.predecessorMutex.Unlock()
	var senderNonces []types.SenderNonce
	for _, sender := range slices.Sorted(maps.Keys(batch.predecessors)) {
		needed := batch.predecessors[sender]
		if prefix, found := p.heldPrefixes.Get(sender); found {
			if root, err := source.GetRootAt(prefix.blockPosition); err == nil && root == prefix.blockRoot {
				needed.firstNonce = max(needed.firstNonce, prefix.endNonce)
			}
		}
		for nonce := needed.firstNonce; nonce < needed.endNonce; nonce++ {
			if len(senderNonces) == predecessorBatchTransfers {
				if err := p.holdIncludedTransfers(senderNonces, source); err != nil {
					return err
				}
				senderNonces = senderNonces[:0]
			}
			senderNonces = append(senderNonces, types.SenderNonce{Sender: sender, Nonce: nonce})
		}
	}
	return p.holdIncludedTransfers(senderNonces, source)
}

func (p *Pool) holdIncludedTransfers(senderNonces []types.SenderNonce, source History) error {
	inclusions, err := source.FindTransfers(senderNonces)
	if err != nil {
		return err
	}
	ids := make([]types.TransferID, len(senderNonces))
	for index, senderNonce := range senderNonces {
		inclusion := inclusions[senderNonce]
		if inclusion == nil {
			return history.NewIndexError(senderNonce)
		}
		ids[index] = types.NewTransferID(&inclusion.Transfer, inclusion.Hash)
	}
	held, err := p.findHeld(ids)
	if err != nil {
		return err
	}
	for index, senderNonce := range senderNonces {
		inclusion := inclusions[senderNonce]
		if held[ids[index]] == nil { // The sender's key may have changed since its block.
			p.log.Append(&inclusion.Transfer, &types.EdKey{})
			if err := p.log.SyncIfFull(); err != nil {
				return err
			}
		}
		p.heldPrefixes.Add(senderNonce.Sender, heldPrefix{senderNonce.Nonce + 1, inclusion.BlockPosition, inclusion.BlockRoot})
	}
	return nil
}

// FinishPredecessors records that HoldPredecessors has succeeded for batch, and queues those that a reorg has
// returned since Submit. The returned error is fatal.
func (p *Pool) FinishPredecessors(head *state.State, batch *Batch) error {
	firstNonces := map[uint64]uint64{}
	for sender, needed := range batch.predecessors {
		p.setChainTag(sender, needed.chainTag)
		if head.GetNonce(sender) < needed.endNonce {
			p.resetSender(sender, firstNonces)
		}
	}
	return p.enqueueSenders(head, firstNonces)
}
