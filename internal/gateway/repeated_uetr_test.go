package gateway

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// submitTransfer sends UETR 1 to account 1, as software without an outbox does.
func submitTransfer(t *testing.T, network *sdktest.Network, sender, amount uint64) {
	submitThrough(t, network, network.Nodes[0], sender, amount)
}

func submitThrough(t *testing.T, network *sdktest.Network, node *sdktest.Node, sender, amount uint64) {
	uetr, err := sdk.ParseUETR(formatUETR(1))
	requireNoError(t, err)
	client := node.NewClient()
	account, err := client.GetHeadAccount(t.Context(), sender)
	requireNoError(t, err)
	transfer := types.Transfer{Sender: sender, Recipient: 1, Amount: amount, Nonce: account.Nonce,
		PreviousHash: account.PreviousHash, ExpirySlot: 1000, Reference: uetr}
	_, err = client.SubmitTransfers(t.Context(), []types.SignedTransfer{sdk.SignTransfer(network.GetAccountKey(sender), transfer, network.GenesisRoot)})
	requireNoError(t, err)
}

func TestWaitForCancelledOrderReturnsSettledPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		f, path := newFixture(t, network, 0, defaultLimits), "/v1/payments/"+formatUETR(1)
		f.checkResponse("PUT "+path, formatOrder(0, 1, 10), 200, "pending")
		var group sync.WaitGroup
		waitForPayment := func() { f.checkResponse("GET "+path+"?wait=finalized", "", 200, "settled", `"sender":"4"`) }
		group.Go(waitForPayment)
		synctest.Wait()
		network.Nodes[0].Wipe()
		submitTransfer(t, network, 4, 10)
		network.AddBlock()
		network.FinalizeHead()
		time.Sleep(time.Second)
		group.Go(waitForPayment) // The outbox now has the settled transfer and the queued order.
		synctest.Wait()
		defer network.RunSlots(func(int) { network.Advance() })()
		group.Wait()
	})
}

// The ledger of version 3 ignores such a repetition.
func TestEverySettledTransferOfSenderIsListedAndMatched(t *testing.T) {
	runWithOptions(t, sdktest.Options{ProtocolVersion: types.Version2}, func(t *testing.T, network *sdktest.Network) {
		receiver := newFixture(t, network, 1, defaultLimits)
		for _, amount := range []uint64{700, 1250} {
			submitTransfer(t, network, 0, amount)
			time.Sleep(5 * time.Second)
		}
		for range 2 {
			receiver.checkResponse("POST /v1/matches", formatMessage(), 200, `"match":"settled"`, `"amount":"1250"`)
			receiver.checkResponse("POST /v1/matches", formatMessage("Creditor", "Other"), 200, `"match":"duplicate"`)
			receiver.checkResponse("POST /v1/matches", formatMessage("Creditor", "Other", "12.50", "7"), 200, `"match":"settled"`, `"amount":"700"`)
			receiver.checkResponse("POST /v1/matches", formatMessage("12.50", "8"), 200, `"match":"mismatch"`)
		}
		var list gatewayapi.Response[[]gatewayapi.Payment]
		requireNoError(t, json.Unmarshal(receiver.checkResponse("GET /v1/incoming/"+formatUETR(1), "", 200).Body.Bytes(), &list))
		if len(list.Data) != 2 || list.Data[0].Amount != 700 || list.Data[1].Amount != 1250 {
			t.Errorf("payments=%+v, expected the amounts 700 and 1250", list.Data)
		}
	})
}

func TestQueuedPaymentRefusesEarlierExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		f, order := newFixture(t, network, 0, defaultLimits), formatOrder(0, 1, 10)
		addExpiry := func(slot string) string { return strings.Replace(order, "}", `,"expiry_slot":"`+slot+`"}`, 1) }
		unlimited, limited := "PUT /v1/payments/"+formatUETR(1), "PUT /v1/payments/"+formatUETR(2)
		f.checkResponse(unlimited, order, 200)
		f.checkResponse(unlimited, addExpiry("500"), 503, "no expiry")
		f.checkResponse(limited, addExpiry("500"), 200)
		f.checkResponse(limited, addExpiry("499"), 503, "expiry_slot=500")
		for _, body := range []string{addExpiry("500"), addExpiry("501"), order} {
			f.checkResponse(limited, body, 200)
		}
		defer network.RunSlots(func(int) { network.Advance() })()
		f.settleOrder(1, 0, 1, 10)
		f.checkResponse(unlimited, addExpiry("500"), 200, "settled")
	})
}

func TestExpiryInTheRangeOfTagsIsRefused(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		put := func(expirySlot uint64, expectedStatus int, expectedText string) {
			t.Helper()
			order := strings.Replace(formatOrder(0, 1, 10), "}", fmt.Sprintf(`,"expiry_slot":"%d"}`, expirySlot), 1)
			f.checkResponse("PUT "+paymentPath+"?wait=finalized", order, expectedStatus, expectedText)
		}
		put(1<<63, 400, "expected one below 2^63")
		put(1<<63+1<<62-1, 400, "expected one below 2^63")
		put(1<<63-1, 200, "settled")
		put(1<<63+1, 200, "settled")
		f.checkResponse("PUT /v1/payments/"+formatUETR(2), formatOrder(0, 1<<32+1, 10), 400, "unknown account")
		checkTransferCount(t, network, 0, 1)
	})
}
