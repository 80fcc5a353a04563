package outbox

import (
	"context"
	"errors"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

const (
	// A checkpoint's accounts tell whether any unread block needs reading. They cost about as much as
	// a slot's blocks at the standard load for each accountsPerSkippedSlot, and at least minSkippedSlots.
	accountsPerSkippedSlot = 6250
	minSkippedSlots        = 16
)

// readObserver is told what an outgoingReader reads. The loop calls its methods.
type readObserver interface {
	// applyFinalizedView stores the records of a block, which it may have had before.
	applyFinalizedView(*blockView) error
	// handleReadEnd follows a read of members up to finalized, whose proof was requested at proofTime.
	handleReadEnd(members []uint64, finalized types.BlockHeader, proofTime time.Time)
	// handleReadFailure follows a read that has failed at every node.
	handleReadFailure()
	// handleSkipStart precedes a skip to a checkpoint, which may take any time.
	handleSkipStart()
	handleGapChange()
}

// outgoingReader reads the finalized transfers that the followed members have sent.
type outgoingReader struct {
	*environment
	observer readObserver
	// start is called when the first member is followed.
	start         func()
	trigger       signal
	task, gapTask *sharedTask
	views         viewCache
	progress      broadcast

	// Only the loop may use the next fields.
	followed memberSet
	// followedTime is that of the last change of followed.
	followedTime time.Time
	// scannedAccountCount accounts were in the store when followOwnMembers last visited them.
	scannedAccountCount int
	gapAttempts         map[uint64]gapAttempt // By member.
	// finalized is the latest block that was read.
	finalized sdk.BlockID
}

func newOutgoingReader(env *environment, start func()) *outgoingReader {
	r := &outgoingReader{environment: env, start: start, trigger: newSignal(), gapAttempts: map[uint64]gapAttempt{}}
	r.task, r.gapTask = newSharedTask(r.readLatest), newSharedTask(r.readGaps)
	return r
}

func (r *outgoingReader) followMember(member uint64) {
	if member >= types.MaxMembers || r.followed[member] {
		return
	}
	if r.followed == (memberSet{}) {
		r.start()
	}
	r.followed[member], r.followedTime = true, time.Now()
	r.trigger.notify()
}

func (r *outgoingReader) followConfiguredMembers() {
	for _, member := range r.listCheckedMembers() {
		r.followMember(member)
	}
}

// waitForMemberCheck follows Options.Members once they have passed Options.CheckMembers.
func (r *outgoingReader) waitForMemberCheck() {
	for len(r.listCheckedMembers()) == 0 {
		if sdk.Sleep(r.ctx, sdk.PollInterval) != nil {
			return
		}
	}
	_ = r.updateState(r.ctx, r.followConfiguredMembers) // It fails only if the outbox has stopped.
}

// followOwnMembers follows the members of the sending accounts, and Options.Members or else those of the file.
func (r *outgoingReader) followOwnMembers() {
	r.followConfiguredMembers()
	if len(r.options.Members) == 0 {
		for member := range r.store.ListMembers() {
			r.followMember(member)
		}
	}
	if r.scannedAccountCount == r.store.CountAccounts() {
		return
	}
	r.scannedAccountCount = r.store.CountAccounts()
	for account := range r.store.ListAccounts() {
		if account.IsSender {
			r.followMember(r.getMember(account.Index))
		}
	}
}

// readWithGaps reads the latest blocks and the gaps. A gap that stays is in the coverage, and no error.
func (r *outgoingReader) readWithGaps(ctx context.Context) error {
	if err := r.task.runTask(ctx); err != nil {
		return err
	}
	r.reportGapError(ctx, r.gapTask.runTask(ctx))
	return context.Cause(ctx)
}

// getCoverage leaves out the gaps for which isTolerated, which may be nil, returns true.
func (r *outgoingReader) getCoverage(members []uint64, requestTime time.Time, isTolerated func(gapAttempt) bool) sdk.Coverage {
	coverage := sdk.Coverage{RequestTime: requestTime, FinalizedPosition: endOfChain}
	for _, member := range members {
		state := r.store.GetMember(member)
		coverage.FinalizedPosition = types.MinPosition(coverage.FinalizedPosition, getLastRead(state.NextOutgoing))
		if !state.OutgoingGap.IsEmpty() && (isTolerated == nil || !isTolerated(r.getGapAttempt(member))) {
			coverage.Gaps = append(coverage.Gaps, state.OutgoingGap)
		}
	}
	return coverage
}

// readLatest brings the followed members' accounts up to the end of a node's finalized chain.
func (r *outgoingReader) readLatest(ctx context.Context) (err error) {
	defer r.progress.notifyAll()
	defer func() {
		if err != nil && ctx.Err() == nil {
			_ = r.updateState(ctx, r.observer.handleReadFailure) // The caller gets the error of the read.
		}
	}()
	var isFarBehind bool
	err = r.callNode(ctx, func(client *sdk.Client) (err error) {
		isFarBehind, err = r.readUnreadBlocks(ctx, client, true)
		if errors.Is(err, sdk.ErrHistoryUnavailable) {
			isFarBehind, err = true, nil // The member may have sent nothing in the blocks that the node lacks.
		}
		return err
	})
	if err != nil || !isFarBehind {
		return err
	}
	for minPosition := (types.Position{}); ; { // One node's checkpoint may be old, or the genesis, and the blocks after it pruned.
		position, err := r.skipToCheckpoint(ctx, minPosition)
		if err != nil {
			return err
		}
		_, err = sdk.Call(ctx, r.nodes, func(client *sdk.Client) (bool, error) { return r.readUnreadBlocks(ctx, client, false) })
		if !errors.Is(err, sdk.ErrHistoryUnavailable) {
			return err
		}
		minPosition = position.GetSuccessor()
	}
}

// provedHeader is a finalized header, with the time at which its proof was requested.
type provedHeader struct {
	types.BlockHeader
	requestTime time.Time
}

func (r *outgoingReader) getProvedHeader(ctx context.Context, client *sdk.Client) (provedHeader, error) {
	requestTime := time.Now()
	header, err := r.verifier.GetFinalizedHeader(ctx, client)
	return provedHeader{header, requestTime}, err
}

// readStart is what the followed members had read before a read.
type readStart struct {
	members  memberSet
	states   []storage.Member
	lastRead sdk.BlockID
	// from is the first position that one of them has not read.
	from types.Position
}

func (r *outgoingReader) getReadStart() readStart {
	start := readStart{members: r.followed, lastRead: r.finalized, from: endOfChain}
	for _, member := range r.followed.listMembers() {
		state := r.store.GetMember(member)
		start.states, start.from = append(start.states, state), types.MinPosition(start.from, getFirstUnread(state.NextOutgoing))
	}
	return start
}

// readUnreadBlocks reads every block that is unread for a followed member, unless there are many and canSkip is set.
func (r *outgoingReader) readUnreadBlocks(ctx context.Context, client *sdk.Client, canSkip bool) (isFarBehind bool, err error) {
	finalized, err := r.getProvedHeader(ctx, client)
	if err != nil {
		return false, err
	}
	var start readStart
	if err := r.updateState(ctx, func() { start = r.getReadStart() }); err != nil {
		return false, err
	}
	members, lastRead, from := start.members, start.lastRead, start.from
	finalizedSlot := finalized.Position.GetSlot()
	if lastRead.Position.IsBefore(from) && finalizedSlot >= from.GetSlot()+minSkippedSlots {
		from, err = r.applyCachedBranch(ctx, client, finalized.BlockHeader, lastRead, from, &members)
		if err != nil {
			return false, err
		}
	}
	checkpointSlot := finalizedSlot - finalizedSlot%r.options.Config.SlotsPerEpoch
	if canSkip && checkpointSlot >= from.GetSlot()+max(minSkippedSlots, r.verifier.GetOwners().GetAccountCount()/accountsPerSkippedSlot) {
		return true, nil
	}
	finalized, err = r.applyLatestBlocks(ctx, client, finalized, from, &members)
	if err != nil {
		return false, err
	}
	return false, r.updateState(ctx, func() { r.markRead(start.states, finalized) })
}

// applyCachedBranch applies the finalized part of the cached branch after parent, which is before from, and returns the first unread
// position. The views are linked by their roots, so one proof covers a whole stall, while the nodes are busiest
// (journal/bug-861-backlog-unread-at-deadline.md).
func (r *outgoingReader) applyCachedBranch(
	ctx context.Context, client *sdk.Client, finalized types.BlockHeader, parent sdk.BlockID, from types.Position, members *memberSet,
) (next types.Position, err error) {
	views := r.views.listViews(parent.Position.GetSuccessor(), members)
	var ids []sdk.BlockID
	for _, view := range views {
		if !view.id.Position.IsBefore(from) && !view.id.Position.IsAfter(finalized.Position) {
			ids = append(ids, *view.id)
		}
	}
	if len(ids) == 0 || views[0].parentRoot != parent.Root {
		return from, nil
	}
	last := ids[len(ids)-1]
	proved, err := r.verifier.ListFinalizedBlocks(ctx, client, finalized, last.Position)
	if err != nil || proved[0] != last { // A reorg has orphaned it.
		return from, err
	}
	return last.Position.GetSuccessor(), r.applyBlocks(ctx, client, ids, members)
}

// applyBlocks applies consecutive finalized blocks.
func (r *outgoingReader) applyBlocks(ctx context.Context, client *sdk.Client, ids []sdk.BlockID, members *memberSet) error {
	return r.visitFinalizedViews(ctx, client, ids, members, func(view *blockView) (bool, error) {
		return true, r.executeCommand(ctx, func() error { return r.observer.applyFinalizedView(view) })
	})
}

// applyLatestBlocks is applyFinalizedBlocks, and returns the last header. After a pass that took more than a slot
// it also applies what was finalized meanwhile, provided that this is fewer slots, so that it ends on a slow link.
func (r *outgoingReader) applyLatestBlocks(
	ctx context.Context, client *sdk.Client, finalized provedHeader, from types.Position, members *memberSet,
) (provedHeader, error) {
	for {
		startTime := time.Now()
		err := r.applyFinalizedBlocks(ctx, client, finalized.BlockHeader, from, members)
		if err != nil || time.Since(startTime) <= r.slotDuration {
			return finalized, err
		}
		latest, err := r.getProvedHeader(ctx, client)
		slot := finalized.Position.GetSlot()
		if err != nil || !latest.Position.IsAfter(finalized.Position) || latest.Position.GetSlot()-slot > slot-from.GetSlot() {
			return finalized, err
		}
		finalized, from = latest, finalized.Position.GetSuccessor()
	}
}

// applyFinalizedBlocks applies every block with a position from from to that of finalized.
func (r *outgoingReader) applyFinalizedBlocks(
	ctx context.Context, client *sdk.Client, finalized types.BlockHeader, from types.Position, members *memberSet,
) error {
	for !from.IsAfter(finalized.Position) {
		ids, err := r.verifier.ListFinalizedBlocks(ctx, client, finalized, from)
		if err != nil {
			return err
		}
		if err := r.applyBlocks(ctx, client, ids, members); err != nil {
			return err
		}
		from = ids[len(ids)-1].Position.GetSuccessor() // Its slot may have further segments.
	}
	return nil
}

// markRead records that the outgoing transfers of some members are read up to finalized. initial has their states before the read.
func (r *outgoingReader) markRead(initial []storage.Member, finalized provedHeader) {
	change := storage.Metadata{Pin: r.verifier.GetPin(), AccountCount: r.verifier.GetOwners().GetAccountCount()}
	var members []uint64
	for _, previous := range initial {
		state := r.store.GetMember(previous.Index)
		if state.OutgoingGap != previous.OutgoingGap { // A nonce has advanced since, so a transfer that did not continue it may do so now.
			r.trigger.notify()
			continue
		}
		members = append(members, state.Index)
		if !state.NextOutgoing.IsAfter(finalized.Position) {
			state.NextOutgoing = finalized.Position.GetSuccessor()
			change.Members = append(change.Members, state)
		}
	}
	if len(change.Members) > 0 {
		r.store.PutMetadata(change)
	}
	switch {
	case finalized.Position.IsAfter(r.finalized.Position):
		r.finalized = sdk.BlockID{Position: finalized.Position, Root: finalized.Root()}
	case r.finalized == (sdk.BlockID{}):
		r.finalized.Root = r.nodes.GetGenesisRoot()
	}
	r.observer.handleReadEnd(members, finalized.BlockHeader, finalized.requestTime)
}
