package main

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestStatementAndFeedFailWithAPartitionedNode(t *testing.T) {
	t.Parallel()
	for line, test := range map[string]struct {
		expectedError string
		hasOutput     bool
	}{
		"feed --member 0":                   {"could lack payments after finalized slot=1", true},
		"statement --account 0":             {"--to-slot 1", false},
		"statement --account 0 --to-slot 1": {"", true},
	} {
		t.Run(line, func(t *testing.T) {
			f := newBankFixture(t)
			f.runCommand("transfer send --from 0 --to 1 --amount 7")
			expectedOutput := f.runCommand(line, "0.07")
			if !test.hasOutput {
				expectedOutput = ""
			}
			f.network.Nodes[1].SetBehavior(sdktest.Behavior{IsPartitioned: true})
			output, err := f.tryCommand("%s", line)
			if output != expectedOutput || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("error=%v and output=%q, expected %q and %q", err, output, test.expectedError, expectedOutput)
			}
		})
	}
}
