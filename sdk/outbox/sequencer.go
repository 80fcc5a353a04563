package outbox

import (
	"maps"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// maxIdleSigners, of accounts without a queued payment, take about 3 MiB (journal/soak.md).
const maxIdleSigners = 16_384

// sequencer gives the queued payments their nonces, around the transfers of other outboxes. Only the loop may use it.
type sequencer struct {
	*environment
	payments *paymentTable
	writer   *writer
	session  *nodeSession

	signers map[uint64]*accountSigner
}

// setSigner has the head's blocks applied again, because another outbox's transfers can be verified only with the key.
func (s *sequencer) setSigner(sender uint64, signer *accountSigner) {
	s.signers[sender] = signer
	if q := s.payments.queues[sender]; q != nil {
		q.needsBranch = true
	}
}

// evictIdleSigners drops the idle signers if there are more than maxCount. It keeps those of devices, where finding one again is slow.
// It needs a command of its own, because an admission stores its batch with the signers that it has just seen.
func (s *sequencer) evictIdleSigners(maxCount int) {
	if len(s.signers) > len(s.payments.queues)+maxCount {
		maps.DeleteFunc(s.signers, func(sender uint64, signer *accountSigner) bool {
			return s.payments.queues[sender] == nil && (signer == nil || !signer.isInDevice())
		})
	}
}

// deriveTransfers turns sendable payments into transfers until q has count of them, or assignStamp returns false.
func (s *sequencer) deriveTransfers(q *senderQueue, count int, assignStamp func(*senderQueue, *entry) bool) {
	for len(q.pending) < count && q.hasSendableWaiting() {
		payment, next := s.payments.findNextEntry(q)
		switch {
		case q.attachToForeign(payment) || q.attachToForeign(next):
		case payment.isCancelled: // It has the same id in every outbox, and serves whatever its result is.
			q.appendTransfer(payment, storage.Stamp{})
		case s.writer.voidIfBlocked(payment):
		case payment.ExpirySlot == voidExpirySlot && !s.writer.isPastVoidExpiry():
			return
		case assignStamp(q, payment):
			q.appendTransfer(next, payment.stamp)
		default:
			return
		}
	}
}

// replaceTransfers is truncatePending for transfers that have lost their nonces to another outbox's.
func (s *sequencer) replaceTransfers(q *senderQueue, index int) {
	if index < q.heldCount && !q.pending[index].isForeign() {
		s.session.contestedSender = new(q.account.Index)
		s.session.contentionSignal.notify()
	}
	q.truncatePending(index)
}

// adoptTransfer puts a transfer of a block or of the node's queue into q, in place of any other with
// its nonce. It returns its index, or -1 if it does not continue the pending transfers.
func (s *sequencer) adoptTransfer(q *senderQueue, signed *types.SignedTransfer, hash types.Root) int {
	transfer := &signed.Transfer
	payment, stamp := decodeTransfer(transfer)
	index := q.getIndex(transfer.Nonce)
	if payment.Sender != q.account.Index || index < 0 || index > len(q.pending) || transfer.PreviousHash != q.getPreviousHash(index) {
		return -1
	}
	if index < len(q.pending) && q.pending[index].id.Hash() == hash {
		return index
	}
	e := s.payments.findQueued(payment.UETR, payment.Sender)
	if e != nil && e.transfer != nil && e.transfer.id.Nonce() < transfer.Nonce {
		e = nil // Its signer has repeated the UETR.
	}
	// With another writer's stamp it is still this payment, and signing it again makes no new transfer.
	t := &pendingTransfer{id: types.NewTransferID(payment.Sender, transfer.Nonce, hash), stamp: stamp}
	isOwn := e != nil && len(q.foreign[e.UETR]) == 0 && e.buildTransfer(stamp, transfer.Nonce, transfer.PreviousHash) == *transfer
	// previous_hash has only 8 bytes. A node that could invent transfers, or merely reorder the queue, could find two
	// sequences with one hash. So every transfer needs a signature, except the one that deriveTransfers would add next.
	waiting, next := s.payments.findNextEntry(q)
	isNextInOrder := isOwn && index == len(q.pending) && e == next && stamp == waiting.stamp
	if !isNextInOrder && !s.isSignedByOwnKey(signed) {
		return -1
	}
	s.replaceTransfers(q, index)
	q.pending = append(q.pending, t)
	if isOwn {
		e.transfer, t.entry = t, e
		return index
	}
	q.markForeign(t, payment)
	if e != nil {
		q.attachToForeign(e)
	}
	return index
}

// isSignedByOwnKey does not use the account's stored key, which may be unverified.
func (s *sequencer) isSignedByOwnKey(signed *types.SignedTransfer) bool {
	signer := s.signers[signed.Transfer.Sender]
	return signer != nil && types.VerifyEd(signer.publicKey, signed.Transfer, s.nodes.GetGenesisRoot(), signed.Signature)
}
