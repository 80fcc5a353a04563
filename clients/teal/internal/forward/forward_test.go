package forward

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestSendReleasesOnlyPlansOfEarlierSlots(t *testing.T) {
	nodes := []wire.RouteNode{{PublicKey: types.EdKey{1}}, {PublicKey: types.EdKey{2}}}
	first := new(target)
	forwarder := &Forwarder{targets: map[targetKey]*target{getTargetKey(nodes[0]): first, getTargetKey(nodes[1]): new(target)}}
	forwarder.Send(nodes[:1], &pool.Plan{Slot: 5})
	forwarder.Send(nodes[1:], &pool.Plan{Slot: 5})
	if first.latest.Load() == nil {
		t.Fatal("the delivery for slot=5 is nil after another plan for slot=5, expected it to be kept")
	}
	forwarder.Send(nodes[1:], &pool.Plan{Slot: 6})
	if first.latest.Load() != nil {
		t.Fatal("the delivery for slot=5 is kept after a plan for slot=6, expected nil")
	}
}

func TestRedialDelayIsAtMostTwoSegmentIntervals(t *testing.T) {
	for interval, expected := range map[time.Duration]time.Duration{375 * time.Millisecond: 750 * time.Millisecond, 6 * time.Second: time.Second} {
		forwarder := New(nil, 6*time.Second, func() time.Duration { return interval }, nil, nil, nil)
		if delay := forwarder.getRedialDelay(); delay != expected {
			t.Errorf("segment_interval=%s: delay=%s, expected %s", interval, delay, expected)
		}
	}
}
