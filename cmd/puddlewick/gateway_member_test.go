package main

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestGatewayRefusesTheRotatedKeyOfAnotherMember(t *testing.T) {
	f := newBankFixture(t)
	f.network.RotateAccountKey(0)
	f.network.Advance()
	f.Bank = f.network.ServeBank(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	line := "gateway --listen 127.0.0.1:0 --member 1 --caller-token-file " + f.writeFile(strings.Repeat("a", 32))
	line += " --node " + f.NodeURLs[1] + " --outbox " + f.OutboxPath + " --key " + filepath.Join(f.KeyPath, "0.key")
	if err := f.executeLine(ctx, io.Discard, line); err == nil || !strings.Contains(err.Error(), "--member=1, expected 0") {
		t.Errorf("error=%v, expected a refusal of --member=1", err)
	}
}
