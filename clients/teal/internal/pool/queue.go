package pool

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	minWindowTransfers      = 16384
	minStallWindowTransfers = 4096
	// A reload loads 1/reloadWindowDivisor of the window in the log's order. fillWindow then adds each
	// member's share, so a larger part would exceed the window.
	reloadWindowDivisor = 4
	// A new transfer is loaded beyond the window if it is among the first shortQueueTransfers of its
	// queue or its member has less than 1/memberWindowDivisor of the window, so that one backlog
	// delays nobody else. After a reload that holds for the first transfer of each queue.
	shortQueueTransfers = 8
	memberWindowDivisor = 16
)

// digestSeed is secret, so nobody can search for two transfers with one hashDigest.
var digestSeed = maphash.MakeSeed()

// hashDigest identifies a queued transfer in half the memory of its hash.
type hashDigest struct {
	prefix [8]byte // Its successor's previous_hash.
	tag    uint64
}

func digestHash(hash types.Root) hashDigest {
	return hashDigest{[8]byte(hash[:]), maphash.Bytes(digestSeed, hash[:])}
}

// queue is a sender's non-empty chain of held transfers that continues the head's account, all
// verified under key. Memory has the digest of each, and the bytes of only the first ones: a backlog
// is read from the log as it drains.
type queue struct {
	key          types.EdKey
	member       uint64
	firstNonce   uint64
	previousHash [8]byte // That of the first transfer.
	hashes       []hashDigest
	loaded       []types.TransferRecord
	// waitingSince is the pool's age when the queue began, or when a head last included one of its transfers.
	waitingSince time.Duration
	planning
}

// findHash returns the digest of the transfer with a nonce, or nil. The queue may be nil.
func (q *queue) findHash(nonce uint64) *hashDigest {
	if q == nil || nonce-q.firstNonce >= uint64(len(q.hashes)) {
		return nil
	}
	return &q.hashes[nonce-q.firstNonce]
}

// findLoaded returns the transfer with a nonce if it is in memory, or nil. The queue may be nil.
func (q *queue) findLoaded(nonce uint64) *types.TransferRecord {
	if q == nil || nonce-q.firstNonce >= uint64(len(q.loaded)) {
		return nil
	}
	return &q.loaded[nonce-q.firstNonce]
}

// getEnd returns the nonce and previous hash of the transfer that continues the queue.
func (q *queue) getEnd() (uint64, [8]byte) {
	return q.firstNonce + uint64(len(q.hashes)), q.hashes[len(q.hashes)-1].prefix
}

// addCounts records a change of the numbers of queued and of loaded transfers in held.
func (p *Pool) addCounts(held *queue, queuedCount, loadedCount int) {
	p.count, p.loadedCount = p.count+queuedCount, p.loadedCount+loadedCount
	p.memberCounts[held.member] += queuedCount
	p.memberLoadedCounts[held.member] += loadedCount
}

func (p *Pool) isQueued(senderNonce types.SenderNonce, hash types.Root) bool {
	queued := p.queues[senderNonce.Sender].findHash(senderNonce.Nonce)
	return queued != nil && *queued == digestHash(hash)
}

// getExpected returns the nonce and previous hash that follow a sender's queue.
func (p *Pool) getExpected(sender uint64, account *types.AccountRecord) (uint64, [8]byte) {
	if held := p.queues[sender]; held != nil {
		return held.getEnd()
	}
	return account.GetNonce(), account.GetPreviousHash()
}

// getWindow returns how many queued transfers are kept in memory: a block in flight and the next. With
// HasStallBacklog it is the least at which fillWindow keeps a whole plan loaded.
func (p *Pool) getWindow() int {
	if p.HasStallBacklog {
		return max(p.getPlanLimit()*4/3+1, minStallWindowTransfers)
	}
	return max(2*p.blockLimit, minWindowTransfers)
}

// countReloadableTransfers returns how many more transfers a reload may load regardless of their members.
func (p *Pool) countReloadableTransfers() int {
	return max(0, p.getWindow()/reloadWindowDivisor-p.loadedCount)
}

// enqueueTransfer appends the transfer that getExpected describes. isNew is false during a reload.
func (p *Pool) enqueueTransfer(account *types.AccountRecord, transfer *types.TransferRecord, hash types.Root, isNew bool) {
	held := p.queues[transfer.GetSender()]
	if held == nil {
		held = &queue{key: *account.GetKey(), member: account.GetMember(), firstNonce: account.GetNonce(), previousHash: account.GetPreviousHash()}
		held.waitingSince = time.Since(p.createdAt)
		p.queues[transfer.GetSender()] = held
	}
	isExempt := len(held.loaded) == 0 || isNew && (len(held.loaded) < shortQueueTransfers || p.memberLoadedCounts[held.member] < p.getWindow()/memberWindowDivisor)
	isInWindow := isNew && p.loadedCount < p.getWindow() || p.countReloadableTransfers() > 0
	if len(held.loaded) == len(held.hashes) && (isInWindow || isExempt) {
		p.loadTransfer(held, transfer)
	}
	held.hashes = append(held.hashes, digestHash(hash))
	p.addCounts(held, 1, 0)
}

func (p *Pool) loadTransfer(held *queue, transfer *types.TransferRecord) {
	held.loaded = append(held.loaded, *transfer)
	p.addCounts(held, 0, 1)
	p.markUnplanned(transfer.GetSender(), held)
}

// dropIncluded removes what the head's nonces have passed. It also removes the queues that no longer
// continue their accounts, and returns their senders.
func (p *Pool) dropIncluded(head *state.State) (senders []uint64) {
	age := time.Since(p.createdAt)
	for sender, held := range p.queues {
		current := getSequence(head.GetAccount(sender))
		if passedCount := int(min(current.nonce-held.firstNonce, uint64(len(held.hashes)))); passedCount > 0 {
			unloadedCount := min(passedCount, len(held.loaded))
			p.addCounts(held, -passedCount, -unloadedCount)
			held.firstNonce, held.previousHash, held.waitingSince = current.nonce, held.hashes[passedCount-1].prefix, age
			held.hashes, held.loaded = dropFront(held.hashes, passedCount), dropFront(held.loaded, unloadedCount)
		}
		if len(held.hashes) == 0 {
			delete(p.queues, sender)
		} else if (sequence{held.key, held.firstNonce, held.previousHash}) != current {
			p.removeQueue(sender)
			senders = append(senders, sender)
		}
	}
	return senders
}

// dropFront removes the first count elements. It copies the rest, to free their memory, only when the length falls below a
// power of two: a copy for each segment would make a backlog's cost quadratic.
func dropFront[T any](elements []T, count int) []T {
	rest := elements[count:]
	if bits.Len(uint(len(rest))) < bits.Len(uint(len(elements))) {
		return slices.Clone(rest)
	}
	return rest
}

// FindWaitingSender returns a sender whose lowest queued transfer has been includable for at least duration (SEGMENT-OMIT-1).
func (p *Pool) FindWaitingSender(duration time.Duration) (sender uint64, found bool) {
	latestStart := time.Since(p.createdAt) - duration
	for sender, held := range p.queues {
		if held.waitingSince <= latestStart {
			return sender, true
		}
	}
	return 0, false
}

func (p *Pool) removeQueue(sender uint64) {
	if held := p.queues[sender]; held != nil {
		p.addCounts(held, -len(held.hashes), -len(held.loaded))
		delete(p.queues, sender)
		p.ResendAll()
	}
}

// getMemberQuota returns the largest share of the window that every member can have.
func (p *Pool) getMemberQuota(window int) int {
	room := window
	counts := slices.Sorted(slices.Values(p.memberCounts[:]))
	for index, count := range counts {
		if share := room / (len(counts) - index); count > share {
			return share
		}
		room -= count
	}
	return window
}

// LoadQueues reads the queues beyond the window. A diverged node needs that to forward them, because
// its head does not advance.
func (p *Pool) LoadQueues(head *state.State) error { return p.fillWindow(head, 2*p.limit) }

// fillWindow loads queued transfers from the log if a member is well below its share of the window,
// or a sender has none in memory and so could not be served.
func (p *Pool) fillWindow(head *state.State, window int) error {
	if p.loadedCount == p.count {
		return nil
	}
	quota, isShort := p.getMemberQuota(window), false
	for member, count := range p.memberCounts {
		isShort = isShort || p.memberLoadedCounts[member] < min(count, quota*3/4)
	}
	for _, held := range p.queues {
		isShort = isShort || len(held.loaded) == 0
	}
	if !isShort {
		return nil
	}
	return p.scanPending(head, func(record *heldlog.Record) {
		transfer := record.GetTransfer()
		held := p.queues[transfer.GetSender()]
		if held == nil || transfer.GetNonce() != held.firstNonce+uint64(len(held.loaded)) || len(held.loaded) > 0 && p.memberLoadedCounts[held.member] >= quota {
			return
		}
		if hash := transfer.ComputeHash(); p.isQueued(transfer.GetSenderNonce(), hash) && p.verifyRecord(record, hash, &held.key) {
			p.loadTransfer(held, transfer)
		}
	})
}

func (p *Pool) verifyRecord(record *heldlog.Record, hash types.Root, key *types.EdKey) bool {
	if record.IsVerifiedUnder(key) {
		return true
	}
	messages := p.network.TransferDomain.ComputeSigningRoots(1, func(int) types.Root { return hash })
	return edverify.Verify(key, messages[0][:], record.GetTransfer().GetSignature())
}
