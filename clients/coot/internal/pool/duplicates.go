package pool

import "puddlewick.example/puddlewick/clients/coot/internal/state"

// maxRepeatedRuns bounds repeatedRuns to about 1 MiB. Further senders are treated as branching.
const maxRepeatedRuns = 16_384

type senderLink struct {
	sender uint64
	link
}

// repeatedRuns has the link that follows each run of linked log entries whose nonces are already queued. A bank that resubmits
// included transfers writes such runs (SUBMIT-5). Each transfer commits to its predecessor, so a whole run
// duplicates the queue if its last transfer does, and it then needs no search for the longest chain.
type repeatedRuns map[senderLink]bool

// addEntry starts or extends a run. A run that reaches tail, the link that follows the queue, is a duplicate and is removed.
func (r repeatedRuns) addEntry(entry *LogEntry, tail link) {
	transfer := &entry.Signed.Transfer
	delete(r, senderLink{transfer.GetSender(), getLink(transfer)})
	if successor := getSuccessorLink(transfer, entry.Hash); successor != tail {
		r[senderLink{transfer.GetSender(), successor}] = true
	}
}

// removeDuplicateRuns follows the queues through the log again, and removes the runs that end on them.
func (r queueLoader) removeDuplicateRuns(runs repeatedRuns) {
	if len(runs) == 0 {
		return
	}
	next := map[uint64]link{}
	for end := range runs {
		next[end.sender] = getAccountLink(r.view.HeadState.Accounts.Get(end.sender))
	}
	hasRuns := func(sender uint64) bool {
		_, isFound := next[sender]
		return isFound
	}
	r.scanUnpassed(hasRuns, func(_ int, entry *LogEntry, account *state.Account) {
		if transfer := &entry.Signed.Transfer; entry.isVerifiedBy(account) && getLink(transfer) == next[transfer.GetSender()] {
			next[transfer.GetSender()] = getSuccessorLink(transfer, entry.Hash)
			delete(runs, senderLink{transfer.GetSender(), next[transfer.GetSender()]})
		}
	})
}
