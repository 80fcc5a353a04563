package main

import (
	"io"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestStatementAndFeedWarnOfAPartitionedNode(t *testing.T) {
	f := newBankFixture(t)
	f.runCommand("transfer send --from 0 --to 1 --amount 7")
	for _, isPartitioned := range []bool{false, true} {
		f.network.Nodes[1].SetBehavior(sdktest.Behavior{IsPartitioned: isPartitioned})
		for line, isOpenEnded := range map[string]bool{"feed --member 0": true, "statement --account 0": true, "statement --account 0 --to-slot 1": false} {
			root, standardError := newRootCommand(), &strings.Builder{}
			root.SetArgs(append(strings.Fields(line), "--network-dir", f.NetworkPath, "--node", f.NodeURLs[1], "--own-nodes", "1"))
			root.SetOut(io.Discard)
			root.SetErr(standardError)
			err := root.ExecuteContext(t.Context())
			if expected := isPartitioned && isOpenEnded; err != nil || strings.Contains(standardError.String(), "may lack later payments") != expected {
				t.Errorf("%s: error=%v and stderr=%q, expected no error and warning=%t", line, err, standardError, expected)
			}
		}
	}
}
