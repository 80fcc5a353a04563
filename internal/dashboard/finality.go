package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxLatencySamples is the number of finalized slots that the latency figures cover.
const maxLatencySamples = 2 * windowSlots

// finalityWatcher measures the time from a slot's start to its finality, from one node's events.
// Polls would round that time up to their interval.
type finalityWatcher struct {
	nodeName string
	cancel   context.CancelFunc
	done     chan struct{}

	mutex     sync.Mutex
	latencies []time.Duration // Guarded by mutex.
}

// updateSubscription subscribes to the best node, unless the current one still follows the head.
func (w *finalityWatcher) updateSubscription(ctx context.Context, o *observation) {
	isUsable := slices.ContainsFunc(o.nodes, func(node nodeState) bool { return node.Name == w.nodeName && o.isFollowingHead(&node) })
	select {
	case <-w.done:
	default:
		if isUsable {
			return
		}
	}
	w.cancelSubscription()
	if o.head == nil {
		return
	}
	ctx, w.cancel = context.WithCancel(ctx)
	w.nodeName, w.done = o.head.Name, make(chan struct{})
	go func() {
		defer close(w.done)
		w.readEvents(ctx, o.head.Client, o.network.Config)
	}()
}

func (w *finalityWatcher) cancelSubscription() {
	if w.cancel != nil {
		w.cancel()
		<-w.done
	}
}

// readEvents returns at the first error. The next poll subscribes again.
func (w *finalityWatcher) readEvents(ctx context.Context, client *sdk.Client, config types.Config) {
	stream, err := client.SubscribeEvents(ctx, sdk.TopicFinalizedBlock)
	if err != nil {
		return
	}
	defer stream.Close()
	status, err := client.GetSyncStatus(ctx)
	for finalizedSlot := status.FinalizedSlot; err == nil; {
		var event sdk.Event
		event, err = stream.Next()
		if err == nil && event.Slot > finalizedSlot {
			w.addSamples(config, finalizedSlot, event.Slot, time.Now())
			finalizedSlot = event.Slot
		}
	}
}

// addSamples records that the slots after previousSlot, up to finalizedSlot, became final at now.
func (w *finalityWatcher) addSamples(config types.Config, previousSlot, finalizedSlot uint64, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for age := min(finalizedSlot-previousSlot, maxLatencySamples); age > 0; age-- {
		w.latencies = append(w.latencies, now.Sub(time.UnixMilli(config.SlotStartMs(finalizedSlot-age+1))))
	}
	w.latencies = keepLast(w.latencies, maxLatencySamples)
}

// getLatencies returns the samples in ascending order.
func (w *finalityWatcher) getLatencies() []time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Sorted(slices.Values(w.latencies))
}
