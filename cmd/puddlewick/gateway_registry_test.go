package main

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestRegistryIsNotOlderThanAVerifiedProof(t *testing.T) {
	network := sdktest.NewNetwork(1, 2)
	network.AddBlock()
	network.FinalizeHead()
	const path = "/puddlewick/v1/states/finalized/manifest"
	oldManifest, _, err := network.Nodes[0].NewClient().GetBytes(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(requestedPath string, body []byte) []byte {
		if strings.HasSuffix(requestedPath, path) {
			return oldManifest
		}
		return body
	}})
	network.AddBlock()
	network.FinalizeHead()
	nodes := network.NewPool(0, network)
	if _, err := nodes.GetVerifier().GetFinalizedHeader(t.Context(), nodes.GetCurrent()); err != nil {
		t.Fatal(err)
	}
	if core, err := fetchRegistry(t.Context(), nodes); err != nil || core.Position != network.GetFinalizedPosition() {
		t.Errorf("error=%v, expected the registry at position=%d from the other node", err, network.GetFinalizedPosition())
	}
}

func TestHeadsComeFromEveryNodeThatAnswers(t *testing.T) {
	network := sdktest.NewNetwork(1, 3)
	network.AddBlock()
	nodes := network.NewPool(0, network)
	for downCount := range len(network.Nodes) + 1 {
		for _, node := range network.Nodes[:downCount] {
			node.SetBehavior(sdktest.Behavior{IsDown: true})
		}
		heads, err := fetchHeads(t.Context(), nodes)
		if len(heads) != len(network.Nodes)-downCount || (err == nil) != (len(heads) > 0) {
			t.Fatalf("head_count=%d error=%v with down_count=%d, expected the other nodes' heads", len(heads), err, downCount)
		}
		if err == nil && !heads[0].Position.IsAfter(network.GetFinalizedPosition()) {
			t.Errorf("position=%d, expected the unfinalized block's", heads[0].Position)
		}
	}
}
