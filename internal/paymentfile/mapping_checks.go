package paymentfile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

var (
	// getOwnerColumnPattern matches the names that are descriptive only in a mapping, without their separators.
	getOwnerColumnPattern = compileLazyPattern(
		`^((bank|member|institution|participant|branch|owner)(name|id|code|number|no)?|label|alias|lei|(identifier)?(type|kind))$`)
	// getNumberColumnPattern matches the names of the descriptions that are usually numbers, without their separators.
	getNumberColumnPattern = compileLazyPattern(`^(|row|line|index)$|(id|number|no|nr|code|member|branch|department|project|costcent(er|re))$`)
	// getTitleWordPattern matches a word such as "Accounts", which has the syntax of a BIC.
	getTitleWordPattern = compileLazyPattern(`^[A-Z][a-z]+( [A-Za-z]+)*$`)
)

// isMappingRow reports whether a line has an identifier and an account, in any order and with any delimiter.
func isMappingRow(line string) bool {
	hasIdentifier, hasAccount := false, false
	for cell := range strings.FieldsFuncSeq(line, func(character rune) bool { return strings.ContainsRune(csvDelimiters+`"`, character) }) {
		cell = trimCell(cell)
		_, accountError := parseAccountIndex(cell, DecimalUnspecified)
		hasAccount = hasAccount || accountError == nil
		hasIdentifier = hasIdentifier || validateIdentifier(normalizeIdentifier(cell)) == nil && !getTitleWordPattern().MatchString(cell)
	}
	return hasIdentifier && hasAccount
}

// listMappingColumns returns the extra columns that may decide whether a row applies.
func listMappingColumns(rows *table) []extraColumn {
	return slices.DeleteFunc(listExtraColumns(rows, nil), func(column extraColumn) bool {
		return getOwnerColumnPattern().MatchString(nameSeparatorPattern.ReplaceAllString(column.name, ""))
	})
}

// listTextColumns returns the indices, from firstIndex on, of the columns that are not expected to have numbers.
func listTextColumns(header []string, firstIndex int) (indices []int) {
	for index := firstIndex; index < len(header); index++ {
		if !getNumberColumnPattern().MatchString(nameSeparatorPattern.ReplaceAllString(header[index], "")) {
			indices = append(indices, index)
		}
	}
	return indices
}

// columnContents finds the columns that have text, whatever their names suggest.
type columnContents []struct {
	hasText bool
	// identifiers are those of the ambiguous rows that have a number in the column.
	identifiers []string
}

func (c columnContents) markText(rows *table, firstIndex int) {
	for index := firstIndex; index < min(len(c), len(rows.record)); index++ {
		c[index].hasText = c[index].hasText || rows.record[index] != "" && !hasNumberSyntax(rows.record[index])
	}
}

func (c columnContents) addAmbiguousRow(rows *table, firstIndex int, identifier string) {
	for index := firstIndex; index < min(len(c), len(rows.record)); index++ {
		if hasNumberSyntax(rows.record[index]) {
			c[index].identifiers = append(c[index].identifiers, identifier)
		}
	}
}

func (c columnContents) listRowsWithNumberAmongText() (identifiers []string) {
	for _, column := range c {
		if column.hasText {
			identifiers = append(identifiers, column.identifiers...)
		}
	}
	return identifiers
}

// canBeMovedValue reports whether a cell of the current row may be an account, a part of one, or an identifier.
func canBeMovedValue(rows *table, index int) bool {
	return hasNumberSyntax(rows.getCell(index)) || rows.isKey(rows.getCell(index))
}

// addExtraCells records the current row's currency, and refuses any other condition.
func (m *Mapping) addExtraCells(rows *table, columns []extraColumn, line int) error {
	for _, column := range columns {
		switch cell := rows.getCell(column.index); {
		case cell == "", column.kind == columnRowNumber && isInteger(cell), column.name == "status" && strings.EqualFold(cell, "active"):
		case column.kind == columnCurrency:
			m.lineByCurrency[cell] = cmp.Or(m.lineByCurrency[cell], line)
		default:
			return fmt.Errorf("column %.80q: value=%.80q may decide whether the row applies; delete the rows that do not apply, and remove the column or name it note",
				column.name, cell)
		}
	}
	return nil
}

// CheckMappingCurrency fails if a row of o.Mapping names a currency other than o.Currency.
func (o Options) CheckMappingCurrency() error {
	if o.Mapping == nil {
		return nil
	}
	builder := fileBuilder{options: o}
	for _, cell := range slices.Sorted(maps.Keys(o.Mapping.lineByCurrency)) {
		if err := builder.checkCurrencyCell(cell); err != nil {
			return fmt.Errorf("line %d of the --mapping file: %w; delete the rows of other currencies", o.Mapping.lineByCurrency[cell], err)
		}
	}
	return nil
}
