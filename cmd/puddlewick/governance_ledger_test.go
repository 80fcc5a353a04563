package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func (f *operatorFixture) getFinalizedState() *types.State {
	chain := f.network.GetFinalizedChain()
	return chain[len(chain)-1].State
}

func (f *operatorFixture) listAccounts(member uint64) (accounts []uint64) {
	for index, account := range f.getFinalizedState().Accounts {
		if account.Member == member {
			accounts = append(accounts, uint64(index))
		}
	}
	return accounts
}

func TestBlockAccountsKeepsTheOtherBlockedAccounts(t *testing.T) {
	f := newOperatorFixture(t)
	f.writeRenewedCredential()
	f.includeSubmittedOperations(func() { f.network.Advance() })
	own := f.listAccounts(1)
	const line = "governance create block-accounts %d --block %s --member-key DIR/genesis.key --submit --timeout 30s"
	f.requireNoError(f.tryCommand(fmt.Sprintf(line, own[0], "all")))
	f.requireNoError(f.tryCommand(fmt.Sprintf(line, own[1], "debits")))
	f.requireNoError(f.tryCommand(fmt.Sprintf(line, own[0], "credits")))
	ledger := f.getFinalizedState().Core.Ledgers[1]
	if !slices.Equal(ledger.DebitBlocked, own[1:2]) || !slices.Equal(ledger.CreditBlocked, own[:1]) {
		t.Errorf("debit_blocked=%v and credit_blocked=%v, expected %v and %v", ledger.DebitBlocked, ledger.CreditBlocked, own[1:2], own[:1])
	}
	f.expectFailure(fmt.Sprintf(line, f.listAccounts(0)[0], "all"), "expected a finalized account of member 1")
}

func TestConsortiumOperationsOfVersion3AreChecked(t *testing.T) {
	f := newOperatorFixture(t)
	f.requireNoError(f.tryCommand("governance create set-segment-interval --interval 50ms --output DIR/interval.json"))
	f.expectFailure("governance create set-segment-interval --interval 1h --output DIR/long.json", "from 1 to slot_duration_ms")
	f.requireNoError(f.tryCommand("governance create suspend-member 1 --block debits --output DIR/suspend.json"))
	f.expectFailure("governance create suspend-member 99 --output DIR/unknown.json", "GOV-SUSPEND-1")
}

func TestDraftFollowsOnlyTheOperationThatItNames(t *testing.T) {
	f := newOperatorFixture(t)
	f.writeRenewedCredential()
	f.includeSubmittedOperations(func() { f.network.Advance() })
	const draftLine = "credential revoke %d --skip-checksum --member-key DIR/genesis.key --output DIR/%[1]d.json %s"
	for serial, flags := range []string{"", "--after DIR/0.json"} {
		f.requireNoError(f.tryCommand(fmt.Sprintf(draftLine, serial, flags)))
		f.requireNoError(f.tryCommand(fmt.Sprintf("governance sign DIR/%d.json --member-key DIR/genesis.key --yes", serial)))
	}
	f.expectFailure(fmt.Sprintf(draftLine, 2, "--nonce 1"), "--after FILE")
	f.expectFailure("governance create suspend-member 1 --after DIR/0.json --output DIR/suspend.json", "another authority")
	f.requireNoError(f.tryCommand("governance submit DIR/0.json --timeout 30s"))
	f.requireNoError(f.tryCommand("governance submit DIR/1.json --timeout 30s"))
	if revocations := f.getFinalizedState().Core.Revocations; len(revocations) != 2 {
		t.Errorf("revocations=%v, expected both", revocations)
	}
}

// forgeHeadState puts a proxy before the node that edits its head state's manifest.
func (f *operatorFixture) forgeHeadState(edit func(*types.StateCore)) {
	nodeURL, err := url.Parse(f.NodeURLs[0])
	f.requireNoError(err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(nodeURL))
	mux.HandleFunc("GET /puddlewick/v1/states/head/manifest", func(writer http.ResponseWriter, request *http.Request) {
		head, err := f.network.Nodes[0].NewClient().GetManifest(request.Context(), sdk.Head)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		edit(&head.Core)
		_, _ = writer.Write(ssz.MarshalUnchecked(head)) // The command reports a failure.
	})
	server := httptest.NewServer(mux)
	f.t.Cleanup(server.Close)
	f.NodeURLs[0] = server.URL
}

func TestBlockAccountsSignsOnlyProvedLists(t *testing.T) {
	f := newOperatorFixture(t)
	f.writeRenewedCredential()
	f.includeSubmittedOperations(func() { f.network.Advance() })
	own := f.listAccounts(1)
	const line = "governance create block-accounts %d --member-key DIR/genesis.key --submit --timeout 30s"
	f.requireNoError(f.tryCommand(fmt.Sprintf(line, own[0])))
	f.forgeHeadState(func(core *types.StateCore) { core.Ledgers[1].DebitBlocked = own[2:3] })
	f.requireNoError(f.tryCommand(fmt.Sprintf(line, own[1])))
	if blocked := f.getFinalizedState().Core.Ledgers[1].DebitBlocked; !slices.Equal(blocked, own[:2]) {
		t.Errorf("debit_blocked=%v, expected %v", blocked, own[:2])
	}
	f.network.ApplyOperation(1, types.BlockAccounts{})
	f.expectFailure(fmt.Sprintf(line, own[2]), "is not finalized")
}

func TestIssuerKeepsFinalizedRevocationsThatTheHeadOmits(t *testing.T) {
	f := newOperatorFixture(t)
	f.writeRenewedCredential()
	f.includeSubmittedOperations(func() { f.network.Advance() })
	publicKey := keys.GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	line := fmt.Sprintf("credential issue node --public-key %s --member-key DIR/genesis.key --output DIR/new.credential", publicKey)
	f.requireNoError(f.tryCommand(line))
	f.requireNoError(f.tryCommand("credential revoke DIR/new.credential --member-key DIR/genesis.key --submit --timeout 30s"))
	f.forgeHeadState(func(core *types.StateCore) { core.Revocations = nil })
	f.expectFailure(line, "revoked")
}

func TestRefusalFromAnOutdatedStateIsInconclusive(t *testing.T) {
	f := newOperatorFixture(t)
	f.writeRenewedCredential()
	f.network.SetStalled(true)
	for _, operation := range []string{"issue --account 9999 --amount 5", "block-accounts 9999 --member-key DIR/genesis.key"} {
		if err := f.tryCommand("governance create " + operation + " --output DIR/draft.json"); !errors.Is(err, sdk.ErrInconclusive) {
			t.Errorf("%s: error=%v, expected %v", operation, err, sdk.ErrInconclusive)
		}
	}
}
