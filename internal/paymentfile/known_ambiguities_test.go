package paymentfile

import (
	"testing"

	"puddlewick.example/puddlewick/tests/knownbugs"
)

func TestRefuseFaultyFilesThatLookOrdinary(t *testing.T) {
	for name, text := range map[string]string{
		"split description in every row":    describedHeader + "note\nU1,1,2,Rent,2027,1250\nU2,1,2,Rent,2027,1275\n",
		"description that ends in decimals": describedHeader + "note\nU1,1,2,Lease,12.05,1250\n",
		"1.234.567 cut in the only row":     csvHeader + "U1,1,2,1.23",
		"rejection within a header":         editPacs("<!--envelope-->", "<Header><Outcome>REJECTED</Outcome></Header>"),
	} {
		t.Run(name, func(t *testing.T) {
			err := findRefusal(text, newOptions(t))
			knownbugs.ExpectFailure(t, err == nil, "error=%v, expected a refusal", err)
		})
	}
}
