package gateway

import (
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestPendingPaymentWithinOneMemberIsNotRejected(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f, message := newFixture(t, network, 0, defaultLimits), formatMessage("BBBBDEFF", "AAAADEFF002")
		f.checkResponse(postFile+"?wait=acknowledged", message, 200, "<TxSts>PDNG")
		f.checkResponse("POST /v1/matches", message, 200, `"match":"not_found"`)
		f.checkResponse(postFile, message, 200, "<TxSts>ACSC")
		f.checkResponse("POST /v1/matches", message, 200, `"match":"settled"`)
	})
}

func TestPossibleReportIsNotMatched(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		sender, receiver := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 1, defaultLimits)
		sender.checkResponse(postFile, formatMessage(), 200, "<TxSts>ACSC")
		quoted := formatMessage("Creditor", "Other")
		for _, report := range []string{"<Recall>" + quoted + "</Recall>", `<Envelope status="RJCT">` + quoted + "</Envelope>"} {
			receiver.checkResponse("POST /v1/matches", report, 400, "Document alone")
		}
		receiver.checkResponse("POST /v1/matches", "<Envelope>"+formatMessage()+"</Envelope>", 200, `"match":"settled"`)
	})
}
