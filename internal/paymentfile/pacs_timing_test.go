package paymentfile

import (
	"testing"
	"time"
)

func TestDeadlineFollowsSettlementTimeZone(t *testing.T) {
	const losAngeles, berlin = "America/Los_Angeles", "Europe/Berlin"
	for _, test := range []struct {
		localZone, creation, limit string
		hasDate                    bool
		// deadlineByZone has the UTC deadline for each --settlement-time-zone. Without the key "", the option is required.
		deadlineByZone map[string]string
	}{
		{losAngeles, "11T00:10:00Z", "01:00:00Z", true, map[string]string{losAngeles: "11T01:00:00", "UTC": "10T01:00:00"}},
		{losAngeles, "09T08:00:00Z", "01:00:00Z", true, map[string]string{losAngeles: "11T01:00:00", "UTC": "10T01:00:00"}},
		{losAngeles, "09T08:00:00Z", "18:00:00-07:00", true, map[string]string{"": "11T01:00:00", losAngeles: "11T01:00:00"}},
		{losAngeles, "09T08:00:00Z", "22:00:00Z", true, map[string]string{"": "10T22:00:00"}},
		{berlin, "09T08:00:00Z", "23:59:59Z", true, map[string]string{berlin: "09T23:59:59", "UTC": "10T23:59:59"}},
		{"UTC", "10T00:30:00+01:00", "23:30:00+01:00", false, map[string]string{berlin: "10T22:30:00", "UTC": "09T22:30:00"}},
		{"UTC", "09T23:30:00Z", "16:00:00+01:00", false, map[string]string{berlin: "10T15:00:00", "UTC": "09T15:00:00"}},
		{losAngeles, "10T00:30:00Z", "16:00:00Z", false, map[string]string{losAngeles: "09T16:00:00", "UTC": "10T16:00:00"}},
		{"Asia/Tokyo", "10T01:00:00Z", "08:00:00+09:00", false, map[string]string{"": "09T23:00:00"}},
		{berlin, "10T09:00:00Z", "16:00:00+01:00", false, map[string]string{"": "10T15:00:00"}},
		{berlin, "10T09:00:00", "16:00:00Z", false, map[string]string{"": "10T16:00:00"}},
	} {
		replacements := []string{"09T08:00:00Z", test.creation, "<!--transaction-->", formatTimeLimit("RjctTm", test.limit)}
		if !test.hasDate {
			replacements = append(replacements, "<IntrBkSttlmDt>2026-03-10</IntrBkSttlmDt>", "")
		}
		text, options := editPacs(replacements...), newOptions(t)
		options.Now = options.Now.In(loadTestZone(t, test.localZone))
		if test.deadlineByZone[""] == "" {
			requireError(t, findRefusal(text, options), "--settlement-time-zone")
		}
		for zone, expected := range test.deadlineByZone {
			options.SettlementTimeZone, _ = LoadSettlementZone(zone) // It is nil for "".
			file, err := readString(text, options)
			requireNoError(t, err)
			payment := file.Payments[0]
			deadline := time.UnixMilli(payment.GetDetails().DeadlineMs).UTC().Format("02T15:04:05")
			if deadline != expected || payment.Restriction != nil {
				t.Errorf("%v with zone=%q: deadline=%s restriction=%v, expected %s and none", test, zone, deadline, payment.Restriction, expected)
			}
		}
	}
}

func loadTestZone(t *testing.T, name string) *time.Location {
	zone, err := LoadSettlementZone(name)
	requireNoError(t, err)
	return zone
}

func TestSettlementTimeZoneDecidesToday(t *testing.T) {
	options := newOptions(t)
	options.SettlementTimeZone = loadTestZone(t, "Pacific/Kiritimati")
	requireError(t, findRefusal(envelopedPacs, options), "before today, 2026-03-11")
}

func TestRefuseTimeThatOccursTwiceOrNeverOnSettlementDate(t *testing.T) {
	options := newOptions(t)
	options.SettlementTimeZone, options.AllowFutureDates, options.AllowPastDates = loadTestZone(t, "America/New_York"), true, true
	formatMessage := func(date, limit string) string {
		return editPacs("2026-03-10", date, "<!--transaction-->", formatTimeLimit("RjctTm", limit))
	}
	checkRefusals(t, options, map[string]string{
		formatMessage("2026-03-08", "04:30:00Z"): "occurs 0 times", formatMessage("2026-11-01", "04:30:00Z"): "occurs 2 times",
		formatMessage("2026-11-01", "00:30:00-04:00"): "", formatMessage("2026-11-01", "23:30:00-05:00"): "",
	})
}
