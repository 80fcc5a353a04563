package outbox

import (
	"context"
	"errors"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// callNodeAt is sdk.CallAt for a function whose only result is the node's finalized position.
func (e *environment) callNodeAt(ctx context.Context, minPosition types.Position, call func(*sdk.Client) (types.Position, error)) error {
	_, err := sdk.CallAt(ctx, e.nodes, minPosition, func(client *sdk.Client) (struct{}, types.Position, error) {
		position, err := call(client)
		return struct{}{}, position, err
	})
	return err
}

// visitAvailable passes each part of unread that a source lists to read, oldest first, as in callNodeAt.
// It continues after a part that fails, and returns the first failure other than pruning.
func (e *environment) visitAvailable(
	ctx context.Context, history sdk.History, unread sdk.PositionRange, read func(*sdk.Client, sdk.PositionRange) (types.Position, error),
) (failure error) {
	for ctx.Err() == nil {
		part, exists := history.FindNextAvailable(unread.From)
		part.End = types.MinPosition(part.End, unread.End)
		if !exists || part.IsEmpty() {
			return failure
		}
		err := e.callNodeAt(ctx, getLastRead(part.End), func(client *sdk.Client) (types.Position, error) {
			finalized, err := read(client, part)
			if !errors.Is(err, sdk.ErrHistoryUnavailable) {
				return finalized, err
			}
			// To prove that no block precedes the node's first one needs its parent, which the node may have pruned.
			headers, _ := client.GetHeaders(ctx, part.From, 1) // After a failure, err says what is missing.
			if len(headers) == 0 || !headers[0].Header.Position.IsAfter(part.From) || !headers[0].Header.Position.IsBefore(part.End) {
				return finalized, err
			}
			return read(client, sdk.PositionRange{From: headers[0].Header.Position, End: part.End})
		})
		if failure == nil && !sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) {
			failure = err
		}
		unread.From = part.End
	}
	return context.Cause(ctx)
}
