package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxReceiptBytes allows tens of thousands of set changes. A receipt without any has about 2 KiB.
const maxReceiptBytes = 64 << 20

func newReceiptCommand() *cobra.Command {
	return newCommandGroup("receipt", "Prove the final result of a transfer", newReceiptGetCommand(), newReceiptVerifyCommand(), newReceiptPinCommand())
}

func (c *connection) printProvenTransfer(output io.Writer, item sdk.FeedItem, isJSON bool) error {
	if isJSON {
		return printJSON(output, c.newFeedItemOutput(item))
	}
	_, err := fmt.Fprintf(output, "valid receipt for %s\n%s\nthe slot started at %s\n",
		item.ID, c.describeFeedItem(item), statement.GetSlotTime(c.network.Config, item.BlockSlot).Format(time.RFC3339))
	return err
}

func newReceiptGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get ID|UETR --output FILE", Short: "Build and verify the receipt of a finalized transfer", Args: cobra.ExactArgs(1)}
	outputPath := command.Flags().String("output", "", "receipt `file` to write")
	requireFlags(command, "output")
	flags, isJSON := addLookupFlags(command), addJSONFlag(command)
	flags.addSenderFlag(command)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		if err := checkDistinctOutput(*outputPath, c.getOutboxPath()); err != nil {
			return err
		}
		found, err := flags.resolveFinalizedTransfer(command, c, arguments[0])
		if err != nil {
			return err
		}
		id := found.ID
		nodes, verifier, err := c.openAccountPool(id.Sender())
		if err != nil {
			return err
		}
		var proven sdk.FeedItem
		receipt, err := queryTransfer(command.Context(), nodes, id, func() ([]byte, error) {
			return sdk.Call(command.Context(), nodes, func(client *sdk.Client) (receipt []byte, err error) {
				if found.Index != nil && found.BlockRoot != (types.Root{}) && len(c.archiveLocations) > 0 {
					receipt, proven, err = verifier.GetReceiptAt(command.Context(), client, id, found.TransferStatus)
				} else {
					receipt, proven, err = verifier.GetReceipt(command.Context(), client, id)
				}
				return receipt, err
			})
		})
		if err != nil {
			return err
		}
		if err := checkProvenUETR(proven, found.UETR); err != nil {
			return err
		}
		err = writeOutput(command, *outputPath, func(output io.Writer) error {
			_, err := output.Write(receipt)
			return err
		})
		if err != nil || *outputPath == "-" {
			return err
		}
		return c.printProvenTransfer(command.OutOrStdout(), proven, *isJSON)
	}
	return command
}

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a receipt offline, from the genesis alone",
		Long: "Verify a receipt offline, from the genesis alone. The exit status is 0 only for a valid receipt.\n" +
			"A valid receipt may prove a rejection, an expiry or an ignored transfer: read the status.\n" +
			"It is 5 if a validator set from before --pin signed the receipt. --node then confirms or refutes it, and need not be trusted.",
		Args: cobra.ExactArgs(1),
	}
	var pin sdk.Pin
	const pinUsage = "trust no validator set from before this `SET_NUMBER:POSITION:ROOT`; see receipt pin"
	command.Flags().Func("pin", pinUsage, func(text string) error { return pin.UnmarshalText([]byte(text)) })
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)

	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		encoded, err := io.ReadAll(io.LimitReader(file, maxReceiptBytes+1))
		if err != nil {
			return err
		}
		if len(encoded) > maxReceiptBytes {
			return fmt.Errorf("invalid receipt %s: larger than %d bytes", arguments[0], maxReceiptBytes)
		}
		nodes, verifier, err := c.openVerifyingPool(0)
		if err != nil {
			return err
		}
		if err := verifier.AddPin(pin); err != nil {
			return err
		}
		item, err := c.verifyReceipt(command.Context(), nodes, arguments[0], encoded)
		if err != nil {
			return err
		}
		return c.printProvenTransfer(command.OutOrStdout(), item, *isJSON)
	}
	return command
}

// verifyReceipt contacts nodes only if --node is given.
func (c *connection) verifyReceipt(ctx context.Context, nodes *sdk.Pool, path string, encoded []byte) (sdk.FeedItem, error) {
	verifier := nodes.GetVerifier()
	item, err := verifier.VerifyReceipt(encoded)
	isInvalid := err != nil && !errors.Is(err, sdk.ErrUnconfirmedReceipt)
	if !isInvalid && len(c.nodeURLs) > 0 {
		item, err = sdk.Call(ctx, nodes, func(client *sdk.Client) (sdk.FeedItem, error) { return verifier.ConfirmReceipt(ctx, client, encoded) })
		isInvalid = errors.Is(err, sdk.ErrConflictingBlock)
	}
	switch {
	case isInvalid:
		return item, fmt.Errorf("invalid receipt %s: %w", path, err)
	case err != nil:
		return item, exitError{exitUnconfirmed,
			fmt.Errorf("unconfirmed receipt %s: %w\nto confirm it, repeat the command with --node and the URL of any node that keeps the history since its block",
				path, err)}
	}
	return item, nil
}

func newReceiptPinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pin",
		Short: "Print the current validator set as a pin for receipt verify",
		Long:  "Print the current validator set as a pin for receipt verify. Ask a node that you trust, or compare the pins of several.",
		Args:  cobra.NoArgs,
	}
	flags, isJSON := addQueryFlags(command), addJSONFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		nodes, verifier, err := c.openVerifyingPool(0)
		if err != nil {
			return err
		}
		// An old proof omits every later change of the set.
		_, freshness, err := sdk.CallCurrent(command.Context(), nodes, func(client *sdk.Client) (types.BlockHeader, types.Position, error) {
			header, err := verifier.GetFinalizedHeader(command.Context(), client)
			return header, header.Position, err
		})
		if err := c.recordFreshness(freshness, err); err != nil {
			return err
		}
		if *isJSON {
			return c.printAnswerJSON(command.OutOrStdout(), map[string]sdk.Pin{"pin": verifier.GetPin()})
		}
		fmt.Fprint(command.ErrOrStderr(), c.describeFreshness()) // Standard output is only the value of --pin.
		_, err = fmt.Fprintln(command.OutOrStdout(), verifier.GetPin())
		return err
	}
	return command
}
