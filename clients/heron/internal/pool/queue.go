package pool

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// New transfers stay on disk once the queues hold backlogBlocks full blocks, or one and maxExcessTransfers.
const (
	backlogBlocks      = 2
	maxExcessTransfers = 4096
)

// maxSkippedSenders accounts are compared between two seeks of reloadQueues, so that a node with few held transfers does not compare all.
const maxSkippedSenders = 1024

// queue is a sender's longest chain of held transfers that continues the head's account. A sender
// without a queue has no held transfer at or above the head's nonce.
type queue struct {
	sender, member uint64
	key            types.EdKey
	start          continuation
	// hashes covers the whole queue. transfers is the prefix that is in memory; the rest is read
	// from disk when it is forwarded or proposed.
	hashes    []types.Root
	transfers []types.SignedTransfer
	progress  forwardProgress
	// orphanedEndNonce follows the transfers that a reorg has returned since the last restoreProgress.
	orphanedEndNonce uint64
	// waitingSince is the monotonic time since which the first transfer has continued the head.
	waitingSince time.Duration
	// staleCount held transfers need a signature under the sender's new key (HOLD-4).
	staleCount int
	// hasOthers is set if the disk has transfers at or above start that are not in the queue.
	hasOthers bool
	// isTruncated is set if the chain continues on disk because the pool is full.
	isTruncated bool
}

func newQueue(sender uint64, account *types.Account) *queue {
	return &queue{sender: sender, member: account.Member, key: account.PublicKey, start: getAccountContinuation(account)}
}

// getContinuation returns the continuation of the transfer at index <= len(q.hashes).
func (q *queue) getContinuation(index int) continuation {
	if index == 0 {
		return q.start
	}
	return continuation{q.start.nonce + uint64(index), [8]byte(q.hashes[index-1][:])}
}

func (q *queue) getEnd() continuation { return q.getContinuation(len(q.hashes)) }

// findIndex returns the index of the transfer with nonce, or -1.
func (q *queue) findIndex(nonce uint64) int {
	if nonce < q.start.nonce || nonce-q.start.nonce >= uint64(len(q.hashes)) {
		return -1
	}
	return int(nonce - q.start.nonce)
}

func (q *queue) hasTransfer(id types.TransferID) bool {
	index := q.findIndex(id.Nonce)
	return index >= 0 && q.hashes[index] == id.Hash
}

func (p *Pool) addToCounts(q *queue, count int) {
	p.queuedCount += count
	p.memberCounts[q.member] += count
}

func (p *Pool) appendHashes(q *queue, hashes ...types.Root) {
	if len(q.hashes) == 0 {
		q.waitingSince = p.chain.Clock.Monotonic()
	}
	q.hashes = append(q.hashes, hashes...)
	p.addToCounts(q, len(hashes))
	p.queues[q.sender], p.unsent[q.sender] = q, q
}

// appendSubmitted keeps the transfer itself in memory unless there is a backlog.
func (p *Pool) appendSubmitted(q *queue, submitted *entry) {
	blockLimit := p.chain.GetBlockLimit()
	if len(q.transfers) == len(q.hashes) && p.queuedCount < min(backlogBlocks*blockLimit, blockLimit+maxExcessTransfers) {
		q.transfers = append(q.transfers, submitted.SignedTransfer)
	}
	p.appendHashes(q, submitted.hash)
}

// loadTransfers returns the first count transfers of a queue, which then stay in memory.
func (l *lookup) loadTransfers(q *queue, count int) []types.SignedTransfer {
	for index := len(q.transfers); index < count; index++ {
		q.transfers = append(q.transfers, l.readTransfer(q, index))
	}
	return q.transfers[:count]
}

// dropFirst copies the rest of values, so that the memory of the first count is freed.
func dropFirst[T any](values []T, count int) []T {
	return append([]T(nil), values[min(count, len(values)):]...)
}

func (p *Pool) deleteQueue(q *queue) {
	p.addToCounts(q, -len(q.hashes))
	p.addToStaleCounts(q, -q.staleCount)
	delete(p.queues, q.sender)
	delete(p.unsent, q.sender)
}

// isStale reports whether a held transfer no longer verifies under key, as after a key rotation (HOLD-4).
func (p *Pool) isStale(held *store.Held, key *types.EdKey) bool {
	return (held.VerifiedKey != *key || edbatch.IsSmallOrderKey(key)) && !p.chain.Rules.VerifyTransfer(key, held.Hash, &held.Signature)
}

// extendQueue appends the longest chain on disk that continues the queue, as far as it fits.
func (p *Pool) extendQueue(q *queue, cursor *store.HeldCursor) {
	type chainNode struct {
		hash   types.Root
		parent int
	}
	end := q.getEnd()
	var chainNodes []chainNode
	// chainNodeIndices maps the continuation after each reachable transfer of the last two nonces to its chainNode.
	chainNodeIndices := map[continuation]int{end: -1}
	lastNonce, room := end.nonce, uint64(max(0, p.getCapacity()-p.queuedCount))
	headNonce := p.view.HeadState.GetAccount(q.sender).Nonce
	q.isTruncated = false
	for held := cursor.SeekInSender(types.TransferID{Sender: q.sender, Nonce: end.nonce}); held != nil; held = cursor.Next() {
		if held.Transfer.Nonce > lastNonce {
			q.hasOthers = true
			break
		}
		if held.IsSuperseded {
			continue
		}
		parent, isReachable := chainNodeIndices[getTransferContinuation(&held.Transfer)]
		if !isReachable || held.Transfer.Nonce >= headNonce && p.isStale(held, &q.key) {
			q.hasOthers = true
			continue
		}
		if held.Transfer.Nonce-end.nonce >= room {
			q.hasOthers, q.isTruncated = true, true
			break
		}
		chainNodes = append(chainNodes, chainNode{held.Hash, parent})
		next := getTransferContinuation(&held.Transfer).getNext(&held.Hash)
		if next.nonce > lastNonce {
			maps.DeleteFunc(chainNodeIndices, func(passed continuation, _ int) bool { return passed.nonce < lastNonce })
		}
		chainNodeIndices[next], lastNonce = len(chainNodes)-1, next.nonce
	}
	var longest []types.Root
	for index := len(chainNodes) - 1; index >= 0; index = chainNodes[index].parent {
		longest = append(longest, chainNodes[index].hash)
	}
	slices.Reverse(longest)
	q.hasOthers = q.hasOthers || len(longest) < len(chainNodes)
	if q.hasOthers || len(longest) > 0 {
		p.appendHashes(q, longest...)
	}
}

func (p *Pool) loadQueue(sender uint64, cursor *store.HeldCursor) {
	account := p.view.HeadState.GetAccount(sender)
	if account == nil { // A reorg removed the account; a later block may open it again.
		p.queues[sender] = &queue{sender: sender, hasOthers: true}
		return
	}
	q := newQueue(sender, account)
	if p.isHeadFrozen {
		q.start = getAccountContinuation(cmp.Or(p.view.FinalizedState.GetAccount(sender), new(types.Account)))
	}
	p.extendQueue(q, cursor)
	if q.hasOthers {
		p.recountStale(q, cursor)
	}
}

// recountStale counts the stale transfers after the queue's end that are not superseded (HOLD-3).
func (p *Pool) recountStale(q *queue, cursor *store.HeldCursor) {
	p.addToStaleCounts(q, -q.staleCount)
	for held := cursor.SeekInSender(types.TransferID{Sender: q.sender, Nonce: q.getEnd().nonce}); held != nil; held = cursor.Next() {
		if held.VerifiedKey != q.key && !held.IsSuperseded {
			p.addToStaleCounts(q, 1)
		}
	}
}

// reloadQueues reads the queues from disk, at the start and after a reorg. previous, if not nil, is the state
// that the old queues continue. The work is then proportional to the accounts that the reorg has changed.
func (p *Pool) reloadQueues(previous *state.State) {
	head := p.view.HeadState
	isInBoth := func(sender uint64) bool {
		return previous != nil && previous.HasAccount(sender) && head.HasAccount(sender)
	}
	isUnchanged := func(sender uint64) bool {
		if !isInBoth(sender) {
			return false
		}
		before, after := previous.Accounts.Get(int(sender)), head.Accounts.Get(int(sender))
		before.Balance = after.Balance
		return before == after
	}
	deletedQueues := map[uint64]*queue{}
	for sender, q := range p.queues {
		if isUnchanged(sender) {
			q.progress, p.unsent[sender] = forwardProgress{}, q
		} else {
			deletedQueues[sender] = q
			p.deleteQueue(q)
		}
	}
	// A sender that had no queue needs one only if its nonce has fallen. In a stall, most senders with held transfers need none.
	isUnaffected := func(sender uint64) bool {
		return isInBoth(sender) && deletedQueues[sender] == nil && head.Accounts.GetTail(int(sender)).Nonce >= previous.Accounts.GetTail(int(sender)).Nonce
	}
	p.indexSenders(slices.DeleteFunc(p.chain.Store.HeldLog.ListSenders(), isUnchanged)...)
	cursor := p.chain.Store.NewHeldCursor()
	defer cursor.Close()
	for held := cursor.Seek(types.TransferID{}); held != nil; {
		sender := held.Transfer.GetSender()
		if !isUnaffected(sender) {
			p.loadQueue(sender, cursor)
			if q := p.queues[sender]; q != nil && isInBoth(sender) {
				q.orphanedEndNonce = previous.Accounts.GetTail(int(sender)).Nonce
				if deleted := deletedQueues[sender]; deleted != nil {
					q.orphanedEndNonce = max(q.orphanedEndNonce, deleted.orphanedEndNonce)
				}
			}
		}
		next := sender + 1
		for next <= sender+maxSkippedSenders && isUnaffected(next) {
			next++
		}
		held = cursor.Seek(types.TransferID{Sender: next})
	}
}

// advanceQueues follows a head that descends from the previous one.
func (p *Pool) advanceQueues() {
	var outdated, truncated []*queue
	// A logged transfer of these senders may differ from the head's, or is about to be read.
	var indexedSenders []uint64
	now := p.chain.Clock.Monotonic()
	for _, q := range p.queues {
		account := p.view.HeadState.GetAccount(q.sender)
		if account == nil {
			continue
		}
		start := getAccountContinuation(account)
		isUnchanged := start == q.start && account.PublicKey == q.key && account.Member == q.member
		includedCount := q.findIndex(start.nonce)
		switch {
		case isUnchanged:
		case includedCount >= 0 && account.PublicKey == q.key && q.getContinuation(includedCount) == start:
			q.hashes, q.transfers = dropFirst(q.hashes, includedCount), dropFirst(q.transfers, includedCount)
			q.start, q.waitingSince = start, now
			q.progress.shiftIndices(includedCount)
			p.addToCounts(q, -includedCount)
		default:
			p.deleteQueue(q)
			if q.hasOthers || q.getEnd() != start {
				indexedSenders = append(indexedSenders, q.sender)
			}
			if q.hasOthers || includedCount >= 0 {
				outdated = append(outdated, q)
			}
			continue
		}
		if q.isTruncated {
			truncated, indexedSenders = append(truncated, q), append(indexedSenders, q.sender)
		}
	}
	if len(indexedSenders) == 0 {
		return
	}
	p.indexSenders(indexedSenders...)
	cursor := p.chain.Store.NewHeldCursor()
	defer cursor.Close()
	for _, q := range outdated {
		p.loadQueue(q.sender, cursor)
	}
	for _, q := range truncated {
		p.extendQueue(q, cursor)
	}
}

// readTransfer returns the transfer at index of a queue, from memory or else from disk.
func (l *lookup) readTransfer(q *queue, index int) types.SignedTransfer {
	if index < len(q.transfers) {
		return q.transfers[index]
	}
	id := types.TransferID{Sender: q.sender, Nonce: q.start.nonce + uint64(index), Hash: q.hashes[index]}
	held := l.findHeld(id)
	if held == nil {
		l.chain.Store.Fatal(fmt.Errorf("NODE-STORE-3: the store lacks the held transfer with nonce=%d of sender=%d", id.Nonce, id.Sender))
		return types.SignedTransfer{}
	}
	return held.SignedTransfer
}

func (p *Pool) addToStaleCounts(q *queue, count int) {
	q.staleCount += count
	p.staleCount += count
	p.memberCounts[q.member] += count
}
