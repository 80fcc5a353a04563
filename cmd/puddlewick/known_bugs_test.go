package main

import (
	"io"
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

func TestStatementFailsOnAPartitionedNode(t *testing.T) {
	f := newBankFixture(t)
	f.runCommand("transfer send --from 0 --to 1 --amount 7")
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{IsPartitioned: true})
	root := newRootCommand()
	root.SetArgs([]string{"statement", "--account", "0", "--network-dir", f.NetworkPath, "--node", f.NodeURLs[1], "--own-nodes", "1"})
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(t.Context())
	knownbugs.ExpectFailure(t, err == nil, "error=%v, expected a refusal", err)
}
