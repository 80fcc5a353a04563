package outbox

import (
	"context"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// followIncoming is apart from the outgoing transfers, because it must read every block, and payments must not wait for that.
func (o *Outbox) followIncoming(ctx context.Context) error {
	err := o.nodes.Retry(ctx, o.warnings.addRetry, func() error { return o.incomingTask.run(ctx) })
	if !sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) {
		return err
	}
	history := o.nodes.GetHistory(ctx)
	if history.Failure != nil {
		return history.Failure
	}
	o.warnings.addWarning("skipping the incoming payments that no node keeps", err)
	o.incomingSignal.notify()
	return o.update(ctx, func() { o.advanceIncoming(history.EarliestSlot, true) })
}

// readIncoming records the transfers from other members to Options.Members, up to the end of a node's finalized chain.
func (o *Outbox) readIncoming(ctx context.Context) error {
	if len(o.options.Members) == 0 {
		return nil
	}
	_, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (struct{}, error) {
		finalized, err := o.verifier.GetFinalizedHeader(ctx, client)
		if err != nil {
			return struct{}{}, err
		}
		fromSlot := uint64(math.MaxUint64)
		err = o.update(ctx, func() {
			for _, member := range o.options.Members {
				fromSlot = min(fromSlot, max(o.store.getMember(member).IncomingSlot, 1))
			}
		})
		for err == nil && fromSlot <= finalized.Slot {
			fromSlot, err = o.readIncomingBlocks(ctx, client, finalized, fromSlot)
		}
		return struct{}{}, err
	})
	return err
}

// readIncomingBlocks returns the first slot that it has not read.
func (o *Outbox) readIncomingBlocks(ctx context.Context, client *sdk.Client, finalized types.BlockHeader, fromSlot uint64) (uint64, error) {
	var members memberSet
	for _, member := range o.options.Members {
		members[member] = true
	}
	ids, err := o.verifier.ListFinalizedBlocks(ctx, client, finalized, fromSlot)
	if err != nil {
		return 0, err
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
			return sdk.IsListedForRecipient(result) && members[owners[transfer.Recipient].Member] && !members[owners[transfer.Sender].Member]
		})
		err = o.update(ctx, func() {
			writer := recordWriter{store: o.store}
			for position := range view.transfers {
				writer.putRecord(view.getRecord(position))
			}
			writer.flush()
			o.advanceIncoming(block.Slot+1, false)
		})
		if err != nil {
			return 0, err
		}
	}
	return ids[len(ids)-1].Slot + 1, nil
}

func (o *Outbox) advanceIncoming(slot uint64, isSkipped bool) {
	var change metadata
	for _, member := range slices.Compact(slices.Sorted(slices.Values(o.options.Members))) {
		if state := o.store.getMember(member); state.IncomingSlot < slot {
			state.IncomingSlot, state.HasIncomingGap = slot, state.HasIncomingGap || isSkipped
			change.Members = append(change.Members, state)
		}
	}
	o.store.putMetadata(change)
}
