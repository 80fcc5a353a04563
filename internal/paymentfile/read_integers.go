package paymentfile

import (
	"errors"
	"io"
	"strings"
)

// ReadIntegerTable reads a CSV file whose named columns hold unsigned integers,
// in any of the forms that a payment CSV may have. It calls handleRow with the
// values of each valid row, in a slice that it reuses. Errors in rows, those of
// handleRow included, are returned together as ValidationErrors.
func ReadIntegerTable(input io.Reader, columns []string, separator DecimalSeparator, handleRow func(values []uint64) error) error {
	rows, err := openTable(openText(input, MaxFileBytes), isInteger, columns)
	if err != nil {
		return err
	}
	var validationErrors ValidationErrors
	for index, title := range rows.titleLines {
		if strings.Trim(title, "0123456789 \""+csvDelimiters) == "" && len(strings.FieldsFunc(title, isNotDigit)) >= len(columns) {
			validationErrors.addError(index+1, errors.New("a row of numbers precedes the header, expected rows below the header"))
		}
	}
	values := make([]uint64, len(columns))
	rows.readAllRows(&validationErrors, func(line int, cells []string) {
		for index, name := range columns {
			values[index], err = parseSpreadsheetNumber(cells[index], 0, separator)
			if err != nil {
				validationErrors.addError(line, describeValue(name, cells[index], err))
				return
			}
		}
		validationErrors.addError(line, handleRow(values))
	})
	if len(validationErrors) > 0 {
		return validationErrors
	}
	return nil
}

func isNotDigit(character rune) bool { return character < '0' || character > '9' }
