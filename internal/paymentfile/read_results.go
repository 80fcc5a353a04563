package paymentfile

import (
	"io"
	"strings"
)

// resultsPrefixBytes include the CSV header or the XML root element.
const resultsPrefixBytes = 256

// IsResultsFile reports whether input starts like the output of WriteResultsCSV or WriteResultsPacs002.
func IsResultsFile(input io.Reader) (bool, error) {
	prefix, err := io.ReadAll(io.LimitReader(input, resultsPrefixBytes))
	text := string(prefix)
	return strings.HasPrefix(text, strings.Join(resultColumns, ",")) || strings.Contains(text, isoNamespacePrefix+resultsMessageName), err
}
