package outbox

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// link is an unfinalized transfer of a chain. Its id is immutable.
type link struct {
	id types.TransferID
	// entry is the queued payment with that UETR. Only a foreign link may lack one.
	entry *entry
	// foreign, unless nil, has the terms of a transfer that this outbox did not derive from its queue, and must never sign.
	foreign *Payment
	// deviceSignature is nil for a key in memory, which signs each submission again.
	deviceSignature *deviceSignature
	// block, unless nil, includes the transfer at index.
	block *sdk.BlockID
	index uint32
	// nodeNumber is that of the last node that acknowledged its submission.
	nodeNumber               uint16
	isSigned, isAcknowledged bool
	// isCancellation is set if the transfer cancels entry.
	isCancellation bool
}

func (l *link) isForeign() bool { return l.foreign != nil }

func (l *link) isSignable() bool { return !l.isForeign() && l.isCancellation == l.entry.isCancelled }

func (l *link) getUETR() UETR {
	if l.isForeign() {
		return l.foreign.UETR
	}
	return l.entry.UETR
}

// chain has one sender's transfers after its tip. No UETR is in two links, unless
// both are foreign, and a queued UETR has no record: that prevents a second payment.
type chain struct {
	account *accountState
	// links have consecutive nonces, and continue the tip.
	links   []*link
	foreign map[UETR]*link
	// waiting has the queued payments without a link, in order. It may also have some that have since got one or are final.
	waiting     []*entry
	queuedCount int
	// releasedSequence is that of the last payment that is to be sent.
	releasedSequence uint64
	sendCheck

	// The head includes the first includedCount links, and the current node has the first heldCount.
	includedCount, heldCount int
	// resumeNonce, if it is after those, is the nonce that the node last said it expects, or that of a probe that waits for its signature.
	resumeNonce uint64
	// checkedAt is the time of the last sign that the node still has what it acknowledged.
	checkedAt time.Time
	// queryCount status queries were made since its last inclusion.
	queryCount int

	isScheduled, isBlocked, hasDeviceJob bool
	// What must precede its next submission: applying the head's blocks, reading the node's
	// queue or the account's key, and finding out how many of many transfers the node has.
	needsBranch, needsQueue, needsKey, needsProbe bool
	// isBehind is set if a node reports that the finalized account is ahead of the tip.
	isBehind bool
	// historyError is set with isBehind once every node has pruned those transfers.
	historyError error
	// failure is why its payments cannot be delivered for now.
	failure   error
	keyOutage keyOutage
}

// getPosition returns the index in links that nonce has or would have, which is negative before the tip.
func (c *chain) getPosition(nonce uint64) int {
	if nonce < c.account.Nonce {
		return -1
	}
	return int(min(nonce-c.account.Nonce, uint64(len(c.links))+1))
}

func (c *chain) getNonce(position int) uint64 { return c.account.Nonce + uint64(position) }

// getPreviousHash returns the previous_hash of the transfer at position.
func (c *chain) getPreviousHash(position int) [8]byte {
	if position == 0 {
		return c.account.PreviousHash
	}
	return c.links[position-1].id.NextPreviousHash()
}

func (c *chain) buildTransfer(e *entry, position int) types.Transfer {
	return e.buildTransfer(c.getNonce(position), c.getPreviousHash(position))
}

// buildLinkTransfer returns the transfer of l, which is not foreign.
func (c *chain) buildLinkTransfer(l *link, position int) types.Transfer {
	if l.isCancellation {
		return l.entry.buildCancellation().buildTransfer(c.getNonce(position), c.getPreviousHash(position))
	}
	return c.buildTransfer(l.entry, position)
}

// findPosition returns -1 if l has been finalized or replaced.
func (c *chain) findPosition(l *link) int {
	position := c.getPosition(l.id.Nonce())
	if position < 0 || position >= len(c.links) || c.links[position] != l {
		return -1
	}
	return position
}

// hasReleasedWaiting reports whether the first payment without a link is to be sent, and has passed its sendCheck.
func (c *chain) hasReleasedWaiting() bool {
	c.trimWaiting()
	return len(c.waiting) > 0 && c.waiting[0].sequence <= c.checkedSequence
}

func (c *chain) trimWaiting() {
	for len(c.waiting) > 0 && c.waiting[0].link != nil {
		c.waiting[0].isWaiting = false
		c.waiting[0] = nil
		c.waiting = c.waiting[1:]
	}
}

// deriveLinks turns released payments into transfers until there are linkCount links.
func (c *chain) deriveLinks(linkCount int) {
	for len(c.links) < linkCount && c.hasReleasedWaiting() {
		e := c.waiting[0]
		if c.attachToForeign(e) {
			continue
		}
		e.link, e.isConflict = &link{entry: e, isCancellation: e.isCancelled}, e.isCancelled
		e.link.id = c.buildLinkTransfer(e.link, len(c.links)).ID()
		c.links = append(c.links, e.link)
	}
}

// attachToForeign lets a foreign transfer with the UETR of e stand for it.
func (c *chain) attachToForeign(e *entry) (isAttached bool) {
	l, exists := c.foreign[e.UETR]
	if exists {
		e.link, l.entry, e.isConflict = l, e, e.conflictsWith(*l.foreign)
		e.updateStage()
	}
	return exists
}

// truncate removes the links from position on. Their payments wait for new ones.
func (c *chain) truncate(position int) {
	if position == len(c.links) {
		return
	}
	for _, l := range c.links[position:] {
		if l.isForeign() && c.foreign[l.foreign.UETR] == l {
			delete(c.foreign, l.foreign.UETR)
		}
		e := l.entry
		if e == nil || e.stage == StageFinalized {
			continue
		}
		e.link, e.isConflict = nil, false
		e.updateStage()
		if !e.isWaiting {
			e.isWaiting, c.waiting = true, append(c.waiting, e)
		}
	}
	slices.SortFunc(c.waiting, func(a, b *entry) int { return cmp.Compare(a.sequence, b.sequence) })
	c.links = slices.Delete(c.links, position, len(c.links))
	c.includedCount, c.heldCount, c.resumeNonce = min(c.includedCount, position), min(c.heldCount, position), 0
}

// markHeld records that the current node has the first count links. Its word on one covers
// those before it, which that one names through previous_hash.
func (c *chain) markHeld(count int) {
	if c.heldCount <= c.includedCount {
		c.checkedAt = time.Now()
	}
	for ; c.heldCount < count; c.heldCount++ {
		l := c.links[c.heldCount]
		l.isAcknowledged = true
		l.entry.updateStage()
	}
}

// handleQueued implements storeObserver.
func (o *Outbox) handleQueued(e *entry) {
	c := o.chains[e.Sender]
	if c == nil {
		c = &chain{account: o.store.getAccount(e.Sender), needsBranch: true, needsProbe: true}
		o.chains[e.Sender] = c
	}
	c.queuedCount++
	e.isWaiting, c.waiting = true, append(c.waiting, e)
	c.attachToForeign(e)
	if o.options.DeliverAll {
		o.releasePayment(e)
	}
}

// releasePayment has e sent, after its sender's earlier payments.
func (o *Outbox) releasePayment(e *entry) {
	c := o.chains[e.Sender]
	if e.sequence > c.releasedSequence {
		c.releasedSequence, c.releaseTime = e.sequence, o.commandTime
	}
	o.followMember(o.getChainMember(c))
	o.scheduleChain(c)
}

// handleFinalized implements storeObserver.
func (o *Outbox) handleFinalized(r *record, queued *entry) {
	c := o.chains[r.Sender]
	if c == nil {
		return
	}
	if queued != nil {
		c.queuedCount--
		queued.setResult(r)
		o.reportStatus(queued)
	}
	if len(c.links) > 0 && c.links[0].id == r.id {
		if c.foreign[r.UETR] == c.links[0] {
			delete(c.foreign, r.UETR)
		}
		if c.includedCount == 0 {
			o.countInclusions(c, 1)
		}
		c.links[0] = nil
		c.links, c.includedCount, c.heldCount = c.links[1:], max(c.includedCount-1, 0), max(c.heldCount-1, 0)
	} else {
		o.replaceLinks(c, 0)
		c.needsBranch, c.isBlocked = true, false
	}
	if c.isBehind {
		c.isBehind, c.isBlocked, c.failure, c.historyError = false, false, nil, nil
	}
	if c.queuedCount == 0 {
		c.truncate(0) // Only foreign links can remain.
		delete(o.chains, r.Sender)
	}
	o.scheduleChain(c)
}

func (o *Outbox) reportStatus(e *entry) {
	if o.options.OnStatus != nil && o.store.isLoaded && !e.isClaim() {
		o.options.OnStatus(Result{Payment: e.Payment, TransferStatus: e.getStatus()})
	}
}

// replaceLinks is truncate for links that have lost their nonces to another outbox's transfers.
func (o *Outbox) replaceLinks(c *chain, position int) {
	if position < c.heldCount && !c.links[position].isForeign() {
		o.contestedSender = new(c.account.Index)
		o.contentionSignal.notify()
	}
	c.truncate(position)
}

// adoptTransfer puts a transfer of a block or of the node's queue into the chain, in place of any other with
// its nonce. It returns its position, or -1 if it does not continue the chain.
func (o *Outbox) adoptTransfer(c *chain, signed *types.SignedTransfer, hash types.Root) int {
	transfer := &signed.Transfer
	position := c.getPosition(transfer.Nonce)
	if transfer.Sender != c.account.Index || position < 0 || position > len(c.links) || transfer.PreviousHash != c.getPreviousHash(position) {
		return -1
	}
	if position < len(c.links) && c.links[position].id.Hash() == hash {
		return position
	}
	payment := newPayment(transfer)
	e := o.store.findQueued(payment.UETR, transfer.Sender)
	if e != nil && e.link != nil && e.link.id.Nonce() < transfer.Nonce {
		e = nil // Other software has used its UETR twice.
	}
	l := &link{id: types.NewTransferID(transfer.Sender, transfer.Nonce, hash)}
	if e == nil || c.buildTransfer(e, position) != *transfer {
		l.foreign = new(payment)
	}
	// previous_hash has only 8 bytes. A node that could invent transfers, or merely reorder the queue, could find two
	// chains with one hash. So every transfer needs a signature, except the one that deriveLinks would add next.
	c.trimWaiting()
	isNextInOrder := !l.isForeign() && position == len(c.links) && len(c.waiting) > 0 && c.waiting[0] == e
	if !isNextInOrder && !o.isSignedByOwnKey(signed) {
		return -1
	}
	o.replaceLinks(c, position)
	c.links = append(c.links, l)
	if !l.isForeign() {
		e.link, l.entry = l, e
		return position
	}
	if c.foreign == nil {
		c.foreign = map[UETR]*link{}
	}
	if _, exists := c.foreign[payment.UETR]; !exists {
		c.foreign[payment.UETR] = l
	}
	if e != nil {
		c.attachToForeign(e)
	}
	return position
}
