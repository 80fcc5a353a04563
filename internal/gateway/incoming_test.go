package gateway

import (
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func (f *fixture) settleOrder(number int, sender, recipient, amount uint64) {
	f.t.Helper()
	f.checkResponse("PUT /v1/payments/"+formatUETR(number)+"?wait=finalized", formatOrder(sender, recipient, amount), 200, `"finalized":true`)
}

func TestStreamHasEachCreditOnce(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		sender, receiver := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 1, defaultLimits)
		sender.settleOrder(1, 0, 1, 10)
		sender.settleOrder(2, 0, 1, 2*sdktest.InitialBalance) // Rejected.
		sender.settleOrder(3, 0, 2, 30)                       // Another member's.
		receiver.settleOrder(4, 1, 0, 40)                     // Outgoing.
		receiver.settleOrder(5, 1, 1, 50)                     // No balance changes.
		sender.settleOrder(6, 0, 5, 60)
		var page gatewayapi.CreditPage
		var amounts []uint64
		for !page.IsComplete && !t.Failed() {
			response := receiver.checkResponse("GET /v1/incoming?limit=1&cursor="+page.NextCursor.String(), "", 200)
			requireNoError(t, json.Unmarshal(response.Body.Bytes(), &page))
			for _, credit := range page.Data {
				amounts = append(amounts, credit.Amount)
			}
		}
		if !slices.Equal(amounts, []uint64{10, 60}) {
			t.Errorf("amounts=%v, expected 10 and 60", amounts)
		}
		receiver.checkResponse("GET /v1/incoming?format=camt.054", "", 200, "camt.054.001.08", "<UETR>"+formatUETR(1), ">0.60<")
		receiver.checkResponse("GET /v1/incoming/"+formatUETR(1), "", 200, `"amount":"10"`)
		receiver.checkResponse("GET /v1/incoming/"+formatUETR(4), "", 404)
		receiver.checkResponse("GET /v1/payments/"+formatUETR(1), "", 404)

		poll := "GET /v1/incoming?wait=finalized&cursor=" + page.NextCursor.String()
		if cursor := receiver.checkResponse(poll+"&format=camt.054", "", 204).Header().Get("Puddlewick-Next-Cursor"); cursor == "" ||
			cursor == page.NextCursor.String() {
			t.Errorf("cursor=%q after a poll over empty blocks, expected one after %s", cursor, page.NextCursor)
		}
		var group sync.WaitGroup
		group.Go(func() { receiver.checkResponse(poll, "", 200, `"amount":"70"`) })
		time.Sleep(pollTimeout / 2)
		sender.settleOrder(7, 0, 1, 70)
		group.Wait()

		receiver.settleOrder(1, 1, 2, 9) // An intermediary passes a payment on under its UETR.
		receiver.checkResponse("GET /v1/payments/"+formatUETR(1), "", 200, `"amount":"9"`)
	})
}

func TestOnlyTheExactPaymentMatches(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		sender, receiver := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 1, defaultLimits)
		checkMatch := func(expected gatewayapi.MatchOutcome, replacements ...string) {
			t.Helper()
			receiver.checkResponse("POST /v1/matches", formatMessage(replacements...), 200, `"match":"`+string(expected))
		}
		newFixture(t, network, 2, defaultLimits).settleOrder(1, 2, 1, 1250)
		checkMatch(gatewayapi.MatchNotFound)
		sender.checkResponse("POST /v1/payment-files", formatMessage(), 200, "ACSC")
		sender.checkResponse("POST /v1/matches", formatMessage(), 200, "not_found")
		checkMatch(gatewayapi.MatchMismatch, "12.50", "125")
		checkMatch(gatewayapi.MatchSettled)
		checkMatch(gatewayapi.MatchDuplicate, "Creditor", "Other")
		checkMatch(gatewayapi.MatchSettled)

		sender.settleOrder(2, 0, 1, 9_999_900)
		checkMatch(gatewayapi.MatchRejected, formatUETR(1), formatUETR(2), "12.50", "99999")
		withoutUETR := []string{"<UETR>" + formatUETR(1) + "</UETR>", ""}
		sender.checkResponse("POST /v1/payment-files", formatMessage(withoutUETR...), 200, "ACSC")
		checkMatch(gatewayapi.MatchSettled, withoutUETR...)
		checkTransferCount(t, network, 0, 3)
	})
}

func TestMatchWithinOneMemberComparesDetails(t *testing.T) {
	runForEachTimeLimit(t, func(t *testing.T, network *sdktest.Network, formatMessage func(...string) string) {
		paid, other := formatMessage("BBBBDEFF", "AAAADEFF002"), formatMessage("BBBBDEFF", "AAAADEFF002", "Creditor", "Other")
		newFixture(t, network, 0, defaultLimits).checkResponse(postFile, paid, 200, "<TxSts>ACSC")
		second := newFixture(t, network, 0, defaultLimits)
		second.checkResponse("POST /v1/matches", other, 200, `"match":"duplicate"`)
		second.checkResponse(postFile, other, 409, "other business details")
		second.checkResponse("POST /v1/matches", paid, 200, `"match":"settled"`)
		second.checkResponse(postFile, paid, 200, "<TxSts>ACSC")
	})
}

func TestCursorOfAnotherNetworkIsRefused(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		newFixture(t, network, 0, defaultLimits).settleOrder(1, 0, 1, 10)
		receiver, other := newFixture(t, network, 1, defaultLimits), sdktest.NewNetwork(2, 1)
		foreign := other.NewPool(0, other).GetVerifier().NewCursor(network.GetFinalizedPosition())
		for _, query := range []string{"cursor=" + foreign.String(), "cursor=900000-0", "wait=finalized&cursor=900000-0"} {
			receiver.checkResponse("GET /v1/incoming?"+query, "", 400, "cursor")
		}
		receiver.checkResponse("GET /v1/incoming?cursor=1-0", "", 200, `"amount":"10"`)
	})
}
