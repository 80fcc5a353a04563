//go:build knownbugs

package knownbugs

import (
	"os"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
)

// testSurvivingStore loses every store in an outage, except that of a member that was admitted after the
// genesis. The founders start first, from backups older than the admission. Every signer keeps its record.
func testSurvivingStore(t *testing.T) {
	const recoveryTimeout = 80 * time.Second
	c := consortium.Launch(t, consortium.Options{NodeCounts: []int{3, 3, 3}, SlotDuration: time.Second})
	var founderNodes []*consortium.Node
	var founderClients []*sdk.Client
	for _, member := range c.Members {
		for _, node := range member.Nodes {
			founderNodes, founderClients = append(founderNodes, node), append(founderClients, node.Client)
		}
	}
	for _, node := range founderNodes {
		node.Kill()
		c.Must(os.CopyFS(c.GetPath(node.Path+"/node-data-backup"), os.DirFS(c.GetPath(node.Path+"/node-data"))))
		node.Start()
		node.WaitUntilReady()
	}
	survivor := admitMember(c)
	survivingSlot := uint64(c.GetClockSlot())
	requireSurvivingSlot := func() {
		t.Helper()
		if slot := waitForFinalizedSlot(c.Shell, []*sdk.Client{survivor.Client}, survivingSlot, time.Minute); slot < survivingSlot {
			t.Fatalf("the survivor has finalized_slot=%d, expected at least %d", slot, survivingSlot)
		}
	}
	requireSurvivingSlot()

	for _, node := range founderNodes {
		node.KillSigner()
	}
	c.Must(sdk.Sleep(c.Ctx, 2*time.Second)) // The survivor receives the last certificate.
	survivor.Kill()
	for _, node := range founderNodes {
		node.Kill()
		c.Must(os.RemoveAll(c.GetPath(node.Path + "/node-data")))
		c.Must(os.Rename(c.GetPath(node.Path+"/node-data-backup"), c.GetPath(node.Path+"/node-data")))
	}
	for _, node := range founderNodes {
		node.StartSigner()
		node.Start()
	}
	for _, node := range founderNodes {
		node.WaitUntilReady()
	}
	logPath := survivor.Path + "/node.log"
	logOffset := len(c.ReadFile(logPath))
	survivor.Start()
	requireSurvivingSlot()

	finalizedSlot := waitForFinalizedSlot(c.Shell, founderClients, survivingSlot, recoveryTimeout)
	isRefused := strings.Contains(c.ReadFile(logPath)[logOffset:], "unknown_member")
	if finalizedSlot < survivingSlot && !isRefused {
		t.Fatalf("finalized_slot=%d, expected at least %d, because the survivor logged no unknown_member", finalizedSlot, survivingSlot)
	}
	ExpectFailure(t, finalizedSlot < survivingSlot, "the founders have finalized_slot=%d, expected at least %d", finalizedSlot, survivingSlot)
}

// admitMember returns the ready node of a new member without stake.
func admitMember(c *consortium.Consortium) *consortium.Node {
	member := c.InitMember(1)
	c.ApplyOperation("admit", "admit-member "+member.ContributionPath, 0, 1, 2)
	c.WaitUntil("a checkpoint has the new member", func() bool {
		if _, err := c.Try("checkpoint export --output bundle " + c.Members[0].GetOnlineFlags()); err != nil {
			return false
		}
		_, err := c.Try("member configure --dir " + member.Name + " --network-dir network --checkpoint-bundle bundle")
		return err == nil
	})
	member.SetUpAPI()
	node := member.Nodes[0]
	node.Start()
	node.WaitUntilReady()
	return node
}
