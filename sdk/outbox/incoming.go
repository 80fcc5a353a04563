package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// incomingReader records the transfers from other members to Options.Members. It is apart from
// the outgoingReader, because it reads every block, and payments must not wait for that.
type incomingReader struct {
	*environment
	// isQueued reports, on the loop, whether sender has a queued payment with uetr.
	isQueued func(uetr UETR, sender uint64) bool
	trigger  signal
	task     *sharedTask
	progress broadcast
}

func newIncomingReader(env *environment, isQueued func(UETR, uint64) bool) *incomingReader {
	r := &incomingReader{environment: env, isQueued: isQueued, trigger: newSignal()}
	r.task = newSharedTask(r.readLatest)
	return r
}

// readLatest reads up to the end of a node's finalized chain. Blocks that no node has become a gap.
func (r *incomingReader) readLatest(ctx context.Context) error {
	if len(r.listCheckedMembers()) == 0 {
		return nil
	}
	defer r.progress.notifyAll()
	unread := sdk.PositionRange{From: endOfChain, End: endOfChain}
	findUnread := func() error {
		return r.updateState(ctx, func() {
			unread.From = endOfChain
			for _, member := range r.options.Members {
				unread.From = types.MinPosition(unread.From, getFirstUnread(r.store.GetMember(member).NextIncoming))
			}
		})
	}
	read := func() error {
		_, err := sdk.CallIncremental(ctx, r.nodes, types.Position{}, func(client *sdk.Client) (_ struct{}, position types.Position, err error) {
			if err = findUnread(); err == nil {
				position, err = r.readRange(ctx, client, unread)
			}
			return struct{}{}, position, err
		})
		return err
	}
	if err := read(); !errors.Is(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	if err := findUnread(); err != nil {
		return err
	}
	r.reportGapError(ctx, r.readAvailable(ctx, r.nodes.GetHistory(ctx), unread))
	err := read()
	if sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) { // The next run stores a gap, so this is no refusal that should fail payments.
		return fmt.Errorf("%w: the nodes have pruned blocks during the read of incoming transfers: %s", sdk.ErrInconclusive, err.Error())
	}
	return err
}

// readGaps reads as much of the gaps as any node or archive has.
func (r *incomingReader) readGaps(ctx context.Context) error {
	var gaps []sdk.PositionRange
	err := r.updateState(ctx, func() { gaps = r.restrictCoverage(sdk.Coverage{}).Gaps })
	if err != nil || len(gaps) == 0 {
		return err
	}
	slices.SortFunc(gaps, func(a, b sdk.PositionRange) int { return b.End.Compare(a.End) })
	history := r.nodes.GetHistory(ctx)
	for _, gap := range slices.Compact(gaps) {
		err = errors.Join(err, r.readAvailable(ctx, history, gap))
	}
	return err
}

// readAvailable reads the parts of unread that a source lists. Those are unproved, so a gap is stored only together with a proved block after it.
func (r *incomingReader) readAvailable(ctx context.Context, history sdk.History, unread sdk.PositionRange) error {
	return r.visitAvailable(ctx, history, unread, func(client *sdk.Client, part sdk.PositionRange) (types.Position, error) {
		return r.readRange(ctx, client, part)
	})
}

// readRange reads the part of unread that the node has finalized, and returns the node's finalized position.
func (r *incomingReader) readRange(ctx context.Context, client *sdk.Client, unread sdk.PositionRange) (types.Position, error) {
	finalized, err := r.verifier.GetFinalizedHeader(ctx, client)
	unread.End = types.MinPosition(unread.End, finalized.Position.GetSuccessor())
	for err == nil && !unread.IsEmpty() {
		unread.From, err = r.readBlocks(ctx, client, finalized, unread)
	}
	return finalized.Position, err
}

// readBlocks returns the first position that it has not read.
func (r *incomingReader) readBlocks(ctx context.Context, client *sdk.Client, finalized types.BlockHeader, unread sdk.PositionRange) (types.Position, error) {
	var members memberSet
	for _, member := range r.options.Members {
		members[member] = true
	}
	ids, err := r.verifier.ListFinalizedBlocks(ctx, client, finalized, unread.From)
	if err != nil {
		return unread.From, err
	}
	if last := slices.IndexFunc(ids, func(id sdk.BlockID) bool { return !id.Position.GetSuccessor().IsBefore(unread.End) }); last >= 0 {
		ids = ids[:last+1]
	}
	for block, err := range r.verifier.ReadBlocks(ctx, client, ids) {
		if err != nil {
			return unread.From, err
		}
		owners, err := r.verifier.GetBlockOwners(ctx, client, block)
		if err != nil {
			return unread.From, err
		}
		view := newBlockView(block, func(transfer *types.Transfer, result uint8) bool {
			hasExpired := result == types.ResultExpired && transfer.Amount > 0 && transfer.Recipient < owners.GetAccountCount() // No feed lists it as incoming.
			return (types.IsInRecipientFeed(result) || hasExpired) && members[owners.GetMember(transfer.Recipient)] && !members[owners.GetMember(transfer.Sender)]
		})
		if err := r.updateState(ctx, func() { r.storeView(view, unread.From) }); err != nil {
			return unread.From, err
		}
	}
	return ids[len(ids)-1].Position.GetSuccessor(), nil
}

// storeView also records that every block from from to that of view is read.
func (r *incomingReader) storeView(view *blockView, from types.Position) {
	writer := r.store.NewRecordWriter(len(view.transfers))
	for offset := range view.transfers {
		// A queued payment gets its record from the outgoingReader, which compares its claim and advances its sender's nonce.
		if record := view.getRecord(offset); !r.isQueued(record.UETR, record.Sender) {
			writer.PutRecord(record)
		}
	}
	writer.Flush()
	var change storage.Metadata
	read := sdk.PositionRange{From: from, End: view.id.Position.GetSuccessor()}
	for _, member := range r.options.Members {
		change.Members = append(change.Members, addIncomingRange(r.store.GetMember(member), read))
	}
	r.store.PutMetadata(change)
}

// addIncomingRange returns member after the incoming transfers of read were recorded.
// Beyond storage.MaxIncomingGaps, the last gap grows over blocks that were read.
func addIncomingRange(member storage.Member, read sdk.PositionRange) storage.Member {
	var gaps []sdk.PositionRange
	appendGap := func(from, end types.Position) {
		switch {
		case !from.IsBefore(end):
		case len(gaps) == storage.MaxIncomingGaps:
			gaps[len(gaps)-1].End = end
		default:
			gaps = append(gaps, sdk.PositionRange{From: from, End: end})
		}
	}
	for _, gap := range member.IncomingGaps {
		appendGap(gap.From, types.MinPosition(gap.End, read.From))
		appendGap(types.MaxPosition(gap.From, read.End), gap.End)
	}
	appendGap(getFirstUnread(member.NextIncoming), read.From)
	member.NextIncoming, member.IncomingGaps = types.MaxPosition(member.NextIncoming, read.End), gaps
	return member
}

// restrictCoverage restricts coverage to the blocks whose incoming transfers are recorded.
func (r *incomingReader) restrictCoverage(coverage sdk.Coverage) sdk.Coverage {
	for _, member := range r.options.Members {
		state := r.store.GetMember(member)
		coverage.FinalizedPosition = types.MinPosition(coverage.FinalizedPosition, getLastRead(state.NextIncoming))
		coverage.Gaps = append(coverage.Gaps, state.IncomingGaps...)
	}
	return coverage
}
