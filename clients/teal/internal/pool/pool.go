// Package pool implements transfers.md without the network: the queues of held transfers,
// submission, status, the proposer's candidates and the choice of what to forward or include.
// A Pool is not safe for concurrent use.
package pool

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// Approximate bytes of a map entry with its queue or list, and of a candidate.
	senderBytes    = 192
	candidateBytes = 144
	// maxDetachedSenders bounds the detached map; past it every new head causes a reload,
	// which reads the part of the log that the head has not passed.
	maxDetachedSenders = 65536
	// reloadBatchRecords bounds the working memory of a reload.
	reloadBatchRecords = 1024
	minDefaultLimit    = 200_000
)

// Pool holds the queues and the candidates. Held transfers outside the queues are only in the log.
type Pool struct {
	// HasStallBacklog is set by the owner during a finality stall and its drain, when memory use peaks.
	HasStallBacklog bool

	network   *types.Network
	log       *heldlog.Log
	createdAt time.Time
	// configuredLimit is --pool-transfers, or 0. limit and blockLimit follow the head.
	configuredLimit, limit, blockLimit int

	headHeight   uint64
	queues       map[uint64]*queue
	count        int
	memberCounts [types.MaxMembers]int
	// loadedCount and memberLoadedCounts count the queued transfers whose bytes are in memory.
	loadedCount        int
	memberLoadedCounts [types.MaxMembers]int
	detached           detachments
	// heldChainTags has, by sender modulo maxHeldChainTags, 4 bytes of the hash of a transfer that is held with all
	// its unfinalized predecessors. It spares most submissions the search of HOLD-5.
	heldChainTags []uint32
	// predecessorMutex admits one HoldPredecessors at a time, so that the next finds its result in heldPrefixes.
	predecessorMutex sync.Mutex
	heldPrefixes     *lru.Cache[uint64, heldPrefix]
	// hasOverflow is set while the log has transfers of the queues that exceed limit (HOLD-2).
	hasOverflow bool
	// generation changes whenever a reorg or a reload discards a queue.
	generation uint64
	// resendNumber changes whenever a receiver may have dropped a sent transfer, or another may take its nonce.
	resendNumber uint64
	// unplanned lists the senders whose queues may have transfers for the forwarding plan.
	unplanned []uint64

	clockSlot   int64
	recentSlots [backlogSlotCount]slotProgress // Newest first.
	// passed is the selection of LoadPassed, and passedCursor the number of such records before the next one.
	passed       types.Transfers
	passedCursor int

	candidates     map[uint64]*candidateList
	candidateCount int
}

// sequence is the part of an account that decides which transfers continue it.
type sequence struct {
	key          types.EdKey
	nonce        uint64
	previousHash [8]byte
}

func getSequence(account *types.AccountRecord) sequence {
	if account == nil {
		return sequence{}
	}
	return sequence{*account.GetKey(), account.GetNonce(), account.GetPreviousHash()}
}

// New returns a pool that queues at most limit transfers, or the default of node.md for 0.
// Reload must precede its use.
func New(network *types.Network, log *heldlog.Log, limit int) *Pool {
	return &Pool{
		network: network, log: log, createdAt: time.Now(), configuredLimit: limit, candidates: map[uint64]*candidateList{},
		heldPrefixes: lru.New[uint64, heldPrefix](maxHeldPrefixes),
	}
}

func (p *Pool) updateLimits(head *state.State) {
	p.blockLimit = head.Core.GetBlockLimit(&p.network.Config)
	p.limit = cmp.Or(p.configuredLimit, max(minDefaultLimit, 4*p.blockLimit))
}

// ReadQueue returns at most maxCount of a sender's queued transfers from firstNonce on, as far as they are in memory.
func (p *Pool) ReadQueue(sender, firstNonce uint64, maxCount int) (transfers types.Transfers) {
	if held := p.queues[sender]; held != nil {
		for nonce := max(firstNonce, held.firstNonce); transfers.Len() < maxCount && held.findLoaded(nonce) != nil; nonce++ {
			transfers = append(transfers, held.findLoaded(nonce)[:]...)
		}
	}
	return transfers
}

// CountQueued returns the number of queued transfers.
func (p *Pool) CountQueued() int { return p.count }

// MeasureQueues returns the approximate bytes of the queues, and their limit.
func (p *Pool) MeasureQueues() (size, limit int) {
	const digestBytes = 16
	return len(p.queues)*senderBytes + p.count*digestBytes + p.loadedCount*types.TransferSize, p.limit * (senderBytes + digestBytes + types.TransferSize)
}

// IsVerified reports whether the pool has verified exactly these bytes under key.
func (p *Pool) IsVerified(transfer *types.TransferRecord, key *types.EdKey) bool {
	held := p.queues[transfer.GetSender()]
	if queued := held.findLoaded(transfer.GetNonce()); queued != nil && *queued == *transfer && held.key == *key {
		return true
	}
	list := p.candidates[transfer.GetSender()]
	return list != nil && list.key == *key && slices.ContainsFunc(list.findNonce(transfer.GetNonce()), func(c candidate) bool { return c.transfer == *transfer })
}

// UpdateHead adapts the pool to a new head. ancestorHeight is that of the latest block that both
// heads' chains have, or 0 if it is unknown.
func (p *Pool) UpdateHead(head *state.State, ancestorHeight uint64) error {
	p.updateLimits(head)
	isDescendant, updateQueues := ancestorHeight >= p.headHeight, p.advanceQueues
	p.headHeight = head.Core.Height
	if !isDescendant {
		if err := p.log.RevertHead(ancestorHeight); err != nil {
			return err
		}
		p.ResendAll()
		updateQueues = p.requeueReverted
	}
	p.filterCandidates(func(sender uint64, list *candidateList) {
		current := getSequence(head.GetAccount(sender))
		list.entries = dropFront(list.entries, list.searchNonce(current.nonce))
		if list.key != current.key {
			list.entries = nil
		}
	})
	if p.hasOverflow && !isDescendant || len(p.detached) >= maxDetachedSenders {
		updateQueues = p.Reload
	}
	oldCount := p.count
	p.recentSlots[0].isCounted = true
	if err := updateQueues(head); err != nil {
		return err
	}
	if p.count < oldCount || !isDescendant { // Otherwise only a closed nonce gap has lengthened them.
		p.recentSlots[0].includedCount += oldCount - p.count
	}
	if p.count > p.limit || p.hasOverflow && p.count <= p.limit*3/4 {
		return p.Reload(head)
	}
	return p.fillWindow(head, p.getWindow())
}

// scanPending visits the held transfers that head has not passed.
func (p *Pool) scanPending(head *state.State, visit func(*heldlog.Record)) error {
	return p.log.ScanPending(head.Core.Height, func(senderNonce types.SenderNonce) bool { return !IsUsed(head, senderNonce) }, visit)
}

// IsUsed reports whether the chain that leads to current has used a sender nonce.
func IsUsed(current *state.State, senderNonce types.SenderNonce) bool {
	return senderNonce.Nonce < current.GetNonce(senderNonce.Sender)
}
