package gateway

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

// runInStall calls test with a gateway of member 1, which has received UETR 1 before the stall.
func runInStall(t *testing.T, test func(*fixture, *sdktest.Node)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetworkWithSlotDuration(6 * time.Second)
		submitTransfer(t, network, 0, 1250)
		network.AddBlock()
		network.FinalizeHead()
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(99))))
		test(newFixture(t, network, 1, DefaultLimits), network.Nodes[0])
	})
}

func TestSettledIncomingPaymentIsListedWithoutVotes(t *testing.T) {
	runInStall(t, func(f *fixture, node *sdktest.Node) {
		node.SetBehavior(sdktest.Behavior{LacksVotes: true})
		f.checkResponse("GET /v1/incoming/"+formatUETR(1), "", 200, "settled", `"is_complete":false`)
		f.checkResponse("GET /v1/incoming", "", 200, "settled", `"is_complete":false`)
		f.checkResponse("POST /v1/matches", formatMessage(), 200, `"match":"settled"`)
		f.checkResponse("POST /v1/matches", formatMessage("12.50", "7"), 503)
		f.checkResponse("GET /v1/incoming/"+formatUETR(2), "", 503)
		node.SetBehavior(sdktest.Behavior{})
		f.checkResponse("GET /v1/incoming/"+formatUETR(1), "", 200, "settled", `"is_complete":true`)
	})
}

func TestQueryInAStallWaitsForTheNextVotes(t *testing.T) {
	runInStall(t, func(f *fixture, node *sdktest.Node) {
		const voteDelay = 30 * time.Second
		for line, status := range map[string]int{"GET /v1/payments/" + formatUETR(2): 404, "GET /v1/incoming?cursor=2-0": 200} {
			startTime := time.Now()
			node.SetBehavior(sdktest.Behavior{LastVoteTime: startTime.Add(-time.Minute)})
			time.AfterFunc(voteDelay, func() { node.SetBehavior(sdktest.Behavior{}) })
			f.checkResponse("GET /v1/health", "", 200)
			f.checkResponse(line, "", status)
			if duration := time.Since(startTime); duration < voteDelay {
				f.t.Errorf("%s took %s, expected at least %s", line, duration, voteDelay)
			}
			time.Sleep(2 * time.Minute)
		}
		node.SetBehavior(sdktest.Behavior{LastVoteTime: time.Now().Add(-4 * time.Minute)})
		f.checkResponse("GET /v1/health", "", 503)
	})
}

func TestQueryInAStallToleratesPeersWithSlowClocks(t *testing.T) {
	runInStall(t, func(f *fixture, node *sdktest.Node) {
		node.SetBehavior(sdktest.Behavior{AlterResponse: func(_ string, body []byte) []byte {
			return bytes.Replace(body, []byte(`"reached_age_ms":"0"`), []byte(`"reached_age_ms":"18000"`), 1)
		}})
		f.checkResponse("GET /v1/payments/"+formatUETR(2), "", 404)
	})
}
