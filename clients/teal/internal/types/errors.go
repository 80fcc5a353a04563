package types

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
)

// RuleError is a rejection by a rule of the specification.
type RuleError struct {
	Rule   string
	Code   Code
	Detail string
}

func (e *RuleError) Error() string { return fmt.Sprintf("%s (%s): %s", e.Code, e.Rule, e.Detail) }

// Reject returns a RuleError with a formatted detail.
func Reject(rule string, code Code, format string, arguments ...any) error {
	return &RuleError{rule, code, fmt.Sprintf(format, arguments...)}
}

// GetCode returns the rejection code of err, or "" if err is not a RuleError.
func GetCode(err error) Code {
	if ruleError, found := errors.AsType[*RuleError](err); found {
		return ruleError.Code
	}
	return ""
}

// IsRejection reports whether err is a RuleError.
func IsRejection(err error) bool { return GetCode(err) != "" }

// IsFatal reports whether err is a failure of this node rather than a rejection of its input.
func IsFatal(err error) bool { return err != nil && GetCode(err) == "" }

// Decode decodes data as T and reports a failure with the code of SSZ-2.
func Decode[T any](data []byte) (*T, error) {
	value := new(T)
	if err := ssz.Decode(data, value); err != nil {
		return nil, Reject("SSZ-2", CodeMalformed, "%v", err)
	}
	return value, nil
}
