package paymentfile

import (
	"slices"
	"strings"
)

// canCutHideAccountOrCondition reports whether the current row has no line end, and more text could change an account or a condition.
func (c *ambiguityChecker) canCutHideAccountOrCondition() bool {
	rows := c.rows
	lastIndex := len(rows.record) - 1
	cell := rows.record[lastIndex]
	switch {
	case !rows.lines.isUnterminated:
		return false
	case slices.ContainsFunc(c.conditions, func(column extraColumn) bool { return column.index > lastIndex }):
		return true
	case rows.isQuoted(lastIndex):
		return false
	case lastIndex == rows.columnIndices[senderColumn], lastIndex == rows.columnIndices[recipientColumn]:
		return canAccountBeCut(cell)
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

// canCutHideAmount reports whether the current row has no line end, and more text could continue its amount.
func (c *ambiguityChecker) canCutHideAmount() bool {
	rows := c.rows
	amountIndex := rows.columnIndices[amountColumn]
	if !rows.lines.isUnterminated || amountIndex >= len(rows.record) {
		return false
	}
	for index := amountIndex; index < len(rows.record); index++ {
		if rows.isQuoted(index) {
			return false
		}
	}
	text := strings.Join(rows.record[amountIndex:], string(rows.reader.Comma))
	if amountIndex < len(rows.record)-1 { // "12," is the start of an unquoted 12,50.
		return len(c.options.listAmountReadings(text+"1")) > 0
	}
	endsWithCurrency := strings.TrimRight(text, "0123456789.,") == text
	return !endsWithCurrency && (!c.options.hasAllDecimals(text) || c.canStartThousandsGroup(text))
}

// canStartThousandsGroup reports whether an amount with all its decimals may be the start of a larger one, as 1.23 is of 1.234,50.
// In a comma-delimited file 1.234,50 would have quotes, so that its cut is an error.
func (c *ambiguityChecker) canStartThousandsGroup(text string) bool {
	index := strings.LastIndexAny(text, ".,")
	separator, otherSeparator := DecimalPoint, DecimalComma
	if text[index] == ',' {
		separator, otherSeparator = otherSeparator, separator
	}
	isShownByFile := (c.rows.reader.Comma == ',' || c.earlierSeparators[separator]) && !c.earlierSeparators[otherSeparator]
	_, err := parseSpreadsheetAmount(text[:index+1]+"000", c.options.Currency, otherSeparator)
	return c.options.DecimalSeparator != separator && !isShownByFile && err == nil
}

// recordDecimalSeparator takes the valid amount of a row that has been checked.
func (c *ambiguityChecker) recordDecimalSeparator(text string) {
	if !strings.ContainsAny(text, ".,") || c.options.DecimalSeparator != DecimalUnspecified {
		return
	}
	// Without the option, a valid amount with a point or a comma is valid with only one decimal separator.
	separator := DecimalPoint
	if _, err := parseSpreadsheetAmount(text, c.options.Currency, DecimalPoint); err != nil {
		separator = DecimalComma
	}
	c.earlierSeparators[separator] = true
}

// hasAllDecimals takes a valid amount that ends with its number.
func (o Options) hasAllDecimals(text string) bool {
	index := strings.LastIndexAny(text, ".,")
	if index < 0 || len(text)-index-1 < max(int(o.Currency.Decimals), 1) {
		return false
	}
	separator := text[index]
	isGroupSeparator := strings.IndexByte(text, separator) < index ||
		separator == ',' && o.DecimalSeparator == DecimalPoint || separator == '.' && o.DecimalSeparator == DecimalComma
	return !isGroupSeparator
}
