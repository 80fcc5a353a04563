package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"puddlewick.example/puddlewick/internal/payments"
	"puddlewick.example/puddlewick/reference/types"
	"puddlewick.example/puddlewick/sdk"
)

// decimalValue is a flag of decimal digits. pflag's own integers would read 0100 as octal.
type decimalValue uint64

func (v *decimalValue) String() string { return strconv.FormatUint(uint64(*v), 10) }
func (v *decimalValue) Type() string   { return "integer" }

func (v *decimalValue) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return fmt.Errorf("expected a whole number in 0..%d", ^uint64(0))
	}
	*v = decimalValue(value)
	return nil
}

func addDecimalFlag(command *cobra.Command, target *uint64, name, usage string) {
	command.Flags().Var((*decimalValue)(target), name, usage)
}

func parseDecimalArgument(name, text string) (value uint64, err error) {
	if err := (*decimalValue)(&value).Set(text); err != nil {
		return 0, fmt.Errorf("%s=%q, %w", name, text, err)
	}
	return value, nil
}

// choiceValue is a flag with a fixed set of values.
type choiceValue struct {
	value   string
	choices []string
}

func (v *choiceValue) String() string { return v.value }
func (v *choiceValue) Type() string   { return strings.Join(v.choices, "|") }

func (v *choiceValue) Set(text string) error {
	if v.value = strings.ToLower(text); !slices.Contains(v.choices, v.value) {
		return fmt.Errorf("expected one of %s", strings.Join(v.choices, ", "))
	}
	return nil
}

func addChoiceFlag(command *cobra.Command, name, defaultValue, usage string, choices ...string) *string {
	flag := &choiceValue{defaultValue, choices}
	command.Flags().Var(flag, name, usage)
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
	return &flag.value
}

// addTimeoutFlag defines --timeout, and returns a function that applies it to the command's context.
func addTimeoutFlag(command *cobra.Command) func() (context.Context, context.CancelFunc) {
	timeout := command.Flags().Duration("timeout", 0, "stop waiting after this long (default: never)")
	return func() (context.Context, context.CancelFunc) {
		if *timeout == 0 {
			return context.WithCancel(command.Context())
		}
		return context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout=%s has passed", *timeout))
	}
}

func parseTransferID(text string) (id types.TransferID, err error) {
	if id.UnmarshalText([]byte("0x"+strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))) != nil {
		return id, fmt.Errorf("transfer id=%.120q, expected 0x and 96 hex digits", text)
	}
	return id, nil
}

// describeStatus returns a status as text, such as "settled (finalized in slot 7)".
func describeStatus(status sdk.TransferStatus) string {
	text := strings.TrimSpace(fmt.Sprintf("%s %s%s", status.Status, status.Reason, string(status.Code)))
	switch {
	case status.Finalized && status.BlockSlot != 0:
		return fmt.Sprintf("%s (finalized in slot %d)", text, status.BlockSlot)
	case status.Finalized:
		return text + " (finalized)"
	case status.BlockSlot != 0:
		return fmt.Sprintf("%s (in slot %d, not finalized)", text, status.BlockSlot)
	}
	return text + " (not finalized)"
}

// statusOutput is a status in JSON. Its block_slot is null without a block.
type statusOutput struct {
	sdk.TransferStatus
	BlockSlot *uint64 `json:"block_slot,string"`
}

func newStatusOutput(status sdk.TransferStatus) statusOutput {
	if status.BlockSlot == 0 {
		return statusOutput{TransferStatus: status}
	}
	return statusOutput{status, &status.BlockSlot}
}

// feedItemOutput is a finalized transfer in JSON.
type feedItemOutput struct {
	UETR string `json:"uetr"`
	sdk.FeedItem
	// Cursor resumes the feed after this item.
	Cursor *sdk.Cursor `json:"cursor,omitempty"`
}

func newFeedItemOutput(item sdk.FeedItem) feedItemOutput {
	return feedItemOutput{UETR: payments.UETR(item.Reference).String(), FeedItem: item}
}

func (c *connection) describeFeedItem(item sdk.FeedItem) string {
	return fmt.Sprintf("%s  %s from account %d to account %d  %s", payments.UETR(item.Reference), c.formatMoney(item.Amount), item.Sender, item.Recipient, describeStatus(item.TransferStatus))
}

// outputFile replaces a file atomically, so that a reader never sees a part of it. The path "-" is standard output.
type outputFile struct {
	*bufio.Writer
	pending *renameio.PendingFile
}

// createOutput fails at once if path cannot be written. The caller defers discard.
func createOutput(command *cobra.Command, path string) (*outputFile, error) {
	if path == "-" {
		return &outputFile{Writer: bufio.NewWriter(command.OutOrStdout())}, nil
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("--output=%q is not a regular file; use - for standard output", path)
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return &outputFile{bufio.NewWriter(pending), pending}, nil
}

func (f *outputFile) commit() error {
	if err := f.Flush(); err != nil || f.pending == nil {
		return err
	}
	return f.pending.CloseAtomicallyReplace()
}

func (f *outputFile) discard() {
	if f.pending != nil {
		_ = f.pending.Cleanup() // At worst a temporary file remains.
	}
}

// writeOutput is createOutput, write and commit.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	output, err := createOutput(command, path)
	if err != nil {
		return err
	}
	defer output.discard()
	if err := write(output); err != nil {
		return err
	}
	return output.commit()
}

func newMessageHeader() payments.MessageHeader {
	return payments.MessageHeader{MessageID: strings.ReplaceAll(payments.NewUETR().String(), "-", ""), CreatedAt: time.Now()}
}

// newProgressBar draws on standard error if that is a terminal.
func newProgressBar(command *cobra.Command, total int, description string) *progressbar.ProgressBar {
	file, isFile := command.ErrOrStderr().(*os.File)
	return progressbar.NewOptions(total,
		progressbar.OptionSetWriter(command.ErrOrStderr()), progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd()))),
		progressbar.OptionSetDescription(description), progressbar.OptionShowCount(), progressbar.OptionSetPredictTime(false),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
}
