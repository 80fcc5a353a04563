package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/checkpoint"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newCheckpointCommand() *cobra.Command {
	return newCommandGroup("checkpoint", "Export and verify a finalized state from which a node can start",
		newCheckpointExportCommand(), newCheckpointVerifyCommand())
}

func newCheckpointExportCommand() *cobra.Command {
	command := &cobra.Command{Use: "export", Short: "Download and verify the latest epoch checkpoint, for a node's --checkpoint-bundle", Args: cobra.NoArgs}
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)
	outputPath := command.Flags().String("output", "", "the bundle `file` to write")
	var pin *checkpoint.Pin
	command.Flags().Func("wss-checkpoint", "earlier pin, `ROOT:EPOCH`, whose chain the checkpoint must continue; --archive has what the nodes have pruned",
		func(text string) error {
			parsed, err := checkpoint.ParsePin(text)
			pin = &parsed
			return err
		})
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		verifier, err := checkpoint.NewVerifier(c.network)
		if err != nil {
			return err
		}
		pool, err := c.openOperatorPool(0)
		if err != nil {
			return err
		}
		defer pool.Close()
		ctx := command.Context()
		var summary checkpoint.Summary
		err = writeOutput(command, *outputPath, func(output io.Writer) error {
			bundle, freshness, err := sdk.CallCurrent(ctx, pool, func(client *sdk.Client) (bundle *types.CheckpointBundle, _ types.Position, err error) {
				finalized, err := pool.GetVerifier().GetFinalizedHeader(ctx, client)
				if err == nil {
					bundle, summary, err = verifier.Download(ctx, client)
				}
				if epoch := c.network.Config.Epoch(finalized.Position.GetSlot()); err == nil && summary.Epoch < epoch {
					err = fmt.Errorf("%s serves the checkpoint of epoch=%d, expected at least its finalized epoch=%d", client.URL(), summary.Epoch, epoch)
				}
				if err == nil && pin != nil {
					err = verifier.CheckPin(ctx, client, bundle, *pin)
				}
				return bundle, finalized.Position, err
			})
			err = c.recordFreshness(freshness, err)
			if err == nil {
				_, err = output.Write(ssz.MarshalUnchecked(bundle))
			}
			return err
		})
		if err != nil || *outputPath == "-" {
			return err
		}
		return c.printCheckpoint(command.OutOrStdout(), *isJSON, summary)
	}
	return command
}

func newCheckpointVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify FILE", Short: "Verify a bundle offline, from the genesis alone", Args: cobra.ExactArgs(1)}
	flags, isJSON := addNetworkFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		_, summary, err := checkpoint.ReadFile(arguments[0], c.network)
		if err != nil {
			return err
		}
		return c.printCheckpoint(command.OutOrStdout(), *isJSON, summary)
	}
	return command
}

func (c *connection) printCheckpoint(output io.Writer, isJSON bool, summary checkpoint.Summary) error {
	if isJSON {
		return c.printAnswerJSON(output, summary)
	}
	_, err := fmt.Fprintf(output, "Verified the checkpoint of epoch %d: slot %d, %d accounts, state root %s.\nTo pin it on a node: --wss-checkpoint %s:%d\n%s",
		summary.Epoch, summary.Slot, summary.AccountCount, summary.StateRoot, summary.BlockRoot, summary.Epoch, c.describeFreshness())
	return err
}
