package main

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// Each interface has its own member, which pays from the account with its index. All of them use node 0.
const (
	nodeMember = iota * cores.NodeCount
	sdkMember
	gatewayMember
	commandMember
)

// payer returns nil once a new payment has settled.
type payer func(context.Context) error

// bankSet has one bank for each interface.
type bankSet struct {
	directory                  *devnetdir.Directory
	programPath, workDirectory string

	node         *sdk.Client
	nextTransfer types.Transfer
	outbox       *outbox.Outbox

	gatewayProcess          *exec.Cmd
	gateway                 *gatewayapi.Client
	gatewayURL, callerToken string
}

type seedKeys struct{ devnetdir.Seed }

func (k seedKeys) GetKey(account uint64, _ types.EdKey) (crypto.Signer, error) {
	return k.DeriveAccountKey(account), nil
}

func (b *benchmark) openBanks(ctx context.Context, n *network) (*bankSet, error) {
	directory := n.GetDirectory()
	s := &bankSet{
		directory: directory, workDirectory: directory.Path, node: n.clients[0], callerToken: rand.Text() + rand.Text(),
		nextTransfer: types.Transfer{Sender: nodeMember, Recipient: 1, Amount: 1, ExpirySlot: math.MaxUint64},
	}
	var err error
	if s.programPath, err = devnet.FindProgram(b.binDirectory, "puddlewick"); err != nil {
		return nil, err
	}
	verifier, err := sdk.NewVerifier(directory.Network)
	if err != nil {
		return nil, err
	}
	nodes, err := sdk.NewPoolFromClients(n.clients, sdk.Options{GenesisRoot: directory.GenesisRoot, Verifier: verifier})
	if err != nil {
		return nil, err
	}
	s.outbox, err = outbox.Open(s.getPath("sdk.db"), outbox.Options{
		Config: directory.Network.Config, Nodes: nodes, Keys: seedKeys{directory.Seed}, Members: []uint64{sdkMember},
	})
	if err != nil {
		return nil, err
	}
	if err := s.startGateway(ctx); err != nil {
		return nil, errors.Join(err, s.closeBanks())
	}
	return s, nil
}

func (s *bankSet) getPath(name string) string { return filepath.Join(s.workDirectory, name) }

func (s *bankSet) getFileSender() uint64 { return gatewayMember + s.directory.MemberCount }

// newCommand undoes the GOMAXPROCS of the nodes.
func (s *bankSet) newCommand(ctx context.Context, outboxName string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.programPath, append(arguments, "--devnet", s.directory.Path, "--outbox", s.getPath(outboxName))...)
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "GOMAXPROCS=") })
	return command
}

func (s *bankSet) startGateway(ctx context.Context) error {
	placements, err := devnet.PlaceOnLoopback(1)
	if err != nil {
		return err
	}
	address, tokenPath := fmt.Sprintf("127.0.0.1:%d", placements[0].FirstPort), s.getPath("caller.token")
	if err := os.WriteFile(tokenPath, []byte(s.callerToken), 0o600); err != nil {
		return err
	}
	s.gatewayURL = "http://" + address
	if s.gateway, err = gatewayapi.NewClient(s.gatewayURL, sdk.Options{Token: s.callerToken}); err != nil {
		return err
	}
	process := s.newCommand(ctx, "gateway.db", "gateway", "--member", fmt.Sprint(gatewayMember), "--listen", address, "--caller-token-file", tokenPath)
	if err := process.Start(); err != nil {
		return err
	}
	s.gatewayProcess = process
	return workload.WaitUntil(ctx, "the gateway is healthy", time.Minute, func() bool {
		_, err := s.callGateway(ctx, http.MethodGet, "/v1/health", nil)
		return err == nil
	})
}

func (s *bankSet) closeBanks() error {
	if s.gatewayProcess != nil {
		_ = s.gatewayProcess.Process.Kill() // It may have exited.
		_ = s.gatewayProcess.Wait()         // It reports that signal.
	}
	return s.outbox.Close()
}

func (s *bankSet) callGateway(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.gatewayURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.callerToken)
	request.Header.Set("Content-Type", "text/csv")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: status=%d, expected 200: %.500s", method, path, response.StatusCode, content)
	}
	return content, err
}

// submitToNode gives the network's own figure: it ends at the node's unproved event, and asks for the status only to check it.
func (s *bankSet) submitToNode(ctx context.Context) error {
	events, err := s.node.SubscribeEvents(ctx, sdk.TopicFinalizedBlock)
	if err != nil {
		return err
	}
	defer events.Close()
	signed := sdk.SignTransfer(s.directory.Seed.DeriveAccountKey(nodeMember), s.nextTransfer, s.directory.GenesisRoot)
	id := signed.Transfer.ID()
	s.nextTransfer.Nonce, s.nextTransfer.PreviousHash = id.Nonce()+1, id.NextPreviousHash()
	var status sdk.TransferStatus
	_, err = s.node.SubmitTransfers(ctx, []types.SignedTransfer{signed})
	for err == nil && !status.Finalized {
		if _, err = events.Next(); err == nil {
			status, err = s.node.GetTransferStatus(ctx, id)
		}
	}
	return checkSettled(status.Status, err)
}

func (s *bankSet) payWithSDK(ctx context.Context) error {
	result, err := s.outbox.Pay(ctx, outbox.Payment{UETR: sdk.NewUETR(), Sender: sdkMember, Recipient: 1, Amount: 1})
	return checkSettled(result.Status, err)
}

func (s *bankSet) payWithGateway(ctx context.Context) error {
	payment, err := s.gateway.PutPayment(ctx, sdk.NewUETR(), gatewayapi.Order{Sender: gatewayMember, Recipient: 1, Amount: 1}, gatewayapi.WaitFinalized)
	return checkSettled(payment.Status, err)
}

// payWithCommand relies on the exit status, which is 0 only for a settled payment. So does importFile.
func (s *bankSet) payWithCommand(ctx context.Context) error {
	return runCommand(s.newCommand(ctx, "send.db", "transfer", "send", "--from", fmt.Sprint(commandMember), "--to", "1", "--amount", "1"))
}

func (s *bankSet) importFile(ctx context.Context, path string) error {
	return runCommand(s.newCommand(ctx, "import.db", "transfer", "import", path))
}

func (s *bankSet) postFile(ctx context.Context, path string) error {
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = s.callGateway(ctx, http.MethodPost, "/v1/payment-files?wait=finalized", content)
	}
	if count := bytes.Count(content, []byte("<TxSts>ACSC</TxSts>")); err == nil && count != fileRowCount {
		err = fmt.Errorf("%d rows have settled, expected %d: %.500s", count, fileRowCount, content)
	}
	return err
}

func runCommand(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %.500s", command, err, output)
	}
	return nil
}

func checkSettled(status sdk.Status, err error) error {
	if err == nil && status != sdk.StatusSettled {
		return fmt.Errorf("status=%s, expected %s", status, sdk.StatusSettled)
	}
	return err
}
