// Package pool implements transfers.md without the network: the queues of held transfers,
// submission, status, the proposer's candidates and the choice of what to forward or include.
// A Pool is not safe for concurrent use.
package pool

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// entryBytes is the memory of one queued transfer or candidate, with its share of a map entry.
	entryBytes = 256
	// maxDetachedSenders bounds the detached map; past it every new head causes a reload.
	maxDetachedSenders = 65536
)

// entry is a transfer whose signature verifies under the key of its list.
type entry struct {
	transfer types.TransferRecord
	hash     types.Root
}

func (e *entry) getHashPrefix() [8]byte { return [8]byte(e.hash[:]) }

// queue is a sender's non-empty chain of held transfers that continues the head's account.
type queue struct {
	key     types.EdKey
	member  uint64
	entries []entry
	// plannedNonce is the first nonce that is not in the current forwarding plan.
	plannedNonce uint64
}

// find returns the entry with a nonce, or nil. The queue may be nil.
func (q *queue) find(nonce uint64) *entry {
	if q != nil {
		if index := nonce - q.entries[0].transfer.GetNonce(); index < uint64(len(q.entries)) {
			return &q.entries[index]
		}
	}
	return nil
}

// Pool holds the queues and the candidates. Held transfers outside the queues are only in the log.
type Pool struct {
	network *types.Network
	log     *heldlog.Log
	limit   int

	queues       map[uint64]*queue
	count        int
	memberCounts [types.MaxMembers]int
	// detached has the senders with held transfers at or above the head's nonce that are not
	// queued, each with its account as of the last reload. A change of that account may queue them.
	detached map[uint64]sequence
	// hasOverflow is set while the log has transfers of the queues that exceed limit (HOLD-2).
	hasOverflow bool
	// generation counts the reloads.
	generation uint64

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

// New returns a pool that queues at most limit transfers. Reload must precede its use.
func New(network *types.Network, log *heldlog.Log, limit int) *Pool {
	return &Pool{network: network, log: log, limit: limit, candidates: map[uint64]*candidateList{}}
}

// CountQueued returns the number of queued transfers in memory.
func (p *Pool) CountQueued() int { return p.count }

// MeasureQueues returns the approximate bytes of the queues, and their limit.
func (p *Pool) MeasureQueues() (size, limit int) { return p.count * entryBytes, p.limit * entryBytes }

// IsVerified reports whether the pool has verified exactly these bytes under key.
func (p *Pool) IsVerified(transfer *types.TransferRecord, key *types.EdKey) bool {
	held := p.queues[transfer.GetSender()]
	if queued := held.find(transfer.GetNonce()); queued != nil && queued.transfer == *transfer && held.key == *key {
		return true
	}
	list := p.candidates[transfer.GetSender()]
	return list != nil && list.key == *key && slices.ContainsFunc(list.findNonce(transfer.GetNonce()), func(c candidate) bool { return c.transfer == *transfer })
}

// getExpected returns the nonce and previous hash that follow a sender's queue.
func (p *Pool) getExpected(sender uint64, account *types.AccountRecord) (uint64, [8]byte) {
	if held := p.queues[sender]; held != nil {
		last := &held.entries[len(held.entries)-1]
		return last.transfer.GetNonce() + 1, last.getHashPrefix()
	}
	return account.GetNonce(), account.GetPreviousHash()
}

func (p *Pool) enqueue(account *types.AccountRecord, added *entry) {
	held := p.queues[added.transfer.GetSender()]
	if held == nil {
		held = &queue{key: *account.GetKey(), member: account.GetMember()}
		p.queues[added.transfer.GetSender()] = held
	}
	held.entries = append(held.entries, *added)
	p.count++
	p.memberCounts[held.member]++
}

// UpdateHead adapts the pool to a new head. isDescendant says that it descends from the old head.
func (p *Pool) UpdateHead(head *state.State, isDescendant bool) error {
	p.filterCandidates(func(sender uint64, list *candidateList) {
		current := getSequence(head.GetAccount(sender))
		list.entries = slices.DeleteFunc(list.entries, func(c candidate) bool { return list.key != current.key || c.transfer.GetNonce() < current.nonce })
	})
	if !isDescendant || !p.dropIncluded(head) || p.hasOverflow && p.count <= p.limit*3/4 || len(p.detached) >= maxDetachedSenders {
		return p.Reload(head)
	}
	for sender, previous := range p.detached {
		if getSequence(head.GetAccount(sender)) != previous {
			return p.Reload(head)
		}
	}
	return nil
}

// dropIncluded removes what the head's nonces have passed, and reports whether every queue still
// continues its account.
func (p *Pool) dropIncluded(head *state.State) bool {
	for sender, held := range p.queues {
		current := getSequence(head.GetAccount(sender))
		passedCount := int(min(current.nonce-held.entries[0].transfer.GetNonce(), uint64(len(held.entries))))
		p.count -= passedCount
		p.memberCounts[held.member] -= passedCount
		switch remaining := held.entries[passedCount:]; {
		case len(remaining) == 0:
			delete(p.queues, sender)
		case held.key != current.key || remaining[0].transfer.GetPreviousHash() != current.previousHash:
			return false
		case passedCount > 0:
			held.entries = slices.Clone(remaining)
		}
	}
	return true
}

// Reload rebuilds the queues from the log (HOLD-2, HOLD-4). It reads the log in parts of at most
// limit transfers, and again while a part that came too early may have become usable.
func (p *Pool) Reload(head *state.State) error {
	p.queues, p.count, p.memberCounts, p.hasOverflow = map[uint64]*queue{}, 0, [types.MaxMembers]int{}, false
	p.generation++
	for {
		p.detached = map[uint64]sequence{}
		var part []heldlog.Record
		partCount, startCount := 1, p.count
		err := p.log.Scan(func(record *heldlog.Record) {
			transfer := record.GetTransfer()
			account := head.GetAccount(transfer.GetSender())
			switch {
			case account == nil:
				p.markDetached(transfer.GetSender(), nil)
			case transfer.GetNonce() < account.GetNonce() || p.hasOverflow || p.isQueued(transfer):
			case len(part) == p.limit:
				p.extendQueues(head, part)
				part, partCount = append(part[:0], *record), partCount+1
			default:
				part = append(part, *record)
			}
		})
		if err != nil {
			return err
		}
		if p.extendQueues(head, part); partCount == 1 || p.hasOverflow || p.count == startCount {
			return nil
		}
	}
}

func (p *Pool) isQueued(transfer *types.TransferRecord) bool {
	queued := p.queues[transfer.GetSender()].find(transfer.GetNonce())
	return queued != nil && queued.transfer.HasSameTransfer(transfer)
}

func (p *Pool) markDetached(sender uint64, account *types.AccountRecord) {
	if len(p.detached) < maxDetachedSenders {
		p.detached[sender] = getSequence(account)
	}
}

// link is what a transfer needs of its predecessor.
type link struct {
	position     types.Position
	previousHash [8]byte
}

func getLink(transfer *types.TransferRecord) link {
	return link{transfer.GetPosition(), transfer.GetPreviousHash()}
}

// getSuccessorLink returns the link of the transfers that continue e.
func (e *entry) getSuccessorLink() link {
	return link{types.Position{Sender: e.transfer.GetSender(), Nonce: e.transfer.GetNonce() + 1}, e.getHashPrefix()}
}

// extendQueues appends to each queue the longest chain in records that continues it.
func (p *Pool) extendQueues(head *state.State, records []heldlog.Record) {
	entries := selectVerified(p.network, head, records)
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.transfer.GetNonce(), b.transfer.GetNonce()) })
	type chainStart struct{ index, length int }
	longest := map[link]chainStart{}
	for index := len(entries) - 1; index >= 0; index-- {
		current := &entries[index]
		if length := 1 + longest[current.getSuccessorLink()].length; length >= longest[getLink(&current.transfer)].length {
			longest[getLink(&current.transfer)] = chainStart{index, length}
		}
	}
	for index := range entries {
		current := &entries[index]
		sender := current.transfer.GetSender()
		account := head.GetAccount(sender)
		nonce, previousHash := p.getExpected(sender, account)
		if own := getLink(&current.transfer); own != (link{types.Position{Sender: sender, Nonce: nonce}, previousHash}) || longest[own].index != index {
			continue
		}
		if p.hasOverflow = p.count >= p.limit; p.hasOverflow {
			return
		}
		p.enqueue(account, current)
	}
	for index := range records {
		if transfer := records[index].GetTransfer(); !p.isQueued(transfer) {
			p.markDetached(transfer.GetSender(), head.GetAccount(transfer.GetSender()))
		}
	}
}

// selectVerified returns the records whose signatures verify under their senders' keys in head.
func selectVerified(network *types.Network, head *state.State, records []heldlog.Record) []entry {
	transfers := make(types.Transfers, 0, len(records)*types.TransferSize)
	for index := range records {
		transfers = append(transfers, records[index].GetTransfer()[:]...)
	}
	batch := NewBatch(network, transfers)
	for index := range records {
		key := head.GetAccount(records[index].GetTransfer().GetSender()).GetKey()
		batch.scheduleCheck(index, key, records[index].IsVerifiedUnder(key))
	}
	batch.Verify()
	entries := make([]entry, 0, len(records))
	for index := range records {
		if batch.checks[index].isValid {
			entries = append(entries, batch.getEntry(index))
		}
	}
	return entries
}

// Batch is a list of transfers whose signatures are verified outside the node's lock: the pool
// schedules the checks, Verify runs them, and the pool then takes the batch.
type Batch struct {
	network   *types.Network
	transfers types.Transfers
	hashes    []types.Root
	checks    []signatureCheck
	scheduled []int
}

type signatureCheck struct {
	key                types.EdKey
	isChecked, isValid bool
}

// NewBatch hashes transfers.
func NewBatch(network *types.Network, transfers types.Transfers) *Batch {
	return &Batch{network: network, transfers: transfers, hashes: transfers.ComputeHashes(), checks: make([]signatureCheck, transfers.Len())}
}

// GetIDs returns the id of each transfer.
func (b *Batch) GetIDs() []types.TransferID {
	ids := make([]types.TransferID, len(b.hashes))
	for index, hash := range b.hashes {
		ids[index] = types.NewTransferID(b.transfers.Get(index), hash)
	}
	return ids
}

func (b *Batch) getEntry(index int) entry { return entry{*b.transfers.Get(index), b.hashes[index]} }

func (b *Batch) scheduleCheck(index int, key *types.EdKey, isKnownValid bool) {
	if check := &b.checks[index]; !check.isChecked || check.key != *key {
		if *check = (signatureCheck{*key, true, isKnownValid}); !isKnownValid {
			b.scheduled = append(b.scheduled, index)
		}
	}
}

// ScheduleChecks notes which signatures of batch must be verified, and under which keys. It skips
// the transfers whose nonces are below those in floor.
func (p *Pool) ScheduleChecks(batch *Batch, head, floor *state.State) {
	for index := range batch.checks {
		transfer := batch.transfers.Get(index)
		if account := head.GetAccount(transfer.GetSender()); account != nil && transfer.GetNonce() >= getSequence(floor.GetAccount(transfer.GetSender())).nonce {
			batch.scheduleCheck(index, account.GetKey(), p.IsVerified(transfer, account.GetKey()))
		}
	}
}

// Verify runs the scheduled checks. It does not touch the pool.
func (b *Batch) Verify() {
	scheduled := b.scheduled
	messages := b.network.TransferDomain.ComputeSigningRoots(len(scheduled), func(position int) types.Root { return b.hashes[scheduled[position]] })
	for position, isValid := range edverify.VerifyEach(len(scheduled), func(position int) (*[32]byte, []byte, *[64]byte) {
		return &b.checks[scheduled[position]].key, messages[position][:], b.transfers.Get(scheduled[position]).GetSignature()
	}) {
		b.checks[scheduled[position]].isValid = isValid
	}
	b.scheduled = nil
}
