package scenario

import (
	"maps"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/load/usage"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// Local processes are sampled about every sampleInterval, but at most maxSamplesPerSecond nodes a second.
	sampleInterval      = 500 * time.Millisecond
	maxSamplesPerSecond = 300
)

// startSampling records each node's CPU time and peak memory in each slot. The last sample of a slot is taken at its end.
func (r *recorder) startSampling(directory *devnetdir.Directory) error {
	sampler, err := usage.NewSampler(directory)
	if err != nil {
		return err
	}
	events := map[int]recording.Event{}
	sampler.OnReading = func(node int, cpuSeconds, rssBytes, anonymousBytes float64) {
		event := events[node]
		event.CPUMs += 1000 * cpuSeconds
		event.RSSBytes, event.AnonymousBytes = max(event.RSSBytes, uint64(rssBytes)), max(event.AnonymousBytes, uint64(anonymousBytes))
		events[node] = event
	}
	sampleCount := max(r.slotDuration/max(sampleInterval, time.Duration(len(directory.Nodes))*time.Second/maxSamplesPerSecond), 1)
	if directory.IsDeployment {
		sampleCount = 1 // Each sample is a request for /metrics.
	}
	r.goroutines.Go(func() {
		for {
			slot := uint64(max(r.config.SlotAt(time.Now().UnixMilli()), 0))
			for sample := range sampleCount {
				if sdk.Sleep(r.ctx, time.Until(time.UnixMilli(r.config.SlotStartMs(slot)).Add(r.slotDuration*(sample+1)/sampleCount))) != nil {
					return
				}
				_ = sampler.Sample(r.ctx) // The CPU time of a failed sample counts in the next one.
			}
			// The sampler also finds nodes that someone else has added to the network.
			observedCount := len(r.getObservers())
			maps.DeleteFunc(events, func(node int, _ recording.Event) bool { return node >= observedCount })
			for node, event := range events {
				event.Kind, event.Node, event.Slot = recording.KindUsage, node, slot
				r.recordEvent(event)
			}
			clear(events)
		}
	})
	return nil
}
