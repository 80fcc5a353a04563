package gateway

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const postOutcome = "POST /v1/instant-outcomes"

func TestInstantPaymentHasOneTransferAtEveryGateway(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		reader, message := b.gateways[1][1].answerItems(acceptance), formatInstantMessage(0) // The first gateway has no poll.
		id := b.gateways[0][0].checkOutcome(postInstant, message, "ACSC")
		item, beneficiary := reader.encodeLastItem(), b.gateways[1][0]
		for _, other := range []string{
			b.gateways[0][1].checkOutcome(postInstant, message, "ACSC"), beneficiary.checkOutcome(postOutcome, item, "ACSC"),
			b.gateways[1][1].checkOutcome(postOutcome, item, "ACSC"),
		} {
			if other != id || id == "" {
				t.Errorf("transfer id=%q, expected %q", other, id)
			}
		}
		checkTransferCount(t, b.network, 0, 2)
		otherCreditor := strings.Replace(message, "Creditor", "Other", 1)
		b.gateways[0][1].checkResponse(postInstant, otherCreditor, http.StatusConflict, "uetr_conflict")
		beneficiary.checkResponse(postOutcome, strings.Replace(item, "Creditor", "Other", 1), http.StatusBadRequest, "unchanged")
		beneficiary.checkResponse(postOutcome, strings.Replace(item, `"1250"`, `"1251"`, 1), http.StatusBadRequest, "Amount:1250")
		b.gateways[0][0].checkResponse(postOutcome, item, http.StatusBadRequest, "recipient=1 belongs to member=1")
		beneficiary.checkResponse("POST /v1/matches", otherCreditor, http.StatusOK, `"duplicate"`)
		beneficiary.checkResponse("POST /v1/matches", message, http.StatusOK, `"match":"settled"`)
		if page := beneficiary.checkResponse("GET /v1/incoming", "", http.StatusOK).Body.String(); strings.Count(page, `"uetr"`) != 1 {
			t.Errorf("page=%s, expected the payment without its claim", page)
		}
	})
}

func TestRefusedInstantPaymentIsVoided(t *testing.T) {
	for name, test := range map[string]struct {
		decision, expected, expectedText, expectedOfItem string
		delay                                            time.Duration
		replacements                                     []string
	}{
		"closed_account":  {decision: `{"decision":"refuse","reason":"AC04"}`, expected: "RJCT AC04", expectedOfItem: "RJCT TM01"},
		"no_answer":       {expected: "RJCT AB05", expectedText: "has not answered", expectedOfItem: "RJCT TM01"},
		"no_gateway":      {decision: acceptance, expected: "RJCT AB05", expectedText: "lists no gateway", replacements: []string{"BBBB", "CCCC"}},
		"late":            {decision: acceptance, expected: "RJCT TM01", delay: -7 * time.Second},
		"future":          {decision: acceptance, expected: "RJCT DT01", delay: 2 * time.Second},
		"ledger_rejected": {decision: acceptance, expected: "RJCT AM04", expectedOfItem: "RJCT AM04", replacements: []string{"12.50", "9999999999999999.99"}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBanks(t, func(t *testing.T, b *instantBanks) {
				reader, message := b.gateways[1][0].answerItems(test.decision), formatInstantMessage(test.delay, test.replacements...)
				b.gateways[0][0].checkOutcome(postInstant, message, test.expected, test.expectedText)
				b.gateways[0][1].checkResponse(postInstant, message, http.StatusOK, "<TxSts>RJCT")
				if test.expectedOfItem != "" {
					b.gateways[1][1].checkOutcome(postOutcome, reader.encodeLastItem(), test.expectedOfItem)
				}
				if name != "ledger_rejected" {
					b.gateways[0][1].checkResponse("PUT /v1/payments/"+formatUETR(1), formatOrder(4, 1, 5), http.StatusOK, `"expired"`)
					checkTransferCount(t, b.network, 0, 1)
				}
			})
		})
	}
}

func TestRequestIsHedgedAndOfferedEachSecond(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		silent, message := b.gateways[1][0].answerItems(""), formatInstantMessage(0)
		b.gateways[1][1].answerItems(acceptance)
		b.isDown[1][1].Store(true)
		time.AfterFunc(2400*time.Millisecond, func() { b.isDown[1][1].Store(false) })
		b.gateways[0][0].checkOutcome(postInstant, message, "ACSC")
		items := silent.listItems()
		if len(items) != 3 {
			t.Errorf("offer count=%d, expected 3", len(items))
		}
		time.Sleep(10 * time.Second)
		b.gateways[1][0].checkResponse("PUT /v1/inbox/"+items[0].ID.String(), acceptance, http.StatusNotFound)
	})
}

func TestSecondContentOfAUETRGetsNoCode(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		reader := b.gateways[1][0].answerItems("")
		b.isDown[1][1].Store(true)
		first, second := formatInstantMessage(0), formatInstantMessage(0, "Creditor", "Other")
		go b.gateways[0][0].checkResponse(postInstant, first, http.StatusOK, "<TxSts>RJCT")
		time.Sleep(time.Millisecond)
		go b.gateways[0][0].checkResponse(postInstant, second, http.StatusOK, "<TxSts>RJCT")
		b.gateways[0][1].checkOutcome(postInstant, second, "RJCT AM05")
		time.Sleep(10 * time.Second)
		if item := reader.encodeLastItem(); strings.Contains(item, "Other") {
			t.Errorf("item=%s, expected only the first content", item)
		}
	})
}

// Both contents are retried at the gateway that has the other one, before the UETR is decided.
func TestContentThatSettlesNeverGetsAConflict(t *testing.T) {
	for name, retryDelay := range map[string]time.Duration{"asking": 0, "queued": 200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runWithBanks(t, func(t *testing.T, b *instantBanks) {
				messages := [2]string{formatInstantMessage(0), formatInstantMessage(0, "Creditor", "Other")}
				readers := [2]*inboxReader{b.gateways[1][0].answerItems(""), b.gateways[1][1].answerItems("")}
				var statuses [2][2]int // By message and gateway.
				var requests sync.WaitGroup
				postMessage := func(index, gatewayIndex int) {
					requests.Go(func() {
						_, response := b.gateways[0][gatewayIndex].sendRequest(postInstant, messages[index])
						statuses[index][gatewayIndex] = response.Code
					})
					time.Sleep(time.Millisecond)
				}
				for index := range messages {
					b.isDown[1][index].Store(false)
					b.isDown[1][1-index].Store(true)
					postMessage(index, index)
					for len(readers[index].listItems()) == 0 {
						time.Sleep(time.Millisecond)
					}
				}
				b.isDown[1][1].Store(true)
				requests.Go(func() {
					time.Sleep(100 * time.Millisecond)
					for index, reader := range readers {
						b.gateways[1][index].checkResponse("PUT /v1/inbox/"+reader.listItems()[0].ID.String(), acceptance, http.StatusNoContent)
					}
				})
				time.Sleep(retryDelay)
				postMessage(0, 1)
				postMessage(1, 0)
				requests.Wait()
				settled, conflicting := [2]int{http.StatusOK, http.StatusOK}, [2]int{http.StatusConflict, http.StatusConflict}
				if statuses != [2][2]int{settled, conflicting} && statuses != [2][2]int{conflicting, settled} {
					t.Errorf("statuses=%v, expected 200 for one message at both gateways, and 409 for the other", statuses)
				}
			})
		})
	}
}

func TestBeneficiaryRefusesAccountsOfOtherMembers(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		reader := b.gateways[1][0].answerItems(acceptance)
		b.gateways[0][0].checkOutcome(postInstant, formatInstantMessage(0), "ACSC")
		item := reader.listItems()[0]
		for _, test := range []struct {
			from, sender, recipient uint64
			expected                string
		}{{2, 0, 1, "AG01"}, {0, 0, 2, "AC03"}, {0, 4, 1, "FF01"}, {0, 0, 5, "FF01"}, {0, 999, 1, "knows no account=999"}} {
			terms := *item.Terms
			terms.Sender, terms.Recipient = test.sender, test.recipient
			if answer := b.sendItem(test.from, gatewayapi.InboxItem{ID: item.ID, Type: item.Type, Terms: &terms},
				item.Message); !strings.Contains(answer, test.expected) {
				t.Errorf("%+v: answer=%s", test, answer)
			}
		}
	})
}

func TestReturnsAreCappedAcrossGateways(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		first, second := b.gateways[1][0], b.gateways[1][1]
		line, message := formatReturn(1, "7.50")
		first.checkResponse(line, message, http.StatusConflict, "return_out_of_order", "no settled payment")
		first.answerItems(acceptance)
		reader := b.gateways[0][0].answerItems(acceptance)
		b.gateways[0][0].checkOutcome(postInstant, formatInstantMessage(0), "ACSC")

		line, message = formatReturn(2, "7.50")
		second.checkResponse(line, message, http.StatusConflict, "number=1 has no final result")
		line, message = formatReturn(1, "7.50")
		id := first.checkOutcome(line, message, "ACSC", "pacs.004.001.09")
		if other := b.gateways[0][1].checkOutcome(postOutcome, reader.encodeLastItem(), "ACSC"); other != id {
			t.Errorf("transfer id=%q, expected %q", other, id)
		}
		line, message = formatReturn(1, "7.51")
		second.checkResponse(line, message, http.StatusConflict, "uetr_conflict")
		for index, test := range [][2]string{{"7.50", "RJCT AM09"}, {"5.00", "ACSC"}, {"0.01", "RJCT AM09"}} {
			line, message = formatReturn(index+2, test[0])
			b.gateways[1][(index+1)%2].checkOutcome(line, message, test[1])
		}
		first.checkResponse(strings.Replace(line, formatUETR(1), formatUETR(2), 1), message, http.StatusBadRequest, "OrgnlUETR")
		first.checkResponse(strings.Replace(line, "returns/4", "returns/0", 1), message, http.StatusBadRequest, "number=0")
	})
}

func TestCancellationAnswersWithTheChainsDecision(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		first, second := b.gateways[0][0], b.gateways[0][1]
		first.checkResponse("DELETE /v1/payments/"+formatUETR(1), "", http.StatusBadRequest, "sender is missing")
		first.checkResponse("DELETE /v1/payments/"+formatUETR(1)+"?sender=999", "", http.StatusBadRequest, "expected an index below 16")
		first.checkResponse("DELETE /v1/payments/"+formatUETR(1)+"?sender=1", "", http.StatusBadRequest, "belongs to member=1")
		first.checkResponse("DELETE /v1/payments/"+formatUETR(1)+"?sender=0", "", http.StatusOK, `"expired"`)
		first.checkOutcome(postInstant, formatInstantMessage(0), "RJCT DS02")
		second.checkResponse("POST /v1/payment-files", formatMessage(), http.StatusOK, "<TxSts>RJCT")
		for number, canceller := range map[int]*fixture{2: first, 3: second} {
			first.checkResponse("PUT /v1/payments/"+formatUETR(number), formatOrder(0, 1, 5), http.StatusOK, `"pending"`)
			canceller.checkResponse("DELETE /v1/payments/"+formatUETR(number)+"?sender=0", "", http.StatusOK, `"settled"`, `"amount":"5"`)
		}
	})
}

func TestMessageIsDeliveredOnceTheBankAnswers(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		const recall = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq/></Document>`
		sender := b.gateways[0][0]
		sender.checkResponse("POST /v1/messages?member=1", recall, http.StatusServiceUnavailable, "has not polled")
		reader := b.gateways[1][1].answerItems(acceptance)
		sender.checkResponse("POST /v1/messages?member=1", recall, http.StatusNoContent)
		if items := reader.listItems(); len(items) != 1 || items[0].Type != "camt.056" || items[0].Member != 0 || items[0].Message != recall {
			t.Errorf("items=%+v, expected the recall", items)
		}
		sender.checkResponse("POST /v1/messages?member=1", formatMessage(), http.StatusBadRequest, "camt.056")
		sender.checkResponse("POST /v1/messages?member=1", recall+strings.Repeat(" ", 64<<10), http.StatusRequestEntityTooLarge)
		b.gateways[1][1].checkResponse(postOutcome, reader.encodeLastItem(), http.StatusBadRequest, "no terms")
	})
}

func TestInstantPaymentNeedsVersion3(t *testing.T) {
	runWithOptions(t, sdktest.Options{Seed: 1, NodeCount: 1, ProtocolVersion: types.Version2}, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		f.checkResponse(postInstant, formatInstantMessage(0), http.StatusServiceUnavailable, "upgrade_required")
		f.checkResponse("DELETE /v1/payments/"+formatUETR(1)+"?sender=0", "", http.StatusServiceUnavailable, "upgrade_required")
	})
}

func TestPolicyOfEitherBankVoidsAnInstantPayment(t *testing.T) {
	for member, test := range [][2]string{{"max_amount: 1249", "RJCT AM02"}, {"blocked_senders: [0]", "RJCT AC06"}} {
		t.Run(test[1], func(t *testing.T) {
			runWithBanks(t, func(t *testing.T, b *instantBanks) {
				path := filepath.Join(t.TempDir(), "policy.yaml")
				requireNoError(t, os.WriteFile(path, []byte(test[0]), 0o600))
				var err error
				b.gateways[member][0].instant.Policy, err = policy.Open(path)
				requireNoError(t, err)
				reader := b.gateways[1][0].answerItems(acceptance)
				b.gateways[0][0].checkOutcome(postInstant, formatInstantMessage(0), test[1])
				if items := reader.listItems(); len(items) > 0 {
					t.Errorf("items=%+v, expected none", items)
				}
			})
		})
	}
}
