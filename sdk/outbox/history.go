package outbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

const (
	// hintPageSize is the number of feed items in which the next missing transfer is sought.
	hintPageSize = 1000
	// maxUnmatchedBlocks in a row without a missing transfer make the outbox consult the feed again.
	maxUnmatchedBlocks = 8
	// maxExcessPages is how many more pages of a feed than slots may pass without a missing transfer. Beyond that, the blocks cost less.
	maxExcessPages = 64
	// denseFeedBlocks are read in place of such a feed.
	denseFeedBlocks = 256
)

var errDenseFeed = errors.New("the feed does not advance")

// nonceRange is the part of an account's finalized transfers that the outbox has not read.
type nonceRange struct{ next, end uint64 }

// missingHistory has the finalized transfers of one member, in the blocks from first to last, that the outbox lacks.
type missingHistory struct {
	member      uint64
	first, last types.Position
	ranges      map[uint64]nonceRange // By sender.
	// acceptsDenseFeed is set once every node has failed, one of them with errDenseFeed. The member may have that many transfers.
	acceptsDenseFeed bool
}

// updateRange compares a sender's range with its finalized nonce. The loop calls it.
func (m *missingHistory) updateRange(store *storage.Store, sender uint64) (hasShrunk bool) {
	missing, exists := m.ranges[sender]
	next := store.FindAccount(sender).FinalizedNonce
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

func (m *missingHistory) hasSender(sender uint64) bool {
	_, exists := m.ranges[sender]
	return exists
}

// skipToCheckpoint compares the stored nonces with the proved ones of a checkpoint, and reads only the blocks
// with transfers that it lacks. So an idle outbox needs no history at all, however old the chain is.
// It returns the checkpoint's position, which is at least minPosition.
func (r *outgoingReader) skipToCheckpoint(ctx context.Context, minPosition types.Position) (position types.Position, _ error) {
	var members memberSet
	err := r.updateState(ctx, func() {
		members = r.followed
		r.observer.handleSkipStart()
	})
	if err != nil {
		return position, err
	}
	histories, err := sdk.Call(ctx, r.nodes, func(client *sdk.Client) (map[uint64]*missingHistory, error) {
		state, err := r.verifier.GetCheckpointState(ctx, client)
		if err != nil {
			return nil, err
		}
		position = state.Position
		if position.IsBefore(minPosition) {
			return nil, fmt.Errorf("%s: %w: no node has the blocks after its checkpoint at position=%d", client.URL(), sdk.ErrHistoryUnavailable, position)
		}
		return readCheckpointNonces(ctx, client, state, &members)
	})
	for _, member := range members.listMembers() {
		if err == nil {
			err = r.skipMemberToCheckpoint(ctx, histories[member], &members)
		}
	}
	return position, err
}

func readCheckpointNonces(ctx context.Context, client *sdk.Client, state *sdk.CheckpointState, members *memberSet) (map[uint64]*missingHistory, error) {
	histories := map[uint64]*missingHistory{}
	for _, member := range members.listMembers() {
		histories[member] = &missingHistory{member: member, last: state.Position, ranges: map[uint64]nonceRange{}}
	}
	err := state.VisitChangedAccounts(ctx, client, func(firstIndex uint64, accounts []types.Account) {
		for offset := range accounts {
			if account := &accounts[offset]; account.Nonce > 0 && members[account.Member] {
				histories[account.Member].ranges[firstIndex+uint64(offset)] = nonceRange{end: account.Nonce}
			}
		}
	})
	return histories, err
}

// skipMemberToCheckpoint stores a gap for history that the nodes lack. A finalized nonce never advances over a gap,
// and the queued payments of the accounts that sent nothing in that time get their results.
func (r *outgoingReader) skipMemberToCheckpoint(ctx context.Context, missing *missingHistory, members *memberSet) error {
	var initial storage.Member
	err := r.updateState(ctx, func() { initial = r.store.GetMember(missing.member) })
	skipped := sdk.PositionRange{From: getFirstUnread(initial.NextOutgoing), End: missing.last.GetSuccessor()}
	if err != nil || skipped.IsEmpty() {
		return err
	}
	missing.first = skipped.From
	if initial.OutgoingGap.IsEmpty() {
		err = r.readMissingHistory(ctx, missing, members)
	} else { // The nonce of an account that is behind does not show what it has sent since the gap.
		err = r.readEveryBlock(ctx, missing.first, missing.last, members)
	}
	if err != nil && !errors.Is(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	hasGap := err != nil && len(missing.ranges) > 0
	return r.updateState(ctx, func() {
		state := r.store.GetMember(missing.member)
		if !initial.OutgoingGap.IsEmpty() && state.OutgoingGap.IsEmpty() { // As in markRead, the blocks are read again.
			return
		}
		state.NextOutgoing = types.MaxPosition(state.NextOutgoing, skipped.End)
		if hasGap {
			state.OutgoingGap = extendRange(state.OutgoingGap, skipped)
		}
		r.store.PutMember(state)
	})
}

// extendRange returns the smallest range that has both gap, which may be empty, and added.
func extendRange(gap, added sdk.PositionRange) sdk.PositionRange {
	if gap.IsEmpty() {
		return added
	}
	return sdk.PositionRange{From: types.MinPosition(gap.From, added.From), End: types.MaxPosition(gap.End, added.End)}
}

// readEveryBlock applies every finalized block from first to at least last.
func (r *outgoingReader) readEveryBlock(ctx context.Context, first, last types.Position, members *memberSet) error {
	return r.callNode(ctx, func(client *sdk.Client) error {
		finalized, err := r.verifier.GetFinalizedHeader(ctx, client)
		if err != nil {
			return err
		}
		if finalized.Position.IsBefore(last) {
			return fmt.Errorf("%s proves finalized position=%d, expected at least the checkpoint's position=%d", client.URL(), finalized.Position, last)
		}
		return r.applyFinalizedBlocks(ctx, client, finalized, first, members)
	})
}

// readMissingHistory fails unless it finds every missing transfer.
func (r *outgoingReader) readMissingHistory(ctx context.Context, missing *missingHistory, members *memberSet) error {
	read := func(client *sdk.Client) error {
		err := r.readHintedBlocks(ctx, client, missing, members)
		if err == nil && len(missing.ranges) > 0 {
			err = fmt.Errorf("API-FEED-1: the feed of member=%d at %s omits finalized transfers of %d accounts", missing.member, client.URL(), len(missing.ranges))
		}
		return err
	}
	err := r.callNode(ctx, read)
	if errors.Is(err, errDenseFeed) {
		missing.acceptsDenseFeed = true
		err = r.callNode(ctx, read)
	}
	return err
}

// readHintedBlocks uses the node's feed only to find blocks. It takes the transfers from the proved blocks.
func (r *outgoingReader) readHintedBlocks(ctx context.Context, client *sdk.Client, missing *missingHistory, members *memberSet) error {
	next := endOfChain
	err := r.updateState(ctx, func() {
		for sender := range maps.Keys(missing.ranges) {
			missing.updateRange(r.store, sender)
		}
		for sender := range missing.ranges {
			next = types.MinPosition(next, types.MaxPosition(r.store.FindAccount(sender).Position, missing.first))
		}
	})
	for err == nil && len(missing.ranges) > 0 && !next.IsAfter(missing.last) {
		unmatchedLimit := maxUnmatchedBlocks
		next, err = r.findHintedBlock(ctx, client, missing, next)
		if errors.Is(err, sdk.ErrHistoryUnavailable) { // An archive has no feed.
			unmatchedLimit, err = math.MaxInt, client.CheckArchived(ctx, next, err)
		}
		if errors.Is(err, errDenseFeed) && missing.acceptsDenseFeed {
			unmatchedLimit, err = denseFeedBlocks, nil
		}
		if err == nil && !next.IsAfter(missing.last) {
			next, err = r.readMatchingBlocks(ctx, client, missing, members, next, unmatchedLimit)
		}
	}
	return err
}

// findHintedBlock returns the first position from from on at which the feed lists a missing transfer, or one after missing.last.
func (r *outgoingReader) findHintedBlock(ctx context.Context, client *sdk.Client, missing *missingHistory, from types.Position) (types.Position, error) {
	page := sdk.FeedPage{NextCursor: sdk.Cursor{Position: from}} // Nodes of version 0.3.0 refuse a cursor with a chain's id.
	for pageCount := uint64(0); !page.IsComplete && !page.NextCursor.Position.IsAfter(missing.last); pageCount++ {
		if reached := page.NextCursor.Position; pageCount >= maxExcessPages+reached.GetSlot()-from.GetSlot() {
			return reached, fmt.Errorf("%s: %w: %d pages lead only from position=%d to %d", client.URL(), errDenseFeed, pageCount, from, reached)
		}
		var err error
		page, err = client.GetFeedPage(ctx, missing.member, page.NextCursor, hintPageSize)
		if err != nil {
			return from, err
		}
		for index := range page.Items {
			item := &page.Items[index]
			if nonces, exists := missing.ranges[item.Sender]; exists && item.Nonce == nonces.next {
				return item.BlockPosition, nil
			}
		}
	}
	return missing.last.GetSuccessor(), nil
}

// readMatchingBlocks applies blocks from next on until unmatchedLimit in a row have no missing transfer, and returns the first unread position.
func (r *outgoingReader) readMatchingBlocks(
	ctx context.Context, client *sdk.Client, missing *missingHistory, members *memberSet, next types.Position, unmatchedLimit int,
) (types.Position, error) {
	finalized, err := r.verifier.GetFinalizedHeader(ctx, client)
	if err != nil {
		return next, err
	}
	ids, err := r.verifier.ListFinalizedBlocks(ctx, client, finalized, next)
	if err != nil {
		return next, err
	}
	if len(ids) == 0 {
		return next, fmt.Errorf("API-FEED-1: %s lists a transfer at position=%d, expected at most its finalized position=%d",
			client.URL(), next, finalized.Position)
	}
	unmatchedCount := 0
	err = r.visitFinalizedViews(ctx, client, ids, members, func(view *blockView) (bool, error) {
		next = view.id.Position.GetSuccessor()
		unmatchedCount++
		err := r.executeCommand(ctx, func() error {
			err := r.observer.applyFinalizedView(view)
			for sender := range view.offsetsBySender {
				if missing.updateRange(r.store, sender) {
					unmatchedCount = 0
				}
			}
			return err
		})
		return err == nil && unmatchedCount < unmatchedLimit && len(missing.ranges) > 0, err
	})
	return next, err
}

// readAccountHistory reads the transfers of sender that a node proves to be finalized and the file lacks.
func (r *outgoingReader) readAccountHistory(ctx context.Context, sender uint64) error {
	finalized, err := sdk.Call(ctx, r.nodes, func(client *sdk.Client) (sdk.Account, error) { return r.verifier.GetAccount(ctx, client, sender) })
	if err == nil && sender >= r.verifier.GetOwners().GetAccountCount() {
		err = r.refreshOwners(ctx) // In a file of format version 1 the member is unverified.
	}
	if err != nil {
		return err
	}
	missing := &missingHistory{last: finalized.Position}
	var stored storage.Account
	var members memberSet
	var isUnread bool
	readState := func() {
		missing.member = r.getMember(sender)
		r.followMember(missing.member)
		stored, members = r.store.FindAccount(sender), r.followed
		isUnread = !r.store.GetMember(missing.member).NextOutgoing.IsAfter(finalized.Position)
	}
	err = r.updateState(ctx, readState)
	// The feed's hints would skip the unread blocks of other senders, whose later transfers would then seem to have lost their nonces.
	if err == nil && isUnread && finalized.Nonce > stored.FinalizedNonce {
		err = errors.Join(r.task.runTask(ctx), r.updateState(ctx, readState))
	}
	if err != nil || finalized.Nonce <= stored.FinalizedNonce {
		return err
	}
	missing.ranges = map[uint64]nonceRange{sender: {stored.FinalizedNonce, finalized.Nonce}}
	if err := r.readMissingHistory(ctx, missing, &members); err != nil {
		return fmt.Errorf("account=%d has finalized nonce=%d, but the outbox knows only %d of its transfers and needs a node that has the history from slot=%d: %w",
			sender, finalized.Nonce, stored.FinalizedNonce, stored.Position.GetSlot(), err)
	}
	return nil
}
