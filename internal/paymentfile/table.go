package paymentfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

const (
	maxTitleLineCount = 50
	csvDelimiters     = ",;\t|"
	versionColumn     = "format_version"
	csvFormatVersion  = "1"
)

// table reads named columns from CSV as spreadsheets save it.
type table struct {
	lines         *lineReader
	reader        *csv.Reader
	record        []string // All cells of the current row, trimmed.
	titleLines    []string // The lines above the header.
	header        []string // Normalized column names, without trailing unnamed columns.
	headerWidth   int      // Cell count of the header, with trailing unnamed columns.
	columnNames   []string
	columnIndices []int // Index in header of each of columnNames, or -1.
}

// openTable finds the header and thereby the delimiter.
func openTable(text io.Reader, required []string, optional ...string) (*table, error) {
	t := &table{lines: newLineReader(text), columnNames: slices.Concat(required, optional, []string{versionColumn})}
	fewestMissing := required
	for len(t.titleLines) <= maxTitleLineCount {
		t.lines.recordBytes = 0
		line, err := t.lines.readLine()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if bytes.HasPrefix(line, []byte("PK\x03\x04")) {
			return nil, errors.New("the file is a ZIP archive or a workbook, expected CSV; save it as CSV UTF-8")
		}
		for _, delimiter := range csvDelimiters {
			header, err := newCSVReader(bytes.NewReader(line), delimiter).Read()
			if err != nil {
				continue // A title line need not be valid CSV.
			}
			for index, name := range header {
				header[index] = normalizeColumnName(name)
			}
			missing := slices.DeleteFunc(slices.Clone(required), func(name string) bool { return slices.Contains(header, name) })
			if len(missing) == 0 {
				t.reader = newCSVReader(t.lines, delimiter)
				return t, t.setHeader(header)
			}
			if len(missing) < len(fewestMissing) {
				fewestMissing = missing
			}
		}
		t.titleLines = append(t.titleLines, string(line))
	}
	return nil, fmt.Errorf("no header in the first %d lines: missing columns %s; expected %s, separated by comma, semicolon, tab or |, in UTF-8",
		maxTitleLineCount+1, strings.Join(fewestMissing, ", "), strings.Join(required, ","))
}

// newCSVReader keeps quoting strict: with LazyQuotes an unclosed quote would
// silently absorb the following rows.
func newCSVReader(text io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma = delimiter
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = delimiter != '\t' // It would merge consecutive tabs.
	reader.ReuseRecord = true
	return reader
}

func normalizeColumnName(name string) string {
	return strings.ReplaceAll(strings.ToLower(trimCell(name)), " ", "_")
}

// trimCell removes white space and invisible format characters at both ends.
func trimCell(cell string) string {
	return strings.TrimFunc(cell, func(character rune) bool {
		return unicode.IsSpace(character) || character > unicode.MaxASCII && unicode.Is(unicode.Cf, character)
	})
}

func (t *table) setHeader(header []string) error {
	t.headerWidth = len(header)
	for header[len(header)-1] == "" {
		header = header[:len(header)-1]
	}
	t.header = header
	for _, name := range t.columnNames {
		index := slices.Index(header, name)
		if index >= 0 && slices.Contains(header[index+1:], name) {
			return LineError{len(t.titleLines) + 1, fmt.Errorf("duplicate column %q, expected it once", name)}
		}
		t.columnIndices = append(t.columnIndices, index)
	}
	return nil
}

// readRows calls handleRow for each row that is neither empty nor a repeated
// header, with the cells of the required and then the optional columns. The
// slice is reused between calls.
func (t *table) readRows(validationErrors *ValidationErrors, handleRow func(line int, cells []string)) {
	cells := make([]string, len(t.columnNames))
	lineOffset := len(t.titleLines) + 1
	for !validationErrors.isFull() {
		t.lines.recordBytes = 0
		record, err := t.reader.Read()
		if errors.Is(err, io.EOF) {
			return
		}
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			validationErrors.addError(lineOffset+parseError.StartLine, parseError.Err)
			continue
		}
		if lineError, ok := errors.AsType[LineError](err); ok {
			validationErrors.addError(lineError.Line, lineError.Cause)
			return
		}
		if err != nil {
			validationErrors.addError(t.lines.lineCount, err)
			return
		}
		t.record = record
		line, _ := t.reader.FieldPos(0)
		line += lineOffset
		usedWidth := 0
		for index := range record {
			record[index] = trimCell(record[index])
			if record[index] != "" {
				usedWidth = index + 1
			}
		}
		if usedWidth == 0 || slices.EqualFunc(record[:usedWidth], t.header, isColumnName) {
			continue
		}
		if err := t.selectCells(record, usedWidth, cells); err != nil {
			validationErrors.addError(line, err)
			continue
		}
		handleRow(line, cells)
	}
}

func isColumnName(cell, name string) bool { return normalizeColumnName(cell) == name }

// selectCells copies the known columns of record to cells. It refuses a row
// whose cells an unquoted delimiter may have shifted, as in the amount 12,50.
func (t *table) selectCells(record []string, usedWidth int, cells []string) error {
	// An unvalidated last column would absorb the shifted cell undetected.
	isLastValidated := slices.Contains(t.columnIndices, len(t.header)-1)
	hasUnnamedValue := false
	for index := 1; index < min(usedWidth, len(t.header)); index++ {
		hasUnnamedValue = hasUnnamedValue || t.header[index] == "" && record[index] != ""
	}
	if usedWidth > len(t.header) || hasUnnamedValue || !isLastValidated && len(record) > t.headerWidth {
		return fmt.Errorf("cell count=%d, expected values in the header's named columns only; name every column and quote values that contain %q",
			len(record), t.reader.Comma)
	}
	for cellIndex, recordIndex := range t.columnIndices {
		cells[cellIndex] = ""
		if recordIndex >= 0 && recordIndex < len(record) {
			cells[cellIndex] = record[recordIndex]
		}
	}
	if version := cells[len(cells)-1]; version != "" && version != csvFormatVersion {
		return fmt.Errorf("%s=%.20q, expected %s", versionColumn, version, csvFormatVersion)
	}
	return nil
}
