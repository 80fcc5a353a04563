package paymentfile

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/tests/knownbugs"
)

// expectPayment ends the test of an open bug whose trigger is text.
func expectPayment(t *testing.T, text string, options Options) {
	t.Helper()
	err := findRefusal(text, options)
	knownbugs.ExpectFailure(t, err == nil, "error=%v, expected a refusal", err)
}

// Bug 906: without a total, the first rows are a complete file.
func TestRefuseFileCutBetweenRows(t *testing.T) {
	firstRows := csvHeader + "U1,1,2,1234.50\n"
	requireError(t, findRefusal(firstRows, withExpectedTotal(newOptions(t), "1234.57")), "import the complete file")
	expectPayment(t, firstRows, newOptions(t))
}

// Bug 519: --envelope-element NAME accepts every value.
func TestRefuseRejectionInNamedEnvelopeElement(t *testing.T) {
	text, options := editPacs("<!--envelope-->", "<Outcome>REJECTED</Outcome>"), newOptions(t)
	options.EnvelopeElements = []string{"Outcome=ACCEPTED"}
	requireError(t, findRefusal(text, options), "REJECTED")
	options.EnvelopeElements = []string{"Outcome"}
	expectPayment(t, text, options)
}

// Bug 519: the related header, like free text and signatures, is not interpreted.
func TestRefuseRejectionInRelatedHeader(t *testing.T) {
	expectPayment(t, editPacs("<!--application-->", "<Rltd><Outcome>REJECTED</Outcome></Rltd>"), newOptions(t))
}

// Bug 646: 23:00Z on 10 March in Tokyo is on 9 March in UTC, and has passed.
func TestApplyTimeLimitInTheZoneOfTheMessage(t *testing.T) {
	text, options := editPacs("<!--transaction-->", formatTimeLimit("RjctTm", "23:00:00Z")), newOptions(t)
	getDeadline := func() time.Time {
		file, err := readString(text, options)
		requireNoError(t, err)
		if file.Payments[0].Restriction != nil {
			return time.Time{}
		}
		return time.UnixMilli(file.Payments[0].GetDetails().DeadlineMs).UTC()
	}
	deadline := getDeadline()
	options.SettlementTimeZone = time.FixedZone("", 9*3600)
	expected := getDeadline()
	if expected.IsZero() || expected.After(options.Now) {
		t.Fatalf("deadline=%v with the zone, expected one before %v", expected, options.Now)
	}
	knownbugs.ExpectFailure(t, deadline.After(options.Now), "deadline=%v, expected %v or a refusal", deadline, expected)
}

// Bug 1343: a finalized block shows only that a time has passed.
func TestWrongClockStartsNoPayment(t *testing.T) {
	actualTime := newOptions(t).Now
	for name, test := range map[string]struct {
		text          string
		clockOffset   time.Duration
		finalizedTime time.Time
	}{
		"fast clock and a later date": {dateHeader + "U1,1,2,1.00,,2026-03-11,\n", 13 * time.Hour, actualTime},
		"fast clock and FrTm":         {editPacs("<!--transaction-->", formatTimeLimit("FrTm", "13:00:00Z")), 2 * time.Hour, actualTime},
		"slow clock without a node":   {dateHeader + "U1,1,2,1.00,,2026-03-09,\n", -13 * time.Hour, time.Time{}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t)
			options.GetFinalizedTime = func() time.Time { return test.finalizedTime }
			if findRefusal(test.text, options) == nil {
				t.Fatal("error=<nil> with the right clock, expected a refusal")
			}
			options.Now = actualTime.Add(test.clockOffset)
			expectPayment(t, test.text, options)
		})
	}
}
