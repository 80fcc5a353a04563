package gateway_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

// Every contested payment has contestedAmount and contestedRecipient, whose balance thus counts the settled ones.
const (
	contestedAmount    = 1250
	contestedRecipient = 1
	otherRecipient     = 2
)

// bankGateway is a gateway of member 0 that uses one node, and is given every UETR with its own sending account.
type bankGateway struct {
	name, address, flags string
	sender               uint64
	client               *gatewayapi.Client
	kill                 func()
}

// twoGatewayBank is member 0 of a running network of all clients.
type twoGatewayBank struct {
	*shell.Shell
	// onlineFlags and nodeClient connect to the network for queries.
	onlineFlags    string
	nodeClient     *sdk.Client
	initialBalance uint64
	gateways       [2]*bankGateway
	// contested has the UETRs that both gateways were given.
	contested []sdk.UETR
}

// addGateways starts a gateway for each of the two accounts.
func (b *twoGatewayBank) addGateways(senders [2]uint64, flags [2]string) {
	token := rand.Text() + rand.Text()
	b.Must(os.WriteFile(filepath.Join(b.Directory, "caller.token"), []byte(token), 0o600))
	for index, sender := range senders {
		placements, err := devnet.PlaceOnLoopback(1)
		b.Must(err)
		g := &bankGateway{name: fmt.Sprint("gateway-", index), address: fmt.Sprint("127.0.0.1:", placements[0].FirstPort), flags: flags[index], sender: sender}
		g.client, err = gatewayapi.NewClient("http://"+g.address, sdk.Options{Token: token})
		b.Must(err)
		b.gateways[index] = g
		b.startBankGateway(g)
	}
}

// restartWithBackup replaces the outbox of g by a backup, or deletes it if backupName is empty.
func (b *twoGatewayBank) restartWithBackup(g *bankGateway, backupName string) {
	g.kill()
	path := filepath.Join(b.Directory, g.name+".outbox")
	b.Must(os.Remove(path))
	if backupName != "" {
		b.Must(os.Rename(filepath.Join(b.Directory, backupName), path))
	}
	b.startBankGateway(g)
}

func (b *twoGatewayBank) startBankGateway(g *bankGateway) {
	g.kill = b.Start(g.name, fmt.Sprintf("puddlewick gateway %s --member 0 --outbox %s.outbox --listen %s --caller-token-file caller.token",
		g.flags, g.name, g.address))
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

// settleContested has g pay uetrs before the other gateway can.
func (b *twoGatewayBank) settleContested(g *bankGateway, uetrs ...sdk.UETR) {
	b.Helper()
	b.contested = append(b.contested, uetrs...)
	for _, uetr := range uetrs {
		if payment, _, err := b.putContested(g, uetr, gatewayapi.WaitFinalized); err != nil || payment.Status != sdk.StatusSettled {
			b.Fatalf("payment=%+v and error=%v, expected a settled one", payment, err)
		}
	}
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
	feed := b.Run(fmt.Sprintf("feed --member %d --json %s", contestedRecipient, b.onlineFlags))
	account, err := b.nodeClient.GetAccount(b.Ctx, contestedRecipient)
	b.Must(err)
	if expected := b.initialBalance + uint64(len(b.contested))*contestedAmount; account.Balance != expected {
		b.Fatalf("balance=%d, expected %d for %d UETRs", account.Balance, expected, len(b.contested))
	}
	for _, uetr := range b.contested {
		if count := strings.Count(feed, uetr.String()); count != 1 {
			b.Fatalf("the recipient's feed lists uetr=%s %d times, expected once", uetr, count)
		}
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
	return strings.Count(b.Run("feed --member 0 --json "+b.onlineFlags), fmt.Sprintf(`"reason":%q`, reason))
}
