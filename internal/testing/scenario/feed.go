package scenario

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/sdk"
)

// feedReader follows one member's feed as its bank would, with a verifier of its own.
type feedReader struct {
	pool   *sdk.Pool
	cursor sdk.Cursor
	feed   recording.Feed
}

func newFeedReader(directory *devnetdir.Directory, member uint64) (*feedReader, error) {
	verifier, err := sdk.NewVerifier(directory.Network)
	if err != nil {
		return nil, err
	}
	var urls []string
	for _, node := range directory.GetMemberNodes(member) {
		urls = append(urls, node.APIURL)
	}
	pool, err := sdk.NewPool(urls, sdk.Options{Verifier: verifier})
	return &feedReader{pool: pool, feed: recording.Feed{Member: member}}, err
}

func (r *feedReader) recordPage(page sdk.FeedPage) error {
	for _, item := range page.Items {
		r.feed.AddItem(item.GetTransfer(), string(item.Status), item.BlockSlot)
	}
	r.cursor, r.feed.EndPosition, r.feed.EndIndex = page.NextCursor, page.NextCursor.Position.Encode(), page.NextCursor.Index
	return nil
}

// followFeed returns nil when ctx ends.
func (r *feedReader) followFeed(ctx context.Context) error {
	defer r.pool.Close()
	err := r.pool.FollowFeed(ctx, r.feed.Member, r.cursor, r.recordPage)
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil
	}
	return fmt.Errorf("follow the feed of member=%d from cursor=%s: %w", r.feed.Member, r.cursor, err)
}
