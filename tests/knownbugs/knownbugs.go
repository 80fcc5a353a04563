// Package knownbugs marks the tests of open bugs as expected failures. Quick ones are in the package that has
// the bug. Those that take minutes or depend on chance are in this directory: make test-known-bugs [BUG=NUMBER].
package knownbugs

import (
	"fmt"
	"testing"
)

// ExpectFailure ends a test that has run the trigger of an open bug. The test is reported as skipped if
// isBugShown is true, and fails otherwise. format and arguments describe the observation.
func ExpectFailure(t testing.TB, isBugShown bool, format string, arguments ...any) {
	t.Helper()
	observation := fmt.Sprintf(format, arguments...)
	if !isBugShown {
		t.Fatalf("unexpected pass: %s\nIf the bug is fixed, make this an ordinary test and update docs/known-issues.md.", observation)
	}
	t.Skipf("expected failure: %s", observation)
}
