package traffic

import (
	"math"
	"testing"
	"time"
)

func TestHotAccountsGetTheirShares(t *testing.T) {
	profile := Profile{Rate: 10_000, Duration: 2 * time.Second, AccountCount: 100_000, MemberCount: 40, HotSenderShare: 0.25, HotRecipientShare: 0.5}
	source, err := Generate(profile)
	if err != nil {
		t.Fatal(err)
	}
	var rowCount, sentCount, receivedCount float64
	for row := range source {
		rowCount++
		if row.Sender == profile.AccountCount-1 {
			sentCount++
		}
		if row.Recipient == profile.FirstAccount {
			receivedCount++
		}
	}
	if !(math.Abs(sentCount/rowCount-0.25) < 0.02 && math.Abs(receivedCount/rowCount-0.5) < 0.02) {
		t.Errorf("sent=%g and received=%g of %g rows, expected a quarter and a half", sentCount, receivedCount, rowCount)
	}
	profile.HotRecipientShare = 25
	if _, err := Generate(profile); err == nil {
		t.Error("HotRecipientShare=25 was accepted, expected an error")
	}
}
