package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	iso4217 "github.com/bojanz/currency"
)

var (
	// getTitleValuePattern matches the separator between a label and its value in one cell, or the start of a value that needs none.
	getTitleValuePattern = compileLazyPattern(`[:=` + csvDelimiters + `]| [-+(\p{Sc}]?[0-9]| [A-Z]{3}( ?[0-9]|$)`)
	// getTitleCurrencyPattern matches "in USD" and "(USD)".
	getTitleCurrencyPattern = compileLazyPattern(`(?:\b[Ii]n |\()([A-Z]{3})\b`)
	labelNoisePattern       = regexp.MustCompile(`\(.*\)|[^\pL]`)

	// These match a lowercase label without labelNoisePattern.
	getTotalLabelPattern = compileLazyPattern(`^(grand|batch|file|payments?|control|ctrl)?(totals?|sum|summe|amount)(amount|sum|value)?$|^gesamt(betrag|summe)$`)
	getCountLabelPattern = compileLazyPattern(
		`^(total)?((number|no|nb)of)?(payment|transaction|transfer|tx|row|record|item)(s|s?count)$|^(total)?count$|^anzahl$`)
	getStatusLabelPattern = compileLazyPattern(`^(batch|file|run|payment|approval)?(status|state)$|^((on)?hold|approved|cancell?ed)$`)
)

// maxNumberLength exceeds the length of any amount with its separators and its currency.
const maxNumberLength = 64

// titleField is a label above the header, with its value.
type titleField struct {
	line         int
	label, value string
}

// listTitleFields pairs each text above the header with the rest of its cell, the next cell with a value, or the cell below.
func listTitleFields(rows *table) (fields []titleField) {
	delimiter := string(rows.reader.Comma)
	records := make([][]string, rows.headerStartIndex+1)
	for index, title := range rows.titleLines[:rows.headerStartIndex] {
		if records[index], _ = parseHeader(nil, title, rows.reader.Comma); records[index] == nil {
			records[index] = strings.Split(title, delimiter)
		}
		for _, match := range getTitleCurrencyPattern().FindAllStringSubmatch(title, -1) {
			if iso4217.IsValid(match[1]) {
				fields = append(fields, titleField{index + 1, "currency", match[1]})
			}
		}
	}
	for lineIndex, record := range records {
		nextValue := ""
		for index, cell := range slices.Backward(record) {
			cell = trimCell(cell)
			// An unquoted comma may have split a number.
			if delimiter == "," && len(nextValue) < maxNumberLength && containsDigit(cell) && isSplitNumber(cell, nextValue) {
				cell += "," + nextValue
			}
			field := titleField{line: lineIndex + 1, label: cell}
			if match := getTitleValuePattern().FindStringIndex(cell); match != nil {
				field.label, field.value = cell[:match[0]], trimCell(cell[match[0]+1:])
			}
			field.value = cmp.Or(field.value, nextValue)
			if below := records[lineIndex+1]; field.value == "" && index < len(below) {
				field.value = trimCell(below[index])
			}
			if field.label != "" && field.value != "" {
				fields = append(fields, field)
			}
			nextValue = cmp.Or(cell, nextValue)
		}
	}
	return fields
}

func isSplitNumber(cell, nextCell string) bool {
	_, number, _ := splitAmount(cell + "," + nextCell)
	return startsWithDigit(nextCell) && hasNumberSyntax(number)
}

// checkTitles follows the last row. It returns the Payment.Restriction of every payment, and whether a title has their total.
func (b *fileBuilder) checkTitles(rows *table) (hasTotal bool, restriction error) {
	for _, field := range listTitleFields(rows) {
		name := labelNoisePattern.ReplaceAllString(strings.ToLower(field.label), "")
		if name == "" || slices.ContainsFunc(b.options.IgnoredColumns, func(ignored string) bool { return isColumnName(ignored, normalizeColumnName(field.label)) }) {
			continue
		}
		var err error
		switch kind := classifyColumn(name); {
		case getTotalLabelPattern().MatchString(name):
			total, parseError := parseSpreadsheetAmount(field.value, b.options.Currency, b.options.DecimalSeparator)
			hasTotal, err = true, cmp.Or(describeValue("total", field.value, parseError), b.checkControlSum("total", total))
		case getCountLabelPattern().MatchString(name):
			// "Payments 2027" and "Payments: March" are titles. "Total payments" may also have the sum.
			counts := listNumberReadings(field.value, 0)
			isTitle := len(counts) == 0 || name == "payments" || name == "transfers" || name == "transactions"
			if !isTitle && !slices.Contains(counts, uint64(b.file.PaymentCount)) && !slices.Contains(b.options.listMagnitudes(field.value), b.file.Total) {
				err = fmt.Errorf("count=%.20q, expected the file's payment count, %d", field.value, b.file.PaymentCount)
			}
		case getStatusLabelPattern().MatchString(name):
			err = describeCondition(field.value)
		case kind == columnCurrency && !containsDigit(field.value):
			err = b.checkCurrencyCell(field.value)
		case kind == columnDate:
			err = b.options.checkDateCell(field.value)
		}
		if err != nil && restriction == nil {
			restriction = fmt.Errorf("%.80[1]q on line %[2]d, above the header: %[3]w; if it does not affect the payments, pass --ignore-column %.80[1]q",
				field.label, field.line, err)
		}
	}
	return hasTotal, restriction
}
