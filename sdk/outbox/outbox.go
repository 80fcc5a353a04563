// Package outbox sends each payment exactly once, keyed by its UETR.
//
// The outbox stores, for each sending account, the end of its finalized chain of
// transfers (the tip) and a queue of payments. It moves the tip only over
// consecutive transfers of proved blocks, and with the same write records their
// UETRs and removes them from the queue. Each transfer that it signs names its
// predecessor in previous_hash, so it is valid only after exactly the transfers
// that the outbox knew, and none of those has its UETR.
//
// That argument needs neither an up-to-date file nor a single copy of it. After a
// crash, a restore from a backup or a start of two copies, payments may be delayed,
// but no account pays one UETR twice (journal/outbox.md).
//
// Between a member's accounts there is no such link. There the outbox reads the chain
// before it sends (coverage.go), and cancels what another account has paid (cancel.go).
//
// One goroutine, the loop, owns the file and all state. Callers, and the goroutines
// that talk to nodes, pass it functions through Outbox.execute.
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
	// IsQueryOnly makes Enqueue and BindDigests fail, and leaves a file of format version 2 unchanged,
	// because an earlier program may have it open. The outbox then uses a temporary copy.
	IsQueryOnly bool
	// OnStatus, unless nil, is called when a queued payment is included in a block, and when it is
	// finalized. Results that the file has at Open are not reported. After a crash, the latest may be reported again.
	// It must return quickly, and must not call the outbox.
	OnStatus func(Result)
	// Testing is for tools that test a network.
	Testing Testing
}

// Outbox is safe for concurrent use, and several processes may share its file.
type Outbox struct {
	options      Options
	nodes        *sdk.Pool
	verifier     *sdk.Verifier
	path         string
	slotDuration time.Duration

	// ctx ends with ErrClosed, or with a failure of the file.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	close      func() error
	commands   chan *command
	// fileError is the first failure of the file. It is not the cause of ctx if Close came first.
	fileError atomic.Pointer[error]

	// Each signal wakes one goroutine.
	syncSignal, submitSignal, headSignal, outgoingSignal, incomingSignal, repairSignal, contentionSignal, checkSignal signal

	headTask, outgoingTask, incomingTask, outgoingGapTask *sharedTask
	// subscribedNode is that of the latest event subscription. hasReconnected is set if the one before had it too.
	subscribedNode atomic.Pointer[sdk.Client]
	hasReconnected atomic.Bool
	// announcedHead is the root of the latest head event, or zero.
	announcedHead atomic.Pointer[types.Root]
	// announcedFinalizedSlot is that of the latest finalized_block event. It is unproved, and only orders work.
	announcedFinalizedSlot atomic.Uint64
	publishedStatistics    atomic.Pointer[Statistics]
	views                  viewCache
	warnings               warningLog
	// tagKeyCache maps a types.EdKey to its *tagKey.
	tagKeyCache sync.Map
	fileStalls  stallMonitor[fileOperation]
	keyStalls   stallMonitor[types.EdKey]
	// A search for a key does not wait for the permits of devices that are signing.
	deviceJobs, keyJobs deviceJobLimiter

	loopState
}

// Open opens or creates the outbox file at path, and converts a file of an earlier format. The caller closes the outbox.
func Open(path string, options Options) (*Outbox, error) {
	if options.Nodes == nil || options.Nodes.GetGenesisRoot() == (types.Root{}) || options.Nodes.GetVerifier() == nil || options.Keys == nil || options.Config.SlotDurationMs == 0 {
		return nil, errors.New("incomplete outbox options, expected Config, Keys, and Nodes with a GenesisRoot and a Verifier")
	}
	if len(options.Members) > 0 && slices.Max(options.Members) >= types.MaxMembers {
		return nil, fmt.Errorf("member=%d, expected an index below %d", slices.Max(options.Members), types.MaxMembers)
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if options.IsQueryOnly {
		return openForQuery(path, options)
	}
	return openFile(path, options)
}

func openFile(path string, options Options) (_ *Outbox, err error) {
	o := newOutbox(path, options)
	o.store, err = openStore(path, o.nodes.GetGenesisRoot(), o)
	if errors.Is(err, errUnknownFormat) {
		err = migrateFile(o.ctx, path, options)
		if err == nil {
			o.store, err = openStore(path, o.nodes.GetGenesisRoot(), o)
		}
	}
	if err != nil {
		return nil, o.wrapFileError(err)
	}
	if options.Testing.wrapFile != nil {
		o.store.log.file = options.Testing.wrapFile(o.store.log.file)
	}
	o.store.log.file = monitoredFile{o.store.log.file, &o.fileStalls}
	o.goroutines.Go(o.runLoop)
	o.goroutines.Go(o.syncFile)
	var synced <-chan struct{}
	err = o.execute(o.ctx, func() error {
		synced = o.requestSync() // What the file has may be only in the page cache.
		return o.initializeState()
	})
	if err == nil {
		err = o.waitForSync(o.ctx, synced)
	}
	if err != nil {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

func newOutbox(path string, options Options) *Outbox {
	o := &Outbox{
		options: options, nodes: options.Nodes, verifier: options.Nodes.GetVerifier(), path: path,
		slotDuration: time.Duration(options.Config.SlotDurationMs) * time.Millisecond,
		commands:     make(chan *command), loopState: newLoopState(),
	}
	o.warnings.logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	o.deviceJobs.permits = make(chan struct{}, maxDeviceJobs)
	o.keyJobs.permits = make(chan struct{}, queryConcurrency)
	o.ctx, o.cancel = context.WithCancelCause(context.Background())
	o.close = sync.OnceValue(o.closeFile)
	for _, s := range []*signal{&o.syncSignal, &o.submitSignal, &o.headSignal, &o.outgoingSignal, &o.incomingSignal, &o.repairSignal, &o.contentionSignal, &o.checkSignal} {
		*s = make(signal, 1)
	}
	o.headTask, o.outgoingTask, o.incomingTask = newSharedTask(o.readHead), newSharedTask(o.readOutgoing), newSharedTask(o.readIncoming)
	o.outgoingGapTask = newSharedTask(o.readOutgoingGaps)
	return o
}

// initializeState is the loop's first command, before which it has read the file.
func (o *Outbox) initializeState() error {
	o.applyInitialState()
	o.followConfiguredMembers()
	if len(o.options.Members) > 0 && !o.followed[o.options.Members[0]] {
		o.followOwnMembers() // Queued payments do not wait for the check.
		o.goroutines.Go(o.waitForMemberCheck)
	}
	o.uncomparedPayments = slices.Collect(maps.Values(o.store.queue))
	return errors.Join(o.compareStoredQueue(), o.verifier.AddPin(o.store.pin))
}

func (o *Outbox) wrapFileError(err error) error { return fmt.Errorf("outbox %s: %w", o.path, err) }

// Close stops the outbox, and fails the calls that wait with ErrClosed. Queued payments stay in the file.
// It returns the failure of a write that was in progress, and does not wait for a stalled file (CheckFile).
func (o *Outbox) Close() error {
	_, err := runAbandonable(func() (struct{}, error) { return struct{}{}, o.close() }, o.CheckFile)
	return err
}

func (o *Outbox) closeFile() error {
	o.cancel(ErrClosed)
	o.goroutines.Wait()
	log := o.store.log
	var err error
	switch failure := o.fileError.Load(); {
	case !errors.Is(context.Cause(o.ctx), ErrClosed): // Callers have got the failure.
	case failure != nil:
		err = *failure
		o.warnings.addWarning("the last write failed; queued payments are kept, and results will be read from the chain again", err)
	case o.store.replayOffset > o.syncedReplayOffset: // The next process would replay everything since the previous snapshot.
		err = log.file.Sync()
		o.fileStalls.startCall(lockOperation)
		err = errors.Join(err, log.lock())
		o.fileStalls.endCall(lockOperation)
		if err == nil {
			err = log.publishSync(log.length, o.store.replayOffset)
		}
	}
	return errors.Join(err, log.file.Close())
}

// Pay enqueues one payment and delivers it until it is finalized. After any error, call it again with the same UETR.
func (o *Outbox) Pay(ctx context.Context, payment Payment) (Result, error) {
	batch := []Payment{payment}
	if _, err := o.Enqueue(ctx, batch); err != nil {
		return Result{}, err
	}
	results, err := o.Deliver(ctx, batch, StageFinalized, nil)
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

// ListQueued returns the payments without a final result, by sender and in order.
// Pass them to Deliver after a restart.
func (o *Outbox) ListQueued() (queued []Payment, err error) {
	ctx, cancel := context.WithTimeout(o.ctx, lockTimeout)
	defer cancel()
	err = o.update(ctx, func() {
		for _, e := range o.store.listQueue() {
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
	// FinalizedSlot is that of the latest finalized block that the outbox has read.
	FinalizedSlot uint64
	// ResentCount counts the transfers that a node acknowledged after an earlier acknowledgement.
	ResentCount uint64
	// BackpressureCount counts the submissions that met pool_full or rate_limited.
	BackpressureCount uint64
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
