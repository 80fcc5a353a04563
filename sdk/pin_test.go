package sdk_test

import (
	"errors"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Networks with one seed have the same keys, so a second one stands for what the retired genesis set can sign.
func TestRetiredSetCannotProveAnotherChain(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	client := network.Nodes[0].NewClient()
	oldID := submitTransfers(t, network, client, 5)[0]
	for range 2 {
		advanceSlots(network, 3)
		network.ReplaceGroup()
		advanceSlots(network, 5)
	}
	verifier := newVerifier(t, network)
	_, err := verifier.GetFinalizedHeader(t.Context(), client)
	requireNoError(t, err)
	var pin sdk.Pin
	requireNoError(t, pin.UnmarshalText([]byte(verifier.GetPin().String())))
	if pin.SetNumber != 2 {
		t.Fatalf("pin=%s, expected set 2", pin)
	}
	oldReceipt, _, err := verifier.GetReceipt(t.Context(), client, oldID)
	requireNoError(t, err)

	for name, test := range map[string]struct {
		extend       func(*sdktest.Network)
		offlineError error
	}{
		"later block": {func(forged *sdktest.Network) { advanceSlots(forged, 30) }, sdk.ErrRetiredSet},
		"own handoffs": {func(forged *sdktest.Network) {
			forged.RotateAccountKey(5) // Its next keys differ from the real chain's.
			for range 3 {
				forged.ReplaceGroup()
				advanceSlots(forged, 5)
			}
		}, sdk.ErrRetiredSet},
		"earlier block": {func(*sdktest.Network) {}, sdk.ErrUnconfirmedReceipt},
	} {
		forged := sdktest.NewNetwork(1, 1)
		forgedClient := forged.Nodes[0].NewClient()
		test.extend(forged)
		id := submitTransfers(t, forged, forgedClient, 999)[0]
		advanceSlots(forged, 3)
		receipt, _, err := newVerifier(t, network).GetReceipt(t.Context(), forgedClient, id)
		requireNoError(t, err)

		pinned := newVerifier(t, network)
		requireNoError(t, pinned.AddPin(pin))
		for _, v := range []*sdk.Verifier{verifier, pinned} {
			_, feedError := v.GetFeedPage(t.Context(), forgedClient, 1, sdk.Cursor{}, 10)
			_, accountError := v.GetAccount(t.Context(), forgedClient, 1)
			_, statusError := v.GetTransferStatus(t.Context(), forgedClient, id)
			_, receiptError := v.VerifyReceipt(receipt)
			if feedError == nil || accountError == nil || statusError == nil || !errors.Is(receiptError, test.offlineError) {
				t.Errorf("%s: the feed gave %v, the account %v, the status %v and the receipt %v", name, feedError, accountError, statusError, receiptError)
			}
			for _, node := range []*sdk.Client{client, forgedClient} {
				if _, err := v.ConfirmReceipt(t.Context(), node, receipt); !errors.Is(err, sdk.ErrRetiredSet) {
					t.Errorf("%s: ConfirmReceipt gave %v, expected ErrRetiredSet", name, err)
				}
			}
			_, err := v.ConfirmReceipt(t.Context(), client, oldReceipt)
			requireNoError(t, err)
		}
	}
}

func FuzzPin(f *testing.F) {
	f.Add(sdk.Pin{SetNumber: 2, Position: types.NewPlainPosition(9)}.String())
	f.Fuzz(func(t *testing.T, text string) {
		var pin, again sdk.Pin
		if pin.UnmarshalText([]byte(text)) == nil && (again.UnmarshalText([]byte(pin.String())) != nil || again != pin) {
			t.Fatalf("pin=%q does not survive a round trip", text)
		}
	})
}

// The first node has the keys of the retired genesis set, and proves a later block than the chain has.
func TestRetiredSetsProofIsNoMinimumOnceTheLaterSetIsKnown(t *testing.T) {
	network, forged := sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
	advanceSlots(network, 3)
	network.ReplaceGroup()
	advanceSlots(network, 8)
	advanceSlots(forged, 30)
	verifier := newVerifier(t, network)
	for _, chain := range []*sdktest.Network{forged, network} {
		_, err := verifier.GetFinalizedHeader(t.Context(), chain.Nodes[0].NewClient())
		requireNoError(t, err)
	}
	if actual, expected := verifier.GetProvedPosition(), network.GetFinalizedPosition(); actual != expected {
		t.Errorf("proved position=%d, expected %d", actual, expected)
	}
}
