package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
	"puddlewick.example/puddlewick/sdk/outbox/internal/legacy"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// gapRetrySlots is the least time between two attempts during a backfill. Each downloads a checkpoint's accounts.
const gapRetrySlots = 2

// gapAttempt is the last attempt that read all that the nodes had, and left gap.
type gapAttempt struct {
	gap sdk.PositionRange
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
func (r *outgoingReader) getGapAttempt(member uint64) gapAttempt {
	if attempt := r.gapAttempts[member]; attempt.gap == r.store.GetMember(member).OutgoingGap {
		return attempt
	}
	return gapAttempt{}
}

// isGapAccepted reports whether new payments are admitted in spite of the gap that attempt has left.
// Once a gap was confirmed, a node that is down or syncing delays nothing. One that backfills may be about to have it.
func (r *outgoingReader) isGapAccepted(attempt gapAttempt) bool {
	return r.options.AllowHistoryGap && (attempt.isConfirmed() || attempt.wasConfirmed && !attempt.history.IsAnyBackfilling)
}

// hasBlockingGap reports whether the member has a gap that is not accepted.
func (r *outgoingReader) hasBlockingGap(member uint64) bool {
	return !r.store.GetMember(member).OutgoingGap.IsEmpty() && !r.isGapAccepted(r.getGapAttempt(member))
}

// readGaps reads as much of the followed members' gaps as any node has.
func (r *outgoingReader) readGaps(ctx context.Context) error {
	var members memberSet
	var states []storage.Member
	var attempts []gapAttempt
	err := r.updateState(ctx, func() {
		members = r.followed
		for _, member := range members.listMembers() {
			if state := r.store.GetMember(member); !state.OutgoingGap.IsEmpty() {
				states, attempts = append(states, state), append(attempts, r.getGapAttempt(member))
			}
		}
	})
	if err != nil || len(states) == 0 {
		return err
	}
	history := r.nodes.GetHistory(ctx)
	for index, state := range states {
		if attempts[index].isOutdatedBy(history, gapRetrySlots*r.slotDuration) {
			err = errors.Join(err, r.readGap(ctx, state, history, &members))
		}
	}
	return err
}

func (r *outgoingReader) readGap(ctx context.Context, state storage.Member, history sdk.History, members *memberSet) error {
	histories, err := r.readCheckpointHistories(ctx, members)
	if err != nil {
		return err
	}
	missing, remaining := histories[state.Index], state.OutgoingGap
	missing.first = remaining.From
	err = r.readMissingHistory(ctx, missing, members)
	if errors.Is(err, sdk.ErrHistoryUnavailable) {
		archiveError := r.readArchivedRanges(ctx, missing, members, history.ArchivedRanges)
		if errors.Is(err, sdk.ErrArchiveUnreadable) {
			archiveError = err
		}
		r.reportGapError(ctx, archiveError)
		history.Failure = cmp.Or(history.Failure, archiveError) // The gap is then not confirmed, and is attempted again.
		remaining, err = sdk.Call(ctx, r.nodes, func(client *sdk.Client) (sdk.PositionRange, error) {
			return r.readRemainingHistory(ctx, client, missing, members, state.OutgoingGap, history)
		})
	}
	if err != nil {
		return err
	}
	if len(missing.ranges) == 0 {
		return r.callNode(ctx, func(client *sdk.Client) error {
			return r.closeGap(ctx, client, state, missing.last.GetSuccessor(), members)
		})
	}
	hasRestoredAccounts := false
	err = r.executeCommand(ctx, func() (err error) {
		attempt := gapAttempt{remaining, history, time.Now(), r.store.GetConfirmedGap(state.Index) == remaining}
		if r.isGapAccepted(attempt) {
			hasRestoredAccounts, err = legacy.RestoreResetAccounts(r.store, missing.hasSender)
		}
		if err != nil || hasRestoredAccounts {
			return err
		}
		if attempt.isConfirmed() && !attempt.wasConfirmed {
			r.store.PutConfirmedGap(state.Index, remaining)
		}
		r.gapAttempts[state.Index] = attempt
		r.replaceGap(state, remaining)
		return nil
	})
	if err != nil || !hasRestoredAccounts {
		return err
	}
	return r.readGap(ctx, state, history, members)
}

// readArchivedRanges reads each of ranges up to its next gap, which is no error.
func (r *outgoingReader) readArchivedRanges(ctx context.Context, missing *missingHistory, members *memberSet, ranges []archive.Range) error {
	for _, archived := range ranges {
		err := r.callNode(ctx, func(client *sdk.Client) (err error) {
			missing.first, err = findFirstBlock(ctx, client, archived.From)
			if err != nil {
				return err
			}
			return r.readHintedBlocks(ctx, client, missing, members)
		})
		if err != nil && (!errors.Is(err, sdk.ErrHistoryUnavailable) || errors.Is(err, sdk.ErrArchiveUnreadable)) {
			return err
		}
	}
	return nil
}

// readRemainingHistory reads what the nodes still keep of gap, and returns the rest of it.
func (r *outgoingReader) readRemainingHistory(
	ctx context.Context, client *sdk.Client, missing *missingHistory, members *memberSet, gap sdk.PositionRange, history sdk.History,
) (_ sdk.PositionRange, err error) {
	missing.first, err = findFirstBlock(ctx, client, types.NewPlainPosition(history.EarliestSlot))
	if err == nil {
		err = r.readHintedBlocks(ctx, client, missing, members)
	}
	if !history.IsFinal() {
		return gap, err
	}
	// The nonces do not show whether a missing transfer is in a pruned block, or was omitted from the feed.
	for next := types.MaxPosition(missing.first, gap.From); err == nil && len(missing.ranges) > 0 && next.IsBefore(gap.End); {
		next, err = r.readMatchingBlocks(ctx, client, missing, members, next, maxUnmatchedBlocks)
	}
	gap.End = types.MinPosition(gap.End, types.MaxPosition(missing.first, gap.From.GetSuccessor()))
	return gap, err
}

// findFirstBlock returns the position of the node's first block from from on. To prove that
// no block lies between the two needs its parent, which the node may have pruned.
func findFirstBlock(ctx context.Context, client *sdk.Client, from types.Position) (types.Position, error) {
	headers, err := client.GetHeaders(ctx, from, 1)
	if len(headers) == 0 {
		return from, err
	}
	return types.MaxPosition(from, headers[0].Header.Position), nil
}

// closeGap removes the gap of initial, whose accounts have a record for every transfer before from. It first
// reads the later blocks again, because their transfers did not advance a nonce that was behind.
func (r *outgoingReader) closeGap(ctx context.Context, client *sdk.Client, initial storage.Member, from types.Position, members *memberSet) error {
	for {
		var next types.Position
		err := r.updateState(ctx, func() {
			next = r.store.GetMember(initial.Index).NextOutgoing
			if !next.IsAfter(from) {
				r.replaceGap(initial, sdk.PositionRange{})
			}
		})
		if err != nil || !next.IsAfter(from) {
			return err
		}
		finalized, err := r.verifier.GetFinalizedHeader(ctx, client)
		if err != nil {
			return err
		}
		if finalized.Position.IsBefore(from) {
			return fmt.Errorf("%s proves finalized position=%d, expected at least %d, which the outbox has read",
				client.URL(), finalized.Position, getLastRead(next))
		}
		if err := r.applyFinalizedBlocks(ctx, client, finalized, from, members); err != nil {
			return err
		}
		from = finalized.Position.GetSuccessor()
	}
}

// replaceGap does nothing if the gap has changed since initial.
func (r *outgoingReader) replaceGap(initial storage.Member, gap sdk.PositionRange) {
	if state := r.store.GetMember(initial.Index); state.OutgoingGap == initial.OutgoingGap && state.OutgoingGap != gap {
		state.OutgoingGap = gap
		r.store.PutMember(state)
	}
	r.observer.handleGapChange()
}
