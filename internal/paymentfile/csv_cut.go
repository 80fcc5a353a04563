package paymentfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

var (
	errUnterminatedRow = errors.New("the last row has no line end, so the file may be cut; if it is complete, add a line end")
	errCutAmount       = fmt.Errorf("%w or pass --expected-total", errUnterminatedRow)
)

// checkCutValue refuses a row without a line end, if more text could change an account or a condition.
func (r *rowRule) checkCutValue() error {
	lastIndex := len(r.rows.record) - 1
	if !r.rows.lines.isUnterminated || lastIndex >= len(r.roles) {
		return nil
	}
	cell := r.rows.record[lastIndex]
	isConditionCut := r.roles[lastIndex].isCondition() && !r.rows.isQuoted(lastIndex) && (cell == "" || len(listDateReadings(cell+"0")) > 0)
	if r.canAccountBeCut() || isConditionCut || slices.ContainsFunc(r.roles[lastIndex+1:], columnRole.isCondition) {
		return errUnterminatedRow
	}
	return nil
}

// canAccountBeCut reports whether the current row ends with an unquoted account index or identifier that more text could continue.
// An IBAN has a fixed length, and a BIC with its branch the maximum.
func (r *rowRule) canAccountBeCut() bool {
	lastIndex := len(r.rows.record) - 1
	if lastIndex >= len(r.roles) || r.rows.isQuoted(lastIndex) {
		return false
	}
	role, cell := r.roles[lastIndex], r.rows.record[lastIndex]
	identifier := strings.ToUpper(removeSpaces(cell))
	isFullBIC := len(identifier) == 11 && bicPattern.MatchString(identifier)
	return (role == roleAccount || role == roleKey && !isUETR(cell)) && !isFullBIC && !getIBANPattern().MatchString(identifier)
}

// canCutHideAmount reports whether the current row has no line end, and more text could continue its amount.
// separators are the decimal separators of the file's earlier amounts.
func (r *rowRule) canCutHideAmount(separators map[DecimalSeparator]bool) bool {
	rows := r.rows
	if !rows.lines.isUnterminated {
		return false
	}
	amountIndex := slices.Index(r.roles, roleAmount)
	for index := amountIndex; index < len(rows.record); index++ {
		if rows.isQuoted(index) {
			return false
		}
	}
	text := strings.Join(rows.record[amountIndex:], string(rows.reader.Comma))
	if amountIndex < len(rows.record)-1 { // "12," is the start of an unquoted 12,50.
		return len(r.options.listMagnitudes(text+"1")) > 0
	}
	if _, _, suffix := splitAmount(text); strings.Trim(suffix, ".,") != "" {
		return false // It ends with its currency.
	}
	index := strings.LastIndexAny(text, ".,")
	if index < 0 || len(text)-index-1 < max(int(r.options.Currency.Decimals), 1) {
		return true
	}
	separator, otherSeparator := DecimalPoint, DecimalComma
	if text[index] == ',' {
		separator, otherSeparator = otherSeparator, separator
	}
	if r.options.DecimalSeparator != DecimalUnspecified {
		return r.options.DecimalSeparator != separator
	}
	// It has all its decimals, unless that is a thousands separator: 1.23 is also the start of 1.234,50.
	_, err := parseSpreadsheetAmount(text[:index+1]+"000", r.options.Currency, otherSeparator)
	isRepeated := strings.IndexByte(text, text[index]) < index
	return isRepeated || err == nil && (!separators[separator] || separators[otherSeparator])
}
