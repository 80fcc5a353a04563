package outbox

import (
	"math"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// submitter holds the queued payments, turns them into transfers, and submits those until a finalized block decides them.
// It is the store's storage.Queue (queue.go) and the outgoingReader's readObserver (finalize.go, gate.go).
// Only the loop may use it, except for its signals, keys and the methods that take a context.
type submitter struct {
	*environment
	reader *outgoingReader
	keys   *keyring
	// Each signal wakes one goroutine.
	submitSignal, repairSignal, contentionSignal, gateSignal signal

	entries      map[UETR]*entry
	lastSequence uint64
	// earlyCancellations has the UETRs that a snapshot cancels before it lists their payments.
	earlyCancellations map[UETR]bool
	queues             map[uint64]*senderQueue // By sender, for those with queued payments.
	signers            map[uint64]*accountSigner

	dispatch   dispatchState
	gate       gateState
	writer     writer
	limiter    stampLimiter
	head       headState
	session    nodeSession
	callers    callerWaker
	statistics Statistics
}

func newSubmitter(env *environment, keys *keyring) *submitter {
	s := &submitter{
		environment: env, keys: keys,
		submitSignal: newSignal(), repairSignal: newSignal(), contentionSignal: newSignal(), gateSignal: newSignal(),
		entries: map[UETR]*entry{}, earlyCancellations: map[UETR]bool{}, queues: map[uint64]*senderQueue{}, signers: map[uint64]*accountSigner{},
		writer:  newWriter(env.verifier.GetGenesisVersion() >= types.Version3),
		limiter: stampLimiter{environment: env},
		session: nodeSession{batchLimit: maxSubmitBatch, resendWindow: math.MaxInt32},
		callers: callerWaker{goroutines: &env.goroutines},
	}
	s.head.trigger, s.head.task = newSignal(), newSharedTask(s.readHead)
	return s
}

func (s *submitter) getQueueMember(q *senderQueue) uint64 { return s.getMember(q.account.Index) }

// setSigner has the head's blocks applied again, because another outbox's transfers can be verified only with the key.
func (s *submitter) setSigner(sender uint64, signer *accountSigner) {
	s.signers[sender] = signer
	if q := s.queues[sender]; q != nil {
		q.needsBranch = true
	}
}

// findNextEntry returns the first waiting payment of q, or nil, and what gets the next transfer: that payment or its claim.
func (s *submitter) findNextEntry(q *senderQueue) (payment, next *entry) {
	payment = q.findFirstWaiting()
	if claim := s.findQueuedClaim(payment); claim != nil && claim.transfer == nil && !payment.isCancelled {
		return payment, claim
	}
	return payment, payment
}

// deriveTransfers turns sendable payments into transfers until q has count of them, or assignStamp returns false.
func (s *submitter) deriveTransfers(q *senderQueue, count int, assignStamp func(*senderQueue, *entry) bool) {
	for len(q.pending) < count && q.hasSendableWaiting() {
		payment, next := s.findNextEntry(q)
		switch {
		case q.attachToForeign(payment) || q.attachToForeign(next):
		case payment.isCancelled: // It has the same id in every outbox, and serves whatever its result is.
			q.appendTransfer(payment, storage.Stamp{})
		case s.isBlocked(payment):
			s.replaceByVoid(payment)
		case assignStamp(q, payment):
			q.appendTransfer(next, payment.stamp)
		default:
			return
		}
	}
}

// canSign is false for a transfer that only its own outbox can send, or that a cancellation or a transfer with a writer replaces.
func (s *submitter) canSign(t *pendingTransfer) bool {
	if t.isForeign() || t.isCancellation != t.entry.isCancelled {
		return false
	}
	return t.isCancellation || t.stamp.Writer != 0 || !s.writer.isActive
}

// replaceTransfers is truncate for transfers that have lost their nonces to another outbox's.
func (s *submitter) replaceTransfers(q *senderQueue, index int) {
	if index < q.heldCount && !q.pending[index].isForeign() {
		s.session.contestedSender = new(q.account.Index)
		s.contentionSignal.notify()
	}
	q.truncate(index)
}

// adoptTransfer puts a transfer of a block or of the node's queue into q, in place of any other with
// its nonce. It returns its index, or -1 if it does not continue the pending transfers.
func (s *submitter) adoptTransfer(q *senderQueue, signed *types.SignedTransfer, hash types.Root) int {
	transfer := &signed.Transfer
	payment, stamp := decodeTransfer(transfer)
	index := q.getIndex(transfer.Nonce)
	if payment.Sender != q.account.Index || index < 0 || index > len(q.pending) || transfer.PreviousHash != q.getPreviousHash(index) {
		return -1
	}
	if index < len(q.pending) && q.pending[index].id.Hash() == hash {
		return index
	}
	e := s.findQueued(payment.UETR, payment.Sender)
	if e != nil && e.transfer != nil && e.transfer.id.Nonce() < transfer.Nonce {
		e = nil // Its signer has repeated the UETR.
	}
	// With another writer's stamp it is still this payment, and signing it again makes no new transfer.
	t := &pendingTransfer{id: types.NewTransferID(payment.Sender, transfer.Nonce, hash), stamp: stamp}
	isOwn := e != nil && len(q.foreign[e.UETR]) == 0 && e.buildTransfer(stamp, transfer.Nonce, transfer.PreviousHash) == *transfer
	// previous_hash has only 8 bytes. A node that could invent transfers, or merely reorder the queue, could find two
	// sequences with one hash. So every transfer needs a signature, except the one that deriveTransfers would add next.
	waiting, next := s.findNextEntry(q)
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
