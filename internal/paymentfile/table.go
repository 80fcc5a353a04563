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
	lines      *lineReader
	reader     *csv.Reader
	record     []string // All cells of the current row, trimmed.
	usedWidth  int      // Cell count of record, without trailing empty cells.
	titleLines []string // The lines above the header.
	// headerStartIndex of titleLines precede the header, whose wrapped cells take the others.
	headerStartIndex int
	header           []string // Normalized column names, without trailing unnamed columns.
	headerWidth      int      // Cell count of the header, with trailing unnamed columns.
	columnNames      []string
	columnIndices    []int // Index in header of each of columnNames, or -1.
	// isKey recognizes a value of the first required column.
	isKey func(string) bool
}

// openTable finds the header and thereby the delimiter.
func openTable(text io.Reader, isKey func(string) bool, required []string, optional ...string) (*table, error) {
	t := &table{lines: newLineReader(text), isKey: isKey, columnNames: slices.Concat(required, optional, []string{versionColumn})}
	fewestMissing := required
	for len(t.titleLines) <= maxTitleLineCount {
		t.lines.startRecord()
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
			header, startIndex := parseHeader(t.titleLines, string(line), delimiter)
			quoteError := t.checkEnclosedRows(header, delimiter)
			for index, name := range header {
				header[index] = normalizeColumnName(name)
			}
			missing := slices.DeleteFunc(slices.Clone(required), func(name string) bool { return slices.Contains(header, name) })
			if len(missing) == 0 && quoteError != nil {
				return nil, LineError{len(t.titleLines) + 1, quoteError}
			}
			if len(missing) == 0 {
				t.reader, t.headerStartIndex = newCSVReader(t.lines, delimiter), startIndex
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

// parseHeader returns the record that ends with the line text, and starts at startIndex of earlierLines
// if a cell is wrapped. It returns nil for a title, which need not be valid CSV.
func parseHeader(earlierLines []string, text string, delimiter rune) (record []string, startIndex int) {
	for index := len(earlierLines); ; index-- {
		reader := newCSVReader(strings.NewReader(text), delimiter)
		if record, err := reader.Read(); err == nil && reader.InputOffset() == int64(len(text)) {
			return record, index
		}
		if index == 0 || len(text) > MaxLineBytes {
			return nil, 0
		}
		text = earlierLines[index-1] + "\n" + text
	}
}

// checkEnclosedRows refuses a cell in which two stray quotes enclose the end of one row and the start of another.
func (t *table) checkEnclosedRows(record []string, delimiter rune) error {
	for _, cell := range record {
		if !strings.Contains(cell, "\n") || !strings.ContainsRune(cell, delimiter) {
			continue
		}
		hasKey, hasNumber := false, false
		for part := range strings.FieldsFuncSeq(cell, func(character rune) bool { return character == delimiter || character == '\n' }) {
			isKey := t.isKey(trimCell(part))
			hasKey, hasNumber = hasKey || isKey, hasNumber || (hasKey || !isKey) && strings.ContainsAny(part, "0123456789")
		}
		if hasKey && hasNumber {
			return fmt.Errorf("a quoted cell of %d lines contains another row; remove the stray quotes, or double them within a quoted cell",
				strings.Count(cell, "\n")+1)
		}
	}
	return nil
}

// getCell returns the empty string for a cell that the current row omits.
func (t *table) getCell(index int) string {
	if index < 0 || index >= len(t.record) {
		return ""
	}
	return t.record[index]
}

// isQuoted reports whether a cell of the current row is written in quotes.
func (t *table) isQuoted(index int) bool {
	offset := t.getCellOffset(index)
	return offset < len(t.lines.record) && t.lines.record[offset] == '"'
}

func (t *table) getCellOffset(index int) int {
	firstLine, _ := t.reader.FieldPos(0)
	line, column := t.reader.FieldPos(index)
	return t.lines.lineOffsets[line-firstLine] + column - 1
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
	return strings.Join(strings.Fields(strings.ToLower(trimCell(name))), "_")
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
		t.lines.startRecord()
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
		if err := t.checkEnclosedRows(record, t.reader.Comma); err != nil {
			validationErrors.addError(line, err)
			continue
		}
		usedWidth := 0
		for index := range record {
			record[index] = trimCell(record[index])
			if record[index] != "" {
				usedWidth = index + 1
			}
		}
		t.usedWidth = usedWidth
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

// readAllRows is readRows for a file without restrictions, in which a zero byte is an error.
func (t *table) readAllRows(validationErrors *ValidationErrors, handleRow func(line int, cells []string)) {
	t.readRows(validationErrors, handleRow)
	validationErrors.addError(t.lines.controlError.Line, t.lines.controlError.Cause)
}

func isColumnName(cell, name string) bool { return normalizeColumnName(cell) == name }

// selectCells copies the known columns of record to cells. It refuses a row
// whose cells an unquoted delimiter may have shifted, as in the amount 12,50.
func (t *table) selectCells(record []string, usedWidth int, cells []string) error {
	// An unvalidated or empty last cell would absorb the shifted cell undetected.
	isLastValidated := slices.Contains(t.columnIndices, len(t.header)-1) && usedWidth == len(t.header)
	hasUnnamedValue := false
	for index := 1; index < min(usedWidth, len(t.header)); index++ {
		hasUnnamedValue = hasUnnamedValue || t.header[index] == "" && record[index] != ""
	}
	if usedWidth > len(t.header) || hasUnnamedValue || !isLastValidated && len(record) > t.headerWidth {
		return fmt.Errorf("cell count=%d, expected values in the header's named columns only; name every column and quote values that contain %q",
			len(record), t.reader.Comma)
	}
	for cellIndex, recordIndex := range t.columnIndices {
		cells[cellIndex] = t.getCell(recordIndex)
	}
	if version := cells[len(cells)-1]; version != "" && version != csvFormatVersion {
		return fmt.Errorf("%s=%.20q, expected %s", versionColumn, version, csvFormatVersion)
	}
	return nil
}
