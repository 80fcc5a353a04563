package paymentfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var (
	bicPattern         = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)
	getIBANPattern     = compileLazyPattern(`^[A-Z]{2}[0-9]{2}[A-Z0-9]{11,30}$`)
	getMemberIDPattern = compileLazyPattern(`^[A-Z0-9._/-]{0,35}:[A-Z0-9._/-]{1,35}$`)
)

// Mapping maps BICs, IBANs and clearing member ids (SYSTEM:MEMBER) to account
// indices. A nil Mapping is empty.
type Mapping struct {
	accountByIdentifier map[string]uint64
	// lineByCurrency has the first line of each value in a currency column.
	lineByCurrency map[string]int
	// restrictionByIdentifier has the ambiguous rows. They are no errors, because a payment that was made with one still has a result to report.
	restrictionByIdentifier map[string]LineError
}

// ReadMapping validates a whole CSV file with the columns identifier and account.
// Read compares its currency column, if any, with the network's currency.
func ReadMapping(input io.Reader) (*Mapping, error) {
	isIdentifier := func(text string) bool { return validateIdentifier(strings.ReplaceAll(text, " ", "")) == nil }
	rows, err := openTable(openText(input, MaxFileBytes), isIdentifier, []string{"identifier", "account"})
	if err != nil {
		return nil, err
	}
	mapping := &Mapping{accountByIdentifier: map[string]uint64{}, lineByCurrency: map[string]int{}, restrictionByIdentifier: map[string]LineError{}}
	var validationErrors ValidationErrors
	for index, title := range rows.titleLines {
		if isMappingRow(title) {
			validationErrors.addError(index+1, errors.New("a row with an identifier and an account precedes the header, expected it below the header"))
		}
	}
	extraColumns := listMappingColumns(rows)
	rule := newRowRule(rows, extraColumns, Options{}, roleKey, roleAccount)
	// A split value needs an exporter that omits last cells. Until a short row shows one, a number in a column of numbers is what it seems.
	textIndices, numberedRows, hasShortRow := listTextColumns(rows.header, rule.lastRequiredIndex+1), map[string]LineError{}, false
	columns := make(columnContents, len(rows.header))
	rows.readAllRows(&validationErrors, func(line int, cells []string) {
		validationErrors.addError(line, mapping.addRow(cells[0], cells[1]))
		validationErrors.addError(line, mapping.addExtraCells(rows, extraColumns, line))
		if len(validationErrors) > 0 {
			return
		}
		if rows.lines.isUnterminated && rule.canAccountBeCut() { // A cut identifier would also select another row.
			validationErrors.addError(line, errUnterminatedRow)
		} else if err := cmp.Or(rule.checkShortRow(), rule.checkCutValue()); err != nil {
			mapping.restrictionByIdentifier[normalizeIdentifier(cells[0])] = LineError{line, err}
		} else if err := rule.checkSplitValues(0); err != nil {
			restrictions := numberedRows
			if slices.ContainsFunc(textIndices, func(index int) bool { return canBeMovedValue(rows, index) }) {
				restrictions = mapping.restrictionByIdentifier
			}
			restrictions[normalizeIdentifier(cells[0])] = LineError{line, err}
			columns.addAmbiguousRow(rows, rule.lastRequiredIndex+1, normalizeIdentifier(cells[0]))
		}
		columns.markText(rows, rule.lastRequiredIndex+1)
		rule.rowIndex, hasShortRow = rule.rowIndex+1, hasShortRow || len(rows.record) < len(rows.header)
	})
	for _, identifier := range columns.listRowsWithNumberAmongText() {
		if row, exists := numberedRows[identifier]; exists {
			mapping.restrictionByIdentifier[identifier] = row
		}
	}
	if hasShortRow {
		maps.Copy(mapping.restrictionByIdentifier, numberedRows)
	}
	if len(validationErrors) > 0 {
		return nil, validationErrors
	}
	if len(mapping.accountByIdentifier) == 0 {
		return nil, errors.New("the mapping has no rows, expected at least one")
	}
	return mapping, nil
}

// GetAccount ignores letter case and spaces. An 8-character BIC equals the same
// BIC with the branch XXX; any other branch needs its own row.
func (m *Mapping) GetAccount(identifier string) (account uint64, exists bool) {
	if m == nil {
		return 0, false
	}
	account, exists = m.accountByIdentifier[normalizeIdentifier(identifier)]
	return account, exists
}

// checkIdentifier returns the Payment.Restriction of an identifier whose row is ambiguous.
func (m *Mapping) checkIdentifier(identifier string) error {
	if m == nil || len(m.restrictionByIdentifier) == 0 {
		return nil
	}
	if row, exists := m.restrictionByIdentifier[normalizeIdentifier(identifier)]; exists {
		return fmt.Errorf("identifier=%.80q on line %d of the --mapping file: %w", identifier, row.Line, row.Cause)
	}
	return nil
}

func (m *Mapping) addRow(identifierText, accountText string) error {
	identifier := normalizeIdentifier(identifierText)
	if err := validateIdentifier(identifier); err != nil {
		return describeValue("identifier", identifierText, err)
	}
	account, err := parseAccountIndex(accountText, DecimalUnspecified)
	if err != nil {
		return describeValue("account", accountText, errors.New("expected an account index, in digits only and without leading zeros"))
	}
	if previous, exists := m.accountByIdentifier[identifier]; exists && previous != account {
		return fmt.Errorf("identifier=%q has account=%d, but an earlier row has account=%d", identifierText, account, previous)
	}
	if len(m.accountByIdentifier) == MaxRowCount {
		return errTooManyRows
	}
	m.accountByIdentifier[identifier] = account
	return nil
}

func normalizeIdentifier(text string) string {
	identifier := strings.ToUpper(strings.Join(strings.Fields(text), ""))
	if len(identifier) == 8 && !strings.Contains(identifier, ":") {
		return identifier + "XXX"
	}
	return identifier
}

// validateIdentifier checks the syntax only. IBAN check digits would add no
// safety, because a mistyped identifier matches no payment.
func validateIdentifier(identifier string) error {
	if bicPattern.MatchString(identifier) || getIBANPattern().MatchString(identifier) || getMemberIDPattern().MatchString(identifier) {
		return nil
	}
	return errors.New("expected a BIC, an IBAN or a clearing member id such as USABA:011104238")
}
