package gateway

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// withholdProofs cuts a node off, which stays ready.
func withholdProofs(t *testing.T, network *sdktest.Network, node *sdktest.Node) (reconnect func()) {
	oldProof, _, err := node.NewClient().GetBytes(t.Context(), "/puddlewick/v1/finality_proofs/latest")
	requireNoError(t, err)
	network.SetStalled(true)
	node.SetBehavior(sdktest.Behavior{WithholdsTransfers: true, AlterResponse: func(path string, body []byte) []byte {
		if strings.Contains(path, "/finality_proofs/") {
			return oldProof
		}
		return body
	}})
	return func() {
		network.SetStalled(false)
		node.SetBehavior(sdktest.Behavior{})
	}
}

func newSingleNodePool(t *testing.T, network *sdktest.Network) *sdk.Pool {
	options := sdk.Options{GenesisRoot: network.GenesisRoot, Verifier: network.NewPool(0, network).GetVerifier(), OwnNodeCount: 1}
	nodes, err := sdk.NewPoolFromClients([]*sdk.Client{network.Nodes[0].NewClient()}, options)
	requireNoError(t, err)
	return nodes
}

// The gateway's own node is ready and reports all the stake, as faulty signers or a set change can make it do in a partition.
func TestCutOffGatewayDeniesNoPaymentAndPaysOnce(t *testing.T) {
	for version, expectedHealth := range map[uint64]int{types.Version2: 503, types.Version3: 200} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			runWithOptions(t, sdktest.Options{Seed: 1, ProtocolVersion: version, NodeCount: 2}, func(t *testing.T, network *sdktest.Network) {
				f := newFixtureWithNodes(t, network, newSingleNodePool(t, network), 0, defaultLimits)
				f.settleOrder(2, 0, 1, 5)
				time.Sleep(3 * time.Second)
				reconnect := withholdProofs(t, network, network.Nodes[0])
				submitThrough(t, network, network.Nodes[1], 4, 10)
				time.Sleep(2 * maxLagSlots * time.Second)
				for _, line := range []string{"GET " + paymentPath, "GET /v1/incoming/" + formatUETR(1), "POST /v1/matches"} {
					f.checkResponse(line, formatMessage(), 503, "finality proof")
				}
				f.checkResponse("POST /v1/payment-files?dry_run=true", formatMessage(), 503, "finality proof")
				f.checkResponse("GET /v1/incoming", "", 200, `"is_complete":false`, `"is_current":false`)
				f.checkResponse("GET /v1/health", "", expectedHealth)

				var group sync.WaitGroup
				group.Go(func() { f.checkResponse("PUT "+paymentPath+"?wait=finalized", formatOrder(0, 1, 10), 409) })
				time.Sleep(10 * time.Second)
				reconnect()
				group.Wait()
				f.checkResponse("GET "+paymentPath, "", 200, "settled", `"sender":"4"`)
				time.Sleep(5 * time.Second)
				chain := network.GetFinalizedChain()
				if balance := chain[len(chain)-1].State.Accounts[1].Balance; balance != sdktest.InitialBalance+15 {
					t.Errorf("balance=%d, expected %d", balance, sdktest.InitialBalance+15)
				}
			})
		})
	}
}

func TestSettledIncomingPaymentIsReportedInAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		submitTransfer(t, network, 0, 1250)
		network.AddBlock()
		network.FinalizeHead()
		network.SetStalled(true)
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(99))))
		f := newFixture(t, network, 1, defaultLimits)
		f.checkResponse("GET /v1/incoming/"+formatUETR(1), "", 200, "settled", `"is_complete":false`)
		f.checkResponse("GET /v1/incoming", "", 200, "settled", `"is_complete":false`)
		f.checkResponse("POST /v1/matches", formatMessage(), 200, `"match":"settled"`)
		f.checkResponse("GET /v1/incoming/"+formatUETR(2), "", 503)
	})
}

func TestQueryOfAPausedNodeEndsWithTheNodeTimeout(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 1, defaultLimits)
		f.checkResponse("GET "+paymentPath, "", 404)
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsPaused: true})
		time.Sleep(3 * time.Second)
		startTime := time.Now()
		f.checkResponse("GET "+paymentPath, "", 503)
		if duration := time.Since(startTime); duration > nodeTimeout {
			t.Errorf("the query took %s, expected at most %s", duration, nodeTimeout)
		}
	})
}

func TestNewGatewaySubmitsInAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		network.SetStalled(true)
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(50))))
		f, startTime := newFixture(t, network, 0, defaultLimits), time.Now()
		f.checkResponse("GET /v1/health", "", 200, `"finality_lag_slots":"50"`)
		f.checkResponse("PUT "+paymentPath, formatOrder(0, 1, 10), 200, "pending")
		if duration := time.Since(startTime); duration > 100*time.Millisecond {
			t.Errorf("the acknowledgement took %s, expected no wait for a proof", duration)
		}
		network.AddBlock()
		f.checkResponse("GET "+paymentPath+"?wait=included", "", 200, "included")
	})
}

func TestNegativeAnswersNameTheirBlock(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 1, defaultLimits)
		time.Sleep(5500 * time.Millisecond)
		position := fmt.Sprintf(`"finalized_position":"%d"`, network.GetFinalizedPosition())
		statuses := map[string]int{"GET " + paymentPath: 404, "GET /v1/incoming/" + formatUETR(1): 404, "GET /v1/incoming": 200, "POST /v1/matches": 200}
		for line, status := range statuses {
			f.checkResponse(line, formatMessage(), status, position, `"finalized_time"`, `"is_current":true`)
		}
	})
}

// By the system clock, each request waits for the end of its slot.
func TestUnpaidTransactionsOfAMessageShareOneProof(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 1, defaultLimits)
		f.Nodes.GetVerifier().SetClock(nil)
		time.Sleep(5500 * time.Millisecond) // The genesis closes slot 0 at once.
		const transactionCount = 12 * matchConcurrency
		file := "uetr,sender,recipient,amount\n"
		for number := range transactionCount {
			file += formatUETR(number) + ",0,1,1.00\n"
		}
		startTime := time.Now()
		body := f.checkResponse("POST /v1/matches", file, 200).Body.String()
		if count, duration := strings.Count(body, "not_found"), time.Since(startTime); count != transactionCount || duration > f.Nodes.GetProofTimeout() {
			t.Errorf("%d transactions were not found in %s, expected %d within the time for one proof", count, duration, transactionCount)
		}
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
