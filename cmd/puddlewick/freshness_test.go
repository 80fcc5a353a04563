package main

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// payInSegments adds a slot with one segment for each amount, which account 0 pays to account 1.
func (f *bankFixture) payInSegments(amounts ...uint64) {
	f.t.Helper()
	node := f.network.Nodes[1]
	node.SetBehavior(sdktest.Behavior{})
	client, addBlock := node.NewClient(), f.network.AddBlock
	for _, amount := range amounts {
		account, accountError := client.GetHeadAccount(f.t.Context(), 0)
		transfer := types.Transfer{Recipient: 1, Amount: amount, Nonce: account.Nonce, PreviousHash: account.PreviousHash, ExpirySlot: math.MaxUint64}
		signed := sdk.SignTransfer(f.network.GetAccountKey(0), transfer, f.network.GenesisRoot)
		if _, err := client.SubmitTransfers(f.t.Context(), []types.SignedTransfer{signed}); err != nil || accountError != nil {
			f.t.Fatal(err, accountError)
		}
		addBlock()
		addBlock = f.network.AddSegment
	}
}

// Bug 905.
func TestAnswersWithoutACurrentProofAreMarked(t *testing.T) {
	t.Parallel()
	const text, fields = "as of finalized slot=2 (2027-01-15T08:00:02Z)", `"finalized_time": "2027-01-15T08:00:02Z",`
	for line, expected := range map[string][]string{
		"account show 1":                 {"10000.07 EUR", "OUTDATED: " + text},
		"account show 1 --state head":    {"10000.07 EUR", "OUTDATED: " + text},
		"account show 1 --json":          {`"balance": "1000007"`, fields, `"is_current": false`},
		"account list --member 1":        {"OUTDATED: " + text},
		"account list --member 1 --json": {fields, `"is_current": false`},
		"statement --account 1":          {"closing_balance,1,,,,,,10000.07,EUR,,1,"},
		"statement --account 1 --json":   {`"balance": "1000007"`, fields, `"is_current": false`},
		"feed --member 1":                {"0.07 EUR"},
		"receipt pin --json":             {`"pin"`, fields, `"is_current": false`},
		"governance status":              {"OUTDATED: " + text},
		"governance status --json":       {fields, `"is_current": false`},
		"audit":                          {"OUTDATED: " + text},
		"audit --json":                   {fields, `"is_current": false`},
	} {
		t.Run(line, func(t *testing.T) {
			f := newBankFixture(t)
			f.payInSegments(7)
			f.advanceSlots(2)
			if output := f.runCommand(line); strings.Contains(output, "OUTDATED") || strings.Contains(output, `"is_current": false`) {
				t.Errorf("output=%q with a current proof, expected no mark", output)
			}
			f.network.SetStalled(true)
			output, err := f.tryCommand("%s", line)
			if getExitStatus(err) != exitNotCurrent || !strings.Contains(err.Error(), "finalized slot=2 (2027-01-15T08:00:02Z)") {
				t.Errorf("error=%v, expected exit status %d and the finalized slot", err, exitNotCurrent)
			}
			for _, text := range expected {
				if !strings.Contains(output, text) {
					t.Errorf("output=%q, expected %q", output, text)
				}
			}
		})
	}
}

func TestNotFoundNeedsACurrentProof(t *testing.T) {
	t.Parallel()
	id := types.Transfer{Amount: 1}.ID().String()
	for line, absence := range map[string]sdk.Code{
		"account show 99": sdk.ErrNotFound, "account show 99 --state head": sdk.ErrNotFound,
		"statement --account 99": sdk.ErrNotFound, "statement --account 99 --to-slot 1": sdk.ErrNotFound,
		"account list --member 99": sdk.ErrUnknownMember, "feed --member 99": sdk.ErrUnknownMember,
		"transfer status " + id: sdk.ErrTransferNotFound, "receipt get --output - " + id: sdk.ErrTransferNotFound,
	} {
		t.Run(line, func(t *testing.T) {
			f := newBankFixture(t)
			f.advanceSlots(3)
			if _, err := f.tryCommand("%s", line); !errors.Is(err, absence) || !strings.Contains(err.Error(), "finalized slot=2") {
				t.Errorf("error=%v, expected %s at finalized slot 2", err, absence)
			}
			f.network.SetStalled(true)
			if _, err := f.tryCommand("%s", line); !errors.Is(err, sdk.ErrInconclusive) || errors.Is(err, absence) || getExitStatus(err) != exitFailure {
				t.Errorf("error=%v in a stall, expected only ErrInconclusive", err)
			}
		})
	}
}

func TestNodeCannotDenyAFinalizedTransfer(t *testing.T) {
	f := newBankFixture(t)
	f.payInSegments(7)
	f.advanceSlots(2)
	id := f.network.GetFinalizedChain()[1].Block.Body.Transfers[0].Transfer.ID()
	nodes := f.network.NewPool(1, f.network)
	_, err := queryTransfer(t.Context(), nodes, id, func() (sdk.TransferStatus, error) { return sdk.TransferStatus{}, sdk.ErrTransferNotFound })
	if !errors.Is(err, sdk.ErrInconclusive) || errors.Is(err, sdk.ErrTransferNotFound) {
		t.Errorf("error=%v, expected only ErrInconclusive", err)
	}
}

func TestStatementEndsWithTheLastClosedSlot(t *testing.T) {
	f := newBankFixture(t)
	f.payInSegments(1, 2, 4)
	f.payInSegments(8, 16, 32)
	f.network.Finalize() // The proof is inside slot 2.
	f.runCommand("statement --account 1", "0.04,10000.07", "closing_balance,1,,,,,,10000.07,EUR,,1,")
	f.requireFailure("statement --account 1 --to-slot 2", "last closed slot=1")
	f.advanceSlots(2)
	f.runCommand("statement --account 1 --from-slot 2 --to-slot 2", "opening_balance,1,,,,,,10000.07", "0.08,10000.15", "closing_balance,1,,,,,,10000.63")
	f.network.SetStalled(true)
	f.runCommand("statement --account 1 --to-slot 2", "closing_balance,1,,,,,,10000.63") // A closed period is never outdated.
}

func TestStatementDerivesItsBalancesFromASegmentedCheckpoint(t *testing.T) {
	f := newBankFixture(t)
	lastSlot := 3*f.network.Config.SlotsPerEpoch - 1
	f.network.SkipToSlot(lastSlot - 2)
	f.advanceSlots(2)
	f.payInSegments(1, 2, 4)
	f.payInSegments(8, 16, 32)
	f.advanceSlots(2)
	f.runCommand("checkpoint export --json --output "+f.writeFile(""), fmt.Sprintf(`"position": "%d"`, types.NewSegmentPosition(lastSlot, 0, 3)))
	const format = "statement --account 1 --from-slot %d --to-slot %[1]d"
	f.runCommand(fmt.Sprintf(format, lastSlot), "opening_balance,1,,,,,,10000.00", "closing_balance,1,,,,,,10000.07")
	f.runCommand(fmt.Sprintf(format, lastSlot+1), "opening_balance,1,,,,,,10000.07", "closing_balance,1,,,,,,10000.63")
	f.runCommand("audit", "6 transfers")
}

// Bug 903.
func TestFeedRefusesAForeignCursor(t *testing.T) {
	f := newBankFixture(t)
	f.payInSegments(1, 2)
	f.advanceSlots(5)
	for _, cursor := range []string{"31-0", "3-0", "1-0-0123456789abcdef"} {
		if output, err := f.tryCommand("feed --member 1 --cursor %s", cursor); !errors.Is(err, sdk.ErrForeignCursor) || output != "" {
			t.Errorf("cursor=%s gives output=%q and error=%v, expected ErrForeignCursor", cursor, output, err)
		}
	}
	firstCursor, _, _ := strings.Cut(f.runCommand("feed --member 1 --from-slot 1", "0.01 EUR", "0.02 EUR"), " ")
	if output := f.runCommand("feed --member 1 --cursor "+firstCursor, "0.02 EUR"); strings.Count(output, "\n") != 1 {
		t.Errorf("output=%q, expected only the second segment's transfer", output)
	}
}
