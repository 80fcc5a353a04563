package checkpoint

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestDownloadVerifiesAcrossASetChange(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.Advance()
	network.ReplaceGroup()
	for range 2 * network.Config.SlotsPerEpoch {
		network.Advance()
	}
	directory, err := network.WriteDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	verifier, err := NewVerifier(directory)
	if err != nil {
		t.Fatal(err)
	}
	node := network.Nodes[0]
	bundle, summary, err := verifier.Download(t.Context(), node.NewClient())
	if err != nil {
		t.Fatal(err)
	}
	if expected := network.GetFinalizedChain()[2*network.Config.SlotsPerEpoch-1].Block; summary.Epoch != 2 ||
		summary.BlockRoot != expected.Root() || len(bundle.Handoffs.Records) != 1 {
		t.Errorf("summary=%+v with %d handoffs, expected epoch 2 at %s and one handoff", summary, len(bundle.Handoffs.Records), expected.Root())
	}

	node.SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if strings.Contains(path, "/chunks/") {
			body[len(body)-1]++
		}
		return body
	}})
	if _, _, err := verifier.Download(t.Context(), node.NewClient()); err == nil || !strings.Contains(err.Error(), "CHECKPOINT-3") {
		t.Errorf("error=%v, expected CHECKPOINT-3", err)
	}
}
