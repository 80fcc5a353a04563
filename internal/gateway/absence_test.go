package gateway

import (
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestPartitionedNodeGivesNoNegativeAnswer(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f, node := newFixture(t, network, 1, defaultLimits), network.Nodes[0]
		time.Sleep(3 * time.Second)
		oldProof, _, err := node.NewClient().GetBytes(t.Context(), "/puddlewick/v1/finality_proofs/latest")
		requireNoError(t, err)
		behavior := sdktest.Behavior{IsPartitioned: true, AlterResponse: func(path string, body []byte) []byte {
			if strings.Contains(path, "/finality_proofs/") {
				return oldProof
			}
			return body
		}}
		node.SetBehavior(behavior)
		time.Sleep(2 * maxLagSlots * time.Second)
		statusInStall := map[string]int{"GET " + paymentPath: 404, "GET /v1/incoming/" + formatUETR(1): 404, "GET /v1/incoming": 200, "GET /v1/health": 200, "POST /v1/matches": 200}
		for line := range statusInStall {
			f.checkResponse(line, formatMessage(), 503, "reached_stake")
		}

		behavior.IsPartitioned = false
		node.SetBehavior(behavior)
		for line, status := range statusInStall {
			f.checkResponse(line, formatMessage(), status)
		}
		f.checkResponse("PUT "+paymentPath, formatOrder(1, 0, 5), 200, "pending")
	})
}

func TestOnlyAnOutgoingGapFailsTheHealthCheck(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		newFixture(t, network, 0, defaultLimits).settleOrder(1, 0, 1, 1250)
		time.Sleep(30 * time.Second)
		network.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 20})
		sender, receiver := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 1, defaultLimits)
		sender.checkResponse("GET /v1/health", "", 503, "add a node")
		sender.checkResponse("PUT "+paymentPath, formatOrder(4, 1, 1250), 410, "--allow-history-gap")
		receiver.checkResponse("GET /v1/health", "", 200)
		receiver.checkResponse("POST /v1/matches", formatMessage(), 410, "add a node")

		network.Nodes[0].SetBehavior(sdktest.Behavior{})
		sender.checkResponse("GET /v1/health", "", 200)
		sender.checkResponse("PUT "+paymentPath, formatOrder(4, 1, 1250), 409)
		receiver.checkResponse("POST /v1/matches", formatMessage(), 200, `"match":"settled"`)
	})
}

func TestPaidFileWithAPastDateOutlastsAnOutage(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		message := formatMessage(time.Now().Format(time.DateOnly), "2020-01-02")
		newFixture(t, network, 0, defaultLimits).checkResponse("POST /v1/payment-files?allow_past_dates=true", message, 200, "ACSC")
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		time.AfterFunc(3*time.Second, func() { network.Nodes[0].SetBehavior(sdktest.Behavior{}) })
		newFixture(t, network, 0, defaultLimits).checkResponse("POST /v1/payment-files", message, 200, "ACSC")
		checkTransferCount(t, network, 0, 1)
	})
}
