package outbox

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// gapRetrySlots is the least time between two attempts during a backfill. Each downloads a checkpoint's accounts.
const gapRetrySlots = 2

// gapAttempt is the last attempt that read all that the nodes had, and left gap.
type gapAttempt struct {
	gap slotRange
	// history is from before the attempt, because a backfill may end just after it.
	history sdk.History
	endTime time.Time
	// wasConfirmed is set if an earlier attempt, perhaps of another process, has confirmed gap.
	wasConfirmed bool
}

func (a gapAttempt) isFinal() bool { return !a.gap.IsEmpty() && a.history.IsFinal() }

// isConfirmed reports whether an own node has said so too. Other members' nodes could hide what they keep.
func (a gapAttempt) isConfirmed() bool { return a.isFinal() && a.history.HasOwnNode }

// isOutdatedBy reports whether an attempt with history could have another outcome.
func (a gapAttempt) isOutdatedBy(history sdk.History, retryInterval time.Duration) bool {
	hasGrown := history.EarliestSlot < a.history.EarliestSlot
	switch {
	case history.EarliestSlot == math.MaxUint64:
		return false
	case history.IsFinal():
		return hasGrown || !a.isFinal() || history.HasOwnNode && !a.isConfirmed()
	}
	hasBackfillEnded := a.wasConfirmed && a.history.IsAnyBackfilling && !history.IsAnyBackfilling
	return a.gap.IsEmpty() || hasBackfillEnded || hasGrown && time.Since(a.endTime) >= retryInterval
}

// getGapAttempt returns the zero value unless the member's present gap was attempted.
func (o *Outbox) getGapAttempt(member uint64) gapAttempt {
	if attempt := o.gapAttempts[member]; attempt.gap == o.store.getMember(member).OutgoingGap {
		return attempt
	}
	return gapAttempt{}
}

// readOutgoingGaps reads as much of the followed members' gaps as any node has.
func (o *Outbox) readOutgoingGaps(ctx context.Context) error {
	var members memberSet
	var states []memberState
	var attempts []gapAttempt
	err := o.update(ctx, func() {
		members = o.followed
		for _, member := range members.listMembers() {
			if state := o.store.getMember(member); !state.OutgoingGap.IsEmpty() {
				states, attempts = append(states, state), append(attempts, o.getGapAttempt(member))
			}
		}
	})
	if err != nil || len(states) == 0 {
		return err
	}
	history := o.nodes.GetHistory(ctx)
	for index, state := range states {
		if attempts[index].isOutdatedBy(history, gapRetrySlots*o.slotDuration) {
			err = errors.Join(err, o.readOutgoingGap(ctx, state, history, &members))
		}
	}
	return err
}

func (o *Outbox) readOutgoingGap(ctx context.Context, state memberState, history sdk.History, members *memberSet) error {
	histories, err := o.readCheckpointHistories(ctx, members)
	if err != nil {
		return err
	}
	missing, remaining := histories[state.Index], state.OutgoingGap
	missing.fromSlot = remaining.FromSlot
	err = o.readMissingHistory(ctx, missing, members)
	if errors.Is(err, sdk.ErrHistoryUnavailable) {
		remaining, err = sdk.Call(ctx, o.nodes, func(client *sdk.Client) (slotRange, error) {
			return o.readRemainingHistory(ctx, client, missing, members, state.OutgoingGap, history)
		})
	}
	if err != nil {
		return err
	}
	if len(missing.ranges) == 0 {
		_, err = sdk.Call(ctx, o.nodes, func(client *sdk.Client) (struct{}, error) {
			return struct{}{}, o.closeOutgoingGap(ctx, client, state, missing.toSlot+1, members)
		})
		return err
	}
	hasRestoredTips := false
	err = o.execute(ctx, func() (err error) {
		attempt := gapAttempt{remaining, history, time.Now(), o.store.confirmedGaps[state.Index] == remaining}
		if o.isGapAccepted(attempt) {
			hasRestoredTips, err = o.store.restoreConvertedTips(missing.ranges)
		}
		if err != nil || hasRestoredTips {
			return err
		}
		if attempt.isConfirmed() && !attempt.wasConfirmed {
			o.store.putConfirmedGap(state.Index, remaining)
		}
		o.gapAttempts[state.Index] = attempt
		o.replaceOutgoingGap(state, remaining)
		return nil
	})
	if err != nil || !hasRestoredTips {
		return err
	}
	return o.readOutgoingGap(ctx, state, history, members)
}

// readRemainingHistory reads what the nodes still keep of gap, and returns the rest of it.
func (o *Outbox) readRemainingHistory(ctx context.Context, client *sdk.Client, missing *missingHistory, members *memberSet, gap slotRange, history sdk.History) (_ slotRange, err error) {
	missing.fromSlot, err = findBlockSlot(ctx, client, history.EarliestSlot)
	if err == nil {
		err = o.readHintedBlocks(ctx, client, missing, members)
	}
	if !history.IsFinal() {
		return gap, err
	}
	// The nonces do not show whether a missing transfer is in a pruned block, or was omitted from the feed.
	for slot := max(missing.fromSlot, gap.FromSlot); err == nil && len(missing.ranges) > 0 && slot < gap.EndSlot; {
		slot, err = o.readUsefulBlocks(ctx, client, missing, members, slot)
	}
	gap.EndSlot = min(gap.EndSlot, max(missing.fromSlot, gap.FromSlot+1))
	return gap, err
}

// findBlockSlot returns the slot of the node's first block from slot on. To prove that
// the slots before it are empty needs its parent, which the node may have pruned.
func findBlockSlot(ctx context.Context, client *sdk.Client, slot uint64) (uint64, error) {
	headers, err := client.GetHeaders(ctx, types.UnreviewedPosition(slot), 1)
	if len(headers) == 0 {
		return slot, err
	}
	return max(slot, headers[0].Header.Position.Unreviewed()), nil
}

// closeOutgoingGap removes the gap of initial, whose tips have every transfer before fromSlot. It first
// reads the later blocks again, because their transfers did not move a tip that was behind.
func (o *Outbox) closeOutgoingGap(ctx context.Context, client *sdk.Client, initial memberState, fromSlot uint64, members *memberSet) error {
	for {
		var outgoingSlot uint64
		err := o.update(ctx, func() {
			outgoingSlot = o.store.getMember(initial.Index).OutgoingSlot
			if outgoingSlot <= fromSlot {
				o.replaceOutgoingGap(initial, slotRange{})
			}
		})
		if err != nil || outgoingSlot <= fromSlot {
			return err
		}
		finalized, err := o.verifier.GetFinalizedHeader(ctx, client)
		if err != nil {
			return err
		}
		if finalized.Position.Unreviewed() < fromSlot {
			return fmt.Errorf("%s proves finalized slot=%d, expected at least %d, which the outbox has read", client.URL(), finalized.Position.Unreviewed(), outgoingSlot-1)
		}
		if err := o.applyFinalizedBlocks(ctx, client, finalized, fromSlot, members); err != nil {
			return err
		}
		fromSlot = finalized.Position.Unreviewed() + 1
	}
}

// replaceOutgoingGap does nothing if the gap has changed since initial.
func (o *Outbox) replaceOutgoingGap(initial memberState, gap slotRange) {
	if state := o.store.getMember(initial.Index); state.OutgoingGap == initial.OutgoingGap && state.OutgoingGap != gap {
		state.OutgoingGap = gap
		o.store.putMetadata(metadata{Members: []memberState{state}})
	}
	o.resumeCheckedChains()
}

// pollGaps runs read once a slot: no event tells that a node has fetched earlier blocks.
func (o *Outbox) pollGaps(read func(context.Context) error) {
	for o.ctx.Err() == nil {
		o.reportGapError(o.ctx, read(o.ctx))
		_ = sdk.Sleep(o.ctx, o.slotDuration) // The loop tests the context.
	}
}

func (o *Outbox) reportGapError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		o.warnings.addWarning("retrying to read a gap in the history", errors.New(err.Error())) // A node's code must not classify a caller's error.
	}
}
