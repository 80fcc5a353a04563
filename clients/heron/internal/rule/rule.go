// Package rule defines the error that names a violated rule of the specification.
package rule

import (
	"errors"
	"fmt"
)

// Error is a rejection: the rule id, the rejection code and the values that caused it.
type Error struct {
	Rule   string
	Code   Code
	Detail string
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%s): %s", e.Code, e.Rule, e.Detail) }

// NewError returns a rejection with a formatted detail.
func NewError(ruleID string, code Code, format string, arguments ...any) error {
	return &Error{Rule: ruleID, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// GetError returns the rejection in err's chain, or nil.
func GetError(err error) *Error {
	rejection, _ := errors.AsType[*Error](err)
	return rejection
}

// GetCode returns the rejection code in err's chain, or "" if there is none.
func GetCode(err error) Code {
	if rejection := GetError(err); rejection != nil {
		return rejection.Code
	}
	return ""
}

// ErrReject is in the error chain of a gossip message whose sender is penalized. Any other error
// of gossip validation means "ignore".
var ErrReject = errors.New("rejected")

// Reject marks a validation error with ErrReject.
func Reject(err error) error { return fmt.Errorf("%w: %w", ErrReject, err) }
