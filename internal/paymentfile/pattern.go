package paymentfile

import (
	"regexp"
	"sync"
)

// compileLazyPattern is for expressions with counted repetitions, whose compilation would delay the start of every command.
func compileLazyPattern(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}
