package paymentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const quotingRemedy = "write every cell, in quotes"

var errCutAmount = fmt.Errorf("%w or pass --expected-total", errUnterminatedRow)

// secondReading is the Payment.Restriction of a row that may stand for another payment.
// It is formatted on demand, because a total may exclude a million of them.
type secondReading struct {
	written, other rowTerms
	decimals       uint8
}

func (r secondReading) Error() string {
	describeTerms := func(terms rowTerms) string {
		return fmt.Sprintf("%s from account %d to %d", FormatAmount(terms.amount, r.decimals), terms.sender, terms.recipient)
	}
	remedy := quotingRemedy
	if r.other.amount != r.written.amount {
		remedy += ", or confirm the amounts with a Total row or --expected-total"
	}
	return fmt.Sprintf("ambiguous: the row pays %s, or %s if a value has an unquoted delimiter or a cell is omitted; %s",
		describeTerms(r.written), describeTerms(r.other), remedy)
}

// uncertainAmount is a payment whose other readings all change the sum, so that a total can exclude them.
type uncertainAmount struct {
	paymentIndex int
	restriction  error
	// difference is the first other reading's amount minus the written one, modulo 2^64. It is zero for a cut.
	difference uint64
}

// ambiguityChecker refuses each row that has a second reading, unless a total excludes that reading.
type ambiguityChecker struct {
	*readingSearch
	// conditions are the optional columns that decide whether or when to pay.
	conditions []extraColumn
	// uncertainAmounts are those that no total has confirmed yet.
	uncertainAmounts []uncertainAmount
	// earlierSeparators are the decimal separators of the earlier amounts that have a point or a comma.
	earlierSeparators map[DecimalSeparator]bool
}

func newAmbiguityChecker(rows *table, extraColumns []extraColumn, options Options) *ambiguityChecker {
	c := &ambiguityChecker{readingSearch: newReadingSearch(rows, extraColumns, options), earlierSeparators: map[DecimalSeparator]bool{}}
	c.conditions = slices.DeleteFunc(slices.Clone(extraColumns), func(column extraColumn) bool { return column.kind == columnRowNumber })
	for _, index := range rows.columnIndices[currencyColumn:] {
		if index >= 0 {
			c.conditions = append(c.conditions, extraColumn{index: index})
		}
	}
	return c
}

// checkRow returns the restriction of the current row, which is valid, that no total can lift. It records any other for restrictUncertainAmounts.
func (c *ambiguityChecker) checkRow(paymentIndex int, written rowTerms) error {
	if c.canCutHideAccountOrCondition() {
		return errUnterminatedRow
	}
	if c.isShortRow() && (c.canLackCondition() || c.canHaveStrayQuotes()) {
		return fmt.Errorf("cell count=%d, expected %d, because the values also fit other columns; write every cell, also an empty one, and check the row's quotes",
			len(c.rows.record), len(c.rows.header))
	}
	var sameSumRestriction error
	uncertain := uncertainAmount{paymentIndex: paymentIndex}
	err := c.visitReadings(written, false, func(other rowTerms) {
		reading := secondReading{written, other, c.options.Currency.Decimals}
		if other.amount == written.amount {
			sameSumRestriction = reading
		} else if uncertain.restriction == nil {
			uncertain.restriction, uncertain.difference = reading, other.amount-written.amount
		}
	})
	if uncertain.restriction == nil && c.canCutHideAmount() {
		uncertain.restriction = errCutAmount
	}
	if uncertain.restriction != nil {
		c.uncertainAmounts = append(c.uncertainAmounts, uncertain)
	}
	return cmp.Or(sameSumRestriction, err)
}

// applyTotalRow takes the current row, whose total equals the sum of the payments above it.
// A total that has a second reading confirms nothing: 12,50 can be misread as 12 in both rows.
func (c *ambiguityChecker) applyTotalRow(total uint64) {
	hasSecondReading := c.canCutHideAmount()
	err := c.visitReadings(rowTerms{amount: total}, true, func(rowTerms) { hasSecondReading = true })
	if err == nil && !hasSecondReading {
		c.confirmAmounts()
	}
}

// confirmAmounts applies a total that equals the sum of the payments so far, unless the sum
// is the same if all uncertain rows take their second reading, as from one faulty exporter.
func (c *ambiguityChecker) confirmAmounts() {
	var difference uint64
	for _, uncertain := range c.uncertainAmounts {
		difference += uncertain.difference
	}
	if difference != 0 {
		c.uncertainAmounts = nil
	}
	c.uncertainAmounts = slices.DeleteFunc(c.uncertainAmounts, func(uncertain uncertainAmount) bool { return uncertain.difference == 0 })
}

// restrictUncertainAmounts follows the last row of a file without errors. Read compares --expected-total afterwards.
func (c *ambiguityChecker) restrictUncertainAmounts(payments []Payment) {
	if c.options.ExpectedTotal != nil {
		c.confirmAmounts()
	}
	for _, uncertain := range c.uncertainAmounts {
		payment := &payments[uncertain.paymentIndex]
		payment.Restriction = cmp.Or(payment.Restriction, uncertain.restriction)
	}
}

// canLackCondition reports whether a short row may have the value of a condition that it omits in another column.
func (c *ambiguityChecker) canLackCondition() bool {
	rows := c.rows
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
		getCell := func(column int) string { return trimCell(record[rows.columnIndices[column]]) }
		_, senderError := parseAccount(getCell(senderColumn), c.options)
		_, recipientError := parseAccount(getCell(recipientColumn), c.options)
		if cmp.Or(senderError, recipientError) == nil && isUETR(getCell(uetrColumn)) && len(c.options.listAmountReadings(getCell(amountColumn))) > 0 {
			return true
		}
	}
	return false
}
