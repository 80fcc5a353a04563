package sdk_test

import (
	"errors"
	"math"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestFeedAndReceiptHaveTheWordsAndResultsOfVersion3(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	client := network.NewPool(0, newValidatingTransport(t, network)).GetCurrent()
	network.ApplyOperation(0, types.BlockAccounts{DebitBlocked: []uint64{8}})
	advanceSlots(network, 1)
	transfers := []types.Transfer{
		{Sender: 0, Recipient: 1, Amount: 5, Reference: [16]byte{1}, Writer: sdk.NewWriter(), CheckedHeight: 1},
		{Sender: 4, Recipient: 1, Amount: 6, Reference: [16]byte{1}, Writer: math.MaxUint32, CheckedHeight: 1},
		{Sender: 8, Recipient: 1, Amount: 7, Reference: [16]byte{2}},
	}
	for index := range transfers {
		transfers[index].ExpirySlot = math.MaxUint64
		signed := sdk.SignTransfer(network.GetAccountKey(transfers[index].Sender), transfers[index], network.GenesisRoot)
		_, err := client.SubmitTransfers(t.Context(), []types.SignedTransfer{signed})
		requireNoError(t, err)
	}
	advanceSlots(network, 2)
	verifier := newVerifier(t, network)
	page, err := verifier.GetFeedPage(t.Context(), client, 0, sdk.Cursor{}, 9)
	requireNoError(t, err)
	for index, expected := range []string{"settled ", "ignored duplicate", "rejected blocked"} {
		item := page.Items[index]
		_, proved, err := verifier.GetReceipt(t.Context(), client, transfers[index].ID())
		requireNoError(t, err)
		if string(item.Status)+" "+item.Reason != expected || item.GetTransfer() != transfers[index] || proved.Reason != item.Reason {
			t.Errorf("item=%+v and receipt=%+v, expected %q for %+v", item, proved, expected, transfers[index])
		}
	}
	requireFeed(t, network, "0-0", 5, 7) // The recipient's feed lacks the ignored transfer.
	if account, err := verifier.GetAccount(t.Context(), client, 1); err != nil || account.Balance != sdktest.InitialBalance+5 {
		t.Errorf("account=%+v and error=%v, expected only the settled amount", account, err)
	}
	if account, err := verifier.GetAccount(t.Context(), client, 4); err != nil || account.Nonce != 1 || account.Balance != sdktest.InitialBalance {
		t.Errorf("account=%+v and error=%v, expected that the ignored transfer takes only its nonce", account, err)
	}
}

func TestAccountAbove32BitsIsNeitherSignedNorSent(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	signed := sdk.SignTransfer(network.GetAccountKey(0), types.Transfer{Recipient: 1<<32 + 1, Amount: 5, ExpirySlot: 99}, network.GenesisRoot)
	_, err := network.Nodes[0].NewClient().SubmitTransfers(t.Context(), []types.SignedTransfer{signed})
	if !errors.Is(err, sdk.ErrMalformedTransfer) || !sdk.IsPermanent(err) || signed.Signature != (types.EdSignature{}) {
		t.Errorf("signature=%x and error=%v, expected none and a permanent ErrMalformedTransfer", signed.Signature, err)
	}
}

func TestCheckedHeightEndsBeforeTheLedgerSaturates(t *testing.T) {
	if height, err := sdk.NewCheckedHeight(math.MaxUint32 - 1); err != nil || height != math.MaxUint32-1 {
		t.Errorf("height=%d and error=%v, expected 2^32 - 2", height, err)
	}
	if _, err := sdk.NewCheckedHeight(math.MaxUint32); err == nil {
		t.Error("height 2^32 - 1 was accepted")
	}
}
