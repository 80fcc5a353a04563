package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// hintPageSize is the number of feed items in which the next missing transfer is sought.
	hintPageSize = 1000
	// maxUselessBlocks in a row without a missing transfer make the outbox consult the feed again.
	maxUselessBlocks = 8
)

// nonceRange is the part of an account's finalized transfers that the outbox has not read.
type nonceRange struct{ next, end uint64 }

// missingHistory has the finalized transfers of one member, in fromSlot..toSlot, that the outbox lacks.
type missingHistory struct {
	member           uint64
	fromSlot, toSlot uint64
	ranges           map[uint64]nonceRange // By sender.
}

// updateRange compares a sender's range with its tip. The loop calls it.
func (m *missingHistory) updateRange(s *store, sender uint64) (hasShrunk bool) {
	missing, exists := m.ranges[sender]
	next := s.findAccount(sender).Nonce
	switch {
	case !exists:
		return false
	case next >= missing.end:
		delete(m.ranges, sender)
	default:
		m.ranges[sender] = nonceRange{next, missing.end}
	}
	return next > missing.next
}

// skipToCheckpoint compares the tips with the proved nonces of a checkpoint, and reads only the blocks
// with transfers that it lacks. So an idle outbox needs no history at all, however old the chain is.
func (o *Outbox) skipToCheckpoint(ctx context.Context) error {
	var members memberSet
	if err := o.update(ctx, func() { members, o.readEndTime, o.sendCheckTime = o.followed, time.Time{}, time.Time{} }); err != nil {
		return err
	}
	histories, err := o.readCheckpointHistories(ctx, &members)
	if err != nil {
		return err
	}
	for _, member := range members.listMembers() {
		if err := o.skipMemberToCheckpoint(ctx, histories[member], &members); err != nil {
			return err
		}
	}
	return nil
}

func (o *Outbox) readCheckpointHistories(ctx context.Context, members *memberSet) (map[uint64]*missingHistory, error) {
	return sdk.Call(ctx, o.nodes, func(client *sdk.Client) (map[uint64]*missingHistory, error) {
		return o.readCheckpointNonces(ctx, client, members)
	})
}

func (o *Outbox) readCheckpointNonces(ctx context.Context, client *sdk.Client, members *memberSet) (map[uint64]*missingHistory, error) {
	state, err := o.verifier.GetCheckpointState(ctx, client)
	if err != nil {
		return nil, err
	}
	histories := map[uint64]*missingHistory{}
	for _, member := range members.listMembers() {
		histories[member] = &missingHistory{member: member, toSlot: state.Position.Unreviewed(), ranges: map[uint64]nonceRange{}}
	}
	err = state.VisitAccounts(ctx, client, 0, state.AccountCount, func(firstIndex uint64, accounts []types.Account) {
		for offset := range accounts {
			if account := &accounts[offset]; account.Nonce > 0 && members[account.Member] {
				histories[account.Member].ranges[firstIndex+uint64(offset)] = nonceRange{end: account.Nonce}
			}
		}
	})
	return histories, err
}

// skipMemberToCheckpoint stores a gap for history that the nodes lack. A tip never moves over a gap,
// and the queued payments of the accounts that sent nothing in that time get their results.
func (o *Outbox) skipMemberToCheckpoint(ctx context.Context, missing *missingHistory, members *memberSet) error {
	var initial memberState
	err := o.update(ctx, func() { initial = o.store.getMember(missing.member) })
	skipped := slotRange{FromSlot: max(initial.OutgoingSlot, 1), EndSlot: missing.toSlot + 1}
	if err != nil || skipped.IsEmpty() {
		return err
	}
	missing.fromSlot = skipped.FromSlot
	if initial.OutgoingGap.IsEmpty() {
		err = o.readMissingHistory(ctx, missing, members)
	} else { // The nonce of an account whose tip is behind does not show what it has sent since the gap.
		err = o.readEveryBlock(ctx, missing.fromSlot, missing.toSlot, members)
	}
	if err != nil && !errors.Is(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	return o.update(ctx, func() {
		state := o.store.getMember(missing.member)
		if !initial.OutgoingGap.IsEmpty() && state.OutgoingGap.IsEmpty() { // As in markRead, the blocks are read again.
			return
		}
		state.OutgoingSlot = max(state.OutgoingSlot, skipped.EndSlot)
		if gap := state.OutgoingGap; err != nil && len(missing.ranges) > 0 {
			state.OutgoingGap = slotRange{FromSlot: min(cmp.Or(gap.FromSlot, skipped.FromSlot), skipped.FromSlot), EndSlot: max(gap.EndSlot, skipped.EndSlot)}
		}
		o.store.putMetadata(metadata{Members: []memberState{state}})
	})
}

// readEveryBlock applies every finalized block from fromSlot to at least toSlot.
func (o *Outbox) readEveryBlock(ctx context.Context, fromSlot, toSlot uint64, members *memberSet) error {
	_, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (struct{}, error) {
		finalized, err := o.verifier.GetFinalizedHeader(ctx, client)
		if err == nil && finalized.Position.Unreviewed() < toSlot {
			err = fmt.Errorf("%s proves finalized slot=%d, expected at least the checkpoint's slot=%d", client.URL(), finalized.Position.Unreviewed(), toSlot)
		}
		if err == nil {
			err = o.applyFinalizedBlocks(ctx, client, finalized, fromSlot, members)
		}
		return struct{}{}, err
	})
	return err
}

// readMissingHistory fails unless it finds every missing transfer.
func (o *Outbox) readMissingHistory(ctx context.Context, missing *missingHistory, members *memberSet) error {
	_, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (struct{}, error) {
		err := o.readHintedBlocks(ctx, client, missing, members)
		if err == nil && len(missing.ranges) > 0 {
			err = fmt.Errorf("API-FEED-1: the feed of member=%d at %s omits finalized transfers of %d accounts", missing.member, client.URL(), len(missing.ranges))
		}
		return struct{}{}, err
	})
	return err
}

// readHintedBlocks uses the node's feed only to find blocks. It takes the transfers from the proved blocks.
func (o *Outbox) readHintedBlocks(ctx context.Context, client *sdk.Client, missing *missingHistory, members *memberSet) error {
	slot := uint64(math.MaxUint64)
	err := o.update(ctx, func() {
		for sender := range maps.Keys(missing.ranges) {
			missing.updateRange(o.store, sender)
		}
		for sender := range missing.ranges {
			slot = min(slot, max(o.store.findAccount(sender).Slot, missing.fromSlot))
		}
	})
	for err == nil && len(missing.ranges) > 0 && slot <= missing.toSlot {
		slot, err = findHintedSlot(ctx, client, missing, slot)
		if err == nil && slot <= missing.toSlot {
			slot, err = o.readUsefulBlocks(ctx, client, missing, members, slot)
		}
	}
	return err
}

// findHintedSlot returns the first slot from fromSlot on for which the feed lists a missing transfer, or one after toSlot.
func findHintedSlot(ctx context.Context, client *sdk.Client, missing *missingHistory, fromSlot uint64) (uint64, error) {
	for page := (sdk.FeedPage{NextCursor: sdk.Cursor{Position: types.UnreviewedPosition(fromSlot)}}); !page.IsComplete && page.NextCursor.Position.Unreviewed() <= missing.toSlot; {
		var err error
		page, err = client.GetFeedPage(ctx, missing.member, page.NextCursor, hintPageSize)
		if err != nil {
			return 0, err
		}
		for index := range page.Items {
			item := &page.Items[index]
			if nonces, exists := missing.ranges[item.Sender]; exists && item.Nonce == nonces.next {
				return item.BlockSlot, nil
			}
		}
	}
	return missing.toSlot + 1, nil
}

// readUsefulBlocks applies blocks from slot on while they have missing transfers, and returns the first unread slot.
func (o *Outbox) readUsefulBlocks(ctx context.Context, client *sdk.Client, missing *missingHistory, members *memberSet, slot uint64) (uint64, error) {
	finalized, err := o.verifier.GetFinalizedHeader(ctx, client)
	if err != nil {
		return 0, err
	}
	ids, err := o.verifier.ListFinalizedBlocks(ctx, client, finalized, types.UnreviewedPosition(slot))
	if err != nil {
		return 0, err
	}
	if len(ids) == 0 {
		return 0, fmt.Errorf("API-FEED-1: %s lists a transfer at slot=%d, expected at most its finalized slot=%d", client.URL(), slot, finalized.Position.Unreviewed())
	}
	uselessCount := 0
	err = o.visitFinalizedViews(ctx, client, ids, members, func(view *blockView) (bool, error) {
		slot = view.id.Position.Unreviewed() + 1
		uselessCount++
		err := o.execute(ctx, func() error {
			err := o.applyFinalizedView(view)
			for sender := range view.positionsBySender {
				if missing.updateRange(o.store, sender) {
					uselessCount = 0
				}
			}
			return err
		})
		return err == nil && uselessCount < maxUselessBlocks && len(missing.ranges) > 0, err
	})
	return slot, err
}

// repairTips handles the senders whose finalized account a node reports to be ahead of the tip. Nearly always
// the outbox has just not read the latest block. Otherwise their transfers are in history that was skipped.
func (o *Outbox) repairTips(ctx context.Context) error {
	if err := o.outgoingTask.run(ctx); err != nil {
		return err
	}
	var behind []uint64
	err := o.update(ctx, func() {
		for sender, c := range o.chains {
			if c.isBehind {
				behind = append(behind, sender)
			}
		}
	})
	if err != nil {
		return err
	}
	failures := map[uint64]error{}
	err = o.nodes.Retry(ctx, o.warnings.addRetry, func() (lastFailure error) {
		for _, sender := range behind {
			failures[sender] = o.repairTip(ctx, sender)
			lastFailure = cmp.Or(failures[sender], lastFailure)
		}
		return lastFailure
	})
	if !sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	return o.update(ctx, func() {
		for sender, failure := range failures {
			if c := o.chains[sender]; c != nil && c.isBehind {
				c.failure = failure
				if errors.Is(failure, sdk.ErrHistoryUnavailable) {
					c.historyError = failure
				}
			}
		}
	})
}

func (o *Outbox) repairTip(ctx context.Context, sender uint64) error {
	finalized, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (sdk.Account, error) { return client.GetAccount(ctx, sender) })
	if err == nil && sender >= uint64(len(o.verifier.GetOwners())) {
		err = o.refreshOwners(ctx) // A file of format version 1 has only one node's word for the member.
	}
	if err != nil {
		return err
	}
	var owner sdk.Owner
	var tip accountState
	var members memberSet
	err = o.update(ctx, func() {
		owner, _ = o.findOwner(sender) // finalized.Member is not proved.
		o.followMember(owner.Member)
		tip, members = o.store.findAccount(sender), o.followed
	})
	if err != nil || finalized.Nonce <= tip.Nonce {
		return err
	}
	missing := &missingHistory{member: owner.Member, toSlot: finalized.Slot, ranges: map[uint64]nonceRange{sender: {tip.Nonce, finalized.Nonce}}}
	if err := o.readMissingHistory(ctx, missing, &members); err != nil {
		return fmt.Errorf("account=%d has finalized nonce=%d, but the outbox knows only %d of its transfers and needs a node that has the history from slot=%d: %w",
			sender, finalized.Nonce, tip.Nonce, tip.Slot, err)
	}
	return nil
}
