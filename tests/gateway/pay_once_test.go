package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
)

// launchTwoGatewayBank gives gateway i node i of member 0.
func launchTwoGatewayBank(t *testing.T) (*twoGatewayBank, *consortium.Consortium) {
	c := consortium.Launch(t, consortium.Options{NodeCounts: []int{3, 1, 1, 1}, GenesisFlags: "--segment-interval 100ms"})
	member := c.Members[0]
	online, keysPath := member.GetOnlineFlags(), member.AccountKeysPath
	publicKey := strings.TrimSpace(c.Run("keys generate " + keysPath + "/second.key"))
	c.Run(fmt.Sprintf("governance create open-accounts %s --member-key %s --submit %s", publicKey, member.KeyPath, online))
	secondAccount := uint64(len(c.Members))
	c.Run(fmt.Sprintf("transfer send --from 0 --to %d --amount %d --key %s --outbox funding.outbox %s",
		secondAccount, consortium.InitialBalance/2, keysPath, online))
	b := &twoGatewayBank{Shell: c.Shell, onlineFlags: online, nodeClient: member.Nodes[0].Client, initialBalance: consortium.InitialBalance}
	formatFlags := func(index int) string { return member.GetOnlineFlags(member.Nodes[index]) + " --key " + keysPath }
	b.addGateways([2]uint64{0, secondAccount}, [2]string{formatFlags(0), formatFlags(1)})
	return b, c
}

// stopSigners returns a function that starts them again.
func stopSigners(members []*consortium.Member) (restart func()) {
	var nodes []*consortium.Node
	for _, member := range members {
		nodes = append(nodes, member.Nodes...)
	}
	for _, node := range nodes {
		node.KillSigner()
	}
	return func() {
		for _, node := range nodes {
			node.StartSigner()
		}
	}
}

func waitForSlots(c *consortium.Consortium, count int64) {
	end := c.GetClockSlot() + count
	c.WaitUntil("the slots have passed", func() bool { return c.GetClockSlot() >= end })
}

func TestTwoGatewaysPayAUETROnceFromTwoAccounts(t *testing.T) {
	t.Parallel()
	b, c := launchTwoGatewayBank(t)
	if count := b.raceGateways(100, gatewayapi.WaitFinalized); count != 100 {
		t.Errorf("%d conflicts, expected one for each of 100 UETRs", count)
	}
	b.requirePaidOnce()
	if b.countIgnored(types.IgnoredDuplicate) == 0 {
		t.Error("no transfer is a duplicate, expected the two gateways to have raced")
	}

	t.Log("a stall: half of the stake stops voting")
	restartSigners := stopSigners(c.Members[2:])
	waitForSlots(c, 10)
	if count := b.raceGateways(20, gatewayapi.WaitAcknowledged); count != 0 {
		t.Errorf("%d conflicts in a stall, expected every payment to be acknowledged", count)
	}
	if _, err := b.gateways[0].client.GetPayment(b.Ctx, sdk.NewUETR(), ""); !errors.Is(err, gatewayapi.ErrUnavailable) {
		t.Errorf("error=%v for an unknown UETR in a stall, expected 503", err)
	}
	restartSigners()
	b.requirePaidOnce()

	t.Log("a change of the validator set")
	b.Run("governance submit --wait included " + c.ApproveOperation("leave", "change-set --remove 2", 0, 1, 2) + " " + b.onlineFlags)
	c.Members[0].Nodes[0].WaitForState("the set has changed", func(core *types.StateCore) bool {
		b.raceGateways(5, gatewayapi.WaitAcknowledged)
		return core.Sets.SetNumber > 0
	})
	b.requirePaidOnce()
	b.Run("audit " + b.onlineFlags)
}

func TestHeldTransferAndRestoredOutboxPayNothingAfter5000Payments(t *testing.T) {
	t.Parallel()
	b, c := launchTwoGatewayBank(t)
	first, second, secondNode := b.gateways[0], b.gateways[1], c.Members[0].Nodes[1]
	b.Run("outbox backup --outbox gateway-1.outbox --output early.backup")

	// Without blocks, the second gateway's node keeps its transfers, and takes them into an outage.
	restartSigners := stopSigners(c.Members)
	waitForSlots(c, 8)
	uetrs := []sdk.UETR{sdk.NewUETR(), sdk.NewUETR(), sdk.NewUETR()}
	for _, uetr := range uetrs {
		_, _, err := b.putContested(second, uetr, gatewayapi.WaitAcknowledged)
		b.Must(err)
	}
	b.Run("outbox backup --outbox gateway-1.outbox --output queued.backup")
	second.kill()
	secondNode.Kill()
	waitForSlots(c, 8)
	restartSigners()

	b.settleContested(first, uetrs[:2]...)
	b.payOthers(first, 5000)
	secondNode.Start()
	b.WaitUntil("the held transfers are final", func() bool {
		account, err := b.nodeClient.GetAccount(b.Ctx, second.sender)
		return err == nil && account.Nonce == uint64(len(uetrs))
	})
	if count := b.countIgnored(types.IgnoredUnchecked); count != len(uetrs) {
		t.Errorf("%d transfers are unchecked, expected %d", count, len(uetrs))
	}

	// Only the second gateway has the third UETR, and must sign it again.
	b.startBankGateway(second)
	if payment, err := second.client.GetPayment(b.Ctx, uetrs[2], gatewayapi.WaitFinalized); err != nil || payment.Status != sdk.StatusSettled {
		t.Fatalf("payment=%+v and error=%v, expected a settled one", payment, err)
	}
	b.contested = uetrs
	b.requirePaidOnce()
	for _, backupName := range []string{"queued.backup", "early.backup", ""} {
		b.restartWithBackup(second, backupName)
		b.requirePaidOnce()
	}
}
