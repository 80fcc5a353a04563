package gateway_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/internal/testing/instantbank"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/testnet"
)

// Each member of an instantNetwork has a node, and the account with its index.
const (
	payerMember = iota
	beneficiaryMember
	// faultyPayerMember has one gateway, which a test may kill for good.
	faultyPayerMember
	// faultyBeneficiaryMember has no gateway of the product.
	faultyBeneficiaryMember
	instantMemberCount

	// customerName must reach no file.
	customerName = "Confidential Customer"
)

var acceptance = gatewayapi.InboxDecision{Decision: gatewayapi.DecisionAccept}

type instantGateway struct {
	name, line, peerAddress string
	kill                    func()
}

// instantNetwork is a development network whose first two members have two gateways each.
type instantNetwork struct {
	*testnet.Devnet
	banks    [instantMemberCount]instantbank.Bank
	gateways [instantMemberCount][]*instantGateway

	mutex sync.Mutex
	// items has what the banks have stored before accepting it, and onItem what they do before that, both by UETR.
	items  map[sdk.UETR]map[types.Root]gatewayapi.InboxItem
	onItem map[sdk.UETR]func()
}

func startInstantNetwork(t *testing.T) *instantNetwork {
	n := &instantNetwork{Devnet: testnet.Create(t, instantMemberCount, instantMemberCount, devnet.NewOptions())}
	n.items, n.onItem = map[sdk.UETR]map[types.Root]gatewayapi.InboxItem{}, map[sdk.UETR]func(){}
	n.Must(n.Network.StartAll(n.Ctx))
	n.WriteFile("mapping.csv", instantbank.FormatMapping(instantMemberCount))
	n.WriteFile("caller.token", "token")
	for member, count := range []int{2, 2, 1, 1} {
		n.banks[member] = instantbank.Bank{Token: "token", Client: instantbank.NewClient()}
		for index := range count {
			n.addGateway(member, index)
		}
	}
	n.writePeerDirectories()
	n.RequireFinalizedSlot(n.Clients, 2)
	ctx, cancel := context.WithCancel(n.Ctx)
	var polls sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		polls.Wait()
	})
	for member := range faultyBeneficiaryMember {
		for index, g := range n.gateways[member] {
			g.kill = n.Start(g.name, g.line)
			n.WaitUntil(g.name+" is healthy", func() bool {
				_, _, err := n.banks[member].SelectGateway(index).Call(n.Ctx, "GET /v1/health", "")
				return err == nil
			})
		}
		polls.Go(func() { n.banks[member].AnswerItems(ctx, n.acceptItem) })
	}
	return n
}

func (n *instantNetwork) addGateway(member, index int) {
	placements, err := devnet.PlaceOnLoopback(2)
	n.Must(err)
	address, g := fmt.Sprint("127.0.0.1:", placements[0].FirstPort), &instantGateway{name: fmt.Sprintf("gateway-%d-%d", member, index)}
	g.peerAddress = fmt.Sprint("127.0.0.1:", placements[1].FirstPort)
	g.line = fmt.Sprintf("puddlewick gateway --devnet devnet --member %d --outbox %s.outbox --listen %s --peer-listen %s --peer-directory peers-%d "+
		"--caller-token-file caller.token --mapping mapping.csv",
		member, g.name, address, g.peerAddress, index)
	n.gateways[member], n.banks[member].GatewayURLs = append(n.gateways[member], g), append(n.banks[member].GatewayURLs, "http://"+address)
}

// writePeerDirectories makes gateway i of a member ask gateway i of another first.
func (n *instantNetwork) writePeerDirectories() {
	for first := range 2 {
		content := "member,url\n"
		for member, gateways := range n.gateways {
			for offset := range gateways {
				content += fmt.Sprintf("%d,https://%s\n", member, gateways[(first+offset)%len(gateways)].peerAddress)
			}
		}
		name := fmt.Sprint("peers-", first)
		n.Must(os.Mkdir(filepath.Join(n.Directory, name), 0o755))
		n.WriteFile(filepath.Join(name, "all.csv"), content)
	}
}

func (n *instantNetwork) acceptItem(item gatewayapi.InboxItem) gatewayapi.InboxDecision {
	uetr := sdk.UETR(item.UETR)
	n.mutex.Lock()
	if n.items[uetr] == nil {
		n.items[uetr] = map[types.Root]gatewayapi.InboxItem{}
	}
	n.items[uetr][item.ID] = item
	onItem := n.onItem[uetr]
	n.mutex.Unlock()
	if onItem != nil {
		onItem()
	}
	return acceptance
}

func (n *instantNetwork) setOnItem(uetr sdk.UETR, onItem func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.onItem[uetr] = onItem
}

// findItem returns nil unless the beneficiary has stored the message of payment.
func (n *instantNetwork) findItem(payment instantbank.Payment) *gatewayapi.InboxItem {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, item := range n.items[payment.UETR] {
		if item.Message == payment.FormatMessage() {
			return &item
		}
	}
	return nil
}

func newInstantPayment(sender, recipient uint64) instantbank.Payment {
	return instantbank.Payment{UETR: sdk.NewUETR(), Sender: sender, Recipient: recipient, Amount: 1000, Creditor: customerName, StartedAt: time.Now()}
}

// checkOutcomes asks every gateway of both banks for the final outcome of payment, and fails unless they agree. It returns the payer's.
func (n *instantNetwork) checkOutcomes(payment instantbank.Payment) (first instantbank.Outcome, err error) {
	item := n.findItem(payment)
	for index := range 2 {
		paid, err := n.banks[payment.Sender].SelectGateway(index).Pay(n.Ctx, payment)
		received := paid
		if err == nil && item != nil {
			received, err = n.banks[payment.Recipient].SelectGateway(index).WaitForItem(n.Ctx, *item)
		}
		if index == 0 {
			first = paid
		}
		for _, other := range []instantbank.Outcome{paid, received} {
			if err == nil && (other.Status != first.Status || other.TransferID != first.TransferID || other.Status == "ACSC" && item == nil) {
				err = fmt.Errorf("uetr=%s: gateway %d gives the payer %+v and the beneficiary %+v for item=%v, expected %+v",
					payment.UETR, index, paid, received, item, first)
			}
		}
		if err != nil {
			return first, err
		}
	}
	return first, nil
}

// answerWithFalseCode serves the address of faultyBeneficiaryMember until the test ends.
func (n *instantNetwork) answerWithFalseCode(t *testing.T) {
	directory := n.Network.GetDirectory()
	listener, err := net.Listen("tcp", n.gateways[faultyBeneficiaryMember][0].peerAddress)
	requireNoError(t, err)
	verifier, err := sdk.NewVerifier(directory.Network)
	requireNoError(t, err)
	endpoint, err := peer.NewEndpoint(peer.Options{
		GenesisRoot: directory.GenesisRoot, Rate: peer.DefaultRate, Logger: slog.New(slog.DiscardHandler),
		Listener: listener, DirectoryPath: filepath.Join(n.Directory, "peers-0"),
		Identities: []peer.Identity{peer.IssueIdentity(devnet.NewIssuer(directory, faultyBeneficiaryMember))},
		FetchRegistry: func(ctx context.Context) (*types.StateCore, error) {
			manifest, err := verifier.GetFinalizedManifest(ctx, n.Clients[0])
			if err != nil {
				return nil, err
			}
			return &manifest.Core, nil
		},
	})
	requireNoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		if err := endpoint.Serve(t.Context(),
			http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, `{"code":"7"}`) })); err != nil {
			t.Error(err)
		}
	})
}

// checkNoCustomerData searches the outboxes, the logs and the nodes' stores.
func (n *instantNetwork) checkNoCustomerData() {
	n.Must(filepath.WalkDir(n.Directory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // A node may have deleted it since.
			if strings.Contains(string(content), customerName) {
				n.Errorf("file=%s has a customer's name", path)
			}
		}
		return nil
	}))
}
