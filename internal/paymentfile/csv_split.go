package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	// maxSplitCount unquoted delimiters in one value are considered.
	maxSplitCount = 4
	// minRegularRowCount rows show that a column has numbers of its own.
	minRegularRowCount = 2
)

// trailingNumberPattern captures the digits that end "Flat 3", "No.3" or "Rent €1".
var trailingNumberPattern = regexp.MustCompile(`([0-9]+)$`)

// splitLikelihood rates the evidence, within one row, that an unquoted delimiter has split a value.
type splitLikelihood int

const (
	splitImpossible     splitLikelihood = iota
	splitNeedsShortRows                 // The row is read as written, unless a row of the file omits cells.
	splitPossible                       // It also needs minRegularRowCount regular rows, and is one itself.
	splitEvident                        // The row is refused, regardless of the other rows.
)

// splitReading is another payment for which a row may stand, with its cells shifted.
type splitReading struct {
	paymentIndex, shift int
	likelihood          splitLikelihood
	restriction         error
}

// addSplitReadings records, for each shift, the likeliest payment that results from joining cells of the current row.
func (c *ambiguityChecker) addSplitReadings(paymentIndex int) {
	rows := c.rows
	firstReading, isRegular := len(c.splitReadings), true
	for shift := 1; shift <= maxSplitCount && c.lastRequiredIndex+shift < len(rows.record); shift++ {
		reading := splitReading{paymentIndex: paymentIndex, shift: shift}
		for start := range c.lastRequiredIndex + 1 {
			if likelihood := c.rateSplit(start, shift); likelihood > reading.likelihood {
				reading.likelihood, reading.restriction = likelihood, c.describeSplit(start, shift)
			}
		}
		if reading.likelihood != splitImpossible {
			c.splitReadings = append(c.splitReadings, reading)
			isRegular = isRegular && reading.likelihood < splitEvident
		}
	}
	if isRegular {
		for _, reading := range c.splitReadings[firstReading:] {
			c.regularRowCounts[reading.shift]++
		}
	}
}

// restrictSplitTexts follows the last row. It accepts a file whose complete rows show
// that the numbers after the required columns are a column of their own.
func (c *ambiguityChecker) restrictSplitTexts(payments []Payment) {
	for _, reading := range c.splitReadings {
		lacksRegularRows := reading.likelihood >= splitPossible && c.regularRowCounts[reading.shift] < minRegularRowCount
		if c.hasShortRow || lacksRegularRows || reading.likelihood == splitEvident {
			payment := &payments[reading.paymentIndex]
			payment.Restriction = cmp.Or(payment.Restriction, reading.restriction)
		}
	}
}

func (c *ambiguityChecker) joinCells(start, shift int) string {
	return strings.Join(c.rows.record[start:start+shift+1], string(c.rows.reader.Comma))
}

func (c *ambiguityChecker) describeSplit(start, shift int) error {
	rows := c.rows
	cure := "make " + rows.header[start] + " the last column"
	if start == rows.columnIndices[amountColumn] {
		cure = "write every amount with a decimal point"
	}
	return fmt.Errorf("ambiguous: %s=%.80q, or %.80q with an unquoted %q; quote the value, or %s", rows.header[start], rows.record[start], c.joinCells(start, shift), rows.reader.Comma, cure)
}

// rateSplit rates the reading in which the cell at start and the next shift cells are one value.
func (c *ambiguityChecker) rateSplit(start, shift int) splitLikelihood {
	rows := c.rows
	// "12," and "12,EUR" would still be 12.
	isAmount := start == rows.columnIndices[amountColumn] && strings.ContainsAny(rows.record[start+1], "0123456789")
	isDescription := start > rows.columnIndices[uetrColumn] && !slices.Contains(rows.columnIndices, start)
	if !isAmount && !isDescription {
		return splitImpossible
	}
	for index := start; index <= start+shift; index++ {
		if rows.isQuoted(index) {
			return splitImpossible
		}
	}
	hasVersion := false
	for _, column := range c.conditions {
		if column.index <= start || column.index > c.lastRequiredIndex+shift || rows.record[column.index] == "" {
			continue
		}
		if rows.header[column.index] != versionColumn {
			return splitImpossible // A shifted cell fails that column's own validation.
		}
		hasVersion = true
	}
	switch {
	case !c.isPaymentAfterShift(start, c.joinCells(start, shift), shift):
		return splitImpossible
	case hasVersion:
		return splitNeedsShortRows
	case isAmount:
		return splitEvident
	}
	return c.rateSplitDescription(start, shift)
}

func (c *ambiguityChecker) rateSplitDescription(start, shift int) splitLikelihood {
	rows := c.rows
	hasSpace := rows.hasLeadingSpace(start+1) && !rows.hasLeadingSpace(start) // As after a comma in prose.
	number := trailingNumberPattern.FindStringSubmatch(rows.record[start])
	amountIndex := rows.columnIndices[amountColumn]
	hasDecimals := amountIndex > start && !isInteger(rows.record[amountIndex])
	hasShiftedDecimals := amountIndex > start && !isInteger(rows.record[amountIndex+shift])
	isOnlyDecimalNumber := hasDecimals && !hasShiftedDecimals
	isAlignedAmount := isOnlyDecimalNumber && rows.hasPadding(start+1)
	canContinueNumber := number != nil && (!hasDecimals || c.isAmount(number[1]+string(rows.reader.Comma)+rows.record[start+1]))
	switch {
	case hasSpace && !isAlignedAmount, hasShiftedDecimals && !hasDecimals, canContinueNumber:
		return splitEvident
	case isOnlyDecimalNumber:
		return splitNeedsShortRows
	}
	return splitPossible
}

// canHaveStrayQuotes reports whether a short row is also a payment if the quotes of one cell are text of two descriptions.
func (c *ambiguityChecker) canHaveStrayQuotes() bool {
	rows := c.rows
	for index, cell := range rows.record[:c.lastRequiredIndex] {
		parts := strings.Split(cell, string(rows.reader.Comma))
		lastIndex := index + len(parts) - 1
		if lastIndex == index || lastIndex >= len(rows.header) || slices.Contains(rows.columnIndices, index) || slices.Contains(rows.columnIndices, lastIndex) {
			continue
		}
		record := slices.Concat(rows.record[:index], parts, rows.record[index+1:])
		if c.isPayment(func(column int) string { return trimCell(record[rows.columnIndices[column]]) }) {
			return true
		}
	}
	return false
}
