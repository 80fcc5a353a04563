package main

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Bug 1440. After conflicting finality, the nodes of one chain never become ready.
func TestAuditReplaysSyncingNodeButDoesNotPass(t *testing.T) {
	f := newBankFixture(t)
	f.runCommand("transfer send --from 0 --to 1 --amount 7")
	for _, node := range f.network.Nodes {
		node.SetBehavior(sdktest.Behavior{IsSyncing: true})
	}
	output, err := f.tryCommand("audit")
	if getExitStatus(err) != exitNotCurrent || !strings.Contains(output, "1 transfers") || !strings.Contains(output, "OUTDATED") {
		t.Errorf("error=%v and output=%q, expected exit status %d and an outdated replay of 1 transfer", err, output, exitNotCurrent)
	}
}

func TestAuditPrefersReadyNode(t *testing.T) {
	f := newBankFixture(t)
	f.runCommand("transfer send --from 0 --to 1 --amount 7")
	f.network.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: true})
	f.runCommand("audit", "every root of "+f.NodeURLs[1])
}
