package paymentfile

import (
	"fmt"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/sdk"
)

// The indices in table.columnIndices of a payment CSV's required columns.
const (
	uetrColumn = iota
	senderColumn
	recipientColumn
	amountColumn
	requiredColumnCount
)

// maxSplitCount unquoted delimiters in one value are considered.
const maxSplitCount = 4

// ambiguityChecker finds valid rows that may stand for another payment, because their cells are shifted or cut.
type ambiguityChecker struct {
	rows    *table
	options Options
	// conditions are the optional columns that decide whether or when to pay.
	conditions        []extraColumn
	lastRequiredIndex int
	// decimalSeparator is that of the last amount that had all its decimals, or 0.
	decimalSeparator byte

	// splitTexts has the restrictions for descriptions that may be split, by payment index.
	splitTexts map[int]error
	// integerCount rows have an integer after the last required column. An irregular row has other text there, or omits cells.
	integerCount    int
	hasIrregularRow bool
}

func newAmbiguityChecker(rows *table, extraColumns []extraColumn, options Options) *ambiguityChecker {
	c := &ambiguityChecker{rows: rows, options: options, lastRequiredIndex: slices.Max(rows.columnIndices[:requiredColumnCount]), splitTexts: map[int]error{}}
	c.conditions = slices.DeleteFunc(slices.Clone(extraColumns), func(column extraColumn) bool { return column.kind == columnRowNumber })
	for _, index := range rows.columnIndices[requiredColumnCount:] {
		if index >= 0 {
			c.conditions = append(c.conditions, extraColumn{index: index})
		}
	}
	return c
}

// checkRow returns the Payment.Restriction of the current row, which is valid.
func (c *ambiguityChecker) checkRow(paymentIndex int) error {
	rows := c.rows
	if next := rows.getCell(c.lastRequiredIndex + 1); len(rows.record) < len(rows.header) || !containsOnlyDigits(next) {
		c.hasIrregularRow = true
	} else if next != "" {
		c.integerCount++
	}
	if rows.lines.isUnterminated && c.canBeCut() {
		return errUnterminatedRow
	}
	amountIndex := rows.columnIndices[amountColumn]
	if _, separator := c.splitCompleteAmount(rows.record[amountIndex]); separator != 0 {
		c.decimalSeparator = separator
	}
	if len(rows.record) < len(rows.header) && c.canLackInnerCell() {
		return fmt.Errorf("cell count=%d, expected %d, because the values also fit other columns; write every cell, also an empty one, and check the row's quotes", len(rows.record), len(rows.header))
	}
	for index := rows.columnIndices[uetrColumn] + 1; index < c.lastRequiredIndex; index++ {
		if slices.Contains(rows.columnIndices, index) {
			continue
		}
		if err := c.checkSplitValue(index); err != nil {
			c.splitTexts[paymentIndex] = err
			break
		}
	}
	if !strings.ContainsAny(rows.getCell(amountIndex+1), "0123456789") { // "12," and "12,EUR" would still be 12.
		return nil
	}
	return c.checkSplitValue(amountIndex)
}

// restrictSplitTexts follows the last row. It accepts a file whose complete rows show
// that the numbers after the required columns are a column of their own.
func (c *ambiguityChecker) restrictSplitTexts(payments []Payment) {
	if c.integerCount >= 2 && !c.hasIrregularRow {
		return
	}
	for index, restriction := range c.splitTexts {
		payments[index].Restriction = restriction
	}
}

// checkSplitValue fails if the row is also a payment when the cell at start is joined with the next ones.
func (c *ambiguityChecker) checkSplitValue(start int) error {
	rows := c.rows
	for count := 1; count <= maxSplitCount && c.lastRequiredIndex+count < len(rows.record); count++ {
		if rows.isQuoted(start) || rows.isQuoted(start+count) {
			return nil
		}
		joined := strings.Join(rows.record[start:start+count+1], string(rows.reader.Comma))
		if c.isPaymentAfterShift(start, joined, count) {
			return fmt.Errorf("ambiguous: %s=%.80q, or %.80q with an unquoted %q; quote the value, or write every amount with a decimal point",
				rows.header[start], rows.record[start], joined, rows.reader.Comma)
		}
	}
	return nil
}

// isPaymentAfterShift reads the row with value in column start, and each later column from shift cells further right.
func (c *ambiguityChecker) isPaymentAfterShift(start int, value string, shift int) bool {
	getCell := func(column int) string {
		index := c.rows.columnIndices[column]
		switch {
		case index == start:
			return value
		case index > start:
			index += shift
		}
		return c.rows.getCell(index)
	}
	isAccount := func(text string) bool {
		_, isMapped := c.options.Mapping.GetAccount(text)
		return isMapped || isInteger(text)
	}
	isAmount := func(separator DecimalSeparator) bool {
		_, err := parseSpreadsheetAmount(getCell(amountColumn), c.options.Currency, separator)
		return err == nil
	}
	return (isAmount(DecimalPoint) || isAmount(DecimalComma)) && isAccount(getCell(senderColumn)) && isAccount(getCell(recipientColumn)) && isUETR(getCell(uetrColumn))
}

func isInteger(text string) bool { return text != "" && containsOnlyDigits(text) }

func isUETR(text string) bool {
	_, err := sdk.ParseUETR(text)
	return err == nil
}

// canLackInnerCell reports whether the cells that a short row lacks may be others than its last.
func (c *ambiguityChecker) canLackInnerCell() bool {
	rows := c.rows
	if isInteger(rows.record[c.lastRequiredIndex]) {
		for index := range c.lastRequiredIndex {
			if !slices.Contains(rows.columnIndices, index) && c.isPaymentAfterShift(index, "", -1) {
				return true
			}
		}
	}
	lacksCondition, lacksDate := false, false
	for _, column := range c.conditions {
		if column.index >= len(rows.record) {
			lacksCondition, lacksDate = true, lacksDate || column.kind == columnDate
		}
	}
	return lacksCondition && slices.ContainsFunc(rows.record[c.lastRequiredIndex+1:], func(cell string) bool {
		canEncloseCell := strings.Count(cell, string(rows.reader.Comma)) >= 2 // Between two stray quotes.
		return canEncloseCell || lacksDate && len(listDateReadings(cell)) > 0
	})
}

// canBeCut reports whether more text at the end of the row could change the payment.
func (c *ambiguityChecker) canBeCut() bool {
	rows := c.rows
	lastIndex := len(rows.record) - 1
	cell := rows.record[lastIndex]
	if slices.ContainsFunc(c.conditions, func(column extraColumn) bool { return column.index > lastIndex }) {
		return true
	}
	if rows.isQuoted(lastIndex) {
		return false
	}
	switch slices.Index(rows.columnIndices, lastIndex) {
	case senderColumn, recipientColumn:
		return canAccountBeCut(cell)
	case amountColumn:
		return c.canAmountBeCut(cell)
	}
	return slices.ContainsFunc(c.conditions, func(column extraColumn) bool {
		return column.index == lastIndex && (cell == "" || column.kind == columnDate && len(listDateReadings(cell+"0")) > 0)
	})
}

// canAccountBeCut takes an account index or an identifier. An IBAN has a fixed length, and a BIC with its branch the maximum.
func canAccountBeCut(text string) bool {
	identifier := strings.ToUpper(strings.ReplaceAll(text, " ", ""))
	isFullBIC := len(identifier) == 11 && bicPattern.MatchString(identifier)
	return !isFullBIC && !getIBANPattern().MatchString(identifier)
}

func (c *ambiguityChecker) canAmountBeCut(text string) bool {
	number := strings.TrimLeft(text, c.options.Currency.Code+currencySymbols[c.options.Currency.Code]+"+"+groupSeparators)
	if strings.Trim(number, "0123456789.,"+groupSeparators) != "" { // The currency follows the number.
		return false
	}
	integer, separator := c.splitCompleteAmount(number)
	if separator == 0 {
		return true
	}
	// 1.23 may be the start of 1.234,50, unless the decimal separator is known or that amount would need quotes.
	isSeparatorKnown := c.options.DecimalSeparator != DecimalUnspecified || separator == c.decimalSeparator || c.rows.reader.Comma == ','
	return !isSeparatorKnown && isValidGrouping([]string{integer, "000"})
}

// splitCompleteAmount returns separator=0 unless text ends with at least the currency's decimals.
func (c *ambiguityChecker) splitCompleteAmount(text string) (integer string, separator byte) {
	index := strings.LastIndexAny(text, ".,")
	if index < 0 || len(text)-index-1 < max(int(c.options.Currency.Decimals), 1) {
		return text, 0
	}
	separator = text[index]
	isGroupSeparator := strings.IndexByte(text, separator) < index ||
		separator == ',' && c.options.DecimalSeparator == DecimalPoint || separator == '.' && c.options.DecimalSeparator == DecimalComma
	if isGroupSeparator {
		return text, 0
	}
	return text[:index], separator
}
