package main

import (
	"bytes"
	"os"
	"testing"
)

func TestDryRunLeavesFormat2OutboxUnchanged(t *testing.T) {
	f := newBankFixture(t)
	content, err := os.ReadFile("../../sdk/outbox/testdata/format-2-gaps.outbox")
	if err != nil {
		t.Fatal(err)
	}
	f.OutboxPath = f.writeFile(string(content))
	f.runCommand("transfer import --dry-run "+f.writeFile(bankPaymentFile), "3 new")
	if actual, err := os.ReadFile(f.OutboxPath); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("the outbox has changed, or error=%v", err)
	}
}
