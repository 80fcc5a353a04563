package paymentfile

import (
	"fmt"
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

// unpayableNumberPattern matches a zero, and a number that has too many decimals or is an ambiguous index with the cell before it.
var unpayableNumberPattern = regexp.MustCompile(`\d,\d{3,}([,;]|$)|[,;]"?0"?([,;]|$)`)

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

func listOracleTerms(valueByColumn map[string]string) (terms []oracleTerms) {
	var accounts []uint64
	for _, text := range []string{valueByColumn["sender"], valueByColumn["recipient"]} {
		values, meaningCount := listOracleValues(text, 0)
		if len(values) == 0 || meaningCount > 1 || text[0] == ',' || len(text) > 1 && text[0] == '0' && text[1] >= '0' {
			return nil
		}
		accounts = append(accounts, values[0])
	}
	amounts, _ := listOracleValues(valueByColumn["amount"], 2)
	for _, amount := range amounts {
		if amount > 0 && valueByColumn["uetr"] == firstUETR {
			terms = append(terms, oracleTerms{accounts[0], accounts[1], amount})
		}
	}
	return terms
}

func listOracleReadings(header []string, cells []oracleCell, delimiter string) (readings []oracleTerms) {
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
			if strings.Join(remaining, "") == "" {
				readings = append(readings, listOracleTerms(valueByColumn)...)
			}
		}
	}
	return readings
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
	intended = listOracleTerms(valueByColumn)[0]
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
	for range 6000 {
		header, cells, delimiter, intended := generateFaultyRow(random)
		text := strings.Join(header, delimiter) + "\n" + formatOracleRow(cells, delimiter) + "\n"
		written, isValid, isPaid := readOnlyRow(text, options)
		if !isValid {
			continue
		}
		others := slices.DeleteFunc(listOracleReadings(header, cells, delimiter), func(terms oracleTerms) bool { return terms == written })
		hasSameSum := slices.ContainsFunc(others, func(terms oracleTerms) bool { return terms.amount == written.amount })
		_, _, isPaidWithTotal := readOnlyRow(text, withExpectedTotal(options, FormatAmount(written.amount, 2)))
		isWronglyPaid := isPaid && (len(others) > 0 || written != intended) || isPaidWithTotal && hasSameSum
		// The oracle lists only payable readings, so only a row whose second readings are all payable must have its verdict.
		hasOnlyPayableReadings := len(cells) == len(header) && !unpayableNumberPattern.MatchString(formatOracleRow(cells, delimiter))
		isWronglyRefused := hasOnlyPayableReadings && (!isPaid && len(others) == 0 || !isPaidWithTotal && !hasSameSum)
		if isWronglyPaid || isWronglyRefused {
			t.Errorf("%q: written=%v isPaid=%t isPaidWithTotal=%t, with intended=%v and other readings=%v", text, written, isPaid, isPaidWithTotal, intended, others)
		}
		countByVerdict[fmt.Sprint(isPaid, isPaidWithTotal)]++
	}
	t.Logf("rows by verdict without and with a total: %v", countByVerdict)
	if len(countByVerdict) != 3 {
		t.Fatalf("verdicts=%v, expected paid, paid only with a total, and refused", countByVerdict)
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
