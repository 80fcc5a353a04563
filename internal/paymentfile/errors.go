package paymentfile

import (
	"fmt"
	"strings"
)

// MaxReportedErrors is the number of errors after which validation stops.
const MaxReportedErrors = 20

// LineError is one cause for refusing a file.
type LineError struct {
	Line  int // 1-based line on which the CSV row or the XML element starts.
	Cause error
}

func (e LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }

// Unwrap returns the cause.
func (e LineError) Unwrap() error { return e.Cause }

// ValidationErrors lists up to MaxReportedErrors causes for refusing a file.
type ValidationErrors []LineError

func (e ValidationErrors) Error() string {
	lines := make([]string, len(e))
	for index, lineError := range e {
		lines[index] = lineError.Error()
	}
	if e.isFull() {
		lines = append(lines, fmt.Sprintf("validation stopped after %d errors", MaxReportedErrors))
	}
	return strings.Join(lines, "\n")
}

// Unwrap returns the errors of the lines.
func (e ValidationErrors) Unwrap() (errs []error) {
	for _, lineError := range e {
		errs = append(errs, lineError)
	}
	return errs
}

func (e ValidationErrors) isFull() bool { return len(e) >= MaxReportedErrors }

// addError records cause unless it is nil.
func (e *ValidationErrors) addError(line int, cause error) {
	if cause != nil && !e.isFull() {
		*e = append(*e, LineError{Line: line, Cause: cause})
	}
}

// describeValue prefixes cause with a field's name and its quoted, truncated
// value. It returns nil if cause is nil.
func describeValue(name, value string, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%s=%.80q: %w", name, value, cause)
}
