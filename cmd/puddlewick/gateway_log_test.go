package main

import (
	"context"
	"io"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestBlockedStandardErrorDoesNotBlockGateway(t *testing.T) {
	f := newBankFixture(t)
	reader, writer := io.Pipe()
	defer reader.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	root, exitError := newRootCommand(), make(chan error, 1)
	root.SetArgs([]string{
		"gateway", "--listen", "127.0.0.1:0", "--caller-token-file", f.writeFile(strings.Repeat("a", 32)), "--member", "0",
		"--network-dir", f.NetworkPath, "--node", f.NodeURLs[1], "--key", f.KeyPath, "--outbox", f.OutboxPath,
	})
	root.SetErr(writer)
	go func() {
		exitError <- root.ExecuteContext(ctx)
		writer.Close()
	}()
	if _, err := reader.Read(make([]byte, 1)); err != nil { // The rest of the first line stays unread.
		t.Fatalf("the gateway exited with error=%v, expected a log line", <-exitError)
	}
	if !signal.Ignored(syscall.SIGHUP) || !signal.Ignored(syscall.SIGPIPE) { // Bug 907
		t.Error("SIGHUP or SIGPIPE would end the gateway, expected both to be ignored")
	}
	cancel()
	select {
	case err := <-exitError:
		if err != nil {
			t.Errorf("error=%v after the cancellation, expected nil", err)
		}
	case <-time.After(time.Minute):
		t.Error("the gateway did not stop within 1m while its log was blocked")
	}
}
