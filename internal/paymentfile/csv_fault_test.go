package paymentfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/tests/knownbugs"
)

// exportedValue is a cell's text and its meaning, which is -1 if a row with that text must not be paid.
type exportedValue struct {
	text    string
	meaning int64
}

var (
	exportedAccounts = []exportedValue{{"1", 1}, {"12", 12}, {"345", 345}, {"1,200", 1200}, {"12,34,567", 1234567}}
	exportedTexts    = []exportedValue{{"", 0}, {"", 0}, {"Bob", 0}, {"4711", 0},
		{"50.00", 0}, {"Flat 3,4", 0}, {"Flat 3,4,5", 0}, {"Rent,May", 0}, {"A,12.50", 0}}
	exportedValues = map[string][]exportedValue{
		"uetr": {{firstUETR, 0}}, "identifier": {{"CCCCDEFF", 0}}, "sender": exportedAccounts, "recipient": exportedAccounts, "account": exportedAccounts,
		"amount": {{"4", 400}, {"12.50", 1250}, {"12,50", 1250}, {"1,234.50", 123450}, {"1,234,567.00", 123456700}, {"1,234.50 USD", -1}, {"12,00 USD", -1},
			{"USD 12.50", -1}, {"950,00-", -1}, {"-100.50", -1}, {"(4)", -1}, {"1,234.5600000001", -1}, {"12,5600000001", -1}, {"12,50 \x80", -1},
			{"1,23E+11", -1}, {"12,50 kr", -1}, {"$4", -1}},
		"name": exportedTexts, "note": exportedTexts, "invoice": exportedTexts,
		"currency":   {{"EUR", 0}, {"", 0}, {"USD", -1}},
		"value_date": {{"2026-03-10", 0}, {"", 0}, {"2026-04-01 09:00", -1}},
		"status":     {{"", 0}, {"", 0}, {"HOLD", -1}},
	}
)

// exportFaultyTable writes one row as an exporter that quotes nothing. It omits either some empty cells at the end or,
// if no value has a comma, any empty descriptions. meanings has those of the required columns, or is nil if the row must be refused.
func exportFaultyTable(random *rand.Rand, required, optional []string) (text string, meanings map[string]int64) {
	header := slices.Clone(required)
	if random.IntN(2) == 0 {
		random.Shuffle(len(header), func(i, j int) { header[i], header[j] = header[j], header[i] })
	}
	for _, index := range random.Perm(len(optional))[:random.IntN(len(optional))] {
		header = slices.Insert(header, min(random.IntN(len(header)+3), len(header)), optional[index])
	}
	meanings = map[string]int64{}
	var cells []string
	isPayable := true
	for _, name := range header {
		value := exportedValues[name][random.IntN(len(exportedValues[name]))]
		cells, meanings[name], isPayable = append(cells, value.text), value.meaning, isPayable && value.meaning >= 0
	}
	if strings.Contains(strings.Join(cells, ""), ",") {
		for cells[len(cells)-1] == "" && random.IntN(4) > 0 {
			cells = cells[:len(cells)-1]
		}
	} else {
		for index, name := range slices.Backward(header) {
			if cells[index] == "" && classifyColumn(name) == columnDescriptive && random.IntN(2) == 0 {
				cells = slices.Delete(cells, index, index+1)
			}
		}
	}
	if !isPayable {
		meanings = nil
	}
	return strings.Join(header, ",") + "\n" + strings.Join(cells, ",") + "\n", meanings
}

func TestFaultyRowIsRefusedOrReadAsMeant(t *testing.T) {
	random, options := rand.New(rand.NewPCG(1249, 1)), newOptions(t)
	paidCount, mappedCount, failureCount := 0, 0, 0
	for range 60_000 {
		text, meanings := exportFaultyTable(random, []string{"uetr", "sender", "recipient", "amount"},
			[]string{"name", "note", "invoice", "currency", "value_date", "status"})
		expected := oracleTerms{uint64(meanings["sender"]), uint64(meanings["recipient"]), uint64(meanings["amount"])}
		for _, options := range []Options{options, withExpectedTotal(options, FormatAmount(expected.amount, 2))} {
			if terms, _, isPaid := readOnlyRow(text, options); isPaid && terms != expected {
				t.Errorf("%q pays %v, expected a refusal or %v", text, terms, meanings)
				failureCount++
			} else if isPaid {
				paidCount++
			}
		}
		if failureCount > 10 {
			break
		}
	}
	for range 3000 {
		text, meanings := exportFaultyTable(random, []string{"identifier", "account"}, []string{"name", "note", "invoice", "status"})
		if mapping, err := ReadMapping(strings.NewReader(text)); err == nil {
			terms, _, isPaid := readOnlyRow(csvHeader+firstUETR+",0,CCCCDEFF,1.00\n", Options{Currency: euro, Mapping: mapping})
			if isPaid && (meanings == nil || int64(terms.recipient) != meanings["account"]) {
				t.Fatalf("%q maps to account %d, expected a refusal or %v", text, terms.recipient, meanings)
			} else if isPaid {
				mappedCount++
			}
		}
	}
	if paidCount < 100 || mappedCount < 100 {
		t.Fatalf("paidCount=%d mappedCount=%d, expected at least 100 of each", paidCount, mappedCount)
	}
}

func TestRefuseSplitValueThatCouldNotBePaid(t *testing.T) {
	checkRefusals(t, newOptions(t), map[string]string{
		noteHeader + "U1,0,1,1,234.50 USD\n": `amount may be "1,234.50 USD"`, noteHeader + "U1,0,1,200,50.00\n": `amount may be "50.00"`,
		describedHeader + "invoice\nU1,1,2,Flat 3,4,-100.50\n":               `amount may be "-100.50"`,
		"uetr,sender,recipient,amount,note,currency\nU1,0,1,1000.00,USD\n":   "cell count=5",
		"uetr,sender,recipient,amount,note,status,memo\nU1,0,1,1.00,HOLD,\n": "cell count=6",
	})
	// These have the magnitude that is written, so a total does not exclude them.
	checkRefusals(t, withExpectedTotal(newOptions(t), "950"), map[string]string{
		noteHeader + "U1,0,1,950,00-\n": "ambiguous", noteHeader + "U1,0,1,950,00 USD\n": "ambiguous", noteHeader + "U1,0,1,950,00\n": "",
	})
}

// A spreadsheet quotes only where it must, and may omit either empty last cells or the last line end.
func TestSpreadsheetRowsNeedNoTotal(t *testing.T) {
	random := rand.New(rand.NewPCG(1250, 1))
	texts := []string{"", "Bob", "Smith, John", "Rent; May", "Invoice 4711", "INV-4711", "#4711", "2027/001", "2026-02-01",
		"12 High Street", "3 chairs", `27" monitor`, "a\nb", "a\vb"}
	valuesByColumn := map[string][]string{
		"sender": {"1", "AAAADEFF"}, "recipient": {"0", "345"}, "amount": {"12.50", "1,234.50", "100.00"}, "currency": {"EUR", ""}, "status": {""},
		"name": texts, "note": texts, "invoice": texts,
	}
	for range 2000 {
		header := []string{"uetr", "sender", "recipient", "amount"}
		for _, name := range []string{"name", "note", "invoice", "currency", "status"}[:random.IntN(6)] {
			header = slices.Insert(header, random.IntN(len(header)+1), name)
		}
		records, omitsLastCells := [][]string{header}, random.IntN(2) == 0
		for rowIndex := range 3 {
			valuesByColumn["uetr"] = []string{generateUETR(rowIndex)}
			var record []string
			for _, name := range header {
				record = append(record, valuesByColumn[name][random.IntN(len(valuesByColumn[name]))])
			}
			if omitsLastCells && !canHideCondition(header, record) {
				for record[len(record)-1] == "" {
					record = record[:len(record)-1]
				}
			}
			records = append(records, record)
		}
		var output bytes.Buffer
		writer := csv.NewWriter(&output)
		writer.Comma = rune(csvDelimiters[random.IntN(len(csvDelimiters))])
		requireNoError(t, writer.WriteAll(records))
		if last := header[len(header)-1]; !omitsLastCells && last != "currency" && last != "status" {
			output.Truncate(output.Len() - random.IntN(2))
		}
		if err := findRefusal(output.String(), newOptions(t)); err != nil {
			t.Fatalf("%q: %v", output.String(), err)
		}
	}
}

// canHideCondition reports whether an empty condition follows a description that is not empty, without a required column between them.
func canHideCondition(header, record []string) bool {
	hasDescription := false
	for index, name := range header {
		switch name {
		case "name", "note", "invoice":
			hasDescription = hasDescription || record[index] != ""
		case "currency", "status":
			if hasDescription && record[index] == "" {
				return true
			}
		default:
			hasDescription = false
		}
	}
	return false
}

func TestRowMayOmitAnEmptyLastCondition(t *testing.T) {
	const header = "uetr;name;sender;recipient;amount;status\nU1;Bob;0;1;1234,50"
	checkRefusals(t, newOptions(t), map[string]string{
		header + "\n": "", header: "may be cut", "uetr,sender,recipient,amount,note,currency\nU1,0,1,1234.50": "may be cut",
		"uetr,sender,recipient,amount,No.\nU1,0,1,12,1\nU2,0,1,12,2\n":       "ambiguous",
		"uetr,sender,recipient,amount,No.\nU1,0,1,12.50,1\nU2,0,1,12.50,2\n": "",
		"uetr,sender,recipient,amount,No.\nU1,0,1,5,000.00\n":                "ambiguous",
	})
}

func TestZeroedRangeIsRefused(t *testing.T) {
	payments, mapping := "Payments\nuetr,name,sender,recipient,amount\n", "Banks\nidentifier,name,account\n"
	for index := range 6 {
		payments += fmt.Sprintf("%q,\"Beneficiary Trading\",\"0\",\"%d\",\"%[2]d.00\"\n", generateUETR(index), index+1)
		mapping += fmt.Sprintf("\"BANKDEFF00%d\",\"Beneficiary Trading\",\"%[1]d\"\n", index)
	}
	for text, read := range map[string]func(string) error{
		payments: func(text string) error { return findRefusal(text, newOptions(t)) },
		mapping:  func(text string) error { _, err := ReadMapping(strings.NewReader(text)); return err },
		"member,note\n" + strings.Repeat("1,Beneficiary Trading\n", 6): func(text string) error {
			return ReadColumns(strings.NewReader(text), []string{"member"}, isInteger, func([]string) error { return nil })
		},
		"count,note\n" + strings.Repeat("1,Beneficiary Trading\n", 6): func(text string) error {
			return ReadIntegerTable(strings.NewReader(text), []string{"count"}, DecimalPoint, func([]uint64) error { return nil })
		},
	} {
		requireNoError(t, read(text))
		for _, length := range []int{1, 40, 80} {
			for offset := range len(text) - length {
				if damaged := text[:offset] + strings.Repeat("\x00", length) + text[offset+length:]; read(damaged) == nil {
					t.Fatalf("%q is accepted, expected a refusal", damaged)
				}
			}
		}
	}
}

func TestCheckTitleLinesLikeColumns(t *testing.T) {
	for title, expected := range map[string]string{
		"Currency;USD": `currency="USD"`, "# Ccy: usd": `currency="USD"`, "Currency USD": `currency="USD"`, "Amounts in USD": `currency="USD"`,
		"Batch;Currency\n17;USD": `currency="USD"`, "Run;17;Currency:;;USD": `currency="USD"`, "Currency;EUR": "", "Payments (EUR)": "",
		"Value date;2026-04-09": "after today", "Due 2026-03-09": "before today", "Value date: 10.03.2026": "", "Created;2020-01-01": "",
		"Status;CANCELLED": "CANCELLED", "Payment status=HOLD": "HOLD", "Status;;": "",
		"Total;3000,00": "control sum", "Total amount (EUR): 1,234.58": "control sum", "Total;;;1.234,57": "", "Sum 1,234.57 EUR": "", "Total;x": "decimal number",
		"Count;3": "payment count", "Number of payments: 2": "", "Total payments;2": "",
		"Currency;Value date\nEUR;2026-03-10": "", "Currency;Value date\nEUR;2026-04-09": "after today", "Reference;From;To;Amount;Currency;Note": "",
		strings.Repeat(strings.Repeat("abc;", 1000)+"\n", 20): "exceeds the limit",
		"Payment run;4711": "", "Foreign currency payments": "", "Status report of March 2026": "", "ALL PAYMENTS": "", `Payments "March";;`: "",
	} {
		for _, delimiter := range []string{";", ","} {
			text := strings.ReplaceAll(title+"\n\n"+strings.ReplaceAll(cleanCSV, ",", ";"), ";", delimiter)
			checkRefusals(t, newOptions(t), map[string]string{text: expected})
			requirePayments(t, text, newOptions(t), firstUETR+" 1 2 123450", secondUETR+" 3 0 7") // A paid file still reports its results.
		}
	}
	options := newOptions(t)
	options.IgnoredColumns = []string{"title:date"}
	checkRefusals(t, options, map[string]string{
		"Date:,2020-01-01\n" + cleanCSV: "", "uetr,sender,recipient,amount,currency,\"Invoice\nNo.\"\nU1,1,2,1.00,EUR,a\n": "",
		"Total,12\n" + noteHeader + "U1,1,2,12,50\n": "ambiguous", "Total,12,50\n" + noteHeader + "U1,1,2,12,50\n": "control sum",
	})
}

func TestTotalAboveHeaderDetectsEveryCut(t *testing.T) {
	text := expandUETRs("Total,1234569.00\n" + csvHeader + "U1,1,2,2.00\nU2,1,2,1.234.567")
	requireNoError(t, findRefusal(text, newOptions(t)))
	for length := range len(text) {
		if findRefusal(text[:length], newOptions(t)) == nil {
			t.Errorf("%q is paid, expected a refusal", text[:length])
		}
	}
}

// A correct file has the same bytes and the same total (journal/csv-row-rule.md).
func TestRefuseSplitRowsWhoseErrorsCancel(t *testing.T) {
	text := describedHeader + "note\nU1,1,2,A,1.50,2.50\nU2,1,2,B,2.50,1.50\n" + generateUETR(3) + ",1,2,C,1.00,7\n"
	err := findRefusal(text, withExpectedTotal(newOptions(t), "5.00"))
	knownbugs.ExpectFailure(t, err == nil, "error=%v, expected a refusal", err)
}
