package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestImportRefusesOldDateOnlyForNewPayments(t *testing.T) {
	f := newBankFixture(t)
	line := "transfer import --wait finalized " + f.writeFile("uetr,sender,recipient,amount,value_date\n11111111-1111-4111-8111-111111111111,0,1,1,2019-01-08\n")
	f.requireFailure(line+" --dry-run", "line 2: column \"value_date\": date=2019-01-08 is before today")
	f.requireFailure(line, "--allow-past-dates")
	f.runCommand(line+" --allow-past-dates", "1 new", "settled   1")
	err := os.Remove(f.OutboxPath)
	if err != nil {
		t.Fatal(err)
	}
	f.runCommand(line, "0 new", "settled   1")
}

// runRejected is runCommand for a command that must exit with exitRejected.
func (f *bankFixture) runRejected(line string, expected ...string) string {
	f.t.Helper()
	output, err := f.tryCommand("%s", line)
	if getExitStatus(err) != exitRejected || slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(output, text) }) {
		f.t.Fatalf("%s: error=%v and output:\n%s\nexpected exit status %d and %q", line, err, output, exitRejected, expected)
	}
	return output
}
