package launch_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
)

// admitMember stops a founder once a block has the set change. Unless a checkpoint comes first, only
// the new member's own votes can then finalize it.
func (c *network) admitMember() {
	newcomer := c.InitMember(1)
	c.ExpectFailure("governance submit "+c.ApproveOperation("unapproved", "admit-member elm/contribution.json", alder, birch)+" "+c.online, "GOV-5")
	c.ApplyOperation("admit", "admit-member elm/contribution.json", alder, birch, dogwood)
	c.WaitUntil("a checkpoint has the new member", func() bool {
		c.Run("checkpoint export --output bundle " + c.online)
		_, err := c.Try("member configure --dir elm --network-dir network --checkpoint-bundle bundle")
		return err == nil
	})
	newcomer.SetUpAPI()
	node := newcomer.Nodes[0]
	node.Start()
	node.WaitUntilReady()

	change := c.ApproveOperation("add", "change-set --add elm/contribution.json", alder, birch, cedar, elm)
	c.Run("governance submit " + change + " --wait included " + newcomer.GetOnlineFlags())
	failed := c.Members[cedar].Nodes[0]
	failed.KillSigner()
	newcomer.ConfigureDuringPossibleStall(newcomer.GetOnlineFlags())
	node.StartSigner()
	c.waitForState("the new group is active and votes", func(core *types.StateCore) bool { return core.Sets.SetNumber == 1 && core.Participation[6] > 0 })
	failed.StartSigner()
	c.waitUntilDoctorPasses(c.Members[cedar], failed)
	c.waitUntilDoctorPasses(newcomer, node)
}

func (c *network) removeMember() {
	c.ExpectFailure("governance create remove-member 3 --output refused.json "+c.online, "member_has_stake")
	c.ApplyOperation("leave", "change-set --remove 5", alder, birch, cedar, elm)
	c.waitForState("the group has left", func(core *types.StateCore) bool { return core.Sets.SetNumber == 2 })
	c.ApplyOperation("remove", "remove-member 3", alder, birch, cedar, elm)
	c.expectOutput("governance show remove.json --network-dir network", `Remove member 3 ("dogwood")`)
	var registry governance.Registry
	c.RunJSON("governance status "+c.online, &registry)
	if registry.Members[dogwood].IsActive || !slices.Equal(registry.Members[elm].ActiveGroups, []uint64{6}) || registry.RequiredApprovals != 3 {
		c.Fatalf("registry=%+v, expected elm instead of dogwood", registry)
	}
	c.Run("statement --account 3 " + c.Members[dogwood].GetOnlineFlags())
	c.Run("receipt verify receipt --network-dir network")
	c.Run("audit " + c.online)
	c.Run("checkpoint export --output bundle " + c.online)
	c.Run("checkpoint verify bundle --network-dir network")
}

func (c *network) useMemberOperations() {
	asElm := " --member-key elm/member.key --submit " + c.online
	publicKey := strings.TrimSpace(c.Run("keys generate elm/accounts/new.key"))
	c.expectOutput("governance create open-accounts "+publicKey+asElm, "Account 4 has the key "+publicKey)
	c.ExpectFailure("governance create open-accounts "+publicKey+asElm, "--reuse-keys")
	c.expectOutput("account list --member 4 "+c.online, "\n4        "+publicKey)
	c.ExpectFailure("governance create rotate-account-key 4 --public-key "+types.EdKey{}.String()+asElm, "weak key")
	c.ApplyOperation("issue", "issue --account 4 --amount 500", alder, cedar, elm)
	var status sdk.TransferStatus
	c.RunJSON("transfer send --from 4 --to 0 --amount 500 --key elm/accounts --outbox elm/outbox.db --wait finalized "+c.online, &status)
	if status.Status != sdk.StatusSettled {
		c.Fatalf("status=%+v, expected the issued money to settle", status)
	}
	c.Run("receipt get " + status.ID.String() + " --output later-receipt " + c.online)
	c.Run("receipt verify later-receipt --network-dir network") // Across two set changes.
}

func (c *network) revokeTokens() {
	online := c.Members[birch].GetOnlineFlags()
	asBirch := " --member-key birch/member.key --submit " + online
	var tokens []struct{ Serial string }
	c.RunJSON("credential show alder/api.token", &tokens)
	c.ExpectFailure("credential revoke "+tokens[0].Serial+asBirch, "fails the checksum")
	c.ExpectFailure("credential revoke alder/api.token"+asBirch, "member=0, expected member=1")
	for index := range 2 {
		path := fmt.Sprintf("birch/%d.token", index)
		c.RunJSON("credential issue token --network-dir network --member-key birch/member.key --output "+path, &tokens)
		withToken := "governance status " + online + " --token-file " + path
		c.Run(withToken)
		c.Run("credential revoke " + []string{path, tokens[0].Serial}[index] + asBirch)
		c.ExpectFailure(withToken, "unauthorized")
	}
}

func (c *network) changeParameters() {
	c.expectOutput("governance status "+c.online, "has protocol version 3. No upgrade is scheduled.\n0 of the")
	c.ApplyOperation("limit", "set-block-limit --max-transfers-per-block 70", alder, birch, cedar)
	c.expectOutput("governance status "+c.online, "A block has up to 70 transfers")
	c.ApplyOperation("allowance", "set-account-allowance 0 --allowance 0", alder, birch, cedar)
	c.ExpectFailure("governance create open-accounts "+c.Run("keys generate spare.key")+" --member-key alder/member.key --submit "+c.online, "allowance_exceeded")
}

// TestNodesRejoinAfterMemberKeyRotation follows "Rotate a member key" and then "A lost disk" for each client.
func TestNodesRejoinAfterMemberKeyRotation(t *testing.T) {
	t.Parallel()
	c := launchNetwork(t, consortium.Options{})
	member := c.Members[alder]
	nextKey := strings.TrimSpace(c.Run("keys generate next.key"))
	c.Run("credential renew alder --network-dir network --member-key next.key --member 0 --prepare-rotation")
	rotation := c.ApproveOperation("rotate", "rotate-member-key 0 --public-key "+nextKey, birch, cedar, dogwood)
	c.ExpectFailure("governance submit "+rotation+" "+c.Members[birch].GetOnlineFlags(), "has not signed")
	c.expectOutput("governance sign "+rotation+" --network-dir network --member-key "+c.Members[birch].KeyPath,
		"Missing:     the signature of the new key, which proves that member 0 holds it")
	if output := c.Run("governance sign " + rotation + " --network-dir network --member-key next.key --member 0"); strings.Contains(output, "Missing") {
		t.Errorf("output=%q, expected no missing signature when the new key signs", output)
	}
	c.Run("governance submit " + rotation + " " + c.Members[birch].GetOnlineFlags())
	c.ExpectFailure("credential issue token --member-key alder/member.key --output retired.token "+c.Members[birch].GetOnlineFlags(),
		"no active member has the key")
	c.Must(os.Rename(c.GetPath("next.key"), c.GetPath(member.KeyPath)))
	c.Must(os.Rename(c.GetPath(member.TokenPath+".next"), c.GetPath(member.TokenPath)))
	member.OpenClients()

	for _, node := range member.Nodes {
		node.Kill()
		node.KillSigner()
		c.Must(os.RemoveAll(c.GetPath(node.Path + "/node-data")))
		c.Must(os.RemoveAll(c.GetPath(node.Path + "/signer-data")))
		node.Start()
		node.StartSigner()
		node.WaitUntilReady()
		c.waitUntilDoctorPasses(member, node)
	}
	c.Run("transfer send --from 0 --to 1 --amount 1 --key alder/accounts --outbox alder/outbox.db --wait finalized " + c.online)
}
