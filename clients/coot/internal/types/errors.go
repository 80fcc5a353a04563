package types

import (
	"errors"
	"fmt"
)

// RuleError is a rejection under a rule of the specification.
type RuleError struct {
	Rule   string
	Code   Code
	Detail string
}

// Reject returns a RuleError with a formatted detail.
func Reject(rule string, code Code, format string, arguments ...any) error {
	return &RuleError{rule, code, fmt.Sprintf(format, arguments...)}
}

func (e *RuleError) Error() string { return string(e.Code) + " (" + e.Rule + "): " + e.Detail }

// GetCode returns the rejection code of err, or "" if it is no RuleError.
func GetCode(err error) Code {
	if rejection, ok := errors.AsType[*RuleError](err); ok {
		return rejection.Code
	}
	return ""
}
