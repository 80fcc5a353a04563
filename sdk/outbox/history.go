package outbox

import (
	"context"
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// readHistory brings the tips of a member's accounts up to the end of the finalized chain.
//
// History that no node keeps is skipped. That is safe, because a tip never moves over a
// gap, and it lets an account that sent nothing in that time carry on. A node that is down
// may have that history, which alone shows a UETR that another account has paid, so it is awaited.
func (o *Outbox) readHistory(ctx context.Context, member uint64) error {
	var cursor sdk.Cursor
	if err := o.store.view(func(t *transaction) error { cursor = t.getCursor(member); return nil }); err != nil {
		return err
	}
	cursor, err := o.readFeed(ctx, member, cursor)
	if !sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	earliestSlot, statusError := o.options.Nodes.GetEarliestSlot(ctx)
	if statusError != nil || earliestSlot <= cursor.Slot {
		return err
	}
	_, err = o.readFeed(ctx, member, sdk.Cursor{Slot: earliestSlot})
	return err
}

func (o *Outbox) getSyncStatus(ctx context.Context) (sdk.SyncStatus, error) {
	return sdk.Call(ctx, o.options.Nodes, func(c *sdk.Client) (sdk.SyncStatus, error) { return c.GetSyncStatus(ctx) })
}

func (o *Outbox) readFeed(ctx context.Context, member uint64, cursor sdk.Cursor) (sdk.Cursor, error) {
	return o.options.Nodes.ReadFeed(ctx, member, cursor, func(page sdk.FeedPage) error {
		if len(page.Items) == 0 && !page.IsComplete {
			return nil // The next page stores a later cursor.
		}
		return o.store.update(func(t *transaction) error {
			for index := range page.Items {
				if err := t.applyFeedItem(&page.Items[index]); err != nil {
					return err
				}
			}
			if page.NextCursor.Compare(t.getCursor(member)) > 0 {
				t.putCursor(member, page.NextCursor)
			}
			return nil
		})
	})
}

// applyFeedItem moves the sender's tip over item if item is its next transfer. The pool has
// proved the item, and a node that omits a transfer can only keep the tip from moving.
func (t *transaction) applyFeedItem(item *sdk.FeedItem) error {
	account := t.getAccount(item.Sender)
	if item.Nonce != account.Nonce || item.PreviousHash != account.PreviousHash {
		return nil // It is known already, or follows a gap, as most incoming transfers do.
	}
	result, isKnown := findResult(item.Status, item.Reason)
	id := item.GetTransfer().ID()
	if !isKnown || id != item.ID {
		return fmt.Errorf("feed item has id=%s status=%q reason=%q, expected id=%s and a final result", item.ID, item.Status, item.Reason, id)
	}
	account.Nonce, account.PreviousHash, account.Cursor = account.Nonce+1, id.NextPreviousHash(), position(item.GetNextCursor())
	t.putAccount(item.Sender, account)

	previous, exists := t.getRecord(UETR(item.Reference), item.Sender)
	switch {
	case exists && !previous.isFinalized():
		t.dequeueRecord(previous)
	case exists && (previous.Result == types.ResultSettled || result != types.ResultSettled):
		// Other software has used the UETR twice. The first settled transfer is its result.
		return nil
	}
	t.putRecord(record{
		Payment: storedPayment{UETR(item.Reference), item.Sender, item.Recipient, item.Amount, item.ExpirySlot},
		ID:      id, Result: result, Position: position{item.BlockSlot, *item.Index}, BlockRoot: item.BlockRoot,
	})
	return nil
}

func findResult(status sdk.Status, reason string) (result uint8, isKnown bool) {
	for ; result <= types.ResultInactiveMember; result++ {
		if knownStatus, knownReason := types.DescribeResult(result); sdk.Status(knownStatus) == status && knownReason == reason {
			return result, true
		}
	}
	return 0, false
}

// repairTip reads the feed again from a sender's tip if the finalized account is ahead
// of it. It returns sdk.ErrHistoryUnavailable if no node has the transfers between them.
func (o *Outbox) repairTip(ctx context.Context, sender uint64) error {
	finalized, err := o.options.Nodes.GetAccount(ctx, sender)
	if err != nil {
		return err
	}
	var tip accountState
	if err := o.store.view(func(t *transaction) error { tip = t.getAccount(sender); return nil }); err != nil {
		return err
	}
	if finalized.Nonce <= tip.Nonce {
		return nil
	}
	if finalized.Member != tip.Member { // One of the two answers is wrong. Only the right feed moves the tip.
		err := o.store.update(func(t *transaction) error {
			tip = t.getAccount(sender)
			tip.Member = finalized.Member
			t.putAccount(sender, tip)
			return nil
		})
		if err == nil {
			err = o.readHistory(ctx, tip.Member) // Its cursor must not jump to the tip's.
		}
		if err != nil {
			return err
		}
	}
	if _, err := o.readFeed(ctx, tip.Member, sdk.Cursor(tip.Cursor)); err != nil {
		return fmt.Errorf("account=%d has finalized nonce=%d, but the outbox knows only %d of its transfers and needs a node that has the history from slot=%d: %w",
			sender, finalized.Nonce, tip.Nonce, tip.Cursor.Slot, err)
	}
	return nil
}
