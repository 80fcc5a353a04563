// Package outbox sends each payment exactly once, keyed by its UETR.
//
// The outbox stores a queue of payments and, for each sending account, its finalized nonce. It advances that only
// over consecutive transfers of proved blocks, and with the same write records their UETRs and removes them from the
// queue. Each transfer that it signs names its predecessor in previous_hash, so it is valid only after exactly the
// transfers that the outbox knew, and none of those decides its UETR (sender_queue.go).
//
// Between a member's accounts, the ledger of protocol version 3 decides a UETR once (writer.go). Neither argument needs
// a clock, an up-to-date file or a single copy of it. After a crash, a restore from a backup or a start of two copies,
// payments may be delayed, but none is made twice (journal/outbox.md). Earlier protocol versions protect only each
// account, so there the outbox reads the chain before it sends (send_check.go, cancel.go).
//
// One goroutine, the loop, owns the file and all state. Callers, and the goroutines
// that talk to nodes, pass it functions through loop.executeCommand.
package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// Options configures an Outbox.
type Options struct {
	Config types.Config
	// Nodes must have a GenesisRoot and a Verifier.
	Nodes *sdk.Pool
	Keys  sdk.Keys
	// Logger is told why a delivery is delayed. It may be nil. While its handler blocks, so does the outbox.
	Logger *slog.Logger
	// DeliverAll sends every queued payment, from Open on, without a call of Deliver.
	DeliverAll bool
	// Members are followed from Open on, and their incoming payments are recorded too.
	// The member of a sending account is followed without being listed.
	Members []uint64
	// CheckMembers, unless nil, delays following Members until it returns nil, because the file keeps every member that it
	// has followed as the bank's own. It must not block. Lookups and CheckCurrent must wait for it too.
	CheckMembers func() error
	// AllowHistoryGap admits new payments although every node, an own one among them, has pruned transfers of the member that
	// the outbox has not read. It is off because another account then pays such a UETR again
	// (journal/bug-103-pruned-uetr.md). Turn it on only if no node and no backup has that history, and the bank's own systems never repeat a UETR.
	AllowHistoryGap bool
	// HasMappedAccounts is for a program that takes its accounts from a mapping that can change. Other accounts alone are then no
	// conflict for a payment with a Digest: its Result has the known accounts, and StatusUnverified instead of sdk.StatusSettled.
	HasMappedAccounts bool
	// MaxQueuedCount, unless 0, makes Enqueue and Check fail with a QueueFullError if the queue would have more payments.
	MaxQueuedCount int
	// CheckNew, unless nil, may refuse a payment that neither the outbox nor the chain has, with the cause of a
	// PaymentError. It must return quickly, and must not call the outbox.
	CheckNew func(Payment) error
	// OnStatus, unless nil, is called when a queued payment is included in a block, and when it is
	// finalized. Results that the file has at Open are not reported. After a crash, the latest may be reported again.
	// It must return quickly, and must not call the outbox.
	OnStatus func(Result)
	// IsBlocked, unless nil, is asked before and during each submission until a node acknowledges one, from protocol version 3 on. If it returns
	// true, a void replaces the payment, which expires unless a node has it. It must return quickly, and must not call the outbox.
	// From then on the file refuses to send without it, with ErrPolicyRequired.
	IsBlocked func(Payment) bool
	// Testing is for tools that test a network.
	Testing Testing
}

// Outbox is safe for concurrent use, and several processes may share its file.
type Outbox struct {
	*environment
	components

	closeOnce           func() error
	publishedStatistics atomic.Pointer[Statistics]
}

// Open opens or creates the outbox file at path, and converts a file of an earlier format. The caller closes the outbox.
func Open(path string, options Options) (*Outbox, error) {
	if options.Nodes == nil || options.Nodes.GetGenesisRoot() == (types.Root{}) ||
		options.Nodes.GetVerifier() == nil || options.Keys == nil || options.Config.SlotDurationMs == 0 {
		return nil, errors.New("incomplete outbox options, expected Config, Keys, and Nodes with a GenesisRoot and a Verifier")
	}
	if len(options.Members) > 0 && slices.Max(options.Members) >= types.MaxMembers {
		return nil, fmt.Errorf("member=%d, expected an index below %d", slices.Max(options.Members), types.MaxMembers)
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	o := newOutbox(path, options)
	store, err := o.openStore(o.updater)
	if err != nil {
		return nil, o.wrapFileError(err)
	}
	if err := o.startLoop(store); err != nil {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

func newOutbox(path string, options Options) *Outbox {
	env := &environment{
		loop: newLoop(path), options: options, nodes: options.Nodes, verifier: options.Nodes.GetVerifier(),
		slotDuration: time.Duration(options.Config.SlotDurationMs) * time.Millisecond,
	}
	env.warnings.logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	o := &Outbox{environment: env}
	o.components = newComponents(env, func() { o.goroutines.Go(o.followNodes) })
	o.closeOnce = sync.OnceValue(o.stopLoop)
	return o
}

// startLoop returns when the file is read and durable: what it has may be only in the page cache.
func (o *Outbox) startLoop(store *storage.Store) error {
	if o.options.Testing.wrapFile != nil {
		store.SetFile(o.options.Testing.wrapFile(store.GetFile()))
	}
	store.SetFile(monitoredFile{store.GetFile(), &o.fileStalls})
	o.store, o.writer.stamps = store, store.NewStampWriter()
	o.goroutines.Go(func() {
		o.runCommands(o.payments.resolveRemovedEntries, o.publishChanges)
		// Deliveries do not select on o.ctx: a block's callers would all contend for its channel's lock.
		o.deliveries.failDeliveries(context.Cause(o.ctx))
		o.deliveries.callers.flushWakeUps()
	})
	o.goroutines.Go(o.syncFile)
	var synced <-chan struct{}
	var policyError error
	err := o.executeCommand(o.ctx, func() error {
		synced, policyError = o.requestSync(), o.checkPolicyMark()
		return o.initializeState()
	})
	if err != nil {
		return err
	}
	if o.options.DeliverAll && policyError != nil {
		return policyError
	}
	return o.waitForSync(o.ctx, synced)
}

// initializeState is the loop's first command, before which it has read the file.
func (o *Outbox) initializeState() error {
	o.applyInitialState()
	o.outgoing.followConfiguredMembers()
	if len(o.options.Members) > 0 && !o.outgoing.followed[o.options.Members[0]] {
		o.outgoing.followOwnMembers() // Queued payments do not wait for the check.
		o.goroutines.Go(o.outgoing.waitForMemberCheck)
	}
	o.payments.removeUnusedClaims()
	o.gate.uncompared = slices.Collect(maps.Values(o.payments.entries))
	return errors.Join(o.applyPolicyMark(), o.gate.compareStoredQueue(), o.verifier.AddPin(o.store.GetPin()))
}

// publishChanges ends each transaction of the loop.
func (o *Outbox) publishChanges() {
	o.verifier.AddProvedPosition(o.store.GetFinalizedPosition()) // An earlier or another process may have stored it.
	statistics := o.statistics
	statistics.QueuedCount, statistics.FinalizedSlot = o.updater.CountPayments(), o.outgoing.finalized.Position.GetSlot()
	statistics.DequeuedCount = o.payments.lastSequence - uint64(statistics.QueuedCount)
	o.publishedStatistics.Store(&statistics)
	o.deliveries.callers.flushWakeUps()
}

// Close stops the outbox, and fails the calls that wait with ErrClosed. Queued payments stay in the file.
// It returns the failure of a write that was in progress, and does not wait for a stalled file (CheckFile).
func (o *Outbox) Close() error {
	_, err := runAbandonable(func() (struct{}, error) { return struct{}{}, o.closeOnce() }, o.CheckFile)
	return err
}

func (o *Outbox) stopLoop() error {
	o.cancel(ErrClosed)
	o.goroutines.Wait()
	err := o.closeFile()
	if err != nil {
		o.warnings.addWarning("the last write failed; queued payments are kept, and results will be read from the chain again", err)
	}
	return err
}

// CheckFile fails while the outbox has waited for 5 s for its file's lock or its disk. It does not block.
func (o *Outbox) CheckFile() error { return o.checkFile() }

// CheckSigning fails while the key of an account with queued payments has failed, or not answered, for 5 s, or with ErrPolicyRequired.
func (o *Outbox) CheckSigning(ctx context.Context) error {
	var failure error
	err := o.updateState(ctx, func() {
		failure = o.checkPolicyMark()
		for _, q := range o.payments.queues {
			failure = cmp.Or(failure, q.keyOutage.failure)
		}
	})
	return cmp.Or(err, failure)
}

// CheckCurrent is CatchUp, and fails unless the outbox can send new payments of Options.Members. Before protocol
// version 3, that needs a proof that was current at requestTime. From then on it needs none, so it passes in a stall.
func (o *Outbox) CheckCurrent(ctx context.Context, requestTime time.Time) error {
	if err := o.CatchUp(ctx); err != nil || len(o.options.Members) == 0 {
		return err
	}
	return o.gate.checkHistory(ctx, o.options.Members, requestTime, false)
}

// Pay submits one payment and delivers it until it is finalized. After any error, call it again with the same UETR.
func (o *Outbox) Pay(ctx context.Context, payment Payment) (Result, error) {
	batch := []Payment{payment}
	if err := o.StartSubmit(ctx, batch); err != nil {
		return Result{}, err
	}
	results, err := o.Deliver(ctx, batch, StageFinalized, nil)
	if err != nil {
		_ = o.Sync(ctx) // The payment stays queued, also after a power loss. The next call reports a failed file.
		return Result{}, err
	}
	return results[0], nil
}

// ListQueued returns the payments without a final result, by sender and in order.
// Pass them to Deliver after a restart.
func (o *Outbox) ListQueued() (queued []Payment, err error) {
	ctx, cancel := context.WithTimeout(o.ctx, storage.LockTimeout)
	defer cancel()
	err = o.updateState(ctx, func() {
		for _, e := range o.payments.listEntries() {
			if !e.isClaim() { // It is sent with its payment.
				queued = append(queued, e.Payment)
			}
		}
	})
	return queued, err
}

// Statistics describes an outbox. The counters start at Open.
type Statistics struct {
	// QueuedCount payments and claims have no final result.
	QueuedCount int
	// DequeuedCount payments and claims have left the queue.
	DequeuedCount uint64
	// FinalizedSlot is that of the latest finalized block that the outbox has read.
	FinalizedSlot uint64
	// ResentCount counts the transfers that a node acknowledged after an earlier acknowledgement.
	ResentCount uint64
	// BackpressureCount counts the submissions that met pool_full or rate_limited.
	BackpressureCount uint64
	// UncheckedCount counts the transfers that the ledger has ignored as unchecked, and that were signed again.
	UncheckedCount uint64
	// DuplicateCount counts the settled transfers whose UETR another account of their member had settled.
	DuplicateCount uint64
	// Failure is why the outbox has stopped, or nil.
	Failure error
}

// GetStatistics does not wait for the file or a node.
func (o *Outbox) GetStatistics() Statistics {
	statistics := *o.publishedStatistics.Load()
	statistics.Failure = context.Cause(o.ctx)
	return statistics
}
