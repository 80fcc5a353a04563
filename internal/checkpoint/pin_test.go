package checkpoint

import (
	"errors"
	"fmt"
	"testing"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestCheckpointOfASetBeforeThePinsIsRefused(t *testing.T) {
	honest, forged := sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
	honest.Advance()
	honest.Advance()
	honest.ReplaceGroup()
	for range 12 {
		honest.Advance()
		forged.Advance()
	}
	network, err := forged.WriteDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	verifier, err := NewVerifier(network)
	if err != nil {
		t.Fatal(err)
	}
	bundle, _, err := verifier.Download(t.Context(), forged.Nodes[0].NewClient())
	if err != nil {
		t.Fatal(err)
	}
	chain := honest.GetFinalizedChain()
	if err := verifier.checkPinnedSets(bundle, chain[0].Block.Header.SetsRoot); err != nil {
		t.Errorf("error=%v for a pin of the genesis set, expected none", err)
	}
	if err := verifier.checkPinnedSets(bundle, chain[len(chain)-1].Block.Header.SetsRoot); !errors.Is(err, sdk.ErrRetiredSet) {
		t.Errorf("error=%v for a pin of the next set, expected ErrRetiredSet", err)
	}
}

func FuzzParsePin(f *testing.F) {
	f.Add(fmt.Sprintf(" 0X%064X:7\n", 255))
	f.Fuzz(func(t *testing.T, text string) {
		pin, err := ParsePin(text)
		if again, _ := ParsePin(fmt.Sprintf("%s:%d", pin.BlockRoot, pin.Epoch)); err == nil && again != pin {
			t.Errorf("pin=%v, expected %v", again, pin)
		}
	})
}
