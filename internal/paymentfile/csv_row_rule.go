package paymentfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	iso4217 "github.com/bojanz/currency"
)

// An exporter that quotes nothing and omits empty last cells can write the same bytes as a correct one. The rule of this file:
// a row is ambiguous if one value may extend over the next cells, and each later value then still has the syntax of its column.
// Only the syntax counts, because a row that means -100.50 or 12,50 USD must not be paid either (journal/csv-row-rule.md).

// maxStepCount bounds the cells that are examined in one row, in addition to four for each cell.
const maxStepCount = 20_000

// noRowIndex is the rowIndex of every row of a payment file, where a row's number may also be the rest of an amount, as in 5,1.
const noRowIndex = -2

var (
	errTooManyNumbers = errors.New("ambiguous: the row has too many unquoted numbers to check; write every cell, in quotes")
	// amountAffixPattern matches a sign, parentheses or a currency symbol, also in another encoding than UTF-8, and captures a currency code.
	amountAffixPattern = regexp.MustCompile(`^[-+−()\pZ\p{Sc}\x{FFFD}]*(?:([A-Z]{3})|CR|DR)?[-+−()\pZ\p{Sc}]*$`)
)

// columnRole is what the rule knows about the values of a column.
type columnRole int

const (
	roleDescription columnRole = iota
	roleKey                    // The UETR, or a mapping's identifier.
	roleAccount
	roleAmount
	roleCurrencyOrDate
	roleFlag // Any other condition, such as status.
	roleRowNumber
)

func (r columnRole) isRequired() bool  { return r == roleKey || r == roleAccount || r == roleAmount }
func (r columnRole) isCondition() bool { return r == roleCurrencyOrDate || r == roleFlag }

// secondReading is the Payment.Restriction of an ambiguous row. It is formatted on demand, because a total may exclude a million of them.
type secondReading struct {
	column, text string
	// difference is the other amount minus the written one, modulo 2^64. No total excludes a reading in which it is zero.
	difference uint64
}

func (r secondReading) Error() string {
	message := fmt.Sprintf("ambiguous: %s may be %.80q if a value has an unquoted delimiter and a last cell is omitted; write every cell, in quotes",
		r.column, r.text)
	if r.difference != 0 {
		message += ", or confirm the amounts with --expected-total or a Total line"
	}
	return message
}

// rowRule checks the current row of a payment file or of a mapping.
type rowRule struct {
	rows              *table
	options           Options
	roles             []columnRole // Of each column of the header.
	lastRequiredIndex int
	rowIndex          int // Of the current row of a mapping, among those with an identifier. The caller sets it.
}

// newRowRule takes the roles of rows.columnNames, without the last one, format_version.
func newRowRule(rows *table, extraColumns []extraColumn, options Options, namedRoles ...columnRole) *rowRule {
	r := &rowRule{rows: rows, options: options, roles: make([]columnRole, len(rows.header))}
	roleByKind := map[columnKind]columnRole{
		columnUnknown: roleFlag, columnCurrency: roleCurrencyOrDate, columnDate: roleCurrencyOrDate, columnRowNumber: roleRowNumber,
	}
	for _, column := range extraColumns {
		r.roles[column.index] = roleByKind[column.kind]
	}
	for column, role := range slices.Concat(namedRoles, []columnRole{roleFlag}) {
		if index := rows.columnIndices[column]; index >= 0 {
			r.roles[index] = role
		}
		if role.isRequired() {
			r.lastRequiredIndex = max(r.lastRequiredIndex, rows.columnIndices[column])
		}
	}
	return r
}

// checkShortRow refuses a row with fewer cells than the header, unless only its last cells can be the missing ones.
// Otherwise it may omit an earlier description, or two stray quotes may have joined cells.
func (r *rowRule) checkShortRow() error {
	rows := r.rows
	if len(rows.record) >= len(rows.header) {
		return nil
	}
	nextRole := roleDescription // Of the next required column.
	hasEmptyCondition := false  // Before that column.
	for index, role := range slices.Backward(r.roles) {
		cell := rows.getCell(index)
		hasEmptyCondition = !role.isRequired() && (hasEmptyCondition || role.isCondition() && cell == "")
		isMisplaced := role == roleDescription && hasEmptyCondition && cell != "" // Any text may be that condition.
		if role.isRequired() {
			nextRole = role
		} else if role == roleDescription && nextRole.isRequired() && !isMisplaced {
			parts := strings.Split(cell, string(rows.reader.Comma))
			if len(parts) > 1 {
				parts = parts[1 : len(parts)-1] // Those between two stray quotes.
			} else if cell == "" && nextRole == roleAmount && r.canJoinCell(roleAmount, index+1) {
				parts[0] = "," + rows.record[index+1] // As in ",50".
			}
			isMisplaced = slices.ContainsFunc(parts, func(part string) bool { return r.hasSyntax(nextRole, trimCell(part), false) })
		}
		if isMisplaced {
			return fmt.Errorf("ambiguous: cell count=%d, expected %d, because column %.80q may be the one that is missing; "+
				"write every cell, also an empty one, and check the row's quotes",
				len(rows.record), len(rows.header), rows.header[index])
		}
	}
	return nil
}

// checkSplitValues takes a valid row and its amount, if it has one. The error is a secondReading, preferably one that no total excludes, or errTooManyNumbers.
func (r *rowRule) checkSplitValues(amount uint64) (err error) {
	record, stepCount := r.rows.record, -4*len(r.rows.record)
	canSplit := false
	for index := 0; index <= r.lastRequiredIndex && r.rows.usedWidth > r.lastRequiredIndex+1 && !canSplit; index++ {
		canSplit = r.canJoinCell(r.roles[index], index+1)
	}
	for lastIndex := r.lastRequiredIndex + 1; canSplit && lastIndex < r.rows.usedWidth; lastIndex++ {
		if role := r.roles[lastIndex]; role == roleCurrencyOrDate && record[lastIndex] != "" || role == roleRowNumber && isRowNumber(record[lastIndex], r.rowIndex) {
			break // It is valid in its own column, so no earlier value extends over it.
		}
		// The last required value ends at lastIndex, and each earlier one shift cells after its column, back to the split one.
		var movedAmount, movedOther movedValue
		shift := lastIndex - r.lastRequiredIndex
		for index := r.lastRequiredIndex; index >= 0; index-- {
			role, end := r.roles[index], index+shift
			start := end
			for start > index && r.canJoinCell(role, start) {
				start--
			}
			if stepCount += 1 + end - start; stepCount > maxStepCount {
				return errTooManyNumbers
			}
			if text := strings.Join(record[start:end+1], ","); start == index && r.hasSyntax(role, text, true) {
				reading := r.compareValues(amount, r.moveValue(movedAmount, index, text, roleAmount), r.moveValue(movedOther, index, text, roleKey, roleAccount))
				if reading != nil && reading.difference == 0 {
					return *reading
				} else if reading != nil && err == nil {
					err = *reading
				}
			} else if role == roleDescription {
				shift = start - index // A quoted cell ends this one, so an earlier value is split too.
			}
			if !r.hasSyntax(role, record[end], false) {
				break
			}
			movedAmount, movedOther = r.moveValue(movedAmount, index, record[end], roleAmount), r.moveValue(movedOther, index, record[end], roleKey, roleAccount)
			if role == roleAmount && end+1 < len(record) && r.canJoinCell(role, end+1) {
				if joined := record[end] + "," + record[end+1]; slices.Contains(r.options.listMagnitudes(joined), amount) {
					movedAmount.text = joined // It is split too, and no total excludes it.
				}
			}
		}
	}
	return err
}

// movedValue is the text that a column has in a second reading. The zero value stands for the written one.
type movedValue struct{ column, text string }

// moveValue returns text for the column at index, if that has one of the roles and another value, and otherwise previous.
func (r *rowRule) moveValue(previous movedValue, index int, text string, roles ...columnRole) movedValue {
	if !slices.Contains(roles, r.roles[index]) || text == r.rows.record[index] {
		return previous
	}
	if account, err := parseAccount(text, r.options); err == nil && r.roles[index] == roleAccount {
		if written, _ := parseAccount(r.rows.record[index], r.options); account == written {
			return previous
		}
	}
	return movedValue{r.rows.header[index], text}
}

// compareValues returns nil for a reading that makes the written payment.
func (r *rowRule) compareValues(amount uint64, movedAmount, movedOther movedValue) *secondReading {
	if movedAmount.text != "" {
		reading := &secondReading{column: movedAmount.column, text: strings.Clone(movedAmount.text)}
		if magnitudes := r.options.listMagnitudes(reading.text); !slices.Contains(magnitudes, amount) {
			reading.difference = append(magnitudes, 0)[0] - amount
			return reading
		}
		if _, err := parseSpreadsheetAmount(reading.text, r.options.Currency, r.options.DecimalSeparator); err != nil {
			return reading
		}
	}
	if movedOther.text == "" {
		return nil
	}
	return &secondReading{column: movedOther.column, text: movedOther.text}
}

// canJoinCell reports whether the delimiter before the cell at index may be part of a value of role.
func (r *rowRule) canJoinCell(role columnRole, index int) bool {
	isNumber := (role == roleAmount || role == roleAccount) && r.rows.reader.Comma == ',' && startsWithDigit(r.rows.record[index])
	return (isNumber || role == roleDescription) && !r.rows.isQuoted(index-1) && !r.rows.isQuoted(index)
}

// hasSyntax disregards --decimal-separator, which a faulty row may violate too. isJoined is set if text continues a valid value.
func (r *rowRule) hasSyntax(role columnRole, text string, isJoined bool) bool {
	switch role {
	case roleKey:
		return r.rows.isKey(text)
	case roleAccount:
		_, isMapped := r.options.Mapping.GetAccount(text)
		return isMapped || len(listNumberReadings(text, 0)) > 0
	case roleAmount:
		prefix, number, suffix := splitAmount(text)
		return hasNumberSyntax(number) && isAmountAffix(prefix) && (isJoined || isAmountAffix(suffix))
	case roleCurrencyOrDate:
		return text == "" || isAmountAffix(strings.ToUpper(text)) || startsWithDigit(text) && len(listDateReadings(text)) > 0
	}
	return true
}

func isAmountAffix(text string) bool {
	if text == "" { // Most amounts have none.
		return true
	}
	match := amountAffixPattern.FindStringSubmatch(text)
	return match != nil && iso4217.IsValid(match[1])
}

// listMagnitudes returns the minor units of text with either decimal separator, whatever its sign and its currency.
func (o Options) listMagnitudes(text string) []uint64 {
	_, number, _ := splitAmount(text)
	return listNumberReadings(number, o.Currency.Decimals)
}
