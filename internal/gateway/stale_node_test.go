package gateway

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// The indices of the nodes in TestStaleNodeChangesNoAnswer.
const (
	currentNode = iota
	staleNode
)

// restartFixture starts the gateway of member 1 on a copy of the outbox file at path, with the nodes at nodeIndices.
func restartFixture(t *testing.T, network *sdktest.Network, path string, nodeIndices ...int) *fixture {
	var clients []*sdk.Client
	for _, index := range nodeIndices {
		clients = append(clients, network.Nodes[index].NewClient())
	}
	verifier := network.NewPool(0, network).GetVerifier()
	nodes, err := sdk.NewPoolFromClients(clients, sdk.Options{GenesisRoot: network.GenesisRoot, Verifier: verifier, OwnNodeCount: len(clients)})
	requireNoError(t, err)
	limits := defaultLimits
	limits.outboxPath = filepath.Join(t.TempDir(), "outbox.db")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(limits.outboxPath, content, 0o600))
	f := newFixtureWithNodes(t, network, nodes, 1, limits)
	return f.startTask(f.balances.Run)
}

// timeDependentText matches what differs between two right answers at different times.
var timeDependentText = regexp.MustCompile(`"(finalized_\w+|complete_until|next_cursor|message|finality_lag_slots)":"(\\.|[^"])*"|` +
	`"is_current":\w+|"today":(null|{[^}]*})`)

func (f *fixture) getAnswer(line string) (status int, body, comparedText string) {
	_, response := f.sendRequest(line, formatMessage(formatUETR(1), formatUETR(9), "12.50", "0.09"))
	body = response.Body.String()
	if id := response.Header().Get("Puddlewick-Transfer-Id"); id != "" {
		body = id + " " + response.Header().Get("Puddlewick-Transfer-Status")
	}
	return response.Code, body, fmt.Sprint(response.Code, timeDependentText.ReplaceAllString(body, ""))
}

// listReadRequests has every route that reads the chain, for each UETR and account of the test.
func listReadRequests(t *testing.T, f *fixture) (lines []string) {
	for _, r := range f.listRoutes() {
		line := r.method + " " + r.path
		switch {
		case r.method != "GET" && r.path != "/v1/matches" || r.path == metricsPath || r.path == "/v1/inbox":
		case strings.Contains(line, "{uetr}"):
			for _, number := range []int{1, 2, 3, 9, 99} {
				lines = append(lines, strings.Replace(line, "{uetr}", formatUETR(number), 1))
			}
		case strings.Contains(line, "{index}"):
			for _, index := range []int{0, 1, sdktest.AccountCount, sdktest.AccountCount + 1} {
				lines = append([]string{strings.Replace(line, "{index}", fmt.Sprint(index), 1)}, lines...)
			}
		case strings.Contains(line, "{"):
			t.Fatalf("route=%q has a parameter for which this test has no values", line)
		default:
			lines = append(lines, line)
		}
	}
	return lines
}

// A node is frozen at a random step of a bank's history, and the gateway is stopped at another. With odd seeds, the
// current node prunes what the gateway has missed. Each later answer must be that of a gateway without the stale node.
func TestStaleNodeChangesNoAnswer(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithOptions(t, sdktest.Options{Seed: 1, NodeCount: 2}, func(t *testing.T, network *sdktest.Network) {
				limits, random, isPruning := defaultLimits, rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
				limits.outboxPath = filepath.Join(t.TempDir(), "outbox.db")
				payer := newFixtureWithNodes(t, network, newSingleNodePool(t, network), 0, defaultLimits)
				own := newFixtureWithNodes(t, network, newSingleNodePool(t, network), 1, limits)
				var storedPosition types.Position
				steps := []func(){
					func() { payer.settleOrder(1, 0, 1, 10) },
					func() {
						own.settleOrder(2, 1, 2, 200)
						storedPosition = network.GetFinalizedPosition()
					},
					func() {
						network.ApplyOperation(1, types.OpenAccounts{PublicKeys: []types.EdKey{network.Genesis.Accounts[1].PublicKey}})
					},
					func() { payer.settleOrder(3, 0, sdktest.AccountCount, 3000) },
				}
				frozenStep, stoppedStep := random.IntN(len(steps)), 2+random.IntN(2)
				for index, step := range steps {
					time.Sleep(2500 * time.Millisecond)
					if index == frozenStep {
						network.Nodes[staleNode].SetBehavior(sdktest.Behavior{IsFrozen: true})
					}
					if index == stoppedStep {
						requireNoError(t, own.Outbox.Close())
					}
					step()
				}
				if isPruning {
					earliestSlot := network.GetFinalizedPosition().GetSlot() + 2
					time.Sleep(time.Duration(3*network.Config.SlotsPerEpoch) * time.Second)
					network.Nodes[currentNode].SetBehavior(sdktest.Behavior{EarliestSlot: earliestSlot})
				}
				payer.settleOrder(9, 0, 1, 9)

				reference, expectedByLine := restartFixture(t, network, limits.outboxPath, currentNode), map[string]string{}
				lines := listReadRequests(t, reference)
				if isPruning { // The stale node may rightly serve what the other has pruned.
					lines = []string{"GET /v1/accounts/1", "GET /v1/position", "POST /v1/matches", "GET /v1/health", "GET /v1/receipts/" + formatUETR(9)}
				}
				for _, line := range lines {
					_, _, expectedByLine[line] = reference.getAnswer(line)
				}
				for _, nodeIndices := range [][]int{{staleNode}, {staleNode, currentNode}, {currentNode, staleNode}} {
					f := restartFixture(t, network, limits.outboxPath, nodeIndices...)
					checkAnswers := func(isMarkAllowed bool) {
						for _, line := range lines {
							status, body, actual := f.getAnswer(line)
							isMarked := status == 503 || strings.Contains(body, `"is_current":false`) || line == "GET /v1/health"
							if actual != expectedByLine[line] && (!isMarked || !isMarkAllowed) {
								t.Errorf("nodes=%v: %s gives %d %s, expected %s", nodeIndices, line, status, body, expectedByLine[line])
							}
							var balance gatewayapi.Response[gatewayapi.Position]
							if json.Unmarshal([]byte(body), &balance) == nil && balance.Data.Balance > 0 && balance.Data.FinalizedPosition.IsBefore(storedPosition) {
								t.Errorf("nodes=%v: %s gives %s, expected at least the stored position=%d", nodeIndices, line, body, storedPosition)
							}
						}
					}
					checkAnswers(true)
					if len(nodeIndices) > 1 {
						time.Sleep(f.Nodes.GetProofTimeout())
						checkAnswers(false)
					}
					requireNoError(t, f.Outbox.Close())
				}
			})
		})
	}
}

// Bug 1532. Each route is the first request after a restart, so none can rely on another to find the stored position.
func TestFirstAnswerIsNotOlderThanTheOutbox(t *testing.T) {
	runOnNodes(t, 2, func(t *testing.T, network *sdktest.Network) {
		limits := defaultLimits
		limits.outboxPath = filepath.Join(t.TempDir(), "outbox.db")
		own := newFixtureWithNodes(t, network, newSingleNodePool(t, network), 1, limits)
		time.Sleep(3 * time.Second)
		network.Nodes[staleNode].SetBehavior(sdktest.Behavior{IsFrozen: true})
		staleCursor := own.Nodes.GetVerifier().NewCursor(network.GetFinalizedPosition().GetSuccessor())
		stalePosition := fmt.Sprintf(`"finalized_position":"%d"`, network.GetFinalizedPosition())
		newFixtureWithNodes(t, network, newSingleNodePool(t, network), 0, defaultLimits).settleOrder(1, 0, 1, 10)
		own.checkResponse("GET /v1/incoming/"+formatUETR(1), "", 200)
		requireNoError(t, own.Outbox.Close())
		for _, line := range listReadRequests(t, own) {
			if line == "GET /v1/incoming" { // The stale node may rightly serve an incomplete page of earlier blocks.
				line += "?cursor=" + staleCursor.String()
			}
			f := restartFixture(t, network, limits.outboxPath, staleNode)
			if status, body, _ := f.getAnswer(line); status == 200 && strings.Contains(body, stalePosition) {
				t.Errorf("%s gives %s, expected an error or at least the stored position", line, body)
			}
			requireNoError(t, f.Outbox.Close())
		}
	})
}

// The node returns by checkpoint sync while the request waits for a current proof.
func TestWaitingRequestKeepsItsCursor(t *testing.T) {
	for _, backfillDuration := range []time.Duration{time.Second, time.Minute} {
		t.Run(backfillDuration.String(), func(t *testing.T) {
			runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
				newFixture(t, network, 0, defaultLimits).settleOrder(1, 0, 1, 10)
				f, node := newFixture(t, network, 1, defaultLimits), network.Nodes[0]
				var first, second gatewayapi.CreditPage
				requireNoError(t, json.Unmarshal(f.checkResponse("GET /v1/incoming", "", 200, `"amount":"10"`).Body.Bytes(), &first))
				node.SetBehavior(sdktest.Behavior{IsFrozen: true})
				time.Sleep(5 * time.Second)
				time.AfterFunc(time.Second, func() {
					node.SetBehavior(sdktest.Behavior{EarliestSlot: network.GetFinalizedPosition().GetSlot(), IsBackfilling: true})
				})
				defer time.AfterFunc(time.Second+backfillDuration, func() { node.SetBehavior(sdktest.Behavior{}) }).Stop()
				response := f.checkResponse("GET /v1/incoming?cursor="+first.NextCursor.String(), "", 200)
				requireNoError(t, json.Unmarshal(response.Body.Bytes(), &second))
				if len(second.Data) > 0 || second.NextCursor.Compare(first.NextCursor) < 0 {
					t.Errorf("page=%s, expected no credit and a cursor from %s on", response.Body, first.NextCursor)
				}
			})
		})
	}
}

// The only node that the gateway can still use is behind a proof that it has verified.
func TestStoppedReadersFailTheHealthCheck(t *testing.T) {
	runOnNodes(t, 2, func(t *testing.T, network *sdktest.Network) {
		f := newFixtureWithNodes(t, network, newSingleNodePool(t, network), 1, defaultLimits)
		time.Sleep(3 * time.Second)
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsFrozen: true})
		time.Sleep(2 * maxLagSlots * time.Second)
		_, err := f.Nodes.GetVerifier().GetFinalizedHeader(t.Context(), network.Nodes[1].NewClient())
		requireNoError(t, err)
		f.checkResponse("GET /v1/health", "", 503, "has read")
		network.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.checkResponse("GET /v1/health", "", 200)
	})
}
