package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement --account INDEX",
		Short: "Write an account's statement as CSV or camt.053",
		Long:  "Write an account's settled transfers, issuances and redemptions, with the opening and the closing balance.\nBy default the period runs from the genesis to the finalized block.\nEvery block since the start of the period is downloaded and proved.",
		Args:  cobra.NoArgs,
	}
	var account uint64
	var period statement.Period
	addDecimalFlag(command, &account, "account", "the account's `index`")
	requireFlags(command, "account")
	addDecimalFlag(command, &period.FromSlot, "from-slot", "first `slot` of the period")
	addDecimalFlag(command, &period.ToSlot, "to-slot", "last `slot` of the period (default: the finalized block's)")
	date := command.Flags().String("date", "", "one finalized day in UTC, as `YYYY-MM-DD`")
	format := addChoiceFlag(command, "format", "csv", "format of the statement", "csv", "camt.053")
	outputPath := command.Flags().String("output", "-", "`file` to write, or - for standard output")
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)
	command.MarkFlagsMutuallyExclusive("date", "from-slot")
	command.MarkFlagsMutuallyExclusive("date", "to-slot")
	command.MarkFlagsMutuallyExclusive("format", "json")

	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		if period.IsOpenEnded = !command.Flags().Changed("to-slot"); *date != "" {
			if period, err = getDayPeriod(c.network.Config, *date); err != nil {
				return err
			}
		}
		nodes, verifier, err := c.openAccountPool(account)
		if err != nil {
			return err
		}
		result, err := sdk.Call(command.Context(), nodes, func(client *sdk.Client) (paymentfile.Statement, error) {
			return statement.Build(command.Context(), c.network.Config, verifier, client, account, period)
		})
		if err != nil {
			return err
		}
		return writeOutput(command, *outputPath, func(output io.Writer) error {
			switch {
			case *isJSON:
				return paymentfile.WriteStatementJSON(output, c.getCurrency(), result)
			case *format == "csv":
				return paymentfile.WriteStatementCSV(output, c.getCurrency(), result)
			}
			return paymentfile.WriteStatementCamt053(output, c.getCurrency(), newMessageHeader(), result)
		})
	}
	return command
}

// getDayPeriod returns the slots that start on a day.
func getDayPeriod(config types.Config, date string) (statement.Period, error) {
	start, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return statement.Period{}, fmt.Errorf("--date=%q, expected YYYY-MM-DD", date)
	}
	firstSlot, lastSlot := config.SlotAt(start.UnixMilli()-1)+1, config.SlotAt(start.AddDate(0, 0, 1).UnixMilli()-1)
	if lastSlot < 0 {
		return statement.Period{}, fmt.Errorf("--date=%s, expected %s, the day of the genesis, or later", date, statement.GetSlotTime(config, 0).Format(time.DateOnly))
	}
	return statement.Period{FromSlot: uint64(max(firstSlot, 0)), ToSlot: uint64(lastSlot)}, nil
}
