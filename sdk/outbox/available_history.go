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
		err := e.callNodeAt(ctx, getLastRead(part.End), func(client *sdk.Client) (types.Position, error) { return read(client, part) })
		if errors.Is(err, sdk.ErrHistoryUnavailable) && !errors.Is(err, sdk.ErrArchiveUnreadable) {
			err = e.callNodeAt(ctx, getLastRead(part.End), func(client *sdk.Client) (types.Position, error) {
				// To prove that no block precedes a node's first one may need its parent, which no node has.
				headers, err := client.GetHeaders(ctx, part.From, 1)
				if len(headers) == 0 {
					return types.Position{}, err
				}
				rest := sdk.PositionRange{From: types.MaxPosition(part.From, headers[0].Header.Position), End: part.End}
				if rest.IsEmpty() {
					return rest.From, nil
				}
				return read(client, rest)
			})
		}
		if failure == nil && !sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) {
			failure = err
		}
		unread.From = part.End
	}
	return context.Cause(ctx)
}

// hasNewBlocks reports whether current lists a position of gap that previous does not.
func hasNewBlocks(previous, current sdk.History, gap sdk.PositionRange) bool {
	for {
		part, exists := current.FindNextAvailable(gap.From)
		if !exists || !part.From.IsBefore(gap.End) {
			return false
		}
		known, exists := previous.FindNextAvailable(part.From)
		if !exists || known.From.IsAfter(part.From) {
			return true
		}
		gap.From = types.MinPosition(part.End, known.End)
	}
}
