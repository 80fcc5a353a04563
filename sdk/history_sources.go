package sdk

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync/atomic"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

// ErrArchiveUnreadable accompanies a node's error if Options.Archive may have the history, but failed or is forged.
// That history is not lost (ARCHIVE-READ-1).
var ErrArchiveUnreadable = errors.New("an archive is unreadable")

// sourceOrder is the value of sourceOrderKey in the context of a repetition by TrySources.
type sourceOrder struct {
	isArchiveFirst bool
	// hasReplacedNode is set once an archive has answered after the node's failure.
	hasReplacedNode atomic.Bool
}

type sourceOrderKey struct{}

// readHistory returns the answer of readNode about the finalized history at position or, if the node does not serve that, of
// readArchive. The caller verifies both alike. If both fail, the error has the node's code and the archive's text.
func readHistory[T any](ctx context.Context, c *Client, position types.Position, readNode, readArchive func() (T, error)) (T, error) {
	if c.archive == nil {
		return readNode()
	}
	var archiveError error
	if c.isArchiveFirst(ctx, position) {
		result, err := readArchive()
		if err == nil {
			return result, nil
		}
		archiveError = err
	}
	result, err := readNode()
	if err == nil && archiveError != nil {
		c.prunedEndOrder.Store(min(c.prunedEndOrder.Load(), position.GetOrder()))
	}
	if err == nil || isUnanswered(ctx, err) {
		return result, err
	}
	if archiveError == nil {
		result, archiveError = readArchive()
	}
	if archiveError != nil {
		return result, addArchiveError(err, archiveError)
	}
	if order, exists := ctx.Value(sourceOrderKey{}).(*sourceOrder); exists {
		order.hasReplacedNode.Store(true)
	}
	c.prunedEndOrder.Store(max(c.prunedEndOrder.Load(), position.GetOrder()+1))
	return result, nil
}

// isUnanswered reports a failure of the connection. The next source is then another node, because an archive's answers need a node's proof.
func isUnanswered(ctx context.Context, err error) bool {
	_, isTransportError := errors.AsType[*url.Error](err)
	return isTransportError || isSlowness(err) || ctx.Err() != nil
}

// isArchiveFirst is true by default if the archive has had to serve position, or a later one, in place of the node.
func (c *Client) isArchiveFirst(ctx context.Context, position types.Position) bool {
	if order, exists := ctx.Value(sourceOrderKey{}).(*sourceOrder); exists {
		return order.isArchiveFirst
	}
	return position.GetOrder() < c.prunedEndOrder.Load()
}

// addArchiveError leaves out the type of archiveError, which would make a pool count it as the node's failure.
func addArchiveError(nodeError, archiveError error) error {
	if !errors.Is(archiveError, archive.ErrNotArchived) {
		nodeError = fmt.Errorf("%w; %w", nodeError, ErrArchiveUnreadable)
	}
	return fmt.Errorf("%w; %s", nodeError, removeControlCharacters(archiveError.Error()))
}

// TrySources returns the result of prove, which reads finalized history from client and verifies it. If the verification fails,
// it is repeated with the node, and then each location of Options.Archive, as the first source. So a forged source hides no other.
// If only the archives have that history and none proves it, the error has ErrHistoryUnavailable and ErrArchiveUnreadable.
func TrySources[T any](ctx context.Context, client *Client, prove func(context.Context) (T, error)) (T, error) {
	result, err := prove(ctx)
	if client.archive == nil || !isRefuted(ctx, err) {
		return result, err
	}
	nodeFirst := &sourceOrder{}
	result, err = prove(context.WithValue(ctx, sourceOrderKey{}, nodeFirst))
	if !isRefuted(ctx, err) {
		return result, err
	}
	for archiveContext := range client.archive.ListSourceOrders(context.WithValue(ctx, sourceOrderKey{}, &sourceOrder{isArchiveFirst: true})) {
		if result, err := prove(archiveContext); err == nil {
			return result, nil
		}
	}
	if nodeFirst.hasReplacedNode.Load() {
		err = fmt.Errorf("%w; %w: the node lacks blocks that fail the verification as %s has them: %w",
			ErrHistoryUnavailable, ErrArchiveUnreadable, client.archive, err)
	}
	return result, err
}

// isRefuted reports an answer that has failed its verification, as opposed to a refusal or no answer.
func isRefuted(ctx context.Context, err error) bool {
	_, isRefusal := errors.AsType[*Error](err)
	return err != nil && !isRefusal && !isMissingData(err) && !isUnanswered(ctx, err)
}
