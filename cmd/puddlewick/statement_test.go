package main

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func (f *bankFixture) advanceSlots(count int) {
	for range count {
		f.network.Advance()
	}
}

func TestOldStatementCostsItsPeriod(t *testing.T) {
	f := newBankFixture(t)
	f.advanceSlots(3)
	f.network.ReplaceGroup()
	f.advanceSlots(97)
	bundlePath := f.writeFile("")
	f.runCommand("checkpoint export --output " + bundlePath)
	f.network.ApplyOperation(0, types.Issue{Account: 0, Amount: 500}) // Slot 102.
	f.network.ApplyOperation(0, types.Redeem{Account: 0, Amount: 200})
	f.advanceSlots(500)

	var blockCount, headerCount atomic.Int64
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if strings.Contains(path, "/blocks/") {
			blockCount.Add(1)
		}
		if strings.HasSuffix(path, "/headers") {
			headerCount.Add(int64(len(body) / len(ssz.MarshalUnchecked(types.SignedBlockHeader{}))))
		}
		return body
	}})
	for _, balanceOption := range []string{"--opening-balance 1000500", "--checkpoint " + bundlePath} {
		f.runCommand("statement --account 0 --from-slot 103 --to-slot 104 "+balanceOption, "opening_balance,0,,,,,,10005.00", "closing_balance,0,,,,,,10003.00")
	}
	// Each period, and the bundle, is linked to a proof by one list of headers.
	if blockCount.Load() > 16 || headerCount.Load() > 3*256 {
		t.Errorf("%d blocks and %d headers were downloaded, expected at most 16 and %d", blockCount.Load(), headerCount.Load(), 3*256)
	}

	forger := newForgerFixture(t)
	forger.advanceSlots(20)
	forger.runCommand("checkpoint export --output " + bundlePath)
	f.requireFailure("statement --account 0 --from-slot 20 --to-slot 21 --checkpoint "+bundlePath, "the finalized chain does not have the block")
}

func TestMemberStatementsAreThoseOfItsAccountsInOnePass(t *testing.T) {
	f := newBankFixture(t)
	f.runCommand("transfer send --from 0 --to 1 --amount 7 --wait finalized")
	f.advanceSlots(30)
	fromSlot := f.network.GetFinalizedPosition().GetSlot() + 1
	f.runCommand("transfer send --from 0 --to 4 --amount 30 --wait finalized")
	f.network.ApplyOperation(0, types.OpenAccounts{PublicKeys: []types.EdKey{keys.GetPublicKey(f.network.GetAccountKey(1))}})
	f.network.ApplyOperation(0, types.Issue{Account: sdktest.AccountCount, Amount: 500})
	f.advanceSlots(3)
	period := fmt.Sprintf("--from-slot %d --to-slot %d", fromSlot, f.network.GetFinalizedPosition().GetSlot()-1)
	var expected string
	for account := 0; account <= sdktest.AccountCount; account += sdktest.MemberCount {
		header, rows, _ := strings.Cut(f.runCommand(fmt.Sprintf("statement --account %d %s", account, period)), "\n")
		expected = cmp.Or(expected, header+"\n") + rows
	}
	var requestedPaths sync.Map
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if _, isRepeated := requestedPaths.LoadOrStore(path, true); isRepeated && strings.Contains(path, "/blocks/") {
			t.Errorf("path=%s was downloaded again", path)
		}
		return body
	}})
	actual := f.runCommand("statement --member 0 "+period, "opening_balance,0,,,,,,9999.93", "closing_balance,4,,,,,,10000.30", "closing_balance,16,,,,,,5.00")
	if actual != expected {
		t.Errorf("output=%s, expected %s", actual, expected)
	}
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{})
	for option, separator := range map[string]string{"--json": "\n", "--format camt.053": "<Stmt>"} {
		if count := strings.Count(f.runCommand("statement --member 0 "+period+" "+option), separator); count != 5 {
			t.Errorf("%s gives %d statements, expected 5", option, count)
		}
	}
	f.requireFailure("statement --member 9 "+period, "member=9 has none")
}

// Only a faulty proposer includes such a transfer. Version 3 would read its recipient as account 1.
func TestVersion2RecipientAbove32BitsIsNotTheAccountOfItsLowBits(t *testing.T) {
	t.Parallel()
	network := sdktest.New(sdktest.Options{Seed: 1, NodeCount: 1, ProtocolVersion: types.Version2})
	f := &bankFixture{network.ServeBank(t), t, network}
	uetr := sdk.NewUETR()
	transfer := types.Transfer{Recipient: 1, CheckedHeight: 1, Amount: 5, ExpirySlot: 99, Reference: uetr}
	network.IncludeTransfers(types.SignedTransfer{Transfer: transfer, Signature: types.SignEd(network.GetAccountKey(0), transfer, network.GenesisRoot)})
	f.advanceSlots(3)
	f.runCommand("feed --member 0", "to account 4294967297", "unknown_recipient")
	for _, line := range []string{"feed --member 1", "statement --account 1", "statement --account 0", "statement --member 1"} {
		if output := f.runCommand(line); strings.Contains(output, uetr.String()) {
			t.Errorf("%s: output=%q, expected no entry", line, output)
		}
	}
	f.runRejected("transfer status "+transfer.ID().String(), "unknown_recipient")
	receiptPath := f.writeFile("")
	_, _ = f.tryCommand("receipt get %s --output %s", transfer.ID(), receiptPath) // The exit status tells the rejection.
	if output, _ := f.tryCommand("receipt verify %s", receiptPath); !strings.Contains(output, "to account 4294967297") {
		t.Errorf("receipt verify: output=%q, expected the whole recipient", output)
	}
}
