package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestBankLosesNothingOnPrunedNodesWithAnArchive(t *testing.T) {
	f := newBankFixture(t)
	f.NodeURLs = f.NodeURLs[1:] // A node that is down might have the history.
	const payment = "transfer send --from 0 --to 1 --amount 7 --wait finalized --uetr 11111111-1111-4111-8111-111111111111"
	f.runCommand(payment)
	f.advanceSlots(40)
	path := filepath.Join(t.TempDir(), "archive")
	f.runCommand("archive export --output "+path, "which is current")
	f.runCommand("archive verify "+path, "with 1 transfers are verified")
	if output, err := runOffline(fmt.Sprintf("audit --network-dir %s --archive %s", f.NetworkPath, path)); err != nil ||
		!strings.Contains(output, " 1 transfers") {
		t.Errorf("audit: output=%q and error=%v, expected 1 transfer", output, err)
	}

	f.network.Nodes[1].SetBehavior(sdktest.Behavior{EarliestSlot: 20})
	f.advanceSlots(2)
	if err := os.Remove(f.OutboxPath); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{payment, "statement --account 0", "feed --member 1",
		"receipt get 11111111-1111-4111-8111-111111111111 --output " + f.writeFile("")} {
		f.requireFailure(line, "history_unavailable")
		f.runCommand(line+" --archive "+path, "11111111-1111-4111-8111-111111111111")
	}
	f.runCommand("audit --archive "+path, " 1 transfers", "which is current")

	f.requireFailure("archive export --output "+path+"2", "1 gaps [slots 1..")
	f.runCommand("archive export --output " + path + "2 --archive " + path)
	f.runCommand("archive export --from-slot 20 --output " + path + "3")
	f.requireFailure("archive export --from-slot 9000 --output "+path+"4", "--from-slot=9000, expected at most")
	f.requireFailure("archive verify --from-slot 9000 "+path, "--from-slot=9000, expected at most")
}

func TestIncrementalBackupEqualsAWholeOne(t *testing.T) {
	f := newBankFixture(t)
	backupPath := filepath.Join(t.TempDir(), "outbox.backup")
	writeFile := func(path string, content []byte) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	extendBackup := func(amount int, isExtensionExpected bool) (content []byte) {
		t.Helper()
		f.runCommand(fmt.Sprintf("transfer send --from 0 --to 1 --amount %d --wait finalized", amount))
		previous, _ := os.Stat(backupPath)
		f.runCommand("outbox backup --incremental --output " + backupPath)
		current, _ := os.Stat(backupPath)
		content, err := os.ReadFile(backupPath)
		if isExtended := os.SameFile(previous, current); err != nil || isExtended != isExtensionExpected ||
			string(content) != f.runCommand("outbox backup --output -") {
			t.Fatalf("amount=%d: is_extended=%t and error=%v, expected %t and the content of a whole backup", amount, isExtended, err, isExtensionExpected)
		}
		return content
	}
	first := extendBackup(1, false)
	second := extendBackup(2, true)
	writeFile(backupPath, append(bytes.Clone(first), second[len(first):len(first)+20]...)) // An interrupted extension.
	extendBackup(3, true)
	writeFile(f.OutboxPath, first) // The restored outbox grows past the backup with other frames.
	for amount := range 4 {
		f.runCommand(fmt.Sprintf("transfer send --from 4 --to 1 --amount %d --wait finalized", 10+amount))
	}
	requireRefusal := func(content []byte) {
		t.Helper()
		writeFile(backupPath, content)
		f.requireFailure("outbox backup --incremental --output "+backupPath, "does not continue the backup")
		if actual, err := os.ReadFile(backupPath); err != nil || !bytes.Equal(actual, content) {
			t.Fatalf("size=%d and error=%v, expected the unchanged %d bytes", len(actual), err, len(content))
		}
	}
	requireRefusal(second)
	f.runCommand("outbox backup --output " + backupPath)
	last := extendBackup(4, true)
	requireRefusal(last[:len(last)-1])
	writeFile(f.OutboxPath, first) // As with exchanged arguments.
	requireRefusal(last)
	if err := os.Remove(f.OutboxPath); err != nil {
		t.Fatal(err)
	}
	f.runCommand("transfer send --from 0 --to 1 --amount 5")
	requireRefusal(last)
}

func TestPrunedPinIsRenewedThroughAnArchive(t *testing.T) {
	f, forger := newBankFixture(t), newForgerFixture(t)
	f.NodeURLs = f.NodeURLs[1:]
	bundlePath, archivePath := f.writeFile(""), t.TempDir()
	exportPin := func(f *bankFixture) string {
		return regexp.MustCompile(`--wss-checkpoint \S+`).FindString(f.runCommand("checkpoint export --output " + bundlePath))
	}
	f.advanceSlots(3)
	f.network.ReplaceGroup()
	f.advanceSlots(20)
	forger.advanceSlots(24)
	pin := exportPin(f)
	f.runCommand("checkpoint export --output " + bundlePath + " " + pin)
	f.network.ReplaceGroup()
	f.advanceSlots(30)
	f.runCommand("archive export --output " + archivePath)
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{EarliestSlot: 35})
	f.requireFailure("checkpoint export --output "+bundlePath+" "+pin, "history_unavailable")
	renewal := "checkpoint export --output " + bundlePath + " --archive " + archivePath + " "
	f.runCommand(renewal+pin, "--wss-checkpoint")
	f.requireFailure(renewal+exportPin(forger), "SYNC-PIN-1")
}
