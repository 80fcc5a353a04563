//go:build gatewayfaults && linux

package faults_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/keys/keyloader"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

const (
	payerMember, beneficiaryMember, faultyMember = 0, 1, 2
	// referenceWindowSize references of a member later, the ledger relies on the writer's checked_height (STF-LEDGER-2).
	referenceWindowSize = 4096
)

// faultyPayer has the credentials of faultyMember. It asks other gateways and signs transfers by itself.
type faultyPayer struct {
	*network
	directory  *sdk.Network
	endpoint   *peer.Endpoint
	client     *sdk.Client
	accountKey ed25519.PrivateKey
}

func (n *network) startFaultyPayer() *faultyPayer {
	member, name := n.Members[faultyMember], n.gateways[faultyMember][0].name
	directory, err := sdk.OpenNetwork(n.GetPath("network"))
	n.Must(err)
	f := &faultyPayer{network: n, directory: directory, client: member.Nodes[0].Client}
	keyPaths, err := filepath.Glob(n.GetPath(member.AccountKeysPath + "/*.key"))
	n.Must(err)
	accountKey, err := keyloader.Open(keyPaths[0])
	n.Must(err)
	f.accountKey = accountKey.(ed25519.PrivateKey)
	peerKey, err := keyloader.Open(n.GetPath(name + ".key"))
	n.Must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	n.Must(err)
	readCredentials := func() ([]types.SignedCredential, error) {
		return keys.ReadCredentialFile(n.GetPath(name + ".credential"))
	}
	f.endpoint, err = peer.NewEndpoint(peer.Options{
		GenesisRoot: directory.GenesisRoot, Rate: peer.DefaultRate, Logger: slog.New(slog.DiscardHandler),
		Listener: listener, DirectoryPath: n.GetPath("network/gateways"),
		Identities: []peer.Identity{{Member: faultyMember, Key: peerKey, ReadCredentials: readCredentials}},
		FetchRegistry: func(ctx context.Context) (*types.StateCore, error) {
			manifest, err := f.client.GetManifest(ctx, sdk.Finalized)
			if err != nil {
				return nil, err
			}
			return &manifest.Core, nil
		},
	})
	n.Must(err)
	go func() { _ = f.endpoint.Serve(n.Ctx, http.NotFoundHandler()) }() // Without it, every request fails.
	return f
}

// request is a payment as the beneficiary's gateway derives it.
type request struct {
	payment
	id    types.Root
	terms types.Transfer
	code  uint32
}

func (f *faultyPayer) buildRequest(p payment) request {
	message, err := paymentfile.ReadInstantPayment(p.formatMessage(),
		paymentfile.Options{Currency: paymentfile.Currency{Code: "EUR", Decimals: 2}, Parties: paymentfile.PartiesNone})
	f.Must(err)
	terms := types.Transfer{
		Sender: uint64(p.sender), Recipient: uint64(p.recipient), Amount: p.amount, Reference: p.uetr,
		ExpirySlot: uint64(f.directory.Config.SlotAt(message.StartedAt.Add(8 * time.Second).UnixMilli())),
	}
	derived := outbox.NewInstantPayment(outbox.Payment{
		UETR: p.uetr, Sender: terms.Sender, Recipient: terms.Recipient, Amount: p.amount,
		ExpirySlot: terms.ExpirySlot, Digest: message.Payments[0].GetDetails().Digest,
	})
	return request{payment: p, id: derived.ContentHash, terms: terms}
}

func (r request) formatItem(message string) string {
	quoted, _ := json.Marshal(message) // A string always encodes.
	return fmt.Sprintf(`{"id":"%s","type":"pacs.008","member":"%d","to_member":"%d","uetr":"%s",`+
		`"sender":"%[2]d","recipient":"%[3]d","amount":"%[5]d","expiry_slot":"%[6]d","message":%[7]s}`,
		r.id, r.sender, r.recipient, r.uetr, r.amount, r.terms.ExpirySlot, quoted)
}

func (r request) buildClaim() types.Transfer {
	name := []byte("puddlewick/1/instant-claim")
	for _, term := range []uint64{r.terms.Sender, r.terms.Recipient, r.amount, r.terms.ExpirySlot} {
		name = binary.LittleEndian.AppendUint64(name, term)
	}
	return types.Transfer{
		Sender: r.terms.Sender, Recipient: r.terms.Recipient, Reference: uuid.NewHash(sha256.New(), uuid.UUID(r.uetr), name, 8),
		ExpirySlot: 3<<62 | binary.BigEndian.Uint64(r.id[:])>>34<<32 | uint64(r.code),
	}
}

type peerAnswer struct {
	httpStatus int
	Code       *uint32 `json:",string"`
	Refusal    struct{ Reason, Cause string }
}

// sendPeerRequest has httpStatus 0 and a Cause after an error.
func (f *faultyPayer) sendPeerRequest(gatewayIndex int, encodedItem, message string) (answer peerAnswer) {
	route := peer.Route{From: faultyMember, To: beneficiaryMember, URL: f.gateways[beneficiaryMember][gatewayIndex].peerURL}
	response, err := f.endpoint.Send(f.Ctx, route, http.MethodPost, "/peer/v1/requests?item="+url.QueryEscape(encodedItem), []byte(message))
	if err == nil {
		answer.httpStatus, err = response.Status, json.Unmarshal(response.Body, &answer)
	}
	if err != nil {
		answer.Refusal.Cause = err.Error()
	}
	return answer
}

func (f *faultyPayer) askGateway(gatewayIndex int, r request) peerAnswer {
	return f.sendPeerRequest(gatewayIndex, r.formatItem(""), r.formatMessage())
}

func (f *faultyPayer) getAcceptance(gatewayIndex int, p payment) request {
	r := f.buildRequest(p)
	answer := f.askGateway(gatewayIndex, r)
	if answer.Code == nil {
		f.Fatalf("answer=%+v, expected an acceptance", answer)
	}
	r.code = *answer.Code
	return r
}

// sendTransfers claims to have searched every block for their references, and returns the finalized status of the last one.
func (f *faultyPayer) sendTransfers(transfers ...types.Transfer) sdk.TransferStatus {
	account, err := f.client.GetHeadAccount(f.Ctx, faultyMember)
	f.Must(err)
	var signed []types.SignedTransfer
	var id types.TransferID
	for _, t := range transfers {
		t.Nonce, t.PreviousHash, t.Writer, t.CheckedHeight = account.Nonce, account.PreviousHash, 1, uint32(account.Height)
		signed, id = append(signed, sdk.SignTransfer(f.accountKey, t, f.directory.GenesisRoot)), t.ID()
		account.Nonce, account.PreviousHash = account.Nonce+1, id.NextPreviousHash()
	}
	_, err = f.client.SubmitTransfers(f.Ctx, signed)
	f.Must(err)
	var status sdk.TransferStatus
	f.WaitUntil("the transfers are finalized", func() bool {
		status, err = f.client.GetTransferStatus(f.Ctx, id)
		return err == nil && status.Finalized
	})
	return status
}

func TestFaultyPayerGetsNoCreditWithoutAcceptance(t *testing.T) {
	n := startNetwork(t, "")
	stopBanks, f, beneficiary := n.startBanks(), n.startFaultyPayer(), n.banks[beneficiaryMember]
	type expectation struct {
		request
		status, transferID string
	}
	expectations := map[string]expectation{}
	expectOutcome := func(name string, r request, status, transferID string) {
		expectations[name] = expectation{r, status, transferID}
	}
	newFaultyPayment := func() payment { return newPayment(faultyMember, beneficiaryMember, 1000) }
	settleTransfers := func(transfers ...types.Transfer) string {
		status := f.sendTransfers(transfers...)
		if status.Status != sdk.StatusSettled {
			t.Fatalf("transfer=%+v, expected it to settle", status)
		}
		return status.ID.String()
	}

	late, lateWithoutExpiry := f.getAcceptance(0, newFaultyPayment()), f.getAcceptance(1, newFaultyPayment())
	expectOutcome("never paid", f.getAcceptance(0, newFaultyPayment()), statusRejected, "")

	repeated := f.getAcceptance(0, newFaultyPayment())
	expectOutcome("paid twice", repeated, statusSettled, settleTransfers(repeated.buildClaim(), repeated.terms))
	settleTransfers(buildFillerTransfers()...)
	settleTransfers(repeated.terms)

	unasked := f.buildRequest(newFaultyPayment())
	settleTransfers(unasked.buildClaim(), unasked.terms)
	expectOutcome("unasked", unasked, statusPending, "")

	for name, buildTransfers := range map[string]func(request) []types.Transfer{
		"without a claim":          func(r request) []types.Transfer { return []types.Transfer{r.terms} },
		"claim after the transfer": func(r request) []types.Transfer { return []types.Transfer{r.terms, r.buildClaim()} },
		"underpaid":                func(r request) []types.Transfer { r.terms.Amount--; return []types.Transfer{r.buildClaim(), r.terms} },
		"overpaid":                 func(r request) []types.Transfer { r.terms.Amount++; return []types.Transfer{r.buildClaim(), r.terms} },
	} {
		r := f.getAcceptance(0, newFaultyPayment())
		settleTransfers(buildTransfers(r)...)
		expectOutcome(name, r, statusConflict, "")
	}

	first := f.getAcceptance(0, newFaultyPayment())
	rival := first.payment
	rival.creditor += " rival"
	if answer := f.askGateway(0, f.buildRequest(rival)); answer.Refusal.Reason != "AM05" {
		t.Errorf("a second content has answer=%+v, expected AM05", answer)
	}
	second := f.getAcceptance(1, rival)
	expectOutcome("first content", first, statusConflict, "")
	expectOutcome("second content", second, statusSettled, settleTransfers(second.buildClaim(), first.buildClaim(), first.terms))

	if answer := f.askGateway(0, f.buildRequest(newPayment(payerMember, beneficiaryMember, 1))); answer.Refusal.Reason != "AG01" {
		t.Errorf("a request from another member's account has answer=%+v, expected AG01", answer)
	}

	n.WaitUntil("the first requests have expired", func() bool { return uint64(n.GetClockSlot()) > lateWithoutExpiry.terms.ExpirySlot+1 })
	f.sendTransfers(late.buildClaim(), late.terms)
	expectOutcome("late", late, statusRejected, "")
	settleTransfers(lateWithoutExpiry.buildClaim(),
		types.Transfer{Sender: faultyMember, Recipient: beneficiaryMember, Amount: 1000, Reference: lateWithoutExpiry.uetr, ExpirySlot: 1 << 62})
	expectOutcome("late, with another expiry", lateWithoutExpiry, statusRejected, "")

	stopBanks()
	n.loseOutboxes([]*process{&n.gateways[beneficiaryMember][1].process})()
	var checks sync.WaitGroup
	for name, expected := range expectations {
		for gatewayIndex := range gatewayCount {
			checks.Go(func() {
				actual := beneficiary.repeatRequest(gatewayIndex, 0, outcomeLine, expected.formatItem(expected.formatMessage())).parseOutcome()
				if actual.Status != expected.status || actual.TransferID != expected.transferID {
					t.Errorf("case=%q has outcome=%+v at gateway=%d, expected %s with transfer=%q", name, actual, gatewayIndex, expected.status, expected.transferID)
				}
			})
		}
	}
	checks.Wait()
	for expected, r := range map[string]request{"unverified": unasked, "duplicate": first} {
		if answer := beneficiary.sendRequest(n.Ctx, 1, "POST /v1/matches", r.formatMessage()); !strings.Contains(answer.Response, `"match":"`+expected+`"`) {
			t.Errorf("uetr=%s has response=%s, expected the match %s", r.uetr, answer.Response, expected)
		}
	}
	if credits := n.readRecord().Credits; len(credits) != 2 {
		t.Errorf("credits=%+v, expected 2", credits)
	}

	defer n.startBanks()()
	requireOutcome(t, "return of the second transfer", beneficiary.waitForOutcome(0, repeated.formatReturnLine(1), repeated.formatReturn(1000)), statusSettled, "")
	requireOutcome(t, "return of the unasked transfer", beneficiary.waitForOutcome(1, unasked.formatReturnLine(1), unasked.formatReturn(1000)), statusSettled, "")
	requireOutcome(t, "further return", beneficiary.waitForOutcome(0, unasked.formatReturnLine(2), unasked.formatReturn(1)), statusRejected, "AM09")
}

// buildFillerTransfers evicts every earlier reference of faultyMember from the ledger's window.
func buildFillerTransfers() (transfers []types.Transfer) {
	for range referenceWindowSize {
		transfers = append(transfers, types.Transfer{Sender: faultyMember, Recipient: faultyMember, Reference: sdk.NewUETR(), ExpirySlot: 1 << 62})
	}
	return transfers
}

func requireOutcome(t *testing.T, name string, actual outcome, status, reason string) {
	t.Helper()
	if actual.Status != status || actual.Reason != reason {
		t.Errorf("case=%q has outcome=%+v, expected status=%s and reason=%q", name, actual, status, reason)
	}
}
