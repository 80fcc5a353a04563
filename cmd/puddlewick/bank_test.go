package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const bankPaymentFile = `uetr,sender,recipient,amount
11111111-1111-4111-8111-111111111111,0,1,12.50
22222222-2222-4222-8222-222222222222,0,4,0.07
33333333-3333-4333-8333-333333333333,4,0,99999.00
`

// bankFixture runs commands with the options of a real bank. Its first node is down.
type bankFixture struct {
	sdktest.Bank
	t       *testing.T
	network *sdktest.Network
}

func newBankFixture(t *testing.T) *bankFixture {
	t.Parallel()
	network := sdktest.NewNetwork(1, 2)
	network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
	network.Nodes[1].AdvanceOnSubmission()
	return &bankFixture{network.ServeBank(t), t, network}
}

// newForgerFixture has another chain with the genesis of newBankFixture, as the keys of a retired set can sign one.
func newForgerFixture(t *testing.T) *bankFixture {
	network := sdktest.NewNetwork(1, 1)
	network.Nodes[0].AdvanceOnSubmission()
	return &bankFixture{network.ServeBank(t), t, network}
}

// withNetworkClock makes a command judge proofs by the clock of network.
func withNetworkClock(ctx context.Context, network *sdktest.Network) context.Context {
	return context.WithValue(ctx, slotClockKey{}, sdk.SlotClock(network.GetSlotAt))
}

func (f *bankFixture) tryCommand(format string, values ...any) (string, error) {
	arguments := append(strings.Fields(fmt.Sprintf(format, values...)), "--network-dir", f.NetworkPath)
	root, output := newRootCommand(), &bytes.Buffer{}
	command, _, err := root.Find(arguments)
	if err != nil {
		return "", err
	}
	for name, value := range map[string]string{"node": strings.Join(f.NodeURLs, ","),
		"key": f.KeyPath, "outbox": f.OutboxPath, "own-nodes": "2", "timeout": "1m"} {
		if command.Flags().Lookup(name) != nil && command.Name() != "verify" { // It is offline by default.
			arguments = append(arguments, "--"+name, value)
		}
	}
	root.SetArgs(arguments)
	root.SetOut(output)
	root.SetErr(&bytes.Buffer{})
	err = root.ExecuteContext(withNetworkClock(f.t.Context(), f.network))
	return output.String(), err
}

// runCommand requires success, and each expected text in the output.
func (f *bankFixture) runCommand(line string, expected ...string) string {
	f.t.Helper()
	output, err := f.tryCommand("%s", line)
	if err != nil || slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(output, text) }) {
		f.t.Fatalf("%s: error=%v and output:\n%s\nexpected %q", line, err, output, expected)
	}
	return output
}

// runAcknowledged finalizes the payments only after the command has ended.
func (f *bankFixture) runAcknowledged(line string, expected ...string) {
	f.t.Helper()
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{})
	f.runCommand(line+" --wait acknowledged", expected...)
	f.network.Advance()
	f.network.Advance()
	f.network.Nodes[1].AdvanceOnSubmission()
}

func (f *bankFixture) requireFailure(line, expected string) {
	f.t.Helper()
	if output, err := f.tryCommand("%s", line); err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("%s: error=%v and output=%q, expected an error with %q", line, err, output, expected)
	}
}

func (f *bankFixture) writeFile(content string) string {
	path := filepath.Join(f.t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		f.t.Fatal(err)
	}
	return path
}

func TestSendStatusAndReceipt(t *testing.T) {
	f := newBankFixture(t)
	const send = "transfer send --from 0 --to 1 --uetr 11111111-1111-4111-8111-111111111111 --json --amount "
	f.runAcknowledged(send+"0100", `"status": "pending"`, `"finalized": false`, `"block_slot": null`, `"amount": "100"`)
	f.runCommand("transfer status 11111111-1111-4111-8111-111111111111", "1.00 EUR from account 0", "settled (finalized in slot 1)")
	var result struct{ ID string }
	if err := json.Unmarshal([]byte(f.runCommand(send+"100 --wait finalized", `"status": "settled"`, `"block_slot": "1"`)), &result); err != nil {
		t.Fatal(err)
	}
	f.requireFailure(send+"101", "belongs to another payment")
	f.requireFailure(send+"1.00", "expected a whole number")
	f.requireFailure("transfer send --from 1 --to 0 --amount 1", "no private key for account=1")
	f.requireFailure("transfer send --from 0 --to 16 --amount 1", "recipient=16, expected an index below 16")
	f.runCommand("account show 1", "10001.00 EUR", "(finalized)")
	f.runCommand("account show 1 --json", `"balance": "1000100"`, `"slot": "1"`)
	f.runCommand("transfer status "+result.ID, "settled (finalized in slot 1)")
	f.requireFailure("transfer status 0x"+strings.Repeat("1", 96), "repeat it only with the same UETR")

	path := f.writeFile("")
	f.runCommand("receipt get " + result.ID + " --output " + path)
	f.runCommand("receipt get 11111111-1111-4111-8111-111111111111 --output "+path, result.ID)
	f.requireFailure("transfer status 22222222-2222-4222-8222-222222222222", "repeat it only with the same UETR")
	f.runCommand("receipt verify " + path + " --pin " + f.runCommand("receipt pin"))
	f.requireFailure("receipt verify "+path+" --pin 1:0:0x"+strings.Repeat("1", 64), "retired_set")
	f.requireFailure("receipt verify "+path+" --pin 1:0", "expected SET_NUMBER:POSITION:ROOT")
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{IsDown: true})
	f.runCommand("receipt verify "+path, "1.00 EUR from account 0 to account 1  settled")
	receipt, _ := os.ReadFile(path)
	receipt[len(receipt)/2] ^= 1
	f.requireFailure("receipt verify "+f.writeFile(string(receipt)), "invalid receipt")
}

// payAndSaveReceipt returns the path of the receipt.
func (f *bankFixture) payAndSaveReceipt(amount string) string {
	const uetr = "11111111-1111-4111-8111-111111111111"
	path := f.writeFile("")
	f.runCommand("transfer send --from 0 --to 1 --uetr " + uetr + " --amount " + amount)
	f.runCommand("receipt get " + uetr + " --output " + path)
	return path
}

func TestPinDoesNotValidateBackdatedReceipt(t *testing.T) {
	f := newBankFixture(t)
	genuinePath, forgedPath := f.payAndSaveReceipt("5"), newForgerFixture(t).payAndSaveReceipt("999")
	f.network.ReplaceGroup()
	f.advanceSlots(6)
	verify := "receipt verify --pin " + f.runCommand("receipt pin")
	for _, arguments := range []string{genuinePath, forgedPath, genuinePath + " --node " + f.NodeURLs[0]} {
		output, err := f.tryCommand("%s %s", verify, arguments)
		if getExitStatus(err) != exitUnconfirmed || output != "" {
			t.Errorf("%s: error=%v and output=%q, expected an unconfirmed receipt", arguments, err, output)
		}
	}
	verify += " --node " + f.NodeURLs[1] + " "
	f.runCommand(verify+genuinePath, "valid receipt", "0.05 EUR")
	f.requireFailure(verify+forgedPath, "invalid receipt")
	f.runCommand("receipt verify "+genuinePath, "valid receipt")
}

func TestSendPrintsItsUETRFirstAndBackupIsPrivate(t *testing.T) {
	f := newBankFixture(t)
	f.requireFailure("transfer send --from 0 --to 1 --amount 0", "amount=0")
	// The command is stopped while it waits for a node, and has printed no JSON.
	ctx, cancel := context.WithCancel(t.Context())
	root, firstLine := newRootCommand(), make(chan string)
	reader, writer := io.Pipe()
	go func() {
		line, _ := bufio.NewReader(reader).ReadString('\n')
		reader.Close()
		cancel()
		firstLine <- line
	}()
	root.SetArgs([]string{"transfer", "send", "--from=0", "--to=1", "--amount=1", "--json", "--network-dir",
		f.NetworkPath, "--node", f.NodeURLs[0], "--key", f.KeyPath, "--outbox", f.OutboxPath})
	root.SetErr(writer)
	err := root.ExecuteContext(ctx)
	writer.Close()
	uetr := strings.TrimSpace(strings.TrimPrefix(<-firstLine, "uetr"))
	if err == nil || !strings.Contains(err.Error(), "an earlier one with uetr="+uetr+" may have paid") {
		t.Fatalf("uetr=%q and error=%v, expected an error that names the printed UETR", uetr, err)
	}
	f.runCommand("transfer send --from 0 --to 1 --amount 1 --uetr "+uetr, "settled")

	path := filepath.Join(t.TempDir(), "backup")
	f.requireFailure("outbox backup --output "+f.OutboxPath, "would replace")
	f.runCommand("outbox backup --output " + path)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("the backup has info=%v and error=%v, expected mode 0600", info, err)
	}
	f.OutboxPath = path
	f.runCommand("transfer status "+uetr, "settled")
}

func TestImportIsCheckedWholeAndSafeToRepeat(t *testing.T) {
	f := newBankFixture(t)
	path := f.writeFile(bankPaymentFile)
	f.requireFailure("transfer import "+f.writeFile(bankPaymentFile+"44444444-4444-4444-8444-444444444444,0,99,1\n"), "line 5: uetr=44444444")
	f.requireFailure("transfer import "+path+" --output "+path, "would replace")
	f.requireFailure("transfer import "+path+" --output "+filepath.Join(path, "missing", "results"), "create")
	f.runCommand("transfer import --dry-run "+path, "3 new", "100011.57 EUR")
	f.runCommand("transfer resume", "payments  0")

	node := f.network.Nodes[1]
	node.SetBehavior(sdktest.Behavior{WithholdsTransfers: true}) // Otherwise the import may see the results before it exits.
	f.runAcknowledged("transfer import "+path, "3 new", "pending   3")
	node.Wipe()
	node.SetBehavior(sdktest.Behavior{})
	node.AdvanceOnSubmission()
	f.runRejected("transfer resume --wait finalized", "settled   2", "rejected  1")
	results := f.runRejected("transfer import --output - "+path, "settled,,1,", "rejected,insufficient_funds,1,")
	if err := os.Remove(f.OutboxPath); err != nil {
		t.Fatal(err)
	}
	f.runRejected("transfer import --json "+path, `"new": 0`)
	f.runRejected("transfer import --output - "+path, results)
	f.runRejected("transfer import --output - --format pacs.002 "+path, "ACSC", "AM04")
	f.runCommand("account show 0", "9987.43 EUR", "nonce       2")
}

func TestStatementFeedAndAudit(t *testing.T) {
	f := newBankFixture(t)
	f.runRejected("transfer import --wait finalized " + f.writeFile(bankPaymentFile))
	cursorPath := filepath.Join(t.TempDir(), "cursor.json")
	if lines := f.runCommand("feed --member 0 --cursor-file " + cursorPath); strings.Count(lines, "\n") != 3 {
		t.Errorf("feed=%q, expected 3 lines", lines)
	}
	f.network.ApplyOperation(0, types.Issue{Account: 0, Amount: 500})
	f.network.ApplyOperation(0, types.Redeem{Account: 0, Amount: 500})
	f.network.ReplaceGroup()
	f.runCommand("transfer send --from 4 --to 0 --amount 3 --wait finalized")
	if lines := f.runCommand("feed --member 0 --json --cursor-file "+cursorPath, `"amount":"3"`,
		fmt.Sprintf(`"cursor":"%d-1-`, types.NewSegmentPosition(6, 0, 1))); strings.Count(lines, "\n") != 1 {
		t.Errorf("feed=%q, expected only the new transfer", lines)
	}
	f.requireFailure("feed --member 1 --cursor-file "+cursorPath, "member=0")
	stored, _ := os.ReadFile(cursorPath)
	for _, replacement := range []string{`"cursor": null, "x": "`, `"x": "`, `"cursor": "x`} {
		f.requireFailure("feed --member 0 --cursor-file "+f.writeFile(strings.Replace(string(stored), `"cursor": "`, replacement, 1)),
			"expected POSITION-INDEX-CHAIN")
	}

	f.network.Advance() // It closes the slot of the last payment.
	f.runCommand("statement --account 0", "opening_balance,0,,,,,,10000.00", "issuance,", "redemption,", "closing_balance,0,,,,,,9987.46")
	f.runCommand("statement --account 0 --from-slot 2 --to-slot 3", "opening_balance,0,,,,,,9987.43", "closing_balance,0,,,,,,9992.43")
	f.runCommand("statement --account 0 --from-slot 4 --to-slot 5", "opening_balance,0,,,,,,9992.43", "closing_balance,0,,,,,,9987.43")
	f.runCommand("statement --account 0 --from-slot 4 --to-slot 5 --opening-balance 999243", "closing_balance,0,,,,,,9987.43")
	f.requireFailure("statement --account 0 --from-slot 4 --opening-balance 499", "impossible")
	f.runCommand("statement --account 0 --from-slot 4 --format camt.053", "<FrDtTm>"+statement.GetSlotTime(f.network.Config, 4).Format("2006-01-02T15:04:05"))
	f.runCommand("statement --account 0 --format camt.053", "CLBD", "9987.46")
	f.runCommand("statement --account 0 --json", `"balance": "998746"`)
	f.requireFailure("statement --account 0 --to-slot 99", "last closed slot=6")
	for range 2 {
		f.network.Advance()
	}
	f.runCommand("audit", "9 blocks, 4 transfers, 3 operations")

	f.network.Nodes[1].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		if strings.Contains(path, "/blocks/") {
			body[len(body)-1] ^= 1
		}
		return body
	}})
	f.requireFailure("audit", "STF-HEADER-5")
	f.requireFailure("statement --account 4", "root(body)=")
}

func TestQueriesDoNotTrustTheNode(t *testing.T) {
	f := newBankFixture(t)
	var rejected struct{ ID string }
	if err := json.Unmarshal([]byte(f.runRejected("transfer send --from 0 --to 1 --amount 9000000 --wait finalized --json")), &rejected); err != nil {
		t.Fatal(err)
	}
	f.runCommand("transfer send --from 0 --to 1 --amount 7 --wait finalized")
	f.network.Advance() // It closes the slot of the last payment.
	replaceText := func(pairs ...string) {
		f.network.Nodes[1].SetBehavior(sdktest.Behavior{AlterResponse: func(_ string, body []byte) []byte {
			return []byte(strings.NewReplacer(pairs...).Replace(string(body)))
		}})
	}
	// The false amount and the false balance reconcile.
	replaceText(`"status":"rejected"`, `"status":"settled"`, `"insufficient_funds"`, `""`, `"amount":"7"`,
		`"amount":"8"`, `"1000007"`, `"1000008"`, `"finalized":false`, `"finalized":true`)
	f.runRejected("transfer status "+rejected.ID, "rejected insufficient_funds (finalized")
	f.runRejected("transfer status --wait finalized "+rejected.ID, "rejected insufficient_funds (finalized")
	f.runCommand("account show 1", "10000.07 EUR")
	f.runCommand("account show 1 --state head --json", `"finalized": false`)
	f.runCommand("statement --account 1 --from-slot 2", "opening_balance,1,,,,,,10000.00", "closing_balance,1,,,,,,10000.07")

	replaceText(`"status":"rejected"`, `"status":"settled"`, `"finalized":true`, `"finalized":false`)
	f.requireFailure("transfer status "+rejected.ID, "STATUS-1")
	replaceText(`"insufficient_funds"`, `"superseded"`)
	f.requireFailure("transfer status --wait finalized "+rejected.ID, "repeat it only with the same UETR")
}

func TestInvalidHandoffEndsAuditAndCheckpointExport(t *testing.T) {
	f := newBankFixture(t)
	for range 2 * f.network.Config.SlotsPerEpoch {
		f.network.Advance()
	}
	var requestCount atomic.Int64
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		var anchor types.CheckpointAnchor
		switch {
		case strings.HasSuffix(path, "/handoffs"):
			requestCount.Add(1)
			return ssz.MarshalUnchecked(&types.Handoffs{Records: make([]types.FinalizedRecord, 1)})
		case strings.HasSuffix(path, "/anchor") && ssz.Unmarshal(body, &anchor) == nil:
			anchor.Record.SetNumber = 200
			return ssz.MarshalUnchecked(&anchor)
		case strings.Contains(path, "/finality_proofs/") && ssz.Unmarshal(body, &anchor.Record) == nil:
			anchor.Record.SetNumber = 200
			return ssz.MarshalUnchecked(&anchor.Record)
		}
		return body
	}})
	for _, line := range []string{"audit", "checkpoint export --output -"} {
		f.requireFailure(line, "PROOF-HANDOFF-1")
		if count := requestCount.Swap(0); count != 1 {
			t.Errorf("%s: handoff request count=%d, expected 1", line, count)
		}
	}
}

func TestDayPeriodsTileTheSlots(t *testing.T) {
	config := types.Config{GenesisTime: uint64(time.Date(2030, 1, 1, 23, 59, 50, 0, time.UTC).Unix()), SlotDurationMs: 5000}
	for date, expected := range map[string]statement.Period{"2030-01-01": {ToSlot: 1}, "2030-01-02": {FromSlot: 2, ToSlot: 17281}} {
		if period, err := getDayPeriod(config, date, "UTC"); err != nil || period != expected {
			t.Errorf("date=%s has period=%+v and error=%v, expected %+v", date, period, err, expected)
		}
	}
	if period, err := getDayPeriod(config, "2030-01-02", "Europe/Berlin"); err != nil || period != (statement.Period{ToSlot: 17281 - 720}) {
		t.Errorf("period=%+v and error=%v, expected a day that ends an hour before that in UTC", period, err)
	}
	if _, err := getDayPeriod(config, "2029-12-31", "UTC"); err == nil {
		t.Error("a day before the genesis was accepted")
	}
}
