package paymentfile

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// uncertainAmount is a payment whose other readings all change the sum, so that a total can exclude them.
type uncertainAmount struct {
	paymentIndex int
	restriction  error
	difference   uint64 // See secondReading. It is zero for a cut.
}

// paymentRowChecker applies rowRule to a payment file, and keeps the restrictions that a total lifts.
type paymentRowChecker struct {
	*rowRule
	uncertainAmounts []uncertainAmount
	// separators are the decimal separators of the earlier amounts that have a point or a comma.
	separators map[DecimalSeparator]bool
}

// checkRow returns the restriction of the current row, which is valid, that no total can lift.
func (c *paymentRowChecker) checkRow(paymentIndex int, amount uint64, amountText string) error {
	err := c.checkSplitValues(amount)
	if reading, _ := errors.AsType[secondReading](err); reading.difference != 0 {
		c.uncertainAmounts, err = append(c.uncertainAmounts, uncertainAmount{paymentIndex, err, reading.difference}), nil
	} else if c.canCutHideAmount(c.separators) {
		c.uncertainAmounts = append(c.uncertainAmounts, uncertainAmount{paymentIndex, errCutAmount, 0})
	}
	// Without the option, a valid amount with a point or a comma is valid with only one decimal separator.
	if strings.ContainsAny(amountText, ".,") && c.options.DecimalSeparator == DecimalUnspecified {
		separator := DecimalPoint
		if _, err := parseSpreadsheetAmount(amountText, c.options.Currency, DecimalPoint); err != nil {
			separator = DecimalComma
		}
		c.separators[separator] = true
	}
	return cmp.Or(c.checkShortRow(), c.checkCutValue(), err)
}

// applyTotalRow takes the current row, whose total equals the sum of the payments above it.
// A total that has a second reading confirms nothing: 12,50 can be misread as 12 in both rows.
func (c *paymentRowChecker) applyTotalRow(total uint64) {
	index := slices.Index(c.roles, roleAmount)
	_, number, _ := splitAmount(c.rows.record[index])
	canBeSplit := index+1 < len(c.rows.record) && c.canJoinCell(roleAmount, index+1) && canContinueNumber(number)
	if !canBeSplit && c.checkSplitValues(total) == nil && !c.canCutHideAmount(c.separators) {
		c.confirmAmounts()
	}
}

// confirmAmounts applies a total that equals the sum of the payments so far, unless the sum
// is the same if all uncertain rows take their second reading, as from one faulty exporter.
func (c *paymentRowChecker) confirmAmounts() {
	var difference uint64
	for _, uncertain := range c.uncertainAmounts {
		difference += uncertain.difference
	}
	c.uncertainAmounts = slices.DeleteFunc(c.uncertainAmounts, func(uncertain uncertainAmount) bool { return difference != 0 || uncertain.difference == 0 })
}
