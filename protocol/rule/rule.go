// Package rule defines the error with which the executable spec rejects an input.
package rule

import (
	"errors"
	"fmt"
)

// Error names the rule that an input breaks and that rule's rejection code.
type Error struct {
	Rule   string
	Code   Code
	Detail string
}

func (e *Error) Error() string { return fmt.Sprintf("%s (%s): %s", e.Code, e.Rule, e.Detail) }

// Errorf returns an *Error with a formatted detail.
func Errorf(id string, code Code, format string, arguments ...any) error {
	return &Error{Rule: id, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// Identify returns the rule id and the code of the *Error in err's chain. Both are empty if there is none.
func Identify(err error) (id string, code Code) {
	if ruleError, ok := errors.AsType[*Error](err); ok {
		return ruleError.Rule, ruleError.Code
	}
	return "", ""
}
