package outbox

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxGroupedCommands bounds how long the loop holds the file's lock.
	maxGroupedCommands = 1024
	// wakeUpGroupSize callers are woken by one goroutine.
	wakeUpGroupSize = 512
	// syncPause follows each fsync, so that a fast disk does not cost one for every payment.
	syncPause = 2 * time.Millisecond
)

// loopState is what only the loop may use.
type loopState struct {
	store *store
	// nextSync is closed when the fsync that has not started yet has ended. It is nil if none is needed.
	nextSync           chan struct{}
	syncedReplayOffset int64

	// followed members have their transfers read from each block. For those that are
	// current, that has reached the end of the finalized chain at least once (sdk.Pool.CheckAbsence).
	followed, current memberSet
	// commandTime is when the loop started its present command, or began to read what other processes have written.
	commandTime time.Time
	// followedTime is that of the last change of followed.
	followedTime time.Time
	// readEndTime is when a read last reached the end of a node's finalized chain. It is zero during a skip to a checkpoint.
	readEndTime time.Time
	// proofAges are those of the last two reads, from the request for the proof to the end of the read.
	proofAges [2]time.Duration
	// sendCheckTime is when a sendCheck last passed. It is zero after a failure of every node, and after a skip.
	// All chains share it, so that a busy sender's slow submissions cannot keep expiring another's check.
	sendCheckTime time.Time
	// uncomparedPayments were queued at Open, and have the UETR of a record whose sender's member is not known yet.
	uncomparedPayments []*entry
	// scannedAccountCount accounts were in the store when followOwnMembers last visited them.
	scannedAccountCount int
	gapAttempts         map[uint64]gapAttempt // By member.
	// finalized is the latest block that was read, and branch the head's chain after it.
	finalized sdk.BlockID
	branch    []*blockView
	headRoot  types.Root

	chains  map[uint64]*chain // By sender, for those with queued payments.
	signers map[uint64]*accountSigner
	// wakeUps are the finished deliveries whose channels are not closed yet.
	wakeUps []*delivery
	// scheduled chains may have transfers to submit, and take turns. blocked ones wait for the next head.
	scheduled, blocked []*chain
	// unchecked chains have payments that wait for their sendCheck.
	unchecked []*chain
	// node is the one to which chain.heldCount refers.
	node       *sdk.Client
	nodeNumber uint16 // It counts the changes of node, and may wrap around.
	// unrecoveredCount changes of node have not cleared the backlog. At the last, the queue ended with changeSequence.
	unrecoveredCount int
	changeSequence   uint64
	// resendWindow acknowledged transfers may be submitted again.
	resendWindow int
	batchLimit   int
	// refusedAt is when a node was last left for a refusal.
	refusedAt time.Time
	// idleBlockCount consecutive heads have included nothing of what waits.
	idleBlockCount int
	idleFinality   idleFinality
	// contestedSender, unless nil, has lost a nonce to a transfer that node did not hold.
	contestedSender *uint64
	statistics      Statistics
}

func newLoopState() loopState {
	return loopState{gapAttempts: map[uint64]gapAttempt{}, chains: map[uint64]*chain{}, signers: map[uint64]*accountSigner{}, batchLimit: maxSubmitBatch, resendWindow: math.MaxInt32}
}

type command struct {
	run  func() error
	done chan error
	// isClaimed is set by the loop when it starts the command, or by the caller when it withdraws it.
	isClaimed atomic.Bool
	// hasRun is set when run has returned, so that the caller may read what it shares with run.
	hasRun atomic.Bool
}

// execute runs a function on the loop, and returns when its changes are written. The function
// returns only failures of the file, which stop the outbox. Once it has started, ctx has an effect only
// if the file is stalled. Its changes are then written when the stall ends. A function that reads the file
// may still be running, so after an error its caller must not use the variables that the two share.
func (o *Outbox) execute(ctx context.Context, run func() error) error {
	return o.executeDetachable(ctx, run, func() {})
}

// executeDetachable is execute, and calls detach, with the loop suspended in a read, if it returns before run has.
func (o *Outbox) executeDetachable(ctx context.Context, run func() error, detach func()) error {
	c := &command{run: run, done: make(chan error, 1)}
	select {
	case o.commands <- c:
	case <-ctx.Done():
		return o.describeCancellation(ctx)
	case <-o.ctx.Done():
		return context.Cause(o.ctx)
	}
	select {
	case err := <-c.done:
		return err
	case <-ctx.Done(): // The loop may be waiting for the file's lock.
	}
	if isWithdrawn := c.isClaimed.CompareAndSwap(false, true); isWithdrawn {
		return o.describeCancellation(ctx)
	}
	_, err := runAbandonable(func() (struct{}, error) { return struct{}{}, <-c.done }, func() error {
		if c.hasRun.Load() && o.CheckFile() != nil || o.fileStalls.runIfStalled(readOperation, detach) {
			return o.describeCancellation(ctx)
		}
		return nil
	})
	return err
}

// update is execute for a function that cannot fail.
func (o *Outbox) update(ctx context.Context, run func()) error {
	return o.execute(ctx, func() error {
		run()
		return nil
	})
}

func (o *Outbox) runLoop() {
	for o.ctx.Err() == nil {
		select {
		case first := <-o.commands:
			o.runTransaction(first)
		case <-o.ctx.Done():
		}
	}
	// Deliveries do not select on o.ctx: a block's callers would all contend for its channel's lock.
	for _, d := range o.listDeliveries() {
		d.finish(context.Cause(o.ctx))
	}
	o.flushWakeUps()
}

// runTransaction runs first and the commands that are waiting, with one lock and one write.
func (o *Outbox) runTransaction(first *command) {
	group := []*command{first}
	err := o.lockFile()
	if err != nil && errors.Is(err, context.Cause(o.ctx)) {
		first.done <- err
		return
	}
	o.commandTime = time.Now()
	if err == nil {
		o.fileStalls.startCall(readOperation) // It starts with a stat.
		err = o.store.beginLocked()
		o.fileStalls.endCall(readOperation)
	}
	for index := 0; err == nil && index < len(group); index++ {
		o.commandTime = time.Now()
		if isStarted := group[index].isClaimed.CompareAndSwap(false, true); isStarted {
			err = group[index].run()
			group[index].hasRun.Store(true)
			o.store.log.flushLargeBuffer()
		}
		if len(group) < maxGroupedCommands {
			select {
			case next := <-o.commands:
				group = append(group, next)
			default:
			}
		}
	}
	replayOffset := o.store.replayOffset
	if err == nil {
		err = o.store.commit()
	}
	if err != nil {
		err = o.failFile(errors.Join(err, o.store.abort()))
	}
	if o.store.replayOffset != replayOffset {
		o.requestSync()
	}
	o.statistics.QueuedCount, o.statistics.FinalizedSlot = len(o.store.queue), o.finalized.Position.Unreviewed()
	o.publishedStatistics.Store(new(o.statistics))
	o.flushWakeUps()
	for _, c := range group {
		c.done <- err
	}
}

// lockFile has a timeout only during Open. Later the outbox outlasts a suspended process that holds the lock.
func (o *Outbox) lockFile() error {
	o.fileStalls.startCall(lockOperation)
	defer o.fileStalls.endCall(lockOperation)
	if !o.store.isLoaded {
		return o.store.log.lock()
	}
	return o.store.log.waitForLock(o.ctx)
}

// failFile stops the outbox after a failure of its file, and returns the cause.
func (o *Outbox) failFile(err error) error {
	err = o.wrapFileError(err)
	o.fileError.CompareAndSwap(nil, &err)
	o.cancel(err)
	return err
}

// wakeCaller has d.done closed on another goroutine: waking a caller costs more than finalizing its payment.
func (o *Outbox) wakeCaller(d *delivery) {
	o.wakeUps = append(o.wakeUps, d)
	if len(o.wakeUps) == wakeUpGroupSize {
		o.flushWakeUps()
	}
}

func (o *Outbox) flushWakeUps() {
	wakeUps := o.wakeUps
	o.wakeUps = nil
	if len(wakeUps) == 0 {
		return
	}
	o.goroutines.Go(func() {
		for _, d := range wakeUps {
			close(d.done)
		}
		for _, d := range wakeUps {
			d.unwatchContext()
		}
	})
}

// requestSync returns a channel that is closed when everything in the file so far is durable.
func (o *Outbox) requestSync() <-chan struct{} {
	if o.nextSync == nil {
		o.nextSync = make(chan struct{})
		o.syncSignal.notify()
	}
	return o.nextSync
}

// waitForSync waits for a channel of requestSync. It fails if the outbox has stopped, or as in deferCancellation.
func (o *Outbox) waitForSync(ctx context.Context, synced <-chan struct{}) error {
	ctx, release := o.deferCancellation(ctx)
	defer release()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-synced:
		return nil
	case <-o.ctx.Done():
		return context.Cause(o.ctx)
	}
}

// syncFile serves all the callers that arrive during one fsync with the next. The loop does not wait for it.
func (o *Outbox) syncFile() {
	for o.syncSignal.wait(o.ctx) {
		var done chan struct{}
		var length, replayOffset int64
		err := o.update(o.ctx, func() {
			done, o.nextSync = o.nextSync, nil
			length, replayOffset = o.store.log.getEnd(), o.store.replayOffset
		})
		if err != nil {
			return
		}
		if err := o.store.log.file.Sync(); err != nil {
			_ = o.failFile(err) // The kernel reports a failed write only once.
			return
		}
		err = o.execute(o.ctx, func() error {
			o.syncedReplayOffset = replayOffset
			return o.store.log.publishSync(length, replayOffset)
		})
		if err != nil {
			return
		}
		// Until the header is durable too, damage to the new frames would pass for an interrupted write.
		if err := o.store.log.file.Sync(); err != nil {
			_ = o.failFile(err)
			return
		}
		close(done)
		_ = sdk.Sleep(o.ctx, syncPause) // The loop tests the context.
	}
}

// bindContext returns a context that also ends when the outbox stops.
func (o *Outbox) bindContext(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	unregister := context.AfterFunc(o.ctx, func() { cancel(context.Cause(o.ctx)) })
	return ctx, func() {
		unregister()
		cancel(nil)
	}
}
