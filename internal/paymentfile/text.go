package paymentfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrFileTooLarge reports an input above MaxFileBytes.
var ErrFileTooLarge = fmt.Errorf("file size exceeds the limit of %d bytes; split the file", MaxFileBytes)

// boundedReader fails once more than remainingBytes are read. io.LimitReader would
// report an end of file instead, and a truncated CSV file is still valid.
type boundedReader struct {
	input          io.Reader
	remainingBytes int64
	limitError     error
}

func (r *boundedReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.remainingBytes -= int64(count)
	if r.remainingBytes < 0 {
		return 0, r.limitError
	}
	return count, err
}

// openText returns the input without a byte order mark, and UTF-16 as UTF-8.
func openText(input io.Reader, maxBytes int64) *bufio.Reader {
	bounded := &boundedReader{input, maxBytes, ErrFileTooLarge}
	return bufio.NewReaderSize(transform.NewReader(bounded, unicode.BOMOverride(transform.Nop)), MaxLineBytes)
}

// lineReader rewrites CRLF and CR as LF, and enforces MaxLineBytes.
type lineReader struct {
	scanner   *bufio.Scanner
	lineCount int
	// record has the lines of one CSV record, which an unclosed quote would extend to the
	// end of the file, and lineOffsets their starts. The caller calls startRecord before each.
	record      []byte
	lineOffsets []int
	// isUnterminated is set if the last line that was read has no line end.
	isUnterminated bool
	// controlError is for the first zero byte, which a lost write leaves in place of whole rows.
	controlError LineError
	unread       bytes.Buffer
}

func newLineReader(input io.Reader) *lineReader {
	r := &lineReader{scanner: bufio.NewScanner(input)}
	r.scanner.Buffer(nil, MaxLineBytes+len("\r\n"))
	r.scanner.Split(func(data []byte, isAtEOF bool) (int, []byte, error) {
		advance, line, err := splitLines(data, isAtEOF)
		if advance > 0 {
			r.isUnterminated = advance == len(line)
		}
		return advance, line, err
	})
	return r
}

func (r *lineReader) startRecord() { r.record, r.lineOffsets = r.record[:0], r.lineOffsets[:0] }

// spaceAfterQuotePattern matches spaces that encoding/csv refuses after a quoted cell. Within one, their removal changes only a description.
var spaceAfterQuotePattern = regexp.MustCompile(`" +([` + csvDelimiters + `]|$)`)

// splitLines is bufio.ScanLines, and also ends a line at a CR without LF.
func splitLines(data []byte, isAtEOF bool) (advance int, line []byte, err error) {
	index := bytes.IndexAny(data, "\r\n")
	if index >= 0 && data[index] == '\r' && index+1 < len(data) && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, isAtEOF)
}

// readLine returns the next line without its ending. It is valid until the next call.
func (r *lineReader) readLine() ([]byte, error) {
	hasLine := r.scanner.Scan()
	r.lineCount++
	line := bytes.TrimPrefix(r.scanner.Bytes(), []byte("\ufeff")) // Each of several concatenated exports has one.
	switch err := r.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong) || len(r.record)+len(line) > MaxLineBytes:
		return nil, LineError{r.lineCount, fmt.Errorf("row length exceeds the limit of %d bytes, or a quote above is not closed", MaxLineBytes)}
	case err != nil:
		return nil, fmt.Errorf("read file: %w", err)
	case !hasLine:
		return nil, io.EOF
	}
	if r.controlError.Cause == nil && bytes.IndexByte(line, 0) >= 0 {
		r.controlError = LineError{r.lineCount, errors.New("control character U+0000, expected text: the file may be damaged; export it again")}
	}
	if bytes.Contains(line, []byte(`" `)) {
		line = spaceAfterQuotePattern.ReplaceAll(line, []byte(`"$1`))
	}
	if len(r.record)+len(line) > 0 { // An empty line between records belongs to none.
		r.lineOffsets = append(r.lineOffsets, len(r.record))
		r.record = append(append(r.record, line...), '\n')
	}
	return line, nil
}

// Read returns at most one line, so that a buffering reader does not read past its record.
func (r *lineReader) Read(buffer []byte) (int, error) {
	if r.unread.Len() == 0 {
		line, err := r.readLine()
		if err != nil {
			return 0, err
		}
		r.unread.Write(line)
		r.unread.WriteByte('\n')
	}
	return r.unread.Read(buffer)
}
