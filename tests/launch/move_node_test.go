package launch_test

import (
	"fmt"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/tests/launch/consortium"
)

// The steps are those of "Moving a node" in docs/operator/maintenance.md.
func TestMovedNodeServesEverySignerAgain(t *testing.T) {
	c := consortium.Launch(t, consortium.Options{NodeCounts: []int{3, 1, 1, 1}})
	member, port := c.Members[0], c.ReservePort()
	moved := member.Nodes[1]
	c.ExpectFailure("member move-node --dir alder 1 "+member.Nodes[0].APIAddress, "expected them 3 apart")
	c.ExpectFailure("member move-node --dir alder 3 127.0.0.1:9000", "below 3")
	moved.Kill()
	if output := c.Run(fmt.Sprint("member move-node --dir alder 1 127.0.0.1:", port)); strings.Count(output, ".yaml") != 4 {
		t.Fatalf("output=%s, expected one node.yaml and three signer.yaml", output)
	}
	moved.APIAddress = fmt.Sprint("127.0.0.1:", port+2)
	member.OpenClients()
	moved.Start()
	moved.WaitUntilReady()
	for _, node := range member.Nodes {
		node.KillSigner()
		node.StartSigner()
	}
	for _, node := range member.Nodes {
		c.WaitUntil("the signer of "+node.Path+" votes with all three clients", func() bool {
			findings, err := c.Try("doctor " + node.Path + " --token-file " + member.TokenPath)
			return err == nil && strings.Contains(strings.Join(strings.Fields(findings), " "), "ok failover")
		})
	}
	if contribution := c.ReadFile(member.ContributionPath); !strings.Contains(contribution, fmt.Sprint("127.0.0.1:", port+1)) {
		t.Errorf("contribution=%s, expected the new direct address", contribution)
	}
}
