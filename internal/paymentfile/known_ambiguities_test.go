package paymentfile

import (
	"fmt"
	"testing"
	"time"

	"puddlewick.example/puddlewick/tests/knownbugs"
)

func TestRefuseFaultyFilesThatLookOrdinary(t *testing.T) {
	for name, text := range map[string]string{
		"split description in every row":    describedHeader + "note\nU1,1,2,Rent,2027,1250\nU2,1,2,Rent,2027,1275\n",
		"split description without a sign":  describedHeader + "note\nU1,1,2,Ann,5,4711\nU2,1,2,Rent,2027,1275\n",
		"description that ends in decimals": describedHeader + "note\nU1,1,2,Lease,12.05,1250\n",
		"1.234.567 cut in the only row":     csvHeader + "U1,1,2,1.23",
		"rejection with a proprietary code": editPacs("<!--envelope-->", "<Header><Type>R</Type></Header>"),
	} {
		t.Run(name, func(t *testing.T) {
			err := findRefusal(text, newOptions(t))
			knownbugs.ExpectFailure(t, err == nil, "error=%v, expected a refusal", err)
		})
	}
}

func TestReadOrdinaryFilesThatLookFaulty(t *testing.T) {
	options := newOptions(t)
	options.Now = options.Now.In(time.FixedZone("", 3600))
	for name, text := range map[string]string{
		"number before a decimal amount":  describedHeader + "invoice\nU1,1,2,Invoice 12,100.50,4700\nU2,1,2,Invoice 13,260.00,4700\n",
		"number before an integer amount": "uetr;sender;recipient;name;amount;invoice\nU1;1;2;Salary 2027;2500;4700\nU2;1;2;Salary 2027;2600;4700\n",
		"integer amount in the only row":  describedHeader + "invoice\nU1,1,2,Bob,100,4711\n",
		"end of the UTC day, east of UTC": editPacs("<!--transaction-->", formatTimeLimit("TillTm", "23:59:59Z")),
	} {
		t.Run(name, func(t *testing.T) {
			err := findRefusal(text, options)
			if err != nil {
				requireError(t, err, "ambiguous")
			}
			knownbugs.ExpectFailure(t, err != nil, "error=%v, expected none", err)
		})
	}
}

// Each row is a correct one that pays firstAmount, and a faulty one that means secondAmount.
func TestReadEachMeaningOfAmbiguousRow(t *testing.T) {
	const prefix = describedHeader + "note\nU1,1,2,"
	options := newOptions(t)
	for _, test := range []struct{ description, firstAmount, secondAmount, firstMinorUnits string }{
		{"Rent", "2027", "1250", "202700"}, {"Lease", "12.05", "1250", "1205"}, {"Bob", "100", "4711", "10000"}, {"Invoice 12", "100.50", "4700", "10050"},
	} {
		formatFile := func(layout string) string {
			return prefix + fmt.Sprintf(layout, test.description, test.firstAmount, test.secondAmount)
		}
		for layout, expected := range map[string]string{"%q,%q,%s\n": test.firstMinorUnits, "\"%s,%s\",%s,\n": test.secondAmount + "00"} {
			requireNoError(t, requirePayments(t, formatFile(layout), options, firstUETR+" 1 2 "+expected).Payments[0].Restriction)
		}
		requireError(t, findRefusal(formatFile("%s,%s,%s\nTotal,,,,%[3]s,\n"), options), "control sum")
	}
}

// West of UTC, IntrBkSttlmDt=2026-03-10 with RjctTm=01:00:00Z is 17:00 on either 10 March or 9 March.
func TestRefuseEveningDeadlineThatCanHaveAUTCDate(t *testing.T) {
	const cure = "write the time with the offset of TZ, -08:00"
	options := newOptions(t)
	options.Now = time.Date(2026, 3, 10, 16, 30, 0, 0, time.FixedZone("", -8*3600))
	for creationTime, expected := range map[string]string{
		"2026-03-10T00:30:00Z": cure, "2026-03-09T16:30:00-08:00": cure, "2026-03-10T23:59:59Z": cure, "2026-03-10T16:10:00": cure,
		"2026-03-11T00:10:00Z": "", "2026-03-10T16:10:00-08:00": "",
	} {
		t.Run(creationTime, func(t *testing.T) {
			addLimit := func(text string) string {
				return editPacs("<!--transaction-->", formatTimeLimit("RjctTm", text), "2026-03-09T08:00:00Z", creationTime)
			}
			checkRefusals(t, options, map[string]string{addLimit("01:00:00Z"): expected, addLimit("17:00:00-08:00"): ""})
		})
	}
}

// The sender means 17:00 on 10 March.
func TestReadEveningDeadlineInUTCWithALocalDate(t *testing.T) {
	options := newOptions(t)
	options.Now = time.Date(2026, 3, 10, 12, 30, 0, 0, time.FixedZone("", -8*3600))
	err := findRefusal(editPacs("<!--transaction-->", formatTimeLimit("RjctTm", "01:00:00Z")), options)
	if err != nil {
		requireError(t, err, "write the time with the offset of TZ, -08:00")
	}
	knownbugs.ExpectFailure(t, err != nil, "error=%v, expected none", err)
}

// The sender has UTC dates and means 17:00 on 9 March, but renewed CreDtTm after 10 March had ended in UTC.
func TestRefusePassedUTCDeadlineWithARenewedCreationTime(t *testing.T) {
	options := newOptions(t)
	options.Now = time.Date(2026, 3, 10, 16, 30, 0, 0, time.FixedZone("", -8*3600))
	text := editPacs("<!--transaction-->", formatTimeLimit("RjctTm", "01:00:00Z"), "2026-03-09T08:00:00Z", "2026-03-11T00:10:00Z")
	file, err := readString(text, options)
	requireNoError(t, err)
	options.Now = options.Now.UTC()
	requireError(t, findRefusal(text, options), "before today")
	payment := file.Payments[0]
	isPayable := payment.Restriction == nil && payment.GetDetails().DeadlineMs > options.Now.UnixMilli()
	knownbugs.ExpectFailure(t, isPayable, "isPayable=%t, expected false", isPayable)
}
