package gateway

import (
	"encoding/json"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

var paymentPath = "/v1/payments/" + formatUETR(1)

func TestPaymentIsMadeOnce(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		first, second := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 0, defaultLimits)
		first.checkResponse("GET "+paymentPath+"?wait=finalized", "", 404, "payment_not_found")
		first.checkResponse("PUT "+paymentPath, formatOrder(0, 1, 1250), 200, `"status":"pending"`, `"block_slot":null`, `"id":"0x`)
		first.checkResponse("GET "+paymentPath, "", 200, `"status":"pending"`, `"id":"0x`)
		var group sync.WaitGroup
		for _, f := range []*fixture{first, second, first, second} {
			group.Go(func() {
				f.checkResponse("PUT "+paymentPath+"?wait=finalized", formatOrder(0, 1, 1250), 200, `"status":"settled"`)
			})
		}
		result := first.checkResponse("GET "+paymentPath+"?wait=finalized", "", 200, `"finalized":true`).Body.String()
		group.Wait()
		for _, f := range []*fixture{first, second, newFixture(t, network, 0, defaultLimits)} {
			f.checkResponse("GET "+paymentPath, "", 200, result)
			f.checkResponse("PUT "+paymentPath, formatOrder(0, 1, 1250), 200, result)
			for _, order := range []string{formatOrder(4, 1, 1250), formatOrder(0, 2, 1250), formatOrder(0, 1, 1251)} {
				f.checkResponse("PUT "+paymentPath, order, 409, "uetr_conflict")
			}
		}
		checkTransferCount(t, network, 0, 1)
		first.checkResponse("GET /metrics", "", 200, `puddlewick_gateway_errors_total{error="uetr_conflict"} 3`, "puddlewick_gateway_queued_payments 0")
	})
}

func TestInvalidRequestsPayNothing(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		order := formatOrder(0, 1, 5)
		for _, test := range []struct{ original, replacement, expected string }{
			{`"sender":"0",`, "", "sender is missing"},
			{`"5"`, `5`, "decimal digits"}, {`"5"`, `"12.50"`, "decimal digits"}, {`"5"`, `"-5"`, "decimal digits"}, {`"0"`, `null`, "decimal digits"},
			{`"5"`, `"18446744073709551616"`, "below 2^64"}, {`"1"`, `"0001"`, "leading zeros"},
			{`"5"`, `"0"`, "invalid_payment"}, {`"1"`, `"16"`, "recipient=16"},
			{`}`, `,"amount":"6"}`, "repeated"}, {`}`, `,"currency":"USD"}`, "unknown"}, {`}`, `,"expiry_slot":"0"}`, "positive slot"},
			{`}`, `}{}`, "not a JSON object"}, {order, "", "not a JSON object"},
		} {
			f.checkResponse("PUT "+paymentPath, strings.Replace(order, test.original, test.replacement, 1), 400, test.expected)
		}
		f.checkResponse("PUT "+paymentPath, order+strings.Repeat(" ", maxOrderBytes), 413)
		f.checkResponse("PUT "+paymentPath+"?wait=final", order, 400, "wait=")
		f.checkResponse("PUT /v1/payments/1", order, 400, "uetr=")
		f.checkResponse("POST "+paymentPath, order, 405, "PUT, GET")
		f.checkResponse("GET /v2", "", 404, `"not_found"`)
		f.checkResponse("POST /v1/payment-files?dryrun=true", formatMessage(), 400, "dryrun")
		f.checkResponse("POST /v1/payment-files?dry_run", formatMessage(), 400, "dry_run")
		f.checkResponse("POST /v1/payment-files?dry_run=true;wait=included", formatMessage(), 400, "semicolon")
		f.checkResponse("POST /v1/payment-files?dry_run=true", formatMessage(), 200, `"new":"1"`, `"total":"1250"`)
		f.checkResponse("POST /v1/payment-files", formatMessage("CLRG", "COVE"), 400, "line 2: SttlmMtd")
		f.checkResponse("POST /v1/payment-files", formatMessage("Dt>20", "Dt>19"), 400, "before today")
		for _, query := range []string{"cursor=", "cursor=7", "limit=0", "member=1", "format=csv", "limit=1&limit=2"} {
			f.checkResponse("GET /v1/incoming?"+query, "", 400, "malformed_request")
		}
		checkTransferCount(t, network, 0, 0)
	})
}

func TestFileWithReusedIdentifiersIsRefused(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		for _, message := range []string{formatMessage(), formatMessage("<UETR>"+formatUETR(1)+"</UETR>", "")} {
			for range 2 {
				f.checkResponse("POST /v1/payment-files", message, 200, "<TxSts>ACSC", "<OrgnlEndToEndId>E1", "<OrgnlUETR>")
			}
			f.checkResponse("POST /v1/payment-files", strings.Replace(message, "Creditor", "Other", 1), 409, "line 3")
			f.checkResponse("POST /v1/payment-files", strings.Replace(message, "12.50", "12.51", 1), 409, "line 3")
		}
		checkTransferCount(t, network, 0, 2)
	})
}

func TestFileReportsRejections(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		time.Sleep(3 * time.Second)
		timeLimit := "<SttlmTmReq><RjctTm>" + time.Now().Format("15:04:05Z07:00") + "</RjctTm></SttlmTmReq>"
		f.checkResponse("POST /v1/payment-files", formatMessage("<DbtrAgt>", timeLimit+"<DbtrAgt>"), 200, "<TxSts>RJCT", "TM01")
		f.checkResponse("POST /v1/payment-files", "uetr,sender,recipient,amount\n"+formatUETR(2)+",0,1,99999\n", 200, "<TxSts>RJCT", "AM04")
	})
}

func TestOutageEndsWaitsAndKeepsPayment(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, testLimits{Limits: Limits{RequestCount: 1}, queuedCount: 1})
		var monitor errgroup.Group
		monitor.Go(func() error { return f.monitorNodes(t.Context()) })
		t.Cleanup(func() { requireNoError(t, monitor.Wait()) })
		f.checkResponse("GET /v1/health", "", 200)
		network.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		f.checkResponse("PUT "+paymentPath, formatOrder(0, 1, 5), 200, "pending")
		f.checkResponse("PUT /v1/payments/"+formatUETR(2), formatOrder(0, 1, 5), 429, "no final result")

		var group sync.WaitGroup
		group.Go(func() {
			f.checkResponse("PUT "+paymentPath+"?wait=finalized", formatOrder(0, 1, 5), 503, "may still settle")
		})
		time.Sleep(3 * nodeTimeout)
		synctest.Wait()
		f.checkResponse("GET "+paymentPath, "", 429, "requests are in progress")
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		group.Wait()
		f.checkResponse("GET /v1/health", "", 503)
		f.checkResponse("GET /v1/payments/"+formatUETR(2), "", 503)

		network.Nodes[0].Wipe()
		network.Nodes[0].SetBehavior(sdktest.Behavior{})
		checkTransferCount(t, network, 0, 1)
		f.checkResponse("PUT /v1/payments/"+formatUETR(2)+"?wait=finalized", formatOrder(0, 1, 5), 200, "settled")
	})
}

func FuzzParseOrder(f *testing.F) {
	f.Add([]byte(formatOrder(0, 1, 5)))
	f.Fuzz(func(t *testing.T, body []byte) {
		order, err := parseOrder(body)
		if err != nil {
			return
		}
		var expected gatewayapi.Order
		requireNoError(t, json.Unmarshal(body, &expected))
		if order != expected {
			t.Fatalf("order=%+v, expected %+v", order, expected)
		}
	})
}

func TestSecondGatewayRefusesEarlierExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, order := sdktest.NewNetwork(1, 1), formatOrder(0, 1, 10)
		first, second := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 0, defaultLimits)
		addExpiry := func(slot string) string { return strings.Replace(order, "}", `,"expiry_slot":"`+slot+`"}`, 1) }
		unlimited, limited := " /v1/payments/"+formatUETR(1), " /v1/payments/"+formatUETR(2)
		first.checkResponse("PUT"+unlimited, order, 200)
		first.checkResponse("PUT"+limited, addExpiry("500"), 200)
		for range 2 { // The order is stored and may be sent, so the answer must not be 409.
			second.checkResponse("PUT"+unlimited, addExpiry("500"), 503, "no expiry")
			second.checkResponse("PUT"+limited, addExpiry("499"), 503, "expiry_slot=500")
		}
		second.checkResponse("PUT"+limited, addExpiry("498"), 503, "expiry_slot=499")
		second.checkResponse("PUT"+limited, addExpiry("500"), 200)
		second.checkResponse("PUT"+unlimited, order, 200)
		second.checkResponse("GET"+unlimited+"?wait=acknowledged", "", 200, "pending")
		defer network.RunSlots(func(int) { network.Advance() })()
		second.settleOrder(1, 0, 1, 10)
		second.checkResponse("PUT"+unlimited, addExpiry("500"), 200, "settled")
	})
}

func TestStoredFileGetsNoConflictForAnotherGatewaysExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(0))))
		first, second := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 0, defaultLimits)
		first.checkResponse("POST /v1/payment-files?wait=acknowledged", formatMessage(), 200)
		other := formatMessage(formatUETR(1), formatUETR(2), "E1", "E2")
		other = other[strings.Index(other, "<CdtTrfTxInf>"):strings.Index(other, "</FIToFICstmrCdtTrf>")]
		deadline := "<SttlmTmReq><RjctTm>" + time.Now().Add(10*time.Minute).Format("15:04:05Z07:00") + "</RjctTm></SttlmTmReq>"
		message := formatMessage("<NbOfTxs>1", "<NbOfTxs>2", "<DbtrAgt>", deadline+"<DbtrAgt>", "</CdtTrfTxInf>", "</CdtTrfTxInf>"+other)
		defer network.RunSlots(func(int) { network.Advance() })()
		second.checkResponse("POST /v1/payment-files?wait=acknowledged", message, 200, "AM05", "ACSC")
		second.checkResponse("POST /v1/payment-files", message, 409, "1 other payments of this batch were accepted")
	})
}
