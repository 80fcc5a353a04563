package paymentfile

import (
	"fmt"
	"strings"
	"testing"
)

func withExpectedTotal(options Options, total string) Options {
	options.ExpectedTotal = &total
	return options
}

// Each row is a correct one that pays firstAmount, and a faulty one that means secondAmount.
func TestSecondReadingNeedsQuotesOrTotal(t *testing.T) {
	const prefix = describedHeader + "note\nU1,1,2,"
	options := newOptions(t)
	for _, test := range []struct{ description, firstAmount, secondAmount, firstMinorUnits string }{
		{"Rent", "2027", "1250", "202700"}, {"Lease", "12.05", "1250", "1205"}, {"Bob", "100", "4711", "10000"}, {"Invoice 12", "100.50", "4700", "10050"},
	} {
		formatFile := func(layout string) string {
			return prefix + fmt.Sprintf(layout, test.description, test.firstAmount, test.secondAmount)
		}
		for layout, expected := range map[string]string{
			"%q,%q,%q\n": test.firstMinorUnits, "\"%s,%s\",%q,\"\"\n": test.secondAmount + "00", "%s,%s,%s\nTotal,,,,%[2]s,\n": test.firstMinorUnits,
		} {
			requireNoError(t, requirePayments(t, formatFile(layout), options, firstUETR+" 1 2 "+expected).Payments[0].Restriction)
		}
		text := formatFile("%s,%s,%s\n")
		checkRefusals(t, options, map[string]string{
			text: "ambiguous", text + "U2,1,2,Ann,5,4711\n": "ambiguous", formatFile("%s,%s,%s\nTotal,,,,%[3]s,\n"): "control sum",
		})
		requireNoError(t, findRefusal(text, withExpectedTotal(options, test.firstAmount)))
		requireError(t, findRefusal(text, withExpectedTotal(options, test.secondAmount)), "--expected-total=")
	}
}

func TestTotalExcludesOnlyReadingsThatChangeTheSum(t *testing.T) {
	const header = describedHeader + "note\n"
	checkRefusals(t, newOptions(t), map[string]string{
		nameHeader + "U1,Flat 3,4,1,2,2\nTotal,,,,2.00,\n":                  `sender may be "1"`,
		header + "U1,1,2,A,1.50,2.50\nU2,1,2,B,2.50,1.50\nTotal,,,,4.00,\n": "ambiguous",
		header + "U1,1,2,A,1.50,\nTotal,,,,1.50,\nU2,1,2,B,2.50,7\n":        "ambiguous",
		noteHeader + "U1,1,2,12,50\nTotal,,,12,50\n":                        "ambiguous",
		noteHeader + "U1,1,2,1,234\nTotal,,,1":                              "ambiguous",
		noteHeader + "U1,1,2,12,50\nTotal,,,12,\n":                          "",
	})
}

func TestNoTotalConfirmsSeveralSplitValuesWithTheSameAmount(t *testing.T) {
	const header = "uetr,sender,recipient,amount,note,reference\n"
	const rows = header + "U1,1,200,1,300,1.00\n"
	checkRefusals(t, withExpectedTotal(newOptions(t), "1"), map[string]string{
		rows: `sender may be "1,200"`, header + "U1,1,200,1,300,2.00\n": "", "Total,1.00\n" + rows: "ambiguous", rows + "Total,,,1.00,,\n": "ambiguous",
	})
}

// The errors of these rows cancel.
func TestTitleTotalConfirmsNoSplitRow(t *testing.T) {
	checkRefusals(t, newOptions(t), map[string]string{
		"Total,302.00\nuetr,status,sender,recipient,amount,memo\nU1,,1,200,2,300.00\nU2,,4,1,300,2.00\n": "ambiguous",
	})
}

func TestWideRowWithALastNumberNeedsOnlyATotal(t *testing.T) {
	notes, words := strings.Repeat("note,", 60), strings.Repeat("a,", 60)
	text := "uetr,sender,recipient," + notes + "amount," + notes + "invoice\nU1,1,2," + words + "12.50," + words + "4711\n"
	requireError(t, findRefusal(text, newOptions(t)), `amount may be "4711"`)
	requireNoError(t, findRefusal(text, withExpectedTotal(newOptions(t), "12.50")))
}

func TestCutLastRow(t *testing.T) {
	const accountLast = "uetr,amount,sender,recipient\nU1,12,1,2"
	checkRefusals(t, newOptions(t), map[string]string{
		csvHeader + "U1,1,2,12": "may be cut", csvHeader + "U1,1,2,EUR\u200312": "may be cut", csvHeader + "U1,1,2,2.000.000": "may be cut",
		noteHeader + "U1,1,2,12,": "may be cut", noteHeader + "U1,1,2,12,0": "may be cut", noteHeader + "U1,1,2,12.00,": "",
		csvHeader + "U1,1,2,5\nU2,1,2,1.23": "may be cut", "uetr;sender;recipient;amount\nU1;1;2;12,50\n": "",
	})
	checkRefusals(t, withExpectedTotal(newOptions(t), "12"), map[string]string{csvHeader + "U1,1,2,12": "", accountLast: "may be cut", accountLast + "\n": ""})
}

// Bug 921: 1.23 is also the start of 1.234,50.
func TestLastAmountMayEndInsideAThousandsGroup(t *testing.T) {
	const header = "uetr;sender;recipient;amount\n"
	const onlyRow = header + "U1;1;2;12,50"
	checkRefusals(t, newOptions(t), map[string]string{
		onlyRow: "may be cut", header + "U1;1;2;5\nU2;1;2;12,50": "may be cut", header + "U1;1;2;5.00\nU2;1;2;12,50": "may be cut",
		header + "U1;1;2;5,00\nU2;1;2;12,50": "", header + "U1;1;2;1'200.00\nU2;1;2;12.50": "", header + "U1;1;2;12,50\nTotal;;;12,50": "",
		csvHeader + "U1,1,2,2.000.000\nU2,1,2,1.23": "may be cut", csvHeader + "U1,1,2,\"5,00\"\nU2,1,2,1.23": "may be cut",
		header + "U1;1;2;2.000,00\nU2;1;2;5.00\n" + generateUETR(3) + ";1;2;1.23": "may be cut",
		header + "U1;1;2;0,50": "", header + "U1;1;2;1234,50": "", header + "U1;1;2;1.234,50": "", header + "U1;1;2;12,50 €": "", header + `U1;1;2;"12,50"`: "",
	})
	options := newOptions(t)
	requireNoError(t, findRefusal(onlyRow, withExpectedTotal(options, "12.50")))
	options.DecimalSeparator = DecimalComma
	requireNoError(t, findRefusal(onlyRow, options))
}

func TestRefuseCutOfTheOnlyGroupedAmountInACommaFile(t *testing.T) {
	requireError(t, findRefusal(csvHeader+"U1,1,2,"+"1.234.567"[:4], newOptions(t)), "may be cut")
}

func TestBoundSearchInWideRow(t *testing.T) {
	notes, ones := strings.Repeat("note,", 2000), strings.Repeat("1,", 2000)
	header := "uetr," + notes + "sender," + notes + "recipient," + notes + "amount," + notes + "note\n"
	row := "U1," + strings.Repeat(ones, 4) + "1,1,1,1"
	checkRefusals(t, newOptions(t), map[string]string{
		header + row + "\n": "too many unquoted numbers", header + `"` + strings.ReplaceAll(row, ",", `","`) + "\"\n": "",
	})
}

func TestCheckExpectedCountAndTotalInEveryFormat(t *testing.T) {
	for text, total := range map[string]string{cleanCSV: "1234.57", cleanPacs: "12.57"} {
		options := withExpectedTotal(newOptions(t), total)
		options.ExpectedCount = new(uint64(2))
		_, err := readString(text, options)
		requireNoError(t, err)
		_, err = readString(text, withExpectedTotal(options, "1"))
		requireError(t, err, "amounts is "+total)
		options.ExpectedCount = new(uint64(3))
		_, err = readString(text, options)
		requireError(t, err, "--expected-count=3")
	}
}
