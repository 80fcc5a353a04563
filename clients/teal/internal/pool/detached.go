package pool

import (
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// detachment describes a sender's held transfers at or above the head's nonce that are not queued.
type detachment struct {
	// account is the sender's when they were last examined. A change of it may queue them.
	account            sequence
	minNonce, maxNonce uint64
	// staleCount counts those that were accepted under another key than the account has now.
	staleCount int
	// finalized is the finalized account for which staleCount omits the superseded ones, or zero.
	finalized sequence
}

// detachments has at most maxDetachedSenders senders.
type detachments map[uint64]detachment

func (d detachments) mergeDetachment(sender uint64, added detachment) {
	if old, found := d[sender]; found {
		d[sender] = detachment{old.account, min(old.minNonce, added.minNonce), max(old.maxNonce, added.maxNonce), old.staleCount + added.staleCount, sequence{}}
	} else if len(d) < maxDetachedSenders {
		d[sender] = added
	}
}

// detachmentScan collects detachments during one scan of the log, which has a record for each signature of a transfer.
type detachmentScan struct {
	detachments
	staleDigests map[hashDigest]bool
}

func newDetachmentScan() detachmentScan { return detachmentScan{detachments{}, map[hashDigest]bool{}} }

func (d detachmentScan) addRecord(head *state.State, record *heldlog.Record) {
	senderNonce := record.GetTransfer().GetSenderNonce()
	added := detachment{account: getSequence(head.GetAccount(senderNonce.Sender)), minNonce: senderNonce.Nonce, maxNonce: senderNonce.Nonce}
	if !record.IsVerifiedUnder(&added.account.key) {
		if digest := digestHash(record.GetTransfer().ComputeHash()); !d.staleDigests[digest] {
			added.staleCount, d.staleDigests[digest] = 1, true
		}
	}
	d.mergeDetachment(senderNonce.Sender, added)
}

// discountSuperseded removes from the stale counts the transfers that finality has superseded (HOLD-3).
func (p *Pool) discountSuperseded(current *Chain) error {
	query, highestNonces := &StatusQuery{pool: p, finalized: map[uint64]sequence{}}, map[uint64]uint64{}
	for sender, detached := range p.detached {
		if finalized := getSequence(current.Finalized.GetAccount(sender)); detached.staleCount > 0 && finalized != detached.finalized {
			detached.finalized = finalized
			p.detached[sender], query.finalized[sender], highestNonces[sender] = detached, finalized, detached.maxNonce
		}
	}
	superseded, err := query.findSuperseded(highestNonces)
	if err != nil || len(superseded) == 0 {
		return err
	}
	remaining := newDetachmentScan()
	err = p.scanPending(current.Head, func(record *heldlog.Record) {
		transfer := record.GetTransfer()
		if _, isAffected := highestNonces[transfer.GetSender()]; isAffected && !superseded[types.NewTransferID(transfer, transfer.ComputeHash())] {
			remaining.addRecord(current.Head, record)
		}
	})
	for sender := range highestNonces {
		detached := p.detached[sender]
		detached.staleCount = min(detached.staleCount, remaining.detachments[sender].staleCount)
		p.detached[sender] = detached
	}
	return err
}

// advanceQueues adapts the queues to a descendant of the previous head. It reads the log only for the
// senders whose queues are invalid or have reached their detached transfers.
func (p *Pool) advanceQueues(head *state.State) error {
	firstNonces := map[uint64]uint64{}
	for _, sender := range p.dropIncluded(head) {
		p.resetSender(sender, firstNonces)
	}
	for sender, detached := range p.detached {
		account := head.GetAccount(sender)
		if getSequence(account) == detached.account {
			continue
		}
		if account.GetNonce() > detached.maxNonce {
			delete(p.detached, sender)
		} else if nonce, _ := p.getExpected(sender, account); nonce >= detached.minNonce {
			p.resetSender(sender, firstNonces)
		}
	}
	return p.enqueueSenders(head, firstNonces)
}

// resetSender forgets a sender's held transfers and adds the sender to firstNonces.
func (p *Pool) resetSender(sender uint64, firstNonces map[uint64]uint64) {
	p.removeQueue(sender)
	delete(p.detached, sender)
	firstNonces[sender] = 0
}

// enqueueSenders is enqueueFromLog for the senders in firstNonces, each from that nonce on.
func (p *Pool) enqueueSenders(head *state.State, firstNonces map[uint64]uint64) error {
	if len(firstNonces) == 0 {
		return nil
	}
	if p.hasOverflow {
		return p.Reload(head)
	}
	return p.enqueueFromLog(head, func(senderNonce types.SenderNonce) bool {
		firstNonce, found := firstNonces[senderNonce.Sender]
		return found && senderNonce.Nonce >= firstNonce
	})
}
