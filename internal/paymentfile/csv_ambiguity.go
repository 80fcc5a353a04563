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

// ambiguityChecker finds valid rows that may stand for another payment, because their cells are shifted or cut.
type ambiguityChecker struct {
	rows    *table
	options Options
	// conditions are the optional columns that decide whether or when to pay.
	conditions        []extraColumn
	lastRequiredIndex int
	// decimalSeparators has each separator without which an earlier amount would be invalid.
	decimalSeparators map[byte]bool

	splitReadings []splitReading
	// regularRowCounts counts, by shift, the rows that have a splitReading but no sign of a split value.
	regularRowCounts [maxSplitCount + 1]int
	hasShortRow      bool
}

func newAmbiguityChecker(rows *table, extraColumns []extraColumn, options Options) *ambiguityChecker {
	c := &ambiguityChecker{rows: rows, options: options, lastRequiredIndex: slices.Max(rows.columnIndices[:requiredColumnCount]), decimalSeparators: map[byte]bool{}}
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
	c.hasShortRow = c.hasShortRow || len(rows.record) < len(rows.header)
	if rows.lines.isUnterminated && c.canBeCut() {
		return errUnterminatedRow
	}
	c.addDecimalSeparator(rows.record[rows.columnIndices[amountColumn]])
	if len(rows.record) < len(rows.header) && (c.canLackInnerCell() || c.canHaveStrayQuotes()) {
		return fmt.Errorf("cell count=%d, expected %d, because the values also fit other columns; write every cell, also an empty one, and check the row's quotes", len(rows.record), len(rows.header))
	}
	c.addSplitReadings(paymentIndex)
	return nil
}

// addDecimalSeparator records the decimal separator that a valid amount has or, like 2.000.000, implies.
func (c *ambiguityChecker) addDecimalSeparator(amount string) {
	index := strings.LastIndexAny(amount, ".,")
	if index < 0 {
		return
	}
	if isRepeated := strings.IndexByte(amount, amount[index]) < index; isRepeated == (amount[index] == '.') {
		c.decimalSeparators[','] = true
	} else {
		c.decimalSeparators['.'] = true
	}
}

// isPaymentAfterShift reads the row with value in column start, and each later column from shift cells further right.
func (c *ambiguityChecker) isPaymentAfterShift(start int, value string, shift int) bool {
	return c.isPayment(func(column int) string {
		index := c.rows.columnIndices[column]
		switch {
		case index == start:
			return value
		case index > start:
			index += shift
		}
		return c.rows.getCell(index)
	})
}

func (c *ambiguityChecker) isPayment(getCell func(column int) string) bool {
	isAccount := func(text string) bool {
		_, isMapped := c.options.Mapping.GetAccount(text)
		return isMapped || isInteger(text)
	}
	return c.isAmount(getCell(amountColumn)) && isAccount(getCell(senderColumn)) && isAccount(getCell(recipientColumn)) && isUETR(getCell(uetrColumn))
}

// isAmount accepts either decimal separator, since a row may violate --decimal-separator, but not also by excess zeros as in 100,4700.
func (c *ambiguityChecker) isAmount(text string) bool {
	if _, err := parseSpreadsheetAmount(text, c.options.Currency, DecimalPoint); err == nil {
		return true
	}
	if _, fraction, _ := strings.Cut(text, ","); c.options.DecimalSeparator == DecimalPoint && isInteger(fraction) && len(fraction) > int(c.options.Currency.Decimals) {
		return false
	}
	_, err := parseSpreadsheetAmount(text, c.options.Currency, DecimalComma)
	return err == nil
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
	number = strings.TrimSpace(number)
	if strings.TrimRight(number, "0123456789.,"+groupSeparators) == number { // The currency follows the number.
		return false
	}
	integer, separator := c.splitCompleteAmount(number)
	if separator == 0 {
		return true
	}
	// 1.23 may be the start of 1.234,50 or 1.234.567. Without earlier amounts, a comma as the delimiter indicates a decimal point.
	isSeparatorKnown := c.options.DecimalSeparator != DecimalUnspecified ||
		len(c.decimalSeparators) == 1 && c.decimalSeparators[separator] || len(c.decimalSeparators) == 0 && c.rows.reader.Comma == ','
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
