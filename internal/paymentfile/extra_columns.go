package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	iso4217 "github.com/bojanz/currency"
)

// columnKind is what the name of a column outside the format says about its values.
type columnKind int

const (
	columnUnknown     columnKind = iota // Checked if a value is a currency or a date.
	columnDescriptive                   // Never read.
	columnCurrency
	columnDate
	columnInstruction // Decides whether or until when to pay, in terms that the format does not define.
)

// columnPatterns are tried in order on a lowercase name whose words are separated by spaces.
var columnPatterns = []struct {
	kind    columnKind
	pattern *regexp.Regexp
}{
	{columnCurrency, regexp.MustCompile(`ccy|currenc|\bcurr?\b|w(ä|ae|a)hrung|devise|divisa|moneda`)},
	{columnInstruction, regexp.MustCompile(`status|^state$|\b(on)?hold\b|cancel|approv|authori[sz]ed|\b(void|skip|test|paid|blocked|copy|duplicate|advice)\b|revers|` +
		`direction|\b(d ?c|dr ?cr|cr ?dr|debit ?credit|credit ?debit|sign)\b|cdtdbt|^(amount )?(units?|scale|multiplier)$|` +
		`expir|deadline|cut ?off|until|(settlement|payment) ?method|sttlmmtd|^(fr|till|rjct|cls)tm$`)},
	{columnDescriptive, regexp.MustCompile(`creat|updat|invoice|mandate|birth|note|comment|memo|\bname|name$|descr|remit|reference|purpose`)},
	{columnDate, regexp.MustCompile(`date|datum|fecha|dt$|\bdue\b|schedul`)},
	{columnInstruction, regexp.MustCompile(`time$`)},
}

var nonLetterPattern = regexp.MustCompile(`\PL+`)

// extraColumn is a column of a payment CSV that the format does not define.
type extraColumn struct {
	index int
	name  string
	kind  columnKind
}

func listExtraColumns(rows *table, ignoredNames []string) (columns []extraColumn) {
	for index, name := range rows.header {
		isIgnored := slices.ContainsFunc(ignoredNames, func(ignored string) bool { return isColumnName(ignored, name) })
		kind := classifyColumn(name)
		if !isIgnored && kind != columnDescriptive && !slices.Contains(rows.columnIndices, index) {
			columns = append(columns, extraColumn{index, name, kind})
		}
	}
	return columns
}

func classifyColumn(name string) columnKind {
	words := strings.TrimSpace(nonLetterPattern.ReplaceAllString(name, " "))
	for _, candidate := range columnPatterns {
		if candidate.pattern.MatchString(words) {
			return candidate.kind
		}
	}
	return columnUnknown
}

// classifyCell recognizes a currency or a date under a column name of any language.
func classifyCell(cell string) columnKind {
	switch {
	case iso4217.IsValid(cell) || currencySymbolPattern.MatchString(cell):
		return columnCurrency
	case getDatePattern().MatchString(cell):
		return columnDate
	}
	return columnDescriptive
}

var currencySymbolPattern = regexp.MustCompile(`^\p{Sc}$`)

// checkExtraCells returns the row's Payment.Restriction, and an error for another currency.
func (b *fileBuilder) checkExtraCells(columns []extraColumn, record []string) (restriction, err error) {
	for _, column := range columns {
		if column.index >= len(record) || record[column.index] == "" {
			continue
		}
		cell, kind := record[column.index], column.kind
		if kind == columnUnknown {
			kind = classifyCell(cell)
		}
		switch kind {
		case columnCurrency:
			err = cmp.Or(err, column.wrapError(b.checkCurrencyCell(cell)))
		case columnDate:
			restriction = cmp.Or(restriction, column.wrapError(b.options.checkDateCell(cell)))
		case columnInstruction:
			restriction = cmp.Or(restriction, column.wrapError(fmt.Errorf("value=%.80q may decide whether, when or how much to pay, and is not supported", cell)))
		}
	}
	return restriction, err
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
