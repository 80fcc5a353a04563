package pool

import "maps"

// refillQueues moves regular senders' next transfers from disk to memory, and leaves the rest of the queues as they are.
// It returns the senders for which one pass is not enough, because their entries are out of order or were verified under another key.
func (p *Pool) refillQueues() (unordered map[uint64]bool) {
	p.isScanningLog.Store(true)
	defer p.isScanningLog.Store(false)
	defer p.log.lock()()
	p.queues.memberShare = p.queues.computeMemberShare()
	waiting := make(map[uint64]bool, len(p.queues.overflows))
	for sender := range p.queues.overflows {
		if _, isIrregular := p.irregular[sender]; !isIrregular {
			waiting[sender] = true
		}
	}
	isDone := func(sender uint64, _ bool) bool {
		rest := p.queues.overflows[sender]
		return rest == nil || !p.queues.fitsInMemory(sender, rest.member)
	}
	for _, volume := range p.log.listUnpassedLocked() {
		p.log.Scan(volume, func(entry *LogEntry) bool {
			if sender := entry.Signed.Transfer.GetSender(); waiting[sender] && !isDone(sender, true) {
				p.loadIfNext(entry)
			}
			return len(waiting) > 0
		})
		maps.DeleteFunc(waiting, isDone)
	}
	return waiting
}

// loadIfNext moves an entry to memory if it is the first of its sender's overflow.
func (p *Pool) loadIfNext(entry *LogEntry) {
	transfer, queues := &entry.Signed.Transfer, &p.queues
	rest := queues.overflows[transfer.GetSender()]
	if getLink(transfer) != rest.first {
		return
	}
	account := p.view.HeadState.Accounts.Get(transfer.GetSender())
	if !entry.isVerifiedBy(account) {
		return
	}
	list := queues.ensureList(transfer.GetSender(), account)
	queues.setItems(transfer.GetSender(), list, append(list.items, item{SignedTransfer: entry.Signed, hash: entry.Hash}))
	rest.first = getSuccessorLink(transfer, entry.Hash)
	queues.addOverflow(transfer.GetSender(), rest.member, -1, rest.first, rest.tail)
	if rest.count == 0 {
		delete(queues.overflows, transfer.GetSender())
	}
	p.forwarding.unsent[transfer.GetSender()] = 0
}
