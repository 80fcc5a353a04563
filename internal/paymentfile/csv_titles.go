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

// These exceed the length of any amount with its separators and its currency, and of any known label.
const maxNumberLength, maxLabelLength = 64, 64

// labelKind is what a text above the header says about its value.
type labelKind int

const (
	labelNone labelKind = iota
	labelDescription
	labelTotal
	labelCount
	labelStatus
	labelCurrency
	labelDate
)

func classifyLabel(label string) labelKind {
	if len(label) < len("due") || len(label) > maxLabelLength {
		return labelNone
	}
	switch name := labelNoisePattern.ReplaceAllString(strings.ToLower(label), ""); {
	case name == "payments", name == "transfers", name == "transactions": // As in "Payments 2027".
		return labelNone
	case getTotalLabelPattern().MatchString(name):
		return labelTotal
	case getCountLabelPattern().MatchString(name):
		return labelCount
	case getStatusLabelPattern().MatchString(name):
		return labelStatus
	default:
		return map[columnKind]labelKind{columnDescriptive: labelDescription, columnCurrency: labelCurrency, columnDate: labelDate}[classifyColumn(name)]
	}
}

// titleField is a label above the header, with its value.
type titleField struct {
	line         int
	kind         labelKind
	label, value string
}

// listTitleFields pairs each known label with the rest of its cell, the next cell that is not empty, or if that is a label too, the cell below.
func listTitleFields(rows *table) (fields []titleField) {
	delimiter := string(rows.reader.Comma)
	records := make([][]string, rows.headerStartIndex+1)
	for index, title := range rows.titleLines[:rows.headerStartIndex] {
		if records[index], _ = parseHeader(nil, title, rows.reader.Comma); records[index] == nil {
			records[index] = strings.Split(title, delimiter)
		}
		for _, match := range getTitleCurrencyPattern().FindAllStringSubmatch(title, -1) {
			if iso4217.IsValid(match[1]) {
				fields = append(fields, titleField{index + 1, labelCurrency, "currency", match[1]})
			}
		}
	}
	for lineIndex, record := range records {
		nextValue, isNextLabel := "", false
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
			if field.kind = classifyLabel(field.label); !isNextLabel || field.kind == labelStatus { // A status may be any word.
				field.value = cmp.Or(field.value, nextValue)
			}
			if below := records[lineIndex+1]; field.value == "" && index < len(below) {
				field.value = trimCell(below[index])
			}
			if field.kind != labelNone && field.value != "" {
				fields = append(fields, field)
			}
			if cell != "" {
				nextValue, isNextLabel = cell, field.kind != labelNone
			}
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
	if len(strings.Join(rows.titleLines[:rows.headerStartIndex], "")) > MaxLineBytes {
		return false, fmt.Errorf("size of the lines above the header exceeds the limit of %d bytes", MaxLineBytes)
	}
	for _, field := range listTitleFields(rows) {
		if slices.ContainsFunc(b.options.IgnoredColumns, func(ignored string) bool { return isColumnName(ignored, normalizeColumnName(field.label)) }) {
			continue
		}
		var err error
		switch kind := field.kind; {
		case kind == labelTotal:
			total, parseError := parseSpreadsheetAmount(field.value, b.options.Currency, b.options.DecimalSeparator)
			hasTotal, err = true, cmp.Or(describeValue("total", field.value, parseError), b.checkControlSum("total", total))
		case kind == labelCount:
			counts := listNumberReadings(field.value, 0)
			isSum := slices.Contains(b.options.listMagnitudes(field.value), b.file.Total) // "Total payments" may have either.
			if containsDigit(field.value) && !slices.Contains(counts, uint64(b.file.PaymentCount)) && !isSum {
				err = fmt.Errorf("count=%.20q, expected the file's payment count, %d", field.value, b.file.PaymentCount)
			}
		case kind == labelStatus:
			err = describeCondition(field.value)
		case kind == labelCurrency && !containsDigit(field.value):
			err = b.checkCurrencyCell(field.value)
		case kind == labelDate:
			err = b.options.checkDateCell(field.value)
		}
		if err != nil && restriction == nil {
			restriction = fmt.Errorf("%.80[1]q on line %[2]d, above the header: %[3]w; if it does not affect the payments, pass --ignore-column %.80[1]q",
				field.label, field.line, err)
		}
	}
	return hasTotal, restriction
}
