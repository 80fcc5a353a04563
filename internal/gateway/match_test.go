package gateway

import (
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestPendingPaymentWithinOneMemberIsNotRejected(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f, message := newFixture(t, network, 0, DefaultLimits), formatMessage("BBBBDEFF", "AAAADEFF002")
		f.checkResponse(postFile+"?wait=acknowledged", message, 200, "<TxSts>PDNG")
		f.checkResponse("POST /v1/matches", message, 200, `"match":"not_found"`)
		f.checkResponse(postFile, message, 200, "<TxSts>ACSC")
		f.checkResponse("POST /v1/matches", message, 200, `"match":"settled"`)
	})
}
