package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// executeLine adds only --network-dir.
func (f *bankFixture) executeLine(ctx context.Context, output io.Writer, line string) error {
	root := newRootCommand()
	root.SetArgs(append(strings.Fields(line), "--network-dir", f.NetworkPath))
	root.SetOut(output)
	root.SetErr(io.Discard)
	return root.ExecuteContext(withNetworkClock(ctx, f.network))
}

type unsyncableFile struct{ *os.File }

func (unsyncableFile) Sync() error { return syscall.EIO }

func TestFeedCursorWaitsForFsyncOfOutput(t *testing.T) {
	f := newBankFixture(t)
	f.runCommand("transfer send --from 0 --to 1 --amount 7")
	output, err := os.Create(f.writeFile(""))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	line := "feed --member 0 --cursor-file " + filepath.Join(t.TempDir(), "cursor")
	if err := f.executeLine(t.Context(), unsyncableFile{output}, line+" --own-nodes 1 --node "+f.NodeURLs[1]); !errors.Is(err, syscall.EIO) {
		t.Errorf("error=%v, expected EIO", err)
	}
	f.runCommand(line, "0.07 EUR")
}

func TestUnverifiedPaymentDoesNotExitAsRejected(t *testing.T) {
	if status := getExitStatus(checkNotRejected(sdk.TransferStatus{Status: outbox.StatusUnverified, Finalized: true})); status != exitUnverified {
		t.Errorf("exit status=%d, expected %d", status, exitUnverified)
	}
}

func TestResumeRefusesMissingOutbox(t *testing.T) {
	newBankFixture(t).requireFailure("transfer resume", "existing outbox")
}

func TestInterruptedAdmissionReplacesOutput(t *testing.T) {
	f := newBankFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for format, expected := range map[string]string{"csv": ",unknown,", "pacs.002": "<TxSts>PDNG"} {
		path := f.writeFile("settled")
		err := f.executeLine(ctx, io.Discard, strings.Join([]string{"transfer import", f.writeFile(bankPaymentFile),
			"--format", format, "--output", path, "--node", f.NodeURLs[0], "--key", f.KeyPath, "--outbox", f.OutboxPath}, " "))
		if content, _ := os.ReadFile(path); !errors.Is(err, context.Canceled) || strings.Count(string(content), expected) != 3 {
			t.Errorf("error=%v and output=%q, expected a cancellation and %q for each of 3 payments", err, content, expected)
		}
	}
}

func TestDayPeriodFollowsClockChangeAtMidnight(t *testing.T) {
	genesis := time.Date(2026, 12, 1, 0, 0, 0, 0, time.UTC)
	config := types.Config{GenesisTime: uint64(genesis.Unix()), SlotDurationMs: 6000}
	for _, zone := range []string{"Atlantic/Azores", "Asia/Beirut", "America/Havana", "Africa/Cairo", "America/Santiago", "Pacific/Kiritimati"} {
		location, err := time.LoadLocation(zone)
		if err != nil {
			t.Fatal(err)
		}
		getDate := func(slot uint64) string {
			return statement.GetSlotTime(config, slot).In(location).Format(time.DateOnly)
		}
		for day := range 365 {
			date := genesis.AddDate(0, 1, day).Format(time.DateOnly)
			period, err := getDayPeriod(config, date, zone)
			if err != nil || getDate(period.FromSlot-1) == date || getDate(period.FromSlot) != date ||
				getDate(period.ToSlot) != date || getDate(period.ToSlot+1) == date {
				t.Errorf("%s in %s has period=%+v and error=%v, expected exactly that day's slots", date, zone, period, err)
			}
		}
	}
}

func TestPinNeedsCurrentNode(t *testing.T) {
	f := newBankFixture(t)
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{IsSyncing: true})
	if output, err := f.tryCommand("receipt pin"); !errors.Is(err, sdk.ErrInconclusive) {
		t.Errorf("error=%v and output=%q, expected ErrInconclusive", err, output)
	}
}

func TestAuditRefusesDivergedNode(t *testing.T) {
	f := newBankFixture(t)
	f.network.Nodes[1].SetBehavior(sdktest.Behavior{AlterResponse: func(_ string, body []byte) []byte {
		return bytes.ReplaceAll(body, []byte(`"state":"ready"`), []byte(`"state":"diverged"`))
	}})
	f.requireFailure("audit", "state=diverged")
}
