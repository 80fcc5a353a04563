package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestQueryInAStallWaitsForTheNextStatuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetworkWithSlotDuration(6 * time.Second)
		node := network.Nodes[0]
		for range 3 {
			network.Advance()
		}
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(99))))
		f := newFixture(t, network, 1, DefaultLimits)
		const maxStatusInterval = 10 * time.Second // NET-STATUS-1
		delayStatuses := func() {
			node.SetBehavior(sdktest.Behavior{LastStatusTime: time.Now()})
			time.AfterFunc(maxStatusInterval, func() { node.SetBehavior(sdktest.Behavior{}) })
			time.Sleep(100 * time.Millisecond)
		}
		for line, status := range map[string]int{"GET " + paymentPath: 404, "GET /v1/incoming/" + formatUETR(1): 404, "POST /v1/matches": 200} {
			delayStatuses()
			f.checkResponse(line, formatMessage(), status)
		}
		delayStatuses()
		f.checkResponse("PUT "+paymentPath, formatOrder(999, 0, 5), 400)

		node.SetBehavior(sdktest.Behavior{LastStatusTime: time.Now()})
		time.Sleep(100 * time.Millisecond)
		f.checkResponse("GET "+paymentPath, "", 503, "reached_age_ms")

		node.SetBehavior(sdktest.Behavior{IsPaused: true})
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		f.checkResponse("GET "+paymentPath, "", 503)
		if duration := time.Since(startTime); duration > nodeTimeout {
			t.Errorf("a query of a paused node took %s, expected at most %s", duration, nodeTimeout)
		}
	})
}
