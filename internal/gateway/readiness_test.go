package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// setClockOffset makes node report that its callers' clocks are ahead of the network's by offset.
func setClockOffset(node *sdktest.Node, offset time.Duration) {
	node.SetBehavior(sdktest.Behavior{AlterResponse: func(_ string, body []byte) []byte {
		return setClockField(body, "peer_clock_ms", offset)
	}})
}

func setClockField(body []byte, name string, offset time.Duration) []byte {
	return bytes.Replace(body, fmt.Appendf(nil, `%q:"0"`, name), fmt.Appendf(nil, `%q:"%d"`, name, time.Now().Add(-offset).UnixMilli()), 1)
}

// newSplitBanks gives the first gateway of faultyMember the last node, and the other gateways the first node.
func newSplitBanks(t *testing.T, network *sdktest.Network, faultyMember int) *instantBanks {
	b := &instantBanks{t: t, network: network}
	for member := range b.gateways {
		for index := range b.gateways[member] {
			node := network.Nodes[0]
			if member == faultyMember && index == 0 {
				node = network.Nodes[len(network.Nodes)-1]
			}
			b.gateways[member][index] = newFixtureWithNodes(t, network, newPoolOfNode(t, network, node), uint64(member), defaultLimits)
			b.gateways[member][index].instant.Peers = b
		}
	}
	return b
}

func newPoolOfNode(t *testing.T, network *sdktest.Network, node *sdktest.Node) *sdk.Pool {
	template := network.NewPool(0, network)
	pool, err := sdk.NewPoolFromClients([]*sdk.Client{node.NewClient()}, sdk.Options{GenesisRoot: template.GetGenesisRoot(), Verifier: template.GetVerifier()})
	requireNoError(t, err)
	return pool
}

func TestGatewayWithAWrongClockLeavesTheVerdictToItsSibling(t *testing.T) {
	// All gateways share the simulated clock. The faulty one differs by its node's report, and the beneficiary's also by a timeout that has passed.
	for _, offset := range []time.Duration{-2 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint("payer/", offset), func(t *testing.T) {
			runOnNodes(t, 2, func(t *testing.T, network *sdktest.Network) {
				b := newSplitBanks(t, network, 0)
				setClockOffset(network.Nodes[1], offset)
				b.gateways[1][0].answerItems(acceptance)
				faulty, sibling := b.gateways[0][0], b.gateways[0][1]
				faulty.checkResponse("GET /v1/health", "", http.StatusServiceUnavailable, "clock has offset="+offset.String())
				faulty.checkResponse(postInstant, formatInstantMessage(-offset), http.StatusServiceUnavailable, "clock")
				b.isDown[1][0].Store(true)
				faulty.checkResponse(postInstant, formatInstantMessage(0), http.StatusServiceUnavailable, "clock")
				b.isDown[1][0].Store(false)
				sibling.checkOutcome(postInstant, formatInstantMessage(0), "ACSC")
			})
		})
	}
	t.Run("beneficiary", func(t *testing.T) {
		runOnNodes(t, 2, func(t *testing.T, network *sdktest.Network) {
			b := newSplitBanks(t, network, 1)
			setClockOffset(network.Nodes[1], 8*time.Second)
			b.gateways[1][0].instant.Timeout = time.Millisecond
			b.gateways[1][1].answerItems(acceptance)
			b.gateways[0][0].checkOutcome(postInstant, formatInstantMessage(-time.Second), "ACSC")
		})
	})
}

func TestOneNodeCannotFailTheHealthCheck(t *testing.T) {
	for name, setFault := range map[string]func(*sdktest.Node){
		"clock":         func(node *sdktest.Node) { setClockOffset(node, time.Minute) },
		"reached_stake": func(node *sdktest.Node) { node.SetBehavior(sdktest.Behavior{IsPartitioned: true, IsFrozen: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnNodes(t, 3, func(t *testing.T, network *sdktest.Network) {
				f := newFixture(t, network, 0, defaultLimits)
				checkHealth := func(faultyNodes []*sdktest.Node, expectedStatus int, expectedTexts ...string) {
					t.Helper()
					for _, node := range faultyNodes {
						setFault(node)
					}
					time.Sleep((maxHealthyLagSlots + 2) * time.Duration(network.Config.SlotDurationMs) * time.Millisecond)
					f.checkResponse("GET /v1/health", "", expectedStatus, expectedTexts...)
				}
				checkHealth(nil, http.StatusOK)
				checkHealth(network.Nodes[:1], http.StatusOK)
				checkHealth(network.Nodes[1:], http.StatusServiceUnavailable, name)
			})
		})
	}
}

// revocablePeers is a gateway's endpoint whose own credential can become invalid.
type revocablePeers struct {
	*instantBanks
	isRevoked atomic.Bool
}

func (p *revocablePeers) CheckCredential(context.Context, uint64) error {
	if p.isRevoked.Load() {
		return errors.New("CRED-5")
	}
	return nil
}

func TestGatewayWithAnInvalidCredentialLeavesTheVerdictToItsSibling(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		faulty, sibling, peers := b.gateways[0][0], b.gateways[0][1], &revocablePeers{instantBanks: b}
		faulty.instant.Peers = peers
		faulty.checkResponse("GET /v1/health", "", http.StatusOK)
		time.AfterFunc(time.Second, func() { peers.isRevoked.Store(true) }) // During the first request, which nobody answers.
		faulty.checkResponse(postInstant, formatInstantMessage(0), http.StatusServiceUnavailable, "CRED-5")

		b.gateways[1][0].answerItems(acceptance)
		message := formatInstantMessage(0)
		const recall = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq/></Document>`
		for line, body := range map[string]string{"GET /v1/health": "", postInstant: message, "POST /v1/messages?member=1": recall} {
			faulty.checkResponse(line, body, http.StatusServiceUnavailable, "CRED-5")
		}
		sibling.checkOutcome(postInstant, message, "ACSC")
	})
}

// A node's peer_clock_ms is behind by the delay of its links, and its clock_ms is not.
func TestSlowLinksAreNoWrongClock(t *testing.T) {
	for _, c := range []struct {
		nodeOffset, peerOffset time.Duration
		expectedStatus         int
	}{
		{0, 900 * time.Millisecond, http.StatusOK},
		{0, 3 * time.Second, http.StatusOK},
		{time.Second, 2 * time.Second, http.StatusServiceUnavailable},
		{0, -time.Second, http.StatusServiceUnavailable}, // The whole site is behind, which no delay explains.
		{0, 5 * time.Second, http.StatusServiceUnavailable},
	} {
		t.Run(fmt.Sprint(c.nodeOffset, "/", c.peerOffset), func(t *testing.T) {
			runOnNodes(t, 1, func(t *testing.T, network *sdktest.Network) {
				f := newFixture(t, network, 0, defaultLimits)
				network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(_ string, body []byte) []byte {
					return setClockField(setClockField(body, "clock_ms", c.nodeOffset), "peer_clock_ms", c.peerOffset)
				}})
				time.Sleep(time.Second)
				f.checkResponse("GET /v1/health", "", c.expectedStatus)
			})
		})
	}
}
