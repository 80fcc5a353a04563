package main

import (
	"fmt"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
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
