package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxSigningBatch keeps a bulk file's first rows from waiting for its last signature.
const maxSigningBatch = 2048

// entry is a signed transfer without a final result. Its first five fields are immutable.
type entry struct {
	signed types.SignedTransfer
	id     types.TransferID
	row    uint64
	offset time.Duration // The intended submit time. Times are relative to the run's start.
	phase  traffic.Phase

	isAcknowledged bool
	acknowledgedAt time.Duration // The latest acknowledgement.
	includedIn     *block        // The latest head block that included it, or nil.
	includedAt     time.Duration
}

// senderQueue has one account's entries. firstNonce <= includedNonce, and sendNonce may be anywhere.
type senderQueue struct {
	entries       []*entry // Consecutive nonces from firstNonce on.
	firstNonce    uint64
	includedNonce uint64 // The first that the bank's head does not include.
	sendNonce     uint64 // The next to submit.
	retryAt       time.Duration
	isScheduled   bool // It is in bank.scheduled or in a request.
}

func (q *senderQueue) getEntry(nonce uint64) *entry {
	if index := nonce - q.firstNonce; index < uint64(len(q.entries)) {
		return q.entries[index]
	}
	return nil
}

type numberedRow struct {
	traffic.Row
	number uint64
}

// session is a bank's use of one node. Its context ends when the bank fails over.
type session struct {
	Node
	position int // In bank.nodes.
	ctx      context.Context
	cancel   context.CancelCauseFunc
}

// bank is one member. It has five goroutines: signRows, submitEntries, followChain, superviseNode and returnToOwnNode.
type bank struct {
	*run
	member      uint64
	nodes       []Node
	rowSignal   chan struct{}
	entrySignal chan struct{}
	signer      Signer // Only signRows uses it.

	mutex          sync.Mutex // Guards the fields below, and the entries and queues.
	rows           []numberedRow
	queues         map[uint64]*senderQueue
	scheduled      []*senderQueue // Those that may have entries to submit, in round-robin order.
	session        *session
	finalizedRoot  types.Root
	finalizedSlot  uint64
	branch         []*block // The head's chain after the finalized block.
	idleBlockCount int      // Consecutive head blocks that included none of the bank's waiting transfers.
	uncheckedRows  []statusCheck
}

func newBank(ctx context.Context, r *run, member uint64) *bank {
	b := &bank{
		run: r, member: member, nodes: r.BankNodes[member], rowSignal: make(chan struct{}, 1), entrySignal: make(chan struct{}, 1),
		signer:        Signer{GenesisRoot: r.Chain.GenesisRoot, GetAccountKey: r.GetAccountKey, Accounts: r.headAccounts, ExpirySlot: r.ExpirySlot},
		queues:        map[uint64]*senderQueue{},
		finalizedRoot: r.Initial.Block.Root(), finalizedSlot: r.Initial.Block.Header.Slot,
	}
	b.openSession(ctx, 0)
	return b
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// addRow never blocks: the load is open-loop.
func (b *bank) addRow(row numberedRow) {
	b.mutex.Lock()
	b.rows = append(b.rows, row)
	b.mutex.Unlock()
	notify(b.rowSignal)
}

func (b *bank) signRows(ctx context.Context) {
	for {
		select {
		case <-b.rowSignal:
		case <-ctx.Done():
			return
		}
		b.mutex.Lock()
		rows := b.rows
		b.rows = nil
		b.mutex.Unlock()
		for batch := range slices.Chunk(rows, maxSigningBatch) {
			if ctx.Err() == nil {
				b.enqueueEntries(b.signBatch(batch))
			}
		}
	}
}

func (b *bank) signBatch(numberedRows []numberedRow) []*entry {
	rows, entries := make([]traffic.Row, len(numberedRows)), make([]*entry, len(numberedRows))
	for index, row := range numberedRows {
		rows[index] = row.Row
	}
	transfers, ids := b.signer.SignRows(rows)
	for index, row := range numberedRows {
		entries[index] = &entry{signed: transfers[index], id: ids[index], row: row.number, offset: row.Offset, phase: row.Phase}
	}
	return entries
}

func (b *bank) enqueueEntries(entries []*entry) {
	if b.Hooks.OnSigned != nil {
		for _, e := range entries {
			b.Hooks.OnSigned(Signed{Row: e.row, Transfer: e.signed, ID: e.id, IntendedTime: b.Start.Add(e.offset), Phase: e.phase})
		}
	}
	delay := Seconds((time.Since(b.Start) - entries[0].offset).Seconds())
	b.statistics.update(func(s *statistics) { s.report.MaxSigningDelay = max(s.report.MaxSigningDelay, delay) })
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, e := range entries {
		queue := b.queues[e.id.Sender()]
		if queue == nil {
			queue = &senderQueue{firstNonce: e.id.Nonce(), includedNonce: e.id.Nonce(), sendNonce: e.id.Nonce()}
			b.queues[e.id.Sender()] = queue
		}
		queue.entries = append(queue.entries, e)
		b.scheduleQueue(queue)
	}
}

// scheduleQueue needs the mutex.
func (b *bank) scheduleQueue(queue *senderQueue) {
	if !queue.isScheduled {
		queue.isScheduled, b.scheduled = true, append(b.scheduled, queue)
		notify(b.entrySignal)
	}
}

// rewindQueue makes the bank submit again from nonce on. It needs the mutex.
func (b *bank) rewindQueue(queue *senderQueue, nonce uint64) {
	if !b.DisableResubmission && nonce < queue.sendNonce {
		queue.sendNonce = nonce
		b.scheduleQueue(queue)
	}
}

// openSession needs the mutex.
func (b *bank) openSession(ctx context.Context, position int) {
	b.session, b.idleBlockCount = &session{Node: b.nodes[position], position: position}, 0
	b.session.ctx, b.session.cancel = context.WithCancelCause(ctx)
}

func (b *bank) getSession() *session {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.session
}

// failOver leaves the node of failed, unless the bank has left it already. It then
// pauses briefly, which bounds the rate of attempts when every node is down.
func (b *bank) failOver(ctx context.Context, failed *session, cause error) {
	b.switchNode(ctx, failed, (failed.position+1)%len(b.nodes), cause)
	_ = sdk.Sleep(ctx, batchInterval) // The caller's loop tests ctx.
}

func (b *bank) switchNode(ctx context.Context, previous *session, position int, cause error) {
	b.mutex.Lock()
	isCurrent := b.session == previous && ctx.Err() == nil
	if isCurrent {
		previous.cancel(cause)
		b.openSession(ctx, position)
		for _, queue := range b.queues {
			b.rewindQueue(queue, queue.includedNonce)
		}
	}
	next := b.session
	b.mutex.Unlock()
	if isCurrent {
		b.statistics.update(func(s *statistics) { s.report.FailoverCount++ })
		if b.Hooks.OnFailover != nil {
			b.Hooks.OnFailover(Failover{Time: time.Now(), Member: b.member, FromNode: previous.Index, ToNode: next.Index, Cause: cause})
		}
	}
}

func (b *bank) reportAnswer(requestTime, at time.Time, node int, row uint64, source AnswerSource, status sdk.TransferStatus) {
	if b.Hooks.OnAnswer != nil {
		b.Hooks.OnAnswer(Answer{RequestTime: requestTime, Time: at, Node: node, Row: row, Source: source, TransferStatus: status})
	}
}
