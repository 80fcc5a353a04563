package gateway

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

const postPaymentFile = "POST /v1/payment-files"

// The second gateway has its own outbox, so it compares the message with the chain's tag or claim.
func TestSettledMessageIsNotDeniedAfterAMappingEdit(t *testing.T) {
	for _, firstLine := range []string{postInstant, postPaymentFile} {
		for name, rows := range map[string]string{"recipient": "AAAADEFF,0\nBBBBDEFF,5\n", "sender": "AAAADEFF,4\nBBBBDEFF,1\n"} {
			t.Run(strings.TrimPrefix(firstLine, "POST /v1/")+"/"+name, func(t *testing.T) {
				runWithBanks(t, func(t *testing.T, b *instantBanks) {
					b.gateways[1][0].answerItems(acceptance)
					message := formatInstantMessage(0)
					b.gateways[0][0].checkResponse(firstLine, message, http.StatusOK, "<TxSts>ACSC")
					for _, f := range b.gateways[0] {
						f.checkResponse(postPaymentFile, message, http.StatusOK, "<TxSts>ACSC")
					}
					mapping, err := paymentfile.ReadMapping(strings.NewReader("identifier,account\n" + rows))
					requireNoError(t, err)
					for _, f := range b.gateways[0] {
						f.Mapping, f.instant.Mapping = mapping, mapping
						f.checkResponse(postPaymentFile, message, http.StatusOK, "status=unverified")
						f.checkResponse(postInstant, message, http.StatusOK, "status=unverified")
						for _, line := range []string{postPaymentFile, postInstant} {
							f.checkResponse(line, strings.Replace(message, "Creditor", "Another", 1), http.StatusConflict)
						}
					}
				})
			})
		}
	}
}

// repeatWithOtherHeaderAgent pays a message whose group header names account 1, and returns the answers to it with account 5.
func repeatWithOtherHeaderAgent(t *testing.T, b *instantBanks, firstLine string) (bodies []string) {
	mapping, err := paymentfile.ReadMapping(strings.NewReader("identifier,account\nAAAADEFF,0\nBBBBDEFF,1\nBBBBDEFF005,5\n"))
	requireNoError(t, err)
	b.gateways[1][0].answerItems(acceptance)
	message := formatInstantMessage(0, "</SttlmInf>", "</SttlmInf><InstdAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></InstdAgt>")
	b.gateways[0][0].checkResponse(firstLine, message, http.StatusOK, "<TxSts>ACSC")
	for _, f := range b.gateways[0] {
		f.Mapping, f.instant.Mapping = mapping, mapping
		for _, line := range []string{postPaymentFile, postInstant} {
			_, response := f.sendRequest(line, strings.Replace(message, "BBBBDEFF", "BBBBDEFF005", 1))
			bodies = append(bodies, response.Body.String())
		}
	}
	return bodies
}

func TestMessageForAnotherAccountIsNeverSettled(t *testing.T) {
	for _, firstLine := range []string{postInstant, postPaymentFile} {
		t.Run(strings.TrimPrefix(firstLine, "POST /v1/"), func(t *testing.T) {
			runWithBanks(t, func(t *testing.T, b *instantBanks) {
				for _, body := range repeatWithOtherHeaderAgent(t, b, firstLine) {
					if !strings.Contains(body, "status=unverified") && !strings.Contains(body, "uetr_conflict") {
						t.Errorf("body=%s, expected unverified or a conflict", body)
					}
				}
			})
		})
	}
}

// The record and the repeated message are the same as in TestSettledMessageIsNotDeniedAfterAMappingEdit, but account 5 was never paid,
// and the mapping is unchanged. So a message without an agent in its group header does not prove a mapping edit either.
func TestMessageWithoutItsHeaderAgentIsNeverSettled(t *testing.T) {
	for _, firstLine := range []string{postInstant, postPaymentFile} {
		t.Run(strings.TrimPrefix(firstLine, "POST /v1/"), func(t *testing.T) {
			runWithBanks(t, func(t *testing.T, b *instantBanks) {
				mapping, err := paymentfile.ReadMapping(strings.NewReader("identifier,account\nAAAADEFF,0\nBBBBDEFF,5\nBBBBDEFF001,1\n"))
				requireNoError(t, err)
				for _, f := range slices.Concat(b.gateways[0][:], b.gateways[1][:]) {
					f.Mapping, f.instant.Mapping = mapping, mapping
				}
				b.gateways[1][0].answerItems(acceptance)
				const headerAgent = "<InstdAgt><FinInstnId><BICFI>BBBBDEFF001</BICFI></FinInstnId></InstdAgt>"
				message := formatInstantMessage(0, "</SttlmInf>", "</SttlmInf>"+headerAgent)
				b.gateways[0][0].checkResponse(firstLine, message, http.StatusOK, "<TxSts>ACSC")
				for _, f := range b.gateways[0] {
					for _, line := range []string{postPaymentFile, postInstant} {
						f.checkResponse(line, strings.Replace(message, headerAgent, "", 1), http.StatusOK, "status=unverified")
					}
				}
			})
		})
	}
}

// Bug 1552. No digest covers the group header, so another agent in it looks like an edit of the mapping.
func TestOtherAgentInTheGroupHeaderIsAConflict(t *testing.T) {
	var body string
	runWithBanks(t, func(t *testing.T, b *instantBanks) { body = repeatWithOtherHeaderAgent(t, b, postPaymentFile)[0] })
	knownbugs.ExpectFailure(t, strings.Contains(body, "status=unverified"), "body=%s, expected uetr_conflict", body)
}

// Bug 1120. The outbox is not told that this message has its agents in the transaction, which the digest covers.
func TestSettledMessageStaysSettledAfterAMappingEdit(t *testing.T) {
	var body string
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		f, message := b.gateways[0][0], formatMessage()
		f.checkResponse(postPaymentFile, message, http.StatusOK, "<TxSts>ACSC")
		mapping, err := paymentfile.ReadMapping(strings.NewReader("identifier,account\nAAAADEFF,0\nBBBBDEFF,5\n"))
		requireNoError(t, err)
		f.Mapping = mapping
		body = f.checkResponse(postPaymentFile, message, http.StatusOK).Body.String()
	})
	knownbugs.ExpectFailure(t, strings.Contains(body, "status=unverified"), "body=%s, expected ACSC", body)
}
