package paymentfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	iso4217 "github.com/bojanz/currency"
)

// An exporter that quotes nothing and omits empty last cells can write the same bytes as a correct one. The rule of this file:
// a row is ambiguous if any values may extend over the next cells, and each value then still has the syntax of its column.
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
		message += ", or confirm the amounts with --expected-total or a last Total row"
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

// writtenReading stands for every reading that makes the written payment.
var writtenReading = &secondReading{}

// readingPair represents the readings of a row's first columns that end at one cell. Each field is nil if there is no such reading.
type readingPair struct{ sameSum, otherSum *secondReading }

// mergeReadings keeps a second reading in preference to writtenReading.
func (p *readingPair) mergeReadings(other readingPair) {
	if p.sameSum == nil || other.sameSum != nil && other.sameSum != writtenReading {
		p.sameSum = other.sameSum
	}
	p.otherSum = cmp.Or(other.otherSum, p.otherSum)
}

// appendValue continues the readings with the next column, whose value is a result of readValue.
func (p readingPair) appendValue(value *secondReading) readingPair {
	switch {
	case value == nil:
		return readingPair{}
	case value.difference != 0:
		return readingPair{otherSum: value}
	case p.sameSum == writtenReading:
		p.sameSum = value
	}
	return p
}

// checkSplitValues takes a valid row and its amount, if it has one. The error is a secondReading, preferably one that no total excludes, or errTooManyNumbers.
func (r *rowRule) checkSplitValues(amount uint64) error {
	maxShift, stepCount := r.findMaxShift(), -4*len(r.rows.record)
	if maxShift == 0 {
		return nil
	}
	// pairs[shift] has the readings in which the columns so far have shift more cells than values. Only those up to lastShift exist.
	pairs, lastShift := make([]readingPair, maxShift+1), 0
	pairs[0].sameSum = writtenReading
	for index, role := range r.roles[:r.lastRequiredIndex+1] {
		if stepCount += 1 + lastShift; role == roleDescription { // It takes any text, and changes no reading.
			for shift := 1; shift <= min(lastShift+1, maxShift); shift++ {
				if r.canJoinCell(role, index+shift) {
					pairs[shift].mergeReadings(pairs[shift-1])
					lastShift = max(lastShift, shift)
				}
			}
		}
		for start := lastShift; start >= 0 && role != roleDescription; start-- {
			previous := pairs[start]
			pairs[start] = readingPair{}
			for end := start; previous != (readingPair{}) && end <= maxShift && stepCount <= maxStepCount && (end == start || r.canJoinCell(role, index+end)); end++ {
				pairs[end].mergeReadings(previous.appendValue(r.readValue(index, r.rows.record[index+start:index+end+1], amount)))
				lastShift, stepCount = max(lastShift, end), stepCount+end-start
			}
		}
		if stepCount > maxStepCount {
			return errTooManyNumbers
		}
	}
	var result readingPair
	for _, pair := range slices.Backward(pairs) {
		result.mergeReadings(pair)
	}
	if result.sameSum != writtenReading {
		return *result.sameSum
	} else if result.otherSum != nil {
		return *result.otherSum
	}
	return nil
}

// findMaxShift returns by how many cells the end of the last required value may follow its column.
func (r *rowRule) findMaxShift() (maxShift int) {
	lastRole := r.roles[r.lastRequiredIndex]
	for index := r.lastRequiredIndex + 1; index < r.rows.usedWidth; index++ {
		cell := r.rows.record[index]
		if role := r.roles[index]; role == roleCurrencyOrDate && cell != "" || role == roleRowNumber && isRowNumber(cell, r.rowIndex) {
			break // It is valid in its own column, so no earlier value extends over it.
		}
		if r.canJoinCell(lastRole, index) || r.hasSyntax(lastRole, cell, false) {
			maxShift = index - r.lastRequiredIndex
		}
	}
	return maxShift
}

// readValue takes cells as the value of the column at index. It returns nil if they lack its syntax, and writtenReading if they change no payment.
func (r *rowRule) readValue(index int, cells []string, amount uint64) *secondReading {
	role, text, written := r.roles[index], strings.Join(cells, ","), r.rows.record[index]
	if text != written && !r.hasSyntax(role, text, len(cells) > 1 && containsDigit(cells[0])) {
		return nil
	} else if text == written || !role.isRequired() {
		return writtenReading
	}
	var difference uint64
	switch role {
	case roleAccount:
		account, err := parseAccount(text, r.options)
		if writtenAccount, _ := parseAccount(written, r.options); err == nil && account == writtenAccount {
			return writtenReading
		}
	case roleAmount:
		if magnitudes := r.options.listMagnitudes(text); !slices.Contains(magnitudes, amount) {
			difference = append(magnitudes, 0)[0] - amount
		} else if other, err := parseSpreadsheetAmount(text, r.options.Currency, r.options.DecimalSeparator); err == nil && other == amount {
			return writtenReading
		}
	}
	return &secondReading{r.rows.header[index], strings.Clone(text), difference}
}

// canJoinCell reports whether the delimiter before the cell at index may be part of a value of role.
func (r *rowRule) canJoinCell(role columnRole, index int) bool {
	isNumber := (role == roleAmount || role == roleAccount) && r.rows.reader.Comma == ',' && startsWithDigit(r.rows.record[index])
	return (isNumber || role == roleDescription) && !r.rows.isQuoted(index-1) && !r.rows.isQuoted(index)
}

// hasSyntax disregards --decimal-separator, which a faulty row may violate too. isJoined is set if text continues a number.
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
