package gateway_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
)

// Every contested payment has contestedAmount and contestedRecipient, whose balance thus counts the settled ones.
const (
	contestedAmount    = 1250
	contestedRecipient = 1
	otherRecipient     = 2
)

// bankGateway is a gateway of member 0 that uses one node, and is given every UETR with its own sending account.
type bankGateway struct {
	name, address string
	node          *consortium.Node
	sender        uint64
	client        *gatewayapi.Client
	kill          func()
}

// twoGatewayBank is member 0 of a running network of all clients.
type twoGatewayBank struct {
	*consortium.Consortium
	member   *consortium.Member
	gateways [2]*bankGateway
	// contested has the UETRs that both gateways were given.
	contested []sdk.UETR
}

func launchTwoGatewayBank(t *testing.T) *twoGatewayBank {
	c := consortium.Launch(t, consortium.Options{NodeCounts: []int{3, 1, 1, 1}})
	b := &twoGatewayBank{Consortium: c, member: c.Members[0]}
	online, keysPath := b.member.GetOnlineFlags(), b.member.AccountKeysPath
	publicKey := strings.TrimSpace(c.Run("keys generate " + keysPath + "/second.key"))
	c.Run(fmt.Sprintf("governance create open-accounts %s --member-key %s --submit %s", publicKey, b.member.KeyPath, online))
	secondAccount := uint64(len(c.Members))
	c.Run(fmt.Sprintf("transfer send --from 0 --to %d --amount %d --key %s --outbox funding.outbox %s",
		secondAccount, consortium.InitialBalance/2, keysPath, online))
	token := rand.Text() + rand.Text()
	c.Must(os.WriteFile(c.GetPath("caller.token"), []byte(token), 0o600))
	for index, sender := range []uint64{0, secondAccount} {
		g := &bankGateway{name: fmt.Sprint("gateway-", index), address: fmt.Sprint("127.0.0.1:", c.ReservePort()), node: b.member.Nodes[index], sender: sender}
		var err error
		g.client, err = gatewayapi.NewClient("http://"+g.address, sdk.Options{Token: token})
		c.Must(err)
		b.gateways[index] = g
		b.startBankGateway(g)
	}
	return b
}

func (b *twoGatewayBank) startBankGateway(g *bankGateway) {
	g.kill = b.Start(g.name, fmt.Sprintf("puddlewick gateway %s --member 0 --key %s --outbox %s.outbox --listen %s --caller-token-file caller.token",
		b.member.GetOnlineFlags(g.node), b.member.AccountKeysPath, g.name, g.address))
	b.WaitUntil(g.name+" answers", func() bool {
		_, err := g.client.PutPayment(b.Ctx, sdk.NewUETR(), gatewayapi.Order{Sender: g.sender}, "")
		return errors.Is(err, gatewayapi.ErrInvalidPayment)
	})
}

// putContested repeats a PUT as the manual says, until it gets 200 or 409.
func (b *twoGatewayBank) putContested(g *bankGateway, uetr sdk.UETR, wait gatewayapi.Wait) (payment gatewayapi.Payment, isConflict bool, err error) {
	for {
		payment, err = g.client.PutPayment(b.Ctx, uetr, gatewayapi.Order{Sender: g.sender, Recipient: contestedRecipient, Amount: contestedAmount}, wait)
		if errors.Is(err, gatewayapi.ErrConflict) {
			return payment, true, nil
		}
		if !errors.Is(err, gatewayapi.ErrUnavailable) || sdk.Sleep(b.Ctx, sdk.PollInterval) != nil {
			return payment, false, err
		}
	}
}

// raceGateways gives count new UETRs to both gateways at the same moment, and returns the number of conflicts.
func (b *twoGatewayBank) raceGateways(count int, wait gatewayapi.Wait) (conflictCount int) {
	var group errgroup.Group
	var mutex sync.Mutex
	for range count {
		uetr := sdk.NewUETR()
		b.contested = append(b.contested, uetr)
		for _, g := range b.gateways {
			group.Go(func() error {
				_, isConflict, err := b.putContested(g, uetr, wait)
				mutex.Lock()
				defer mutex.Unlock()
				if isConflict {
					conflictCount++
				}
				return err
			})
		}
	}
	b.Must(group.Wait())
	return conflictCount
}

// requirePaidOnce expects one settled payment and one conflict for each contested UETR, and no other money at the recipient.
func (b *twoGatewayBank) requirePaidOnce() {
	b.Helper()
	for _, uetr := range b.contested {
		var settled []gatewayapi.Payment
		for _, g := range b.gateways {
			payment, isConflict, err := b.putContested(g, uetr, gatewayapi.WaitFinalized)
			b.Must(err)
			if !isConflict {
				settled = append(settled, payment)
			}
		}
		if len(settled) != 1 || settled[0].Status != sdk.StatusSettled {
			b.Fatalf("uetr=%s has the payments %+v, expected a settled one and a conflict", uetr, settled)
		}
		for _, g := range b.gateways {
			if found, err := g.client.GetPayment(b.Ctx, uetr, gatewayapi.WaitFinalized); err != nil || found.ID != settled[0].ID {
				b.Fatalf("%s has payment=%+v and error=%v, expected id=%s", g.name, found, err, settled[0].ID)
			}
		}
	}
	// Each account's next payment follows every transfer that a node still holds.
	for _, g := range b.gateways {
		b.payOthers(g, 1)
	}
	account, err := b.gateways[1].node.Client.GetAccount(b.Ctx, contestedRecipient)
	b.Must(err)
	if expected := consortium.InitialBalance + uint64(len(b.contested))*contestedAmount; account.Balance != expected {
		b.Fatalf("balance=%d, expected %d for %d UETRs", account.Balance, expected, len(b.contested))
	}
}

func (b *twoGatewayBank) payOthers(g *bankGateway, count int) {
	var group errgroup.Group
	group.SetLimit(1000)
	for range count {
		group.Go(func() error {
			order := gatewayapi.Order{Sender: g.sender, Recipient: otherRecipient, Amount: 1}
			payment, err := g.client.PutPayment(b.Ctx, sdk.NewUETR(), order, gatewayapi.WaitFinalized)
			if err == nil && payment.Status != sdk.StatusSettled {
				err = fmt.Errorf("payment=%+v, expected a settled one", payment)
			}
			return err
		})
	}
	b.Must(group.Wait())
}

// countIgnored counts the member's finalized transfers that the ledger has ignored for reason.
func (b *twoGatewayBank) countIgnored(reason string) int {
	return strings.Count(b.Run("feed --member 0 --json "+b.member.GetOnlineFlags()), fmt.Sprintf(`"reason":%q`, reason))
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

func (b *twoGatewayBank) waitForSlots(count int64) {
	end := b.GetClockSlot() + count
	b.WaitUntil("the slots have passed", func() bool { return b.GetClockSlot() >= end })
}

func TestTwoGatewaysPayAUETROnceFromTwoAccounts(t *testing.T) {
	t.Parallel()
	b := launchTwoGatewayBank(t)
	if count := b.raceGateways(100, gatewayapi.WaitFinalized); count != 100 {
		t.Errorf("%d conflicts, expected one for each of 100 UETRs", count)
	}
	b.requirePaidOnce()
	if b.countIgnored(types.IgnoredDuplicate) == 0 {
		t.Error("no transfer is a duplicate, expected the two gateways to have raced")
	}

	t.Log("a stall: half of the stake stops voting")
	restartSigners := stopSigners(b.Members[2:])
	b.waitForSlots(10)
	if count := b.raceGateways(20, gatewayapi.WaitAcknowledged); count != 0 {
		t.Errorf("%d conflicts in a stall, expected every payment to be acknowledged", count)
	}
	if _, err := b.gateways[0].client.GetPayment(b.Ctx, sdk.NewUETR(), ""); !errors.Is(err, gatewayapi.ErrUnavailable) {
		t.Errorf("error=%v for an unknown UETR in a stall, expected 503", err)
	}
	restartSigners()
	b.requirePaidOnce()

	t.Log("a change of the validator set")
	b.Run("governance submit --wait included " + b.ApproveOperation("leave", "change-set --remove 2", 0, 1, 2) + " " + b.member.GetOnlineFlags())
	b.member.Nodes[0].WaitForState("the set has changed", func(core *types.StateCore) bool {
		b.raceGateways(5, gatewayapi.WaitAcknowledged)
		return core.Sets.SetNumber > 0
	})
	b.requirePaidOnce()
	b.Run("audit " + b.member.GetOnlineFlags())
}

func TestHeldTransferAndRestoredOutboxPayNothingAfter5000Payments(t *testing.T) {
	t.Parallel()
	b := launchTwoGatewayBank(t)
	first, second := b.gateways[0], b.gateways[1]
	b.Run("outbox backup --outbox gateway-1.outbox --output early.backup")

	// Without blocks, the second gateway's node keeps its transfers, and takes them into an outage.
	restartSigners := stopSigners(b.Members)
	b.waitForSlots(8)
	uetrs := []sdk.UETR{sdk.NewUETR(), sdk.NewUETR(), sdk.NewUETR()}
	for _, uetr := range uetrs {
		_, _, err := b.putContested(second, uetr, gatewayapi.WaitAcknowledged)
		b.Must(err)
	}
	b.Run("outbox backup --outbox gateway-1.outbox --output queued.backup")
	second.kill()
	second.node.Kill()
	b.waitForSlots(8)
	restartSigners()

	b.contested = uetrs[:2]
	for _, uetr := range b.contested {
		if payment, _, err := b.putContested(first, uetr, gatewayapi.WaitFinalized); err != nil || payment.Status != sdk.StatusSettled {
			t.Fatalf("payment=%+v and error=%v, expected a settled one", payment, err)
		}
	}
	b.payOthers(first, 5000)
	second.node.Start()
	b.WaitUntil("the held transfers are final", func() bool {
		account, err := first.node.Client.GetAccount(b.Ctx, second.sender)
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
	for _, backupName := range []string{"queued.backup", "early.backup"} {
		second.kill()
		b.Must(os.Rename(b.GetPath(backupName), b.GetPath("gateway-1.outbox")))
		b.startBankGateway(second)
		b.requirePaidOnce()
	}
}
