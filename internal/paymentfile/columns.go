package paymentfile

import "io"

// ReadColumns reads a CSV file other than a payment file, with the same separators, titles and
// spellings of column names. It calls handleRow with the cells of columns, in that order.
// isKey recognizes a value of columns[0]. The error is ValidationErrors if rows are invalid.
func ReadColumns(input io.Reader, columns []string, isKey func(string) bool, handleRow func(cells []string) error) error {
	rows, err := openTable(openText(input, MaxFileBytes), isKey, columns)
	if err != nil {
		return err
	}
	var validationErrors ValidationErrors
	rows.readAllRows(&validationErrors, func(line int, cells []string) { validationErrors.addError(line, handleRow(cells[:len(columns)])) })
	if len(validationErrors) > 0 {
		return validationErrors
	}
	return nil
}
