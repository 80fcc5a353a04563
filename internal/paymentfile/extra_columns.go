package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// columnKind is what the name of a column outside the format says about its values.
type columnKind int

const (
	columnUnknown     columnKind = iota // May decide whether, when or how much to pay, so it must be empty.
	columnDescriptive                   // Never read.
	columnCurrency
	columnDate
	columnRowNumber
)

// The words of known column names. A name is known only as a whole: "invoice" is, and "invoice disputed" is not.
const (
	// subjectWords say whose attribute a column has. Alone, as in "payment", one could head a flag.
	subjectWords = `(payment|transfer|transaction|tx|order|batch|message|instruction|endtoend|e2e|mandate|contract|document|po|internal|external|our|your|` +
		`sender|recipient|receiver|bank|account|first|last|full|remittance|sort|swift|postal|post|zip|` + descriptiveWords + `)*`
	descriptiveWords = `(name|holder|beneficiary|payee|payer|creditor|debtor|customer|client|supplier|vendor|employee|company|counterparty|` +
		`notes?|comments?|remarks?|memo|description|desc|details?|narrative|message|text|info|information|remittance|purpose|reference|ref|id|invoice|` +
		`iban|bic|address|street|city|town|country|email|phone|department|project|category|costcent(er|re)|` +
		`verwendungszweck|bemerkung|kommentar|notiz|referenz|libell[eé]|référence|commentaire|concepto|referencia)`
	dateSubjectWords = `(value|payment|pay|due|execution|settlement|booking|transfer|transaction|requested|reqd|exctn|intrbk|sttlm|val|invoicedue|scheduled)*`
)

// columnPatterns match a lowercase name without its separators and its trailing number.
var columnPatterns = []struct {
	kind       columnKind
	getPattern func() *regexp.Regexp
}{
	{columnRowNumber, compileLazyPattern(`^(|unnamed|no|nr)$`)},
	{columnCurrency, compileLazyPattern(`ccy|currenc|^curr?$|w(ä|ae|a)hrung|devise|divisa|moneda|waluta`)},
	{columnDate, compileLazyPattern(`^` + dateSubjectWords + `(date|dt|due|datum|fecha|valuta|termin)$`)},
	{columnDescriptive, compileLazyPattern(`^` + subjectWords + descriptiveWords + `(number|no|nr|code|line)?$`)},
	{columnDescriptive, compileLazyPattern(`^` + subjectWords +
		`((account|order|batch|contract|document|po)(number|no|nr)|(sort|swift|postal|post|zip|bank)code)$`)},
	{columnDescriptive, compileLazyPattern(
		`^((row|line|index)(number|no|nr)?|(created|updated)(at|on|by|date)?|(creation|invoice|mandate|birth)date|dateofbirth)$`)},
}

var nameSeparatorPattern = regexp.MustCompile(`[^\pL\d]|\d+$`)

// extraColumn is a column of a payment CSV that the format does not define.
type extraColumn struct {
	index int
	name  string
	kind  columnKind
}

func listExtraColumns(rows *table, ignoredNames []string) (columns []extraColumn) {
	for index, name := range rows.header {
		isIgnored := slices.ContainsFunc(ignoredNames, func(ignored string) bool { return isColumnName(ignored, name) })
		if isIgnored || slices.Contains(rows.columnIndices, index) {
			continue
		}
		if kind := classifyColumn(name); kind != columnDescriptive {
			columns = append(columns, extraColumn{index, name, kind})
		}
	}
	return columns
}

func classifyColumn(name string) columnKind {
	words := nameSeparatorPattern.ReplaceAllString(name, "")
	if words == "" && strings.Trim(name, "#№") != "" { // A symbol, such as % or a check mark.
		return columnUnknown
	}
	for _, candidate := range columnPatterns {
		if candidate.getPattern().MatchString(words) {
			return candidate.kind
		}
	}
	return columnUnknown
}

// checkExtraCells returns the row's Payment.Restriction, and an error for another currency.
func (b *fileBuilder) checkExtraCells(columns []extraColumn, record []string, rowIndex int) (restriction, err error) {
	for _, column := range columns {
		if column.index >= len(record) || record[column.index] == "" {
			continue
		}
		cell, kind := record[column.index], column.kind
		if kind == columnRowNumber && isRowNumber(cell, rowIndex) {
			continue
		}
		switch kind {
		case columnCurrency:
			err = cmp.Or(err, column.wrapError(b.checkCurrencyCell(cell)))
		case columnDate:
			restriction = cmp.Or(restriction, column.wrapError(b.options.checkDateCell(cell)))
		default:
			restriction = cmp.Or(restriction, column.wrapError(describeCondition(cell)))
		}
	}
	return restriction, err
}

func describeCondition(value string) error {
	return fmt.Errorf("value=%.80q may decide whether, when or how much to pay, and is not supported", value)
}

// isRowNumber accepts a count from 0 or from 1.
func isRowNumber(cell string, rowIndex int) bool {
	number, err := strconv.ParseFloat(cell, 64)
	return err == nil && (number == float64(rowIndex) || number == float64(rowIndex+1))
}

func (c extraColumn) wrapError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("column %.80[1]q: %[2]w; if the column does not affect the payment, pass --ignore-column %.80[1]q", c.name, cause)
}

func (b *fileBuilder) checkCurrencyCell(cell string) error {
	if cell == "" || cell == currencySymbols[b.options.Currency.Code] {
		return nil
	}
	return b.checkCurrency(strings.ToUpper(cell))
}
