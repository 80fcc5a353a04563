package gateway

import (
	"net/http"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/paymentfile"
)

// The second gateway has its own outbox, so it compares the message with the chain's tag or claim.
func TestSettledMessageKeepsItsResultAfterAMappingEdit(t *testing.T) {
	const postFile = "POST /v1/payment-files"
	for _, firstLine := range []string{postInstant, postFile} {
		for name, rows := range map[string]string{"recipient": "AAAADEFF,0\nBBBBDEFF,5\n", "sender": "AAAADEFF,4\nBBBBDEFF,1\n"} {
			t.Run(strings.TrimPrefix(firstLine, "POST /v1/")+"/"+name, func(t *testing.T) {
				runWithBanks(t, func(t *testing.T, b *instantBanks) {
					b.gateways[1][0].answerItems(acceptance)
					message := formatInstantMessage(0)
					b.gateways[0][0].checkResponse(firstLine, message, http.StatusOK, "<TxSts>ACSC")
					mapping, err := paymentfile.ReadMapping(strings.NewReader("identifier,account\n" + rows))
					requireNoError(t, err)
					expectedInstantText := map[string]string{postInstant: "<TxSts>ACSC", postFile: "status=unverified"}[firstLine]
					for _, f := range b.gateways[0] {
						f.Mapping, f.instant.Mapping = mapping, mapping
						f.checkResponse(postFile, message, http.StatusOK, "<TxSts>ACSC")
						f.checkResponse(postInstant, message, http.StatusOK, expectedInstantText)
						for _, line := range []string{postFile, postInstant} {
							f.checkResponse(line, strings.Replace(message, "Creditor", "Another", 1), http.StatusConflict)
						}
					}
				})
			})
		}
	}
}
