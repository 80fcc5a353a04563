package main

import (
	"errors"
	"io"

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
		Long:  "Copy an outbox and verify its checksums, also while it is in use.\nTo restore it, stop the programs that use the outbox and put the copy in its place.",
		Args:  cobra.NoArgs,
	}
	flags := addNetworkFlags(command)
	command.Flags().StringVar(&flags.outboxPath, "outbox", "", "outbox `file`")
	outputPath := command.Flags().String("output", "", "`file` to write, or - for standard output")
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
		return writeOutput(command, *outputPath, func(output io.Writer) error { return outbox.Backup(path, output) })
	}
	return command
}
