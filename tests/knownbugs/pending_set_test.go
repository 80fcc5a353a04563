//go:build knownbugs

package knownbugs

import (
	"regexp"
	"testing"
)

// testPendingSetStall shows what remains of its script's bug: a critical alert fires, but does not name the new member.
func testPendingSetStall(t *testing.T) {
	output, err := executeScript(t, "operator-leads", "pending_set_stall_is_silent.py")
	if err != nil {
		t.Fatalf("error=%v, expected a critical alert", err)
	}
	isNamed := regexp.MustCompile(`firing: .*dogwood`).Match(output)
	ExpectFailure(t, !isNamed, "an alert names the absent member of the pending set=%t, expected true", isNamed)
}
