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
