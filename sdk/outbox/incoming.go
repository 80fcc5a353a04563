package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxIncomingGaps is the limit of memberState.IncomingGaps. Beyond it, the last gap grows over slots that were read.
const maxIncomingGaps = 64

// readIncoming records the transfers from other members to Options.Members, up to the end of a node's finalized chain. Blocks
// that no node has become a gap. It is apart from the outgoing transfers, because it reads every block, and payments must not wait for that.
func (o *Outbox) readIncoming(ctx context.Context) error {
	if len(o.listCheckedMembers()) == 0 {
		return nil
	}
	read := func(canSkip bool) error {
		_, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (struct{}, error) {
			unread := slotRange{FromSlot: math.MaxUint64, EndSlot: math.MaxUint64}
			err := o.update(ctx, func() {
				for _, member := range o.options.Members {
					unread.FromSlot = min(unread.FromSlot, max(o.store.getMember(member).IncomingSlot, 1))
				}
			})
			if err == nil {
				err = o.readIncomingRange(ctx, client, unread, canSkip)
			}
			return struct{}{}, err
		})
		return err
	}
	err := read(false)
	if errors.Is(err, sdk.ErrHistoryUnavailable) {
		err = read(true)
	}
	return err
}

// readIncomingGaps reads as much of the gaps as any node has.
func (o *Outbox) readIncomingGaps(ctx context.Context) error {
	var gaps []slotRange
	err := o.update(ctx, func() {
		for _, gap := range o.addIncomingCoverage(sdk.Coverage{}).Gaps {
			gaps = append(gaps, slotRange{gap.From.Unreviewed(), gap.End.Unreviewed()})
		}
	})
	if err != nil || len(gaps) == 0 {
		return err
	}
	slices.SortFunc(gaps, func(a, b slotRange) int { return cmp.Compare(b.EndSlot, a.EndSlot) })
	history := o.nodes.GetHistory(ctx)
	for _, gap := range slices.Compact(gaps) {
		if gap.EndSlot <= history.EarliestSlot {
			break
		}
		_, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (struct{}, error) {
			err := o.readIncomingRange(ctx, client, gap, false)
			if errors.Is(err, sdk.ErrHistoryUnavailable) {
				err = o.readIncomingRange(ctx, client, gap, true)
			}
			return struct{}{}, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readIncomingRange reads the part of unread that the node has finalized. With canSkip it starts where the node's
// history does. That is the node's word, so a gap is stored only together with a proved block after it.
func (o *Outbox) readIncomingRange(ctx context.Context, client *sdk.Client, unread slotRange, canSkip bool) error {
	finalized, err := o.verifier.GetFinalizedHeader(ctx, client)
	if err != nil {
		return err
	}
	if canSkip {
		status, err := client.GetSyncStatus(ctx)
		if err == nil {
			unread.FromSlot, err = findBlockSlot(ctx, client, max(unread.FromSlot, status.EarliestSlot))
		}
		if err != nil {
			return err
		}
	}
	isBlockExpected := canSkip || unread.EndSlot != math.MaxUint64
	unread.EndSlot = min(unread.EndSlot, finalized.Position.Unreviewed()+1)
	if unread.IsEmpty() && isBlockExpected {
		return fmt.Errorf("%s: %w: it has no unread block before slot=%d", client.URL(), sdk.ErrHistoryUnavailable, unread.EndSlot)
	}
	for err == nil && !unread.IsEmpty() {
		unread.FromSlot, err = o.readIncomingBlocks(ctx, client, finalized, unread)
	}
	return err
}

// readIncomingBlocks returns the first slot that it has not read.
func (o *Outbox) readIncomingBlocks(ctx context.Context, client *sdk.Client, finalized types.BlockHeader, unread slotRange) (uint64, error) {
	var members memberSet
	for _, member := range o.options.Members {
		members[member] = true
	}
	ids, err := o.verifier.ListFinalizedBlocks(ctx, client, finalized, types.UnreviewedPosition(unread.FromSlot))
	if err != nil {
		return 0, err
	}
	if last := slices.IndexFunc(ids, func(id sdk.BlockID) bool { return id.Position.Unreviewed()+1 >= unread.EndSlot }); last >= 0 {
		ids = ids[:last+1]
	}
	for block, err := range o.verifier.ReadBlocks(ctx, client, ids) {
		if err != nil {
			return 0, err
		}
		owners, err := o.verifier.GetBlockOwners(ctx, client, block)
		if err != nil {
			return 0, err
		}
		view := newBlockView(block, func(transfer *types.Transfer, result uint8) bool {
			return types.IsInRecipientFeed(result) && members[owners[transfer.Recipient].Member] && !members[owners[transfer.Sender].Member]
		})
		err = o.update(ctx, func() {
			writer := recordWriter{store: o.store}
			for position := range view.transfers {
				// A queued payment gets its record from the outgoing read, which compares its claim and moves its tip.
				if r := view.getRecord(position); o.store.findQueued(r.UETR, r.Sender) == nil {
					writer.putRecord(r)
				}
			}
			writer.flush()
			var change metadata
			for _, member := range members.listMembers() {
				change.Members = append(change.Members, o.store.getMember(member).addIncomingRange(slotRange{FromSlot: unread.FromSlot, EndSlot: block.Position.Unreviewed() + 1}))
			}
			o.store.putMetadata(change)
		})
		if err != nil {
			return 0, err
		}
	}
	return ids[len(ids)-1].Position.Unreviewed() + 1, nil
}

// addIncomingRange returns the state after the incoming transfers of read were recorded.
func (m memberState) addIncomingRange(read slotRange) memberState {
	var gaps []slotRange
	appendGap := func(fromSlot, endSlot uint64) {
		switch {
		case fromSlot >= endSlot:
		case len(gaps) == maxIncomingGaps:
			gaps[len(gaps)-1].EndSlot = endSlot
		default:
			gaps = append(gaps, slotRange{FromSlot: fromSlot, EndSlot: endSlot})
		}
	}
	for _, gap := range m.IncomingGaps {
		appendGap(gap.FromSlot, min(gap.EndSlot, read.FromSlot))
		appendGap(max(gap.FromSlot, read.EndSlot), gap.EndSlot)
	}
	appendGap(max(m.IncomingSlot, 1), read.FromSlot)
	m.IncomingSlot, m.IncomingGaps = max(m.IncomingSlot, read.EndSlot), gaps
	return m
}

// addIncomingCoverage restricts coverage to the slots whose incoming transfers are recorded.
func (o *Outbox) addIncomingCoverage(coverage sdk.Coverage) sdk.Coverage {
	for _, member := range o.options.Members {
		state := o.store.getMember(member)
		coverage.FinalizedPosition, coverage.Gaps = types.MinPosition(coverage.FinalizedPosition, types.UnreviewedPosition(max(state.IncomingSlot, 1)-1)), append(coverage.Gaps, toPositionRanges(state.IncomingGaps...)...)
	}
	return coverage
}
