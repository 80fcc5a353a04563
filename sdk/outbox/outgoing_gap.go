package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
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
	hasGrown := hasNewBlocks(a.history, history, a.gap)
	switch {
	case history.EarliestNodeSlot == math.MaxUint64:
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
	histories, err := sdk.Call(ctx, r.nodes, func(client *sdk.Client) (map[uint64]*missingHistory, error) {
		checkpoint, err := r.verifier.GetCheckpointState(ctx, client)
		if err != nil {
			return nil, err
		}
		return readCheckpointNonces(ctx, client, checkpoint, members)
	})
	if err != nil {
		return err
	}
	missing, remaining := histories[state.Index], state.OutgoingGap
	missing.first = remaining.From
	err = r.readMissingHistory(ctx, missing, members)
	if errors.Is(err, sdk.ErrHistoryUnavailable) {
		var failure error
		remaining, failure = r.readAvailableHistory(ctx, missing, members, state.OutgoingGap, history)
		if errors.Is(err, sdk.ErrArchiveUnreadable) {
			failure = err
		}
		r.reportGapError(ctx, failure)
		history.Failure, err = cmp.Or(history.Failure, failure), context.Cause(ctx) // The gap is then not confirmed, and is attempted again.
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

// readAvailableHistory takes the missing transfers from the file's records and from every range that a source has. It returns the rest of gap.
func (r *outgoingReader) readAvailableHistory(
	ctx context.Context, missing *missingHistory, members *memberSet, gap sdk.PositionRange, history sdk.History,
) (sdk.PositionRange, error) {
	stored, err := r.listRecordsAfterGap(ctx, missing)
	if err != nil {
		return gap, err
	}
	var lastRun sdk.PositionRange // Every block in it was read.
	readPart := func(client *sdk.Client, part sdk.PositionRange) (types.Position, error) {
		finalized, err := r.verifier.GetFinalizedHeader(ctx, client)
		if err == nil {
			stored, err = r.advanceOverRecords(ctx, missing, stored)
		}
		if err != nil || finalized.Position.IsBefore(getLastRead(part.End)) {
			return finalized.Position, err
		}
		if !history.IsFinal() || !part.From.IsBefore(gap.End) {
			window := *missing
			window.first, window.last, window.acceptsDenseFeed = part.From, getLastRead(part.End), true
			return finalized.Position, r.readHintedBlocks(ctx, client, &window, members)
		}
		// The nonces do not show whether a missing transfer is in a pruned block, or was omitted from the feed.
		for next := part.From; err == nil && len(missing.ranges) > 0 && next.IsBefore(part.End); {
			next, err = r.readMatchingBlocks(ctx, client, missing, members, next, maxUnmatchedBlocks)
		}
		if err == nil && lastRun.End != part.From {
			lastRun = part
		} else if err == nil {
			lastRun.End = part.End
		}
		return finalized.Position, err
	}
	failure := r.visitAvailable(ctx, history, gap, readPart)
	_, err = r.advanceOverRecords(ctx, missing, stored)
	if err == nil && len(missing.ranges) > 0 {
		err = r.visitAvailable(ctx, history, sdk.PositionRange{From: gap.End, End: missing.last.GetSuccessor()}, readPart)
	}
	if lastRun.End == gap.End {
		gap.End = types.MaxPosition(lastRun.From, gap.From.GetSuccessor())
	}
	return gap, cmp.Or(failure, err)
}

// listRecordsAfterGap scans the file for the missing transfers that it has recorded without advancing a nonce, in the order of the chain.
// The nodes may have pruned their blocks since.
func (r *outgoingReader) listRecordsAfterGap(ctx context.Context, missing *missingHistory) (records []storage.Record, err error) {
	var scanner *storage.Scanner
	if err := r.updateState(ctx, func() { scanner = r.store.NewScanner(r.store.GetFile().(monitoredFile).File) }); err != nil {
		return nil, err
	}
	err = scanner.VisitChanges(func(change storage.Change) error {
		for _, record := range change.Records {
			if nonces, exists := missing.ranges[record.Sender]; exists && record.ID.Nonce() >= nonces.next {
				records = append(records, record)
			}
		}
		return context.Cause(ctx)
	})
	slices.SortStableFunc(records, func(a, b storage.Record) int {
		return cmp.Or(a.Block.Position.Compare(b.Block.Position), cmp.Compare(a.Index, b.Index))
	})
	return records, err
}

// advanceOverRecords advances each sender's finalized nonce over the records that continue it, and returns those after a missing transfer.
func (r *outgoingReader) advanceOverRecords(ctx context.Context, missing *missingHistory, records []storage.Record) ([]storage.Record, error) {
	var rest []storage.Record
	err := r.updateState(ctx, func() {
		writer := r.store.NewRecordWriter(0)
		for _, record := range records {
			switch nonce := r.store.FindAccount(record.Sender).FinalizedNonce; {
			case record.ID.Nonce() > nonce:
				rest = append(rest, record)
			case record.ID.Nonce() == nonce:
				record.AdvancesNonce = true
				writer.PutRecord(record)
				missing.updateRange(r.store, record.Sender)
			}
		}
		writer.Flush()
	})
	if err != nil {
		return records, err
	}
	return rest, nil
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
