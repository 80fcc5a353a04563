package paymentfile

import (
	"errors"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/sdk"
)

// The indices in table.columnIndices of a payment CSV's own columns.
const (
	uetrColumn = iota
	senderColumn
	recipientColumn
	amountColumn
	currencyColumn
)

const (
	// maxNumberCellCount cells hold the largest uint64 with any digit grouping, and its decimals.
	maxNumberCellCount = 11
	// maxSearchStepCount bounds the search in one row, in addition to four steps for each cell.
	maxSearchStepCount = 20_000
)

var errTooManyReadings = errors.New("ambiguous: the row has too many unquoted numbers to check; write every cell, in quotes")

// rowTerms are what one reading of a row pays.
type rowTerms struct{ sender, recipient, amount uint64 }

type fieldKind int

const (
	fieldText fieldKind = iota
	fieldUETR
	fieldSender
	fieldRecipient
	fieldAmount
	fieldCurrency
	fieldDate
	fieldVersion
	fieldRowNumber
)

// rowField is one column, or adjacent text columns: how those divide their cells does not affect the payment.
type rowField struct {
	kind                    fieldKind
	firstIndex, columnCount int
}

// readingSearch enumerates the ways in which the cells of the current row can be assigned to the header's columns.
// A value may span adjacent unquoted cells, and the row may end before its optional columns.
type readingSearch struct {
	rows    *table
	options Options
	fields  []rowField
	kinds   []fieldKind // Of each column.
	// lastRequiredIndex is the header's index of the last of uetr, sender, recipient and amount.
	lastRequiredIndex int

	// The state of one call of visitReadings.
	written            rowTerms
	isTotalRow         bool
	remainingStepCount int
	visit              func(rowTerms)
}

func newReadingSearch(rows *table, extraColumns []extraColumn, options Options) *readingSearch {
	kinds := make([]fieldKind, len(rows.header))
	for _, column := range extraColumns {
		kinds[column.index] = map[columnKind]fieldKind{columnCurrency: fieldCurrency, columnDate: fieldDate, columnRowNumber: fieldRowNumber}[column.kind]
	}
	for column, kind := range []fieldKind{fieldUETR, fieldSender, fieldRecipient, fieldAmount, fieldCurrency, fieldVersion} {
		if index := rows.columnIndices[column]; index >= 0 {
			kinds[index] = kind
		}
	}
	s := &readingSearch{rows: rows, options: options, kinds: kinds, lastRequiredIndex: slices.Max(rows.columnIndices[:currencyColumn])}
	for index, kind := range kinds {
		if index > 0 && kind == fieldText && kinds[index-1] == fieldText {
			s.fields[len(s.fields)-1].columnCount++
		} else {
			s.fields = append(s.fields, rowField{kind, index, 1})
		}
	}
	return s
}

// visitReadings calls visit with the terms of each reading that differ from written, the terms of the row as it is written.
// In a total row, only the amount is read.
func (s *readingSearch) visitReadings(written rowTerms, isTotalRow bool, visit func(rowTerms)) error {
	if len(s.rows.record) <= s.lastRequiredIndex+1 && !s.isShortRow() {
		return nil // No cell is left for a split value.
	}
	s.written, s.isTotalRow, s.visit = written, isTotalRow, visit
	s.remainingStepCount = maxSearchStepCount + 4*len(s.rows.record)
	s.assignCells(s.fields, 0, written)
	if s.remainingStepCount < 0 {
		return errTooManyReadings
	}
	return nil
}

func (s *readingSearch) isShortRow() bool { return len(s.rows.record) < len(s.rows.header) }

// assignCells gives the cells from index start to fields, in every valid way.
func (s *readingSearch) assignCells(fields []rowField, start int, terms rowTerms) {
	s.remainingStepCount--
	hasRequiredField := len(fields) > 0 && fields[0].firstIndex <= s.lastRequiredIndex
	switch {
	case s.remainingStepCount < 0, !hasRequiredField && terms == s.written:
	case !hasRequiredField && start >= s.rows.usedWidth:
		s.visit(terms)
	case len(fields) == 0:
	case fields[0].kind == fieldText:
		s.assignText(fields, start, terms)
	case start < len(s.rows.record):
		s.assignValue(fields, start, terms)
	}
}

// getMaxEnd returns the end of the cells that field can take, if each column up to the last required one is to get a cell.
func (s *readingSearch) getMaxEnd(field rowField) int {
	if s.isShortRow() {
		return len(s.rows.record)
	}
	return len(s.rows.record) - max(s.lastRequiredIndex+1-field.firstIndex-field.columnCount, 0)
}

func (s *readingSearch) assignText(fields []rowField, start int, terms rowTerms) {
	field, cellCount := fields[0], len(s.rows.record)
	minValueCount := 0 // Of the cells from start to end. A quoted cell is a whole value.
	for end := start; end <= s.getMaxEnd(field) && s.remainingStepCount >= 0; end++ {
		if end > start && (end == start+1 || !s.canJoinCell(end-1)) {
			minValueCount++
		}
		if minValueCount > field.columnCount || end > start && field.firstIndex < s.lastRequiredIndex && s.isTrailingCondition(end-1) {
			return
		}
		// A row with fewer cells than the header does not show which of its texts it omits.
		if end-start >= field.columnCount || end == cellCount || s.isShortRow() {
			s.assignCells(fields[1:], end, terms)
		}
	}
}

// isTrailingCondition reports whether the cell at index has a currency or a date after the required columns.
// A description before those cannot include it: the row would then omit that column, which is not a description.
func (s *readingSearch) isTrailingCondition(index int) bool {
	return index > s.lastRequiredIndex && index < len(s.kinds) && s.rows.record[index] != "" && (s.kinds[index] == fieldCurrency || s.kinds[index] == fieldDate)
}

// canJoinCell reports whether the delimiter before the cell at index may be part of a value.
func (s *readingSearch) canJoinCell(index int) bool {
	return !s.rows.isQuoted(index-1) && !s.rows.isQuoted(index)
}

func (s *readingSearch) assignValue(fields []rowField, start int, terms rowTerms) {
	field, record := fields[0], s.rows.record
	if start == field.firstIndex {
		s.assignCells(fields[1:], start+1, terms) // The cell was validated, and terms has its value.
	} else {
		s.assignParsedValue(fields, record[start], start+1, terms)
	}
	isNumber := field.kind == fieldAmount || !s.isTotalRow && (field.kind == fieldSender || field.kind == fieldRecipient)
	if !isNumber || s.rows.reader.Comma != ',' || record[start] != "" && !containsDigit(record[start]) {
		return
	}
	for end := start + 2; end <= min(start+maxNumberCellCount, s.getMaxEnd(field)); end++ {
		if !startsWithDigit(record[end-1]) || !s.canJoinCell(end-1) {
			return
		}
		s.assignParsedValue(fields, strings.Join(record[start:end], ","), end, terms)
	}
}

// assignParsedValue continues at the cell end if text is a valid value of the first field.
func (s *readingSearch) assignParsedValue(fields []rowField, text string, end int, terms rowTerms) {
	var err error
	switch kind := fields[0].kind; {
	case kind == fieldAmount:
		for _, terms.amount = range s.options.listAmountReadings(text) {
			s.assignCells(fields[1:], end, terms)
		}
		return
	case s.isTotalRow:
	case kind == fieldSender:
		terms.sender, err = parseAccount(text, s.options)
	case kind == fieldRecipient:
		terms.recipient, err = parseAccount(text, s.options)
	case !s.isValidCell(kind, text):
		return
	}
	if err == nil {
		s.assignCells(fields[1:], end, terms)
	}
}

// isValidCell accepts any currency and any date: a row that has another one must not be paid either.
func (s *readingSearch) isValidCell(kind fieldKind, text string) bool {
	switch {
	case kind == fieldUETR:
		return isUETR(text)
	case text == "":
		return true
	case kind == fieldCurrency:
		return text == currencySymbols[s.options.Currency.Code] || currencyCodePattern.MatchString(strings.ToUpper(text))
	case kind == fieldDate:
		return len(listDateReadings(text)) > 0
	case kind == fieldVersion:
		return text == csvFormatVersion
	}
	return startsWithDigit(text)
}

// listAmountReadings returns the positive amounts that text has with either decimal separator.
// It disregards --decimal-separator, because a faulty row may violate that too.
func (o Options) listAmountReadings(text string) (amounts []uint64) {
	if !containsDigit(text) {
		return nil
	}
	for _, separator := range []DecimalSeparator{DecimalPoint, DecimalComma} {
		if amount, err := parseSpreadsheetAmount(text, o.Currency, separator); err == nil && amount > 0 {
			amounts = append(amounts, amount)
		}
	}
	return slices.Compact(amounts)
}

func startsWithDigit(text string) bool { return text != "" && text[0] >= '0' && text[0] <= '9' }

func containsDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

func isInteger(text string) bool { return text != "" && containsOnlyDigits(text) }

func isUETR(text string) bool {
	_, err := sdk.ParseUETR(text)
	return err == nil
}
