package outbox

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/sdk"
)

// maxScreenedItems of a feed take about as long to decode as the first finality proof takes to verify.
const maxScreenedItems = 4096

// fetchNeeds runs outside the loop, and gets what decideBatch lacked.
func (a *admission) fetchNeeds(ctx context.Context) error {
	ctx, release := a.bindContext(ctx)
	defer release()
	fetch := func() error {
		if err := a.fetchOwners(ctx); err != nil {
			return err
		}
		if err := a.checkMembers(ctx); err != nil {
			return err
		}
		a.fetchKeys(ctx)
		return nil
	}
	if !a.isStored {
		return fetch()
	}
	return a.nodes.Retry(ctx, a.warnings.addRetry, fetch)
}

func (a *admission) fetchOwners(ctx context.Context) error {
	if !a.needsOwners {
		return nil
	}
	_, err := sdk.Call(ctx, a.nodes, func(client *sdk.Client) ([]sdk.Owner, error) { return a.verifier.RefreshOwners(ctx, client) })
	a.hasOwners = err == nil
	return err
}

// checkMembers learns whether the senders' members have finalized a UETR of the batch that the file lacks.
func (a *admission) checkMembers(ctx context.Context) error {
	if len(a.staleMembers) == 0 {
		return nil
	}
	members := slices.Collect(maps.Keys(a.staleMembers))
	var state memberState
	var isFollowed bool
	err := a.update(ctx, func() { state, isFollowed = a.store.getMember(members[0]), a.followed[members[0]] })
	if err != nil {
		return err
	}
	// A file that has read nothing may replace a lost one, so it always gets the proved history.
	isScreened := len(members) == 1 && !isFollowed && state.OutgoingSlot > 0 && !state.HasOutgoingGap && a.screenFeed(ctx, state)
	if !isScreened {
		err = a.update(ctx, func() {
			for _, member := range members {
				a.followMember(member)
			}
		})
		if err == nil {
			err = a.outgoingTask.run(ctx)
		}
	}
	for _, member := range members {
		a.checkedMembers = setElement(a.checkedMembers, member, err == nil)
	}
	return err
}

// screenFeed reports whether one page of a node's feed covers the member's unread blocks, and has no UETR of the
// batch. It lets a short-lived process send before it has verified anything. The page is not proved: a node that
// omits a transfer can hide that another account has used a UETR, but cannot make an account pay one twice.
func (a *admission) screenFeed(ctx context.Context, member memberState) bool {
	page, err := sdk.Call(ctx, a.nodes, func(client *sdk.Client) (sdk.FeedPage, error) {
		page, err := client.GetFeedPage(ctx, member.Index, sdk.Cursor{Slot: member.OutgoingSlot}, maxScreenedItems)
		if errors.Is(err, sdk.ErrHistoryUnavailable) {
			return sdk.FeedPage{}, nil // The checkpoint may make the history unnecessary.
		}
		return page, err
	})
	if err != nil || !page.IsComplete {
		return false
	}
	isListed := make(map[UETR]bool, len(page.Items))
	for index := range page.Items {
		isListed[UETR(page.Items[index].Reference)] = true
	}
	return !slices.ContainsFunc(a.batch, func(payment Payment) bool { return isListed[payment.UETR] })
}

// fetchKeys asks a node only about a key that it does not find, which may have been rotated.
func (a *admission) fetchKeys(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(queryConcurrency)
	for sender, publicKey := range a.missingKeys {
		query := &accountQuery{sender: sender, publicKey: publicKey, needsKey: true}
		a.keys = setElement(a.keys, sender, query)
		group.Go(func() error {
			query.signer, query.keyError = a.findSigner(sender, publicKey)
			if query.keyError == nil {
				return nil
			}
			_, err := sdk.Call(ctx, a.nodes, func(client *sdk.Client) (struct{}, error) { return struct{}{}, a.runQuery(ctx, client, query) })
			return err
		})
	}
	_ = group.Wait() // If no node can tell, the first keyError stands.
}
