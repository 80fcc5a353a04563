package sdk_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// The first nodes are cut off together, early in a slot of 6 s.
func TestReaderLeavesACutOffSiteWithinTwoSeconds(t *testing.T) {
	for cutOffCount := 1; cutOffCount <= 3; cutOffCount++ {
		synctest.Test(t, func(t *testing.T) {
			network := sdktest.New(sdktest.Options{GenesisTime: time.Now(), SlotDuration: 6 * time.Second, NodeCount: cutOffCount + 1})
			defer network.FollowClock()()
			time.Sleep(7 * time.Second)
			pool, errDelivered := newSystemClockPool(network), errors.New("delivered")
			defer pool.Watch(func(sdk.Event) {})()
			time.Sleep(11100 * time.Millisecond)
			for _, node := range network.Nodes[:cutOffCount] {
				node.SetBehavior(sdktest.Behavior{IsFrozen: true})
			}
			submitTransfers(t, network, network.Nodes[cutOffCount].NewClient(), 7)
			network.AddSegment()
			network.FinalizeHead()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			err := pool.FollowFeed(ctx, 1, sdk.Cursor{}, func(page sdk.FeedPage) error {
				if len(page.Items) > 0 {
					return errDelivered
				}
				return nil
			})
			if !errors.Is(err, errDelivered) {
				t.Errorf("cutOffCount=%d: error=%v, expected the payment within 2 s", cutOffCount, err)
			}
		})
	}
}
