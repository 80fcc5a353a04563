package outbox

import (
	"context"
	"errors"
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// minSkippedSlots of blocks cost about as much as the checkpoint's accounts, which tell whether any need reading.
const minSkippedSlots = 16

// followMember starts the goroutines that talk to nodes when it is first called.
func (o *Outbox) followMember(member uint64) {
	if member >= types.MaxMembers || o.followed[member] {
		return
	}
	if o.followed == (memberSet{}) {
		o.goroutines.Go(o.followNodes)
	}
	o.followed[member], o.followedTime = true, time.Now()
	o.outgoingSignal.notify()
}

func (o *Outbox) followNodes() {
	// The replay of the file may have started this goroutine. No proof may be verified before initializeState has set the pin.
	if o.update(o.ctx, func() {}) != nil {
		return
	}
	o.subscribedNode.Store(o.nodes.GetCurrent())
	stop := o.nodes.Watch(o.handleEvent)
	defer stop()
	o.incomingSignal.notify()
	for trigger, task := range map[signal]func(context.Context) error{
		o.submitSignal: o.submitBatches, o.headSignal: o.headTask.run, o.outgoingSignal: o.outgoingTask.run,
		o.incomingSignal: o.incomingTask.run, o.repairSignal: o.repairTips, o.contentionSignal: o.joinCompetitor, o.checkSignal: o.checkChains,
	} {
		o.goroutines.Go(func() { o.repeatTask(trigger, task) })
	}
	o.goroutines.Go(func() { o.pollGaps(o.outgoingGapTask.run) })
	o.goroutines.Go(func() { o.pollGaps(o.readIncomingGaps) })
	o.superviseChains()
}

func (o *Outbox) handleEvent(event sdk.Event) {
	if event.Topic == sdk.TopicNodeChange {
		current := o.nodes.GetCurrent()
		previous := o.subscribedNode.Swap(current)
		o.hasReconnected.Store(previous == current)
	}
	if event.Topic == sdk.TopicFinalizedBlock {
		o.announcedFinalizedSlot.Store(event.Slot)
	} else {
		o.announcedHead.Store(&event.Block)
		o.headSignal.notify()
		o.submitSignal.notify()
	}
	if event.Topic != sdk.TopicHead {
		o.outgoingSignal.notify()
		o.incomingSignal.notify()
	}
}

// repeatTask runs task after each notification of trigger, until it succeeds.
func (o *Outbox) repeatTask(trigger signal, task func(context.Context) error) {
	for trigger.wait(o.ctx) {
		err := o.nodes.Retry(o.ctx, o.warnings.addRetry, func() error { return task(o.ctx) })
		if err != nil && o.ctx.Err() == nil {
			o.failDeliveries(err)
			_ = sdk.Sleep(o.ctx, o.slotDuration) // The loop tests the context.
			trigger.notify()
		}
	}
}

// readOutgoing brings the tips of the followed members' accounts up to the end of a node's finalized chain.
func (o *Outbox) readOutgoing(ctx context.Context) (err error) {
	defer func() {
		if err != nil && ctx.Err() == nil {
			_ = o.update(ctx, o.renewPendingChecks) // The caller gets the error of the read.
		}
	}()
	isFarBehind, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (bool, error) {
		isFarBehind, err := o.readOutgoingBlocks(ctx, client, true)
		if errors.Is(err, sdk.ErrHistoryUnavailable) {
			return true, nil // The member may have sent nothing in the blocks that the node lacks.
		}
		return isFarBehind, err
	})
	if err != nil || !isFarBehind {
		return err
	}
	if err := o.skipToCheckpoint(ctx); err != nil {
		return err
	}
	_, err = sdk.Call(ctx, o.nodes, func(client *sdk.Client) (bool, error) { return o.readOutgoingBlocks(ctx, client, false) })
	return err
}

// readOutgoingBlocks reads every block that is unread for a followed member, unless there are many and canSkip is set.
func (o *Outbox) readOutgoingBlocks(ctx context.Context, client *sdk.Client, canSkip bool) (isFarBehind bool, err error) {
	proofTime := time.Now()
	finalized, err := o.verifier.GetFinalizedHeader(ctx, client)
	if err != nil {
		return false, err
	}
	var members memberSet
	var states []memberState
	fromSlot := uint64(math.MaxUint64)
	err = o.update(ctx, func() {
		members = o.followed
		for _, member := range members.listMembers() {
			state := o.store.getMember(member)
			states, fromSlot = append(states, state), min(fromSlot, max(state.OutgoingSlot, 1))
		}
	})
	if err != nil {
		return false, err
	}
	checkpointSlot := finalized.Position.Unreviewed() - finalized.Position.Unreviewed()%o.options.Config.SlotsPerEpoch
	if canSkip && checkpointSlot > fromSlot && checkpointSlot-fromSlot >= minSkippedSlots {
		return true, nil
	}
	finalized, proofTime, err = o.applyLatestBlocks(ctx, client, finalized, proofTime, fromSlot, &members)
	if err != nil {
		return false, err
	}
	return false, o.update(ctx, func() { o.markRead(states, finalized, proofTime) })
}

// applyLatestBlocks is applyFinalizedBlocks, and returns the last header and the time of its request. After a pass that took more than
// a slot it also applies what was finalized meanwhile, provided that this is fewer slots, so that it ends on a slow link.
func (o *Outbox) applyLatestBlocks(ctx context.Context, client *sdk.Client, finalized types.BlockHeader, proofTime time.Time, fromSlot uint64, members *memberSet) (types.BlockHeader, time.Time, error) {
	for {
		startTime := time.Now()
		if err := o.applyFinalizedBlocks(ctx, client, finalized, fromSlot, members); err != nil || time.Since(startTime) <= o.slotDuration {
			return finalized, proofTime, err
		}
		latestTime := time.Now()
		latest, err := o.verifier.GetFinalizedHeader(ctx, client)
		if err != nil || latest.Position.Unreviewed() <= finalized.Position.Unreviewed() || latest.Position.Unreviewed()-finalized.Position.Unreviewed() > finalized.Position.Unreviewed()-fromSlot {
			return finalized, proofTime, err
		}
		finalized, proofTime, fromSlot = latest, latestTime, finalized.Position.Unreviewed()+1
	}
}

// applyFinalizedBlocks applies every block from fromSlot to finalized.
func (o *Outbox) applyFinalizedBlocks(ctx context.Context, client *sdk.Client, finalized types.BlockHeader, fromSlot uint64, members *memberSet) error {
	for fromSlot <= finalized.Position.Unreviewed() {
		ids, err := o.verifier.ListFinalizedBlocks(ctx, client, finalized, types.UnreviewedPosition(fromSlot))
		if err != nil {
			return err
		}
		err = o.visitFinalizedViews(ctx, client, ids, members, func(view *blockView) (bool, error) {
			return true, o.execute(ctx, func() error { return o.applyFinalizedView(view) })
		})
		if err != nil {
			return err
		}
		fromSlot = ids[len(ids)-1].Position.Unreviewed() + 1
	}
	return nil
}

// applyFinalizedView moves a sender's tip over each transfer that is its next one. Any other is known already, or follows a gap and is only recorded.
func (o *Outbox) applyFinalizedView(view *blockView) error {
	if o.options.OnStatus == nil { // OnStatus gets each result in block order, as its record is stored.
		o.publishResults(view)
	}
	writer := recordWriter{store: o.store}
	o.store.log.reserveBytes(len(view.transfers) * (recordBytes + 2)) // 2 bytes are a record's share of its frame.
	hasResult := false
	for position := range view.transfers {
		transfer := &view.transfers[position].Transfer
		tip := o.store.findAccount(transfer.Sender)
		movesTip := transfer.Nonce == tip.Nonce && transfer.PreviousHash == tip.PreviousHash
		if !movesTip && transfer.Nonce <= tip.Nonce {
			continue
		}
		r := view.getRecord(position)
		r.movesTip = movesTip
		if o.chains[r.Sender] != nil {
			o.idleBlockCount, hasResult = 0, true
		}
		if r.hasTimeLimit() {
			if err := o.compareClaim(&r, &writer); err != nil {
				return err
			}
		}
		if err := o.checkOtherAccounts(&r, &writer); err != nil {
			return err
		}
		writer.putRecord(r)
	}
	writer.flush()
	o.countIdleFinalizedBlock(view.id.Position.Unreviewed(), hasResult)
	return nil
}

// publishResults wakes the callers of a finalized block's payments before its records are stored, which takes
// longer. It covers only own links that continue a tip, so applyFinalizedView is certain to dequeue each of them.
func (o *Outbox) publishResults(view *blockView) {
	for sender, positions := range view.positionsBySender {
		c := o.chains[sender]
		if c == nil {
			continue
		}
		for linkIndex, position := range positions[:min(len(positions), len(c.links))] {
			l := c.links[linkIndex]
			if l.isForeign() || l.isCancellation || l.id.Hash() != view.hashes[position] {
				break
			}
			if l.entry.needsClaim() { // Another outbox may have signed the same transfer for other details.
				continue
			}
			l.block, l.index, l.entry.result = view.id, view.indices[position], view.results[position]
			l.entry.setStage(StageFinalized)
		}
	}
	if len(view.transfers) >= wakeUpGroupSize {
		o.flushWakeUps()
	}
}

// markRead records that the outgoing transfers of some members are read up to finalized. initial has their states before the read.
func (o *Outbox) markRead(initial []memberState, finalized types.BlockHeader, proofTime time.Time) {
	change := metadata{Pin: o.verifier.GetPin(), AccountCount: uint64(len(o.verifier.GetOwners()))}
	for _, previous := range initial {
		state := o.store.getMember(previous.Index)
		if state.OutgoingGap != previous.OutgoingGap { // A tip has moved since, so a transfer that did not continue it may do so now.
			o.outgoingSignal.notify()
			continue
		}
		if !o.current[state.Index] {
			o.current[state.Index] = o.nodes.IsCurrent(finalized.Position, o.followedTime)
			o.headSignal.notify()
		}
		if state.OutgoingSlot <= finalized.Position.Unreviewed() {
			state.OutgoingSlot = finalized.Position.Unreviewed() + 1
			change.Members = append(change.Members, state)
		}
	}
	if len(change.Members) > 0 {
		o.store.putMetadata(change)
	}
	switch {
	case finalized.Position.Unreviewed() > o.finalized.Position.Unreviewed():
		o.finalized = sdk.BlockID{Position: types.UnreviewedPosition(finalized.Position.Unreviewed()), Root: finalized.Root()}
	case o.finalized.Position.Unreviewed() == 0:
		o.finalized.Root = o.nodes.GetGenesisRoot()
	}
	o.recordReadEnd(proofTime)
	o.resumeCheckedChains()
}
