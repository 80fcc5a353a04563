package main

import (
	"bytes"
	"io"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// firstWriteOnly fails every write but the first, as a pipe whose reader has ended.
type firstWriteOnly struct{ content bytes.Buffer }

func (w *firstWriteOnly) Write(data []byte) (int, error) {
	if w.content.Len() > 0 {
		return 0, syscall.EPIPE
	}
	return w.content.Write(data)
}

func TestUnprintedResultNamesTheUETRToRepeat(t *testing.T) {
	f := newBankFixture(t)
	output := &firstWriteOnly{}
	root := newRootCommand()
	root.SetArgs([]string{"transfer", "send", "--from=0", "--to=1", "--amount=1", "--wait=acknowledged",
		"--network-dir", f.NetworkPath, "--node", f.NodeURLs[1], "--timeout=1m", "--key", f.KeyPath, "--outbox", f.OutboxPath})
	root.SetOut(output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(withNetworkClock(t.Context(), f.network))
	uetr := regexp.MustCompile(`[0-9a-f-]{36}`).FindString(output.content.String())
	if uetr == "" || err == nil || !strings.Contains(err.Error(), "--uetr "+uetr) {
		t.Fatalf("output=%q and error=%v, expected a UETR in both", &output.content, err)
	}
}
