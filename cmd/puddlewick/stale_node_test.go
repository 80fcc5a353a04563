package main

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// signNextTransfer returns the next transfer from account 0.
func (f *bankFixture) signNextTransfer(recipient, amount uint64) types.SignedTransfer {
	f.t.Helper()
	account, err := f.network.Nodes[len(f.network.Nodes)-1].NewClient().GetHeadAccount(f.t.Context(), 0)
	if err != nil {
		f.t.Fatal(err)
	}
	transfer := types.Transfer{Recipient: recipient, Amount: amount, Nonce: account.Nonce, PreviousHash: account.PreviousHash, ExpirySlot: math.MaxUint64}
	return sdk.SignTransfer(f.network.GetAccountKey(0), transfer, f.network.GenesisRoot)
}

// Node 0 is frozen at each step of a history. With it, every command that reads must give the answer of node 1 alone.
// With only node 0, it must give that answer, or say that it is outdated or inconclusive.
func TestStaleNodeChangesNoCommandOutput(t *testing.T) {
	t.Parallel()
	const newMember, newAccount, stepCount = sdktest.MemberCount, sdktest.AccountCount, 4
	requestTime := regexp.MustCompile(`complete until \S+`)
	for frozenStep := range stepCount {
		t.Run(fmt.Sprint("frozenStep=", frozenStep), func(t *testing.T) {
			f := newBankFixture(t)
			f.network.Nodes[0].SetBehavior(sdktest.Behavior{})
			var transfer types.SignedTransfer
			for index, step := range [stepCount]func(){
				func() {
					f.network.ApplyOperation(0, types.AdmitMember{PublicKey: f.network.Genesis.Accounts[2].PublicKey})
				},
				func() {
					f.network.ApplyOperation(1, types.OpenAccounts{PublicKeys: []types.EdKey{f.network.Genesis.Accounts[1].PublicKey}})
				},
				func() {
					transfer = f.signNextTransfer(newAccount, 7)
					f.network.IncludeTransfers(transfer)
				},
				func() {},
			} {
				if index == frozenStep {
					f.network.Nodes[0].SetBehavior(sdktest.Behavior{IsFrozen: true})
				}
				step()
				if index != 2 { // The next step's frozen node has the transfer in a block that is not final.
					f.advanceSlots(3)
				}
			}
			f.advanceSlots(3)
			id, unknownID := transfer.Transfer.ID(), types.Transfer{Sender: 4, Amount: 1}.ID()
			lines := []string{"receipt pin", "statement --account 0 --to-slot 9", "statement --member 1 --to-slot 6"}
			for _, account := range []int{0, newAccount, newAccount + 1} {
				for _, format := range []string{"account show %d", "account show %d --state head", "statement --account %d", "statement --account %d --to-slot 2"} {
					lines = append(lines, fmt.Sprintf(format, account))
				}
			}
			for _, member := range []int{1, newMember, newMember + 1} {
				for _, format := range []string{"account list --member %d", "feed --member %d", "statement --member %d"} {
					lines = append(lines, fmt.Sprintf(format, member))
				}
			}
			for _, id := range []types.TransferID{id, unknownID} {
				lines = append(lines, fmt.Sprint("transfer status ", id), fmt.Sprintf("receipt get %s --output %s", id, filepath.Join(t.TempDir(), "receipt")))
			}
			run := func(line string, nodeURLs ...string) (string, error) {
				bank := *f
				bank.NodeURLs = nodeURLs
				output, err := bank.tryCommand("%s", line)
				return requestTime.ReplaceAllString(output, ""), err
			}
			results := make(chan string)
			for _, line := range lines { // Each waits for the proof timeout, so they run concurrently.
				go func() {
					var failures strings.Builder
					expected, expectedError := run(line, f.NodeURLs[1])
					actual, err := run(line, f.NodeURLs...)
					for range 3 { // On a slow machine node 1 can miss a timeout, which must give no unmarked or final answer.
						if errors.Is(err, sdk.ErrInconclusive) || strings.Contains(actual, "included") {
							actual, err = run(line, f.NodeURLs...)
						}
					}
					if actual != expected || (err == nil) != (expectedError == nil) {
						fmt.Fprintf(&failures, "%s with both nodes: output=%q and error=%v, expected %q and %v\n", line, actual, err, expected, expectedError)
					}
					actual, err = run(line, f.NodeURLs[0])
					isUnfinalized := strings.Contains(actual, "included") || errors.Is(err, sdk.ErrNoReceipt)
					if (err != nil || actual != expected) && !errors.Is(err, sdk.ErrInconclusive) && !isUnfinalized {
						fmt.Fprintf(&failures, "%s with the stale node: output=%q and error=%v, expected %q or ErrInconclusive\n", line, actual, err, expected)
					}
					results <- failures.String()
				}()
			}
			for range lines {
				if failures := <-results; failures != "" {
					t.Error(failures)
				}
			}
		})
	}
}

// Bug 1530. Only the first node has the transfer, and the other proves a later block.
func TestTransferThatOnlyALaggingNodeHoldsIsPending(t *testing.T) {
	f := newBankFixture(t)
	f.network.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
	f.advanceSlots(3)
	transfer := f.signNextTransfer(1, 7)
	f.network.Nodes[0].SetBehavior(sdktest.Behavior{IsFrozen: true})
	if _, err := f.network.Nodes[0].NewClient().SubmitTransfers(t.Context(), []types.SignedTransfer{transfer}); err != nil {
		t.Fatal(err)
	}
	line := fmt.Sprint("transfer status ", transfer.Transfer.ID())
	f.advanceSlots(3)
	f.runCommand(line, "pending")
	f.network.IncludeTransfers(transfer)
	f.advanceSlots(3)
	f.runCommand(line, "settled")
}

// Bug 1572. Node 0 stays at a block that the finalized chain has passed without it.
func TestTransferInAnOrphanedBlockIsPending(t *testing.T) {
	f := newBankFixture(t)
	f.advanceSlots(3)
	transfer := f.signNextTransfer(1, 7)
	f.network.IncludeTransfers(transfer)
	line := fmt.Sprint("transfer status ", transfer.Transfer.ID())
	f.runCommand(line, "included")
	f.network.Nodes[0].SetBehavior(sdktest.Behavior{IsFrozen: true})
	f.network.Reorganize()
	f.network.Nodes[1].Wipe()
	f.advanceSlots(3)
	f.runCommand(line, "pending")
}

// The keys of the first set sign a second chain, whose archive has another transfer with the pruned nonce.
func TestArchiveOfARetiredSetProvesNoTransfer(t *testing.T) {
	f, forger := newBankFixture(t), newForgerFixture(t)
	f.NodeURLs = f.NodeURLs[1:]
	genuine, forged := f.signNextTransfer(1, 7), forger.signNextTransfer(1, 900_000)
	f.network.IncludeTransfers(genuine)
	forger.network.IncludeTransfers(forged)
	f.advanceSlots(3)
	f.network.ReplaceGroup()
	archivePaths := map[*bankFixture]string{}
	for _, chain := range []*bankFixture{f, forger} {
		chain.advanceSlots(40)
		archivePaths[chain] = filepath.Join(t.TempDir(), "archive")
		chain.runCommand("archive export --output " + archivePaths[chain])
	}
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{EarliestSlot: 20})
	for _, format := range []string{"transfer status %s --archive %s", "receipt get %s --archive %s --output " + f.writeFile("")} {
		f.runCommand(fmt.Sprintf(format, genuine.Transfer.ID(), archivePaths[f]), "settled")
		if output, err := f.tryCommand(format, forged.Transfer.ID(), archivePaths[forger]); err == nil || output != "" {
			t.Errorf("%s: output=%q and error=%v, expected only an error", format, output, err)
		}
	}
}
