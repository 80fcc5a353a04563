package paymentfile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// The oracle of this file shares no code with the reader. It tries every subset of a row's delimiters and omitted descriptions.

type oracleTerms struct{ sender, recipient, amount uint64 }

type oracleCell struct {
	text     string
	isQuoted bool
}

// oracleNumberPatterns capture the integer part and the fraction, with a decimal point and with a decimal comma.
var oracleNumberPatterns = [2]*regexp.Regexp{
	regexp.MustCompile(`^(\d*|[1-9]\d{0,2}(?:,\d{3})+|[1-9]\d?(?:,\d\d)+,\d{3})(?:\.(\d*))?$`),
	regexp.MustCompile(`^(\d*|[1-9]\d{0,2}(?:\.\d{3})+)(?:,(\d+))?$`),
}

// listOracleValues returns the values of text in units of 10^-decimals, and how many decimal separators give it distinct meanings.
func listOracleValues(text string, decimals int) (values []uint64, meaningCount int) {
	for _, pattern := range oracleNumberPatterns {
		match := pattern.FindStringSubmatch(text)
		if match == nil || match[1]+match[2] == "" {
			continue
		}
		meaningCount++
		if fraction := strings.TrimRight(match[2], "0"); len(fraction) <= decimals {
			digits := "0" + strings.NewReplacer(",", "", ".", "").Replace(match[1]) + fraction + strings.Repeat("0", decimals-len(fraction))
			value, _ := strconv.ParseUint(digits, 10, 64)
			values = append(values, value)
		}
		if !strings.ContainsAny(text, ".,") {
			break
		}
	}
	return values, meaningCount
}

// oracleReading is an assignment of a row's cells in which every required value has the syntax of its column.
type oracleReading struct {
	// terms has noOracleAccount for an index that cannot be paid, and the amount 0 for one that has too many decimals.
	terms          oracleTerms
	isPayable      bool
	omitsInnerCell bool // It omits a description that is not among the last cells.
}

const noOracleAccount = math.MaxUint64

// hasOracleSyntax also accepts a zero amount, one with too many decimals, and an index such as 1,200 or 05.
func hasOracleSyntax(column, text string) bool {
	switch values, _ := listOracleValues(text, 0); column {
	case "uetr":
		return text == firstUETR
	case "amount":
		_, meaningCount := listOracleValues(text, 2)
		return meaningCount > 0
	default:
		return len(values) > 0
	}
}

var oracleRequiredColumns = []string{"uetr", "sender", "recipient", "amount"}

func listOracleMeanings(valueByColumn map[string]string) (readings []oracleReading) {
	if slices.ContainsFunc(oracleRequiredColumns, func(name string) bool { return !hasOracleSyntax(name, valueByColumn[name]) }) {
		return nil
	}
	var accounts []uint64
	for _, text := range []string{valueByColumn["sender"], valueByColumn["recipient"]} {
		values, meaningCount := listOracleValues(text, 0)
		if meaningCount > 1 || text[0] == ',' || len(text) > 1 && text[0] == '0' && text[1] >= '0' {
			values[0] = noOracleAccount
		}
		accounts = append(accounts, values[0])
	}
	amounts, _ := listOracleValues(valueByColumn["amount"], 2)
	if amounts == nil {
		amounts = []uint64{0}
	}
	for _, amount := range amounts {
		readings = append(readings,
			oracleReading{terms: oracleTerms{accounts[0], accounts[1], amount}, isPayable: amount > 0 && !slices.Contains(accounts, noOracleAccount)})
	}
	return readings
}

func listOracleReadings(header []string, cells []oracleCell, delimiter string) (readings []oracleReading) {
nextMask:
	for joinMask := range 1 << (len(cells) - 1) {
		values := []string{cells[0].text}
		for index, cell := range cells[1:] {
			switch {
			case joinMask>>index&1 == 0:
				values = append(values, cell.text)
			case cell.isQuoted || cells[index].isQuoted:
				continue nextMask
			default:
				values[len(values)-1] += delimiter + cell.text
			}
		}
		omissionMaskCount := 1
		if len(cells) < len(header) {
			omissionMaskCount = 1 << len(header)
		}
		for omissionMask := range omissionMaskCount {
			valueByColumn, remaining := map[string]string{}, values
			for index, name := range header {
				if omissionMask>>index&1 == 0 && len(remaining) > 0 {
					valueByColumn[name], remaining = remaining[0], remaining[1:]
				}
			}
			if strings.Join(remaining, "") != "" {
				continue
			}
			for _, reading := range listOracleMeanings(valueByColumn) {
				reading.omitsInnerCell = omissionMask != 0
				readings = append(readings, reading)
			}
		}
	}
	return readings
}

// canOmitInnerCell is the rule for a short row: the cell of some description has the syntax of the next required column.
func canOmitInnerCell(header []string, cells []oracleCell, delimiter string) bool {
	for index, cell := range cells[:min(len(cells), len(header))] {
		offset := slices.IndexFunc(header[index:], func(name string) bool { return slices.Contains(oracleRequiredColumns, name) })
		if len(cells) >= len(header) || offset <= 0 {
			continue
		}
		text, column := cell.text, header[index+offset]
		if text == "" && column == "amount" && !cell.isQuoted && !cells[index+1].isQuoted { // As in ",50".
			text = delimiter + cells[index+1].text
		}
		if !strings.Contains(cell.text, delimiter) && hasOracleSyntax(column, text) {
			return true
		}
	}
	return false
}

// generateFaultyRow returns a row as an exporter writes it that quotes some values and omits some last descriptions, and the payment that it means.
func generateFaultyRow(random *rand.Rand) (header []string, cells []oracleCell, delimiter string, intended oracleTerms) {
	pickValue := func(values ...string) string { return values[random.IntN(len(values))] }
	delimiter = pickValue(",", ",", ";")
	header = []string{"uetr", "sender", "recipient", "amount"}
	if random.IntN(2) == 0 {
		random.Shuffle(len(header), func(i, j int) { header[i], header[j] = header[j], header[i] })
	}
	for _, name := range []string{"name", "note", "invoice"}[:random.IntN(4)] {
		header = slices.Insert(header, min(random.IntN(len(header)+4), len(header)), name)
	}
	valueByColumn := map[string]string{
		"uetr": firstUETR, "sender": pickValue("1", "12", "250"), "recipient": pickValue("0", "2", "345"),
		"amount": pickValue("12", "2", "12.50", "12,50", "12,05", "1,234.50", "1234.5", "7.00", "1,234,567"),
	}
	intended = listOracleMeanings(valueByColumn)[0].terms
	columnCount := len(header)
	for valueByColumn[header[columnCount-1]] == "" && random.IntN(2) == 0 {
		columnCount--
	}
	for _, name := range header[:columnCount] {
		value := valueByColumn[name]
		if value == "" {
			value = strings.ReplaceAll(pickValue("", "Bob", "Bob", "4711", "2", "50", "234", "Rent|2027", "Lease|12.05", "Flat 3|2", "A|B"), "|", delimiter)
		}
		if random.IntN(5) == 0 {
			cells = append(cells, oracleCell{value, true})
			continue
		}
		for text := range strings.SplitSeq(value, delimiter) {
			cells = append(cells, oracleCell{text: text})
		}
	}
	return header, cells, delimiter, intended
}

// generateNumericRow has so few distinct numbers that readings with several split values often have the written amount. It intends no payment.
func generateNumericRow(random *rand.Rand) (header []string, cells []oracleCell, delimiter string, intended oracleTerms) {
	header = []string{"uetr", "sender", "recipient", "amount"}
	if random.IntN(2) == 0 {
		random.Shuffle(len(header), func(i, j int) { header[i], header[j] = header[j], header[i] })
	}
	for _, name := range []string{"name", "note", "invoice", "memo"}[:1+random.IntN(4)] {
		header = slices.Insert(header, min(random.IntN(2*len(header)), len(header)), name)
	}
	for _, name := range header {
		cell := oracleCell{[]string{"1", "1", "2", "200", "200", "1.00"}[random.IntN(6)], random.IntN(12) == 0}
		if name == "uetr" {
			cell.text = firstUETR
		}
		cells = append(cells, cell)
	}
	return header, cells, ",", intended
}

func formatOracleRow(cells []oracleCell, delimiter string) string {
	var texts []string
	for _, cell := range cells {
		if cell.isQuoted {
			cell.text = `"` + cell.text + `"`
		}
		texts = append(texts, cell.text)
	}
	return strings.Join(texts, delimiter)
}

// readOnlyRow returns the terms of a valid file's row, and whether it would be paid.
func readOnlyRow(text string, options Options) (terms oracleTerms, isValid, isPaid bool) {
	file, err := Read(strings.NewReader(text), options)
	if err != nil {
		return terms, false, false
	}
	payment := file.Payments[0]
	return oracleTerms{payment.Sender, payment.Recipient, payment.Amount}, true, payment.Restriction == nil
}

func TestVerdictEqualsEnumerationOfReadings(t *testing.T) {
	random, options := rand.New(rand.NewPCG(109, 1)), Options{Currency: euro, Now: blockTime}
	countByVerdict := map[string]int{}
	for index := range 10_000 {
		generateRow := generateFaultyRow
		if index >= 6000 {
			generateRow = generateNumericRow
		}
		header, cells, delimiter, intended := generateRow(random)
		text := strings.Join(header, delimiter) + "\n" + formatOracleRow(cells, delimiter) + "\n"
		written, isValid, isPaid := readOnlyRow(text, options)
		if !isValid {
			continue
		}
		isShort := len(cells) < len(header)
		// The expected verdicts follow the documented rule. Whatever that says, no row with another payable reading may be paid.
		expectedIsPaid := !canOmitInnerCell(header, cells, delimiter)
		expectedIsPaidWithTotal, isUnsafe := expectedIsPaid, isPaid && written != intended && intended != oracleTerms{}
		_, _, isPaidWithTotal := readOnlyRow(text, withExpectedTotal(options, FormatAmount(written.amount, 2)))
		others := slices.DeleteFunc(listOracleReadings(header, cells, delimiter), func(reading oracleReading) bool { return reading.terms == written })
		for _, other := range others {
			hasSameSum := other.terms.amount == written.amount
			isUnsafe = isUnsafe || other.isPayable && (isPaid || isPaidWithTotal && hasSameSum)
			if !other.omitsInnerCell {
				expectedIsPaid, expectedIsPaidWithTotal = false, expectedIsPaidWithTotal && !hasSameSum
			}
		}
		if isUnsafe || isPaid != expectedIsPaid || isPaidWithTotal != expectedIsPaidWithTotal {
			t.Errorf("%q: written=%v isPaid=%t isPaidWithTotal=%t, expected %t and %t, with intended=%v and other readings=%v",
				text, written, isPaid, isPaidWithTotal, expectedIsPaid, expectedIsPaidWithTotal, intended, others)
		}
		countByVerdict[fmt.Sprintf("isShort=%t isPaid=%t isPaidWithTotal=%t", isShort, isPaid, isPaidWithTotal)]++
	}
	t.Logf("rows by verdict: %v", countByVerdict)
	if len(countByVerdict) != 6 {
		t.Fatalf("verdicts=%v, expected paid, paid only with a total, and refused, each for complete and for short rows", countByVerdict)
	}
}

func TestCutAtAnyBytePaysNoOtherTerms(t *testing.T) {
	random, options := rand.New(rand.NewPCG(110, 1)), Options{Currency: euro, Now: blockTime}
	paidCount := 0
	for range 300 {
		header, cells, delimiter, intended := generateFaultyRow(random)
		headerLine, row := strings.Join(header, delimiter)+"\n", formatOracleRow(cells, delimiter)
		_, _, isWholeRowPaid := readOnlyRow(headerLine+row+"\n", options)
		for length := range len(row) + 1 {
			text := headerLine + row[:length]
			written, _, isPaid := readOnlyRow(text, options)
			if isPaid {
				paidCount++
			}
			// A row that is also split has two faults, and needs a total.
			if isPaid && isWholeRowPaid && written != intended {
				t.Errorf("%q pays %v, expected a refusal or %v", text, written, intended)
			}
			written, _, isPaid = readOnlyRow(text, withExpectedTotal(options, FormatAmount(intended.amount, 2)))
			if isPaid && written.amount != intended.amount || isPaid && isWholeRowPaid && written != intended {
				t.Errorf("%q pays %v with the total, expected a refusal or %v", text, written, intended)
			}
		}
	}
	if paidCount == 0 {
		t.Fatal("paidCount=0, expected cuts in a last description to be paid")
	}
}
