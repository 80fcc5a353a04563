package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/sdk/outbox"
)

func newOutboxCommand() *cobra.Command {
	return newCommandGroup("outbox", "Back up an outbox", newOutboxBackupCommand())
}

func newOutboxBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --outbox FILE --output FILE",
		Short: "Copy an outbox and verify its checksums, also while it is in use",
		Long: "Copy an outbox and verify its checksums, also while it is in use.\n" +
			"To restore it, stop the programs that use the outbox and put the copy in its place.",
		Args: cobra.NoArgs,
	}
	flags := addNetworkFlags(command)
	command.Flags().StringVar(&flags.outboxPath, "outbox", "", "outbox `file`")
	outputPath := command.Flags().String("output", "", "`file` to write, or - for standard output")
	isIncremental := command.Flags().Bool("incremental", false,
		"append to --output what it lacks, and verify only that; it must be an earlier copy of this outbox, or not exist")
	requireFlags(command, "output")

	command.RunE = func(command *cobra.Command, _ []string) error {
		path := flags.outboxPath
		if flags.devnetPath != "" {
			c, err := flags.openConnection()
			if err != nil {
				return err
			}
			path = c.getOutboxPath()
		}
		if path == "" {
			return errors.New("no outbox, expected --outbox FILE or --devnet DIR")
		}
		if err := checkDistinctOutput(*outputPath, path); err != nil {
			return err
		}
		if *isIncremental {
			if isStandardOutput(command, *outputPath) {
				return errors.New("--incremental needs a file as --output, expected the earlier backup")
			}
			if _, err := os.Stat(*outputPath); !errors.Is(err, fs.ErrNotExist) {
				return extendBackup(path, *outputPath)
			}
		}
		return writeOutput(command, *outputPath, func(output io.Writer) error { return outbox.Backup(path, output) })
	}
	return command
}

// extendBackup replaces no file, because one that the outbox does not continue may have the only copy of a payment.
func extendBackup(outboxPath, backupPath string) error {
	err := outbox.ExtendBackup(outboxPath, backupPath)
	if errors.Is(err, outbox.ErrNotPrefix) {
		return fmt.Errorf("%w; --output=%q is unchanged and may have payments that the outbox lacks, so move it away to start a new backup", err, backupPath)
	}
	return err
}

// checkDroppedPayments writes the payments of Outbox.ListDropped to list, and fails if there are any.
func checkDroppedPayments(ctx context.Context, box *outbox.Outbox, list io.Writer) error {
	dropped, err := box.ListDropped(ctx)
	if err != nil || len(dropped) == 0 {
		return err
	}
	for _, payment := range dropped {
		fmt.Fprintln(list, formatDroppedPayment(payment))
	}
	return fmt.Errorf("version 0.2.0 dropped %d stored payments from the queue, which `transfer resume` lists but does not send; "+
		"import the original message of each with has_details=true, and send each other again with its UETR and expiry_slot; "+
		"if one must not settle, use `transfer send --uetr UETR --expiry-slot 1`", len(dropped))
}

func formatDroppedPayment(payment outbox.Payment) string {
	line := fmt.Sprintf("dropped: uetr=%s sender=%d recipient=%d amount=%d", payment.UETR, payment.Sender, payment.Recipient, payment.Amount)
	if 0 < payment.ExpirySlot && payment.ExpirySlot <= math.MaxInt64 { // Other values never expire.
		line += fmt.Sprintf(" expiry_slot=%d", payment.ExpirySlot)
	}
	if payment.Digest != (outbox.Digest{}) {
		line += " has_details=true"
	}
	return line
}
