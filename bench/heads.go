package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/sdk"
)

// headResult shows why a network saturates before its cores are full: blocks come late, or not at all.
type headResult struct {
	// DelaysSeconds has, for each slot of the load after the first, the time from its start until the
	// last node that made its block the head did so. It is 0 if none did.
	DelaysSeconds []float64 `json:"head_delays_seconds,omitempty"`
}

func (r headResult) getMissedSlotCount() int {
	return len(r.DelaysSeconds) - len(r.getSortedDelays())
}

func (r headResult) getSortedDelays() []float64 {
	return slices.DeleteFunc(slices.Sorted(slices.Values(r.DelaysSeconds)), func(delay float64) bool { return delay == 0 })
}

func (r headResult) getMedianDelay() float64 {
	if delays := r.getSortedDelays(); len(delays) > 0 {
		return delays[len(delays)/2]
	}
	return 0
}

// observeHeads follows every node until it has a head after slotCount slots from firstSlot.
func (n *network) observeHeads(ctx context.Context, firstSlot, slotCount uint64) (headResult, error) {
	var mutex sync.Mutex
	result := headResult{make([]float64, slotCount)}
	group, ctx := errgroup.WithContext(ctx)
	for _, client := range n.clients {
		group.Go(func() error {
			stream, err := client.SubscribeEvents(ctx, sdk.TopicHead)
			if err != nil {
				return err
			}
			defer stream.Close()
			for {
				event, err := stream.Next()
				if err != nil || event.Slot >= firstSlot+slotCount {
					return err
				}
				if index := event.Slot - firstSlot; event.Slot >= firstSlot {
					mutex.Lock()
					result.DelaysSeconds[index] = time.Since(n.getSlotStart(event.Slot)).Seconds()
					mutex.Unlock()
				}
			}
		})
	}
	return result, group.Wait()
}
