package outbox

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// pendingTransfer is an unfinalized transfer of a senderQueue. Its id and its stamp are immutable.
type pendingTransfer struct {
	id types.TransferID
	// entry is the queued payment with that UETR. Only a foreign transfer may lack one.
	entry *entry
	// foreign, unless nil, has the terms of a transfer that is not in this outbox's queue, and that it must never sign.
	foreign *Payment
	// deviceSignature is nil for a key in memory, which signs each submission again.
	deviceSignature *deviceSignature
	// block, unless nil, includes the transfer at indexInBlock.
	block        *sdk.BlockID
	stamp        storage.Stamp
	indexInBlock uint32
	// nodeNumber is that of the last node that acknowledged its submission.
	nodeNumber               uint16
	isSigned, isAcknowledged bool
	// isHedged is set if the second node has acknowledged it, which changes no stage.
	isHedged bool
	// isCancellation is set if the transfer cancels entry.
	isCancellation bool
	// isIgnored is set if its result in block decides nothing.
	isIgnored bool
}

func (t *pendingTransfer) isForeign() bool { return t.foreign != nil }

// getPayment returns the terms that t has on the chain.
func (t *pendingTransfer) getPayment() Payment {
	switch {
	case t.isForeign():
		return *t.foreign
	case t.isCancellation:
		return t.entry.buildCancellation()
	}
	return t.entry.Payment
}

// senderQueue has one account's transfers from its finalized nonce on, and the payments that have none yet. The outbox signs
// no transfer after another with its UETR, and a queued UETR has no decision: so one account never pays a UETR twice.
type senderQueue struct {
	*environment
	account *storage.Account
	// pending has consecutive nonces, from account.FinalizedNonce on.
	pending []*pendingTransfer
	// foreign has the foreign transfers of pending, in order. Their signer repeats a UETR after the result unchecked.
	foreign map[UETR][]*pendingTransfer
	// The instant payments and voids without a transfer are in urgent, and get one before those in waiting.
	urgent, waiting waitingList
	// queuedCount includes the claims. stampedCount counts the transfers of the payments that have a stamp.
	queuedCount, stampedCount int
	// tentative payments have a stamp that is not in the file, because none of their transfers has been submitted.
	tentative []*entry
	// releasedSequence is that of the last payment that is to be sent, and sendableSequence that of the last that may be (gate.go).
	releasedSequence, sendableSequence uint64
	check                              sendCheck

	// The head includes the first includedCount pending transfers, and the current node has the first heldCount.
	includedCount, heldCount int
	// resumeNonce, if it is after those, is the nonce that the node last said it expects, or that of a probe that waits for its signature.
	resumeNonce uint64
	// heldAt is the time of the last sign that the node still has what it acknowledged.
	heldAt time.Time
	// Its batches have followed each other without a pause of yieldDuration from busyTime until answerTime.
	busyTime, answerTime time.Time
	// hedgeRefusalTime is when the second node last refused one of its transfers.
	hedgeRefusalTime time.Time
	// queryCount status queries were made since its last inclusion.
	queryCount int

	isScheduled, isInFlight, isBlocked, isGated, hasDeviceJob bool
	// What must precede its next submission: applying the head's blocks, reading the node's
	// queue or the account's key, and finding out how many of many transfers the node has.
	needsBranch, needsQueue, needsKey, needsProbe bool
	// isBehind is set if a node reports that the finalized account is ahead of account.
	isBehind bool
	// historyError is set with isBehind once every node has pruned those transfers.
	historyError error
	// failure is why its payments cannot be delivered for now.
	failure   error
	keyOutage keyOutage
}

// getIndex returns the index in pending that nonce has or would have, which is negative for a finalized nonce.
func (q *senderQueue) getIndex(nonce uint64) int {
	if nonce < q.account.FinalizedNonce {
		return -1
	}
	return int(min(nonce-q.account.FinalizedNonce, uint64(len(q.pending))+1))
}

func (q *senderQueue) getNonce(index int) uint64 { return q.account.FinalizedNonce + uint64(index) }

// getPreviousHash returns the previous_hash of the transfer at index.
func (q *senderQueue) getPreviousHash(index int) [8]byte {
	if index == 0 {
		return q.account.PreviousHash
	}
	return q.pending[index-1].id.NextPreviousHash()
}

// buildTransfer returns the transfer of t at index.
func (q *senderQueue) buildTransfer(t *pendingTransfer, index int) types.Transfer {
	return t.getPayment().buildTransfer(t.stamp, q.getNonce(index), q.getPreviousHash(index))
}

// findIndex returns -1 if t has been finalized or replaced.
func (q *senderQueue) findIndex(t *pendingTransfer) int {
	index := q.getIndex(t.id.Nonce())
	if index < 0 || index >= len(q.pending) || q.pending[index] != t {
		return -1
	}
	return index
}

// addWaiting lets e, which has no transfer, get one. A claim gets its transfer with its payment.
func (q *senderQueue) addWaiting(e *entry) {
	switch {
	case e.isWaiting || e.isClaim():
	case e.isInstant || e.isVoid():
		q.urgent.addEntry(e)
	default:
		q.waiting.addEntry(e)
	}
}

// findFirstWaiting returns the payment that gets the next transfer, or nil. An urgent one without a stamp does not precede
// one with a stamp: a node may hold that one's transfer, and stampLimiter may wait for its finality.
func (q *senderQueue) findFirstWaiting() *entry {
	urgent, waiting := q.urgent.findFirst(), q.waiting.findFirst()
	isStampedFirst := waiting != nil && waiting.sequence <= q.sendableSequence && waiting.stamp.Writer != 0
	if urgent != nil && urgent.sequence <= q.sendableSequence && (urgent.stamp.Writer != 0 || !isStampedFirst) {
		return urgent
	}
	return cmp.Or(waiting, urgent)
}

// countWaiting may include payments that have since got a transfer or are final.
func (q *senderQueue) countWaiting() int { return len(q.urgent.entries) + len(q.waiting.entries) }

func (q *senderQueue) hasSendableWaiting() bool {
	first := q.findFirstWaiting()
	return first != nil && first.sequence <= q.sendableSequence
}

// appendTransfer gives e the next nonce.
func (q *senderQueue) appendTransfer(e *entry, stamp storage.Stamp) {
	t := &pendingTransfer{entry: e, stamp: stamp, isCancellation: e.isCancelled}
	t.id = q.buildTransfer(t, len(q.pending)).ID()
	e.transfer, e.isConflict = t, e.isCancelled
	q.pending = append(q.pending, t)
}

// attachToForeign lets the first foreign transfer with the UETR of e stand for it.
func (q *senderQueue) attachToForeign(e *entry) (isAttached bool) {
	transfers := q.foreign[e.UETR]
	if len(transfers) == 0 {
		return false
	}
	t := transfers[0]
	e.transfer, t.entry = t, e
	e.isConflict = q.compareDecision(request{Payment: e.Payment}, evidence{decided: t.foreign}) == verdictDifferent
	e.updateStage()
	return true
}

// markForeign keeps t in the queue with terms, because later transfers name it, and ends its signing.
func (q *senderQueue) markForeign(t *pendingTransfer, terms Payment) {
	t.foreign, t.entry = &terms, nil
	if q.foreign == nil {
		q.foreign = map[UETR][]*pendingTransfer{}
	}
	q.foreign[terms.UETR] = append(q.foreign[terms.UETR], t)
}

// detachTransfer ends the link from t to its payment. t stays pending, because a node may hold it.
func (q *senderQueue) detachTransfer(t *pendingTransfer) {
	if !t.isForeign() {
		q.markForeign(t, t.getPayment())
	}
	t.entry = nil
}

// releaseTransfer precedes the removal of t from pending. Unless its payment is final, that waits for a new transfer.
func (q *senderQueue) releaseTransfer(t *pendingTransfer) {
	if t.isForeign() {
		uetr := t.foreign.UETR
		q.foreign[uetr] = slices.DeleteFunc(q.foreign[uetr], func(other *pendingTransfer) bool { return other == t })
		if len(q.foreign[uetr]) == 0 {
			delete(q.foreign, uetr)
		}
	}
	if e := t.entry; e != nil && e.stage != StageFinalized {
		e.transfer, e.isConflict = nil, false
		e.updateStage()
		q.addWaiting(e)
	}
}

// removeFirst follows the finality of the first pending transfer.
func (q *senderQueue) removeFirst() {
	q.releaseTransfer(q.pending[0])
	q.pending[0] = nil
	q.pending = q.pending[1:]
	q.includedCount, q.heldCount = max(q.includedCount-1, 0), max(q.heldCount-1, 0)
}

// truncatePending removes the pending transfers from index on.
func (q *senderQueue) truncatePending(index int) {
	if index == len(q.pending) {
		return
	}
	for _, t := range q.pending[index:] {
		q.releaseTransfer(t)
	}
	q.pending = slices.Delete(q.pending, index, len(q.pending))
	q.includedCount, q.heldCount = min(q.includedCount, index), min(q.heldCount, index)
	q.resumeNonce = 0
}

// markHeld records that the current node has the first count pending transfers. Its answer
// for one covers those before it, which that one names through previous_hash.
func (q *senderQueue) markHeld(count int) {
	if q.heldCount <= q.includedCount {
		q.heldAt = time.Now()
	}
	for ; q.heldCount < count; q.heldCount++ {
		t := q.pending[q.heldCount]
		t.isAcknowledged = true
		t.entry.updateStage()
	}
}
