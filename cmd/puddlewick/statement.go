package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sort"
	"time"
	_ "time/tzdata" // For hosts without a time zone database.

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/checkpoint"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "statement --account INDEX | --member INDEX",
		Short: "Write the statement of an account, or of all of a member's, as CSV or camt.053",
		Long: "Write an account's settled transfers, issuances and redemptions, with the opening and the closing balance.\n" +
			"By default the period runs from the genesis to the last slot in which no further block can become final.\n" +
			"The blocks of the period are downloaded and proved. Without --opening-balance, so are those\n" +
			"between it and the nearest state: the genesis, the latest checkpoint or --checkpoint.\n" +
			"--member writes the statements of all its accounts to one file, and downloads those blocks once.",
		Args: cobra.NoArgs,
	}
	var request statement.Request
	var member, openingBalance uint64
	addDecimalFlag(command, &request.Account, "account", "the account's `index`")
	addDecimalFlag(command, &member, "member", "`index` of the member, for a statement of each of its accounts")
	addDecimalFlag(command, &request.FromSlot, "from-slot", "first `slot` of the period")
	addDecimalFlag(command, &request.ToSlot, "to-slot", "last `slot` of the period (default: the last closed one)")
	date := command.Flags().String("date", "", "one day that has ended, as `YYYY-MM-DD`")
	timeZone := command.Flags().String("time-zone", "UTC", "IANA `name` of the time zone of --date, such as Europe/Berlin")
	addDecimalFlag(command, &openingBalance, "opening-balance", "trust these `minor_units`, the previous statement's closing balance")
	checkpointPath := command.Flags().String("checkpoint", "", "`file` of checkpoint export from near the period, which proves the balances")
	format := addChoiceFlag(command, "format", "csv", "format of the statement", "csv", "camt.053")
	outputPath := command.Flags().String("output", "-", "`file` to write, or - for standard output")
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)
	command.MarkFlagsOneRequired("account", "member")
	command.MarkFlagsMutuallyExclusive("account", "member")
	command.MarkFlagsMutuallyExclusive("member", "opening-balance")
	command.MarkFlagsMutuallyExclusive("date", "from-slot")
	command.MarkFlagsMutuallyExclusive("date", "to-slot")
	command.MarkFlagsMutuallyExclusive("checkpoint", "opening-balance")
	command.MarkFlagsMutuallyExclusive("format", "json")

	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		request.IsOpenEnded = !command.Flags().Changed("to-slot")
		if command.Flags().Changed("member") {
			request.Member = &member
		}
		if command.Flags().Changed("opening-balance") {
			request.OpeningBalance = &openingBalance
		}
		if command.Flags().Changed("date") {
			request.Period, err = getDayPeriod(c.network.Config, *date, *timeZone)
			if err != nil {
				return err
			}
		}
		if *checkpointPath != "" {
			request.Saved, err = readSavedState(*checkpointPath, c.network)
			if err != nil {
				return err
			}
		}
		statements, err := c.fetchStatements(command.Context(), request)
		if err != nil {
			return err
		}
		return writeOutput(command, *outputPath, func(output io.Writer) error {
			switch {
			case *isJSON:
				return c.printStatementsJSON(output, statements, request.Member != nil)
			case *format == "csv":
				return paymentfile.WriteStatementCSV(output, c.getCurrency(), statements...)
			}
			return paymentfile.WriteStatementCamt053(output, c.getCurrency(), newMessageHeader(), statements...)
		})
	}
	return command
}

// printStatementsJSON writes an object for each statement, which with isCompact is one line.
func (c *connection) printStatementsJSON(output io.Writer, statements []paymentfile.Statement, isCompact bool) error {
	for _, next := range statements {
		var object, answer bytes.Buffer
		err := paymentfile.WriteStatementJSON(&object, c.getCurrency(), next)
		if err == nil {
			err = c.printAnswerJSON(&answer, json.RawMessage(object.Bytes()))
		}
		if err == nil && isCompact {
			err = json.NewEncoder(output).Encode(json.RawMessage(answer.Bytes()))
		} else if err == nil {
			_, err = answer.WriteTo(output)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchStatements needs a current proof only for an open end. A period of closed slots never changes.
func (c *connection) fetchStatements(ctx context.Context, request statement.Request) (result []paymentfile.Statement, err error) {
	member := c.getPreferredMember(request.Account)
	if request.Member != nil {
		member = *request.Member
	}
	nodes, verifier, err := c.openVerifyingPool(member)
	if err != nil {
		return result, err
	}
	build := func(client *sdk.Client) ([]paymentfile.Statement, types.Position, error) {
		return statement.Build(ctx, c.network.Config, verifier, client, request)
	}
	if !request.IsOpenEnded {
		result, err = sdk.Call(ctx, nodes, func(client *sdk.Client) ([]paymentfile.Statement, error) {
			result, _, err := build(client)
			return result, err
		})
		if _, isAbsence := errors.AsType[*sdk.AbsenceError](err); !isAbsence && !errors.Is(err, sdk.ErrNotFound) {
			return result, err
		}
	}
	result, freshness, err := sdk.CallCurrent(ctx, nodes, build)
	if !request.IsOpenEnded && errors.Is(err, sdk.ErrNotCurrent) {
		return result, nil
	}
	return result, c.recordFreshness(freshness, err)
}

func readSavedState(bundlePath string, network *sdk.Network) (*statement.SavedState, error) {
	state, summary, err := checkpoint.ReadFile(bundlePath, network)
	if err != nil {
		return nil, err
	}
	return &statement.SavedState{BlockID: sdk.BlockID{Position: summary.Position, Root: summary.BlockRoot}, Accounts: state.Accounts}, nil
}

// getDayPeriod returns the slots that start on a day.
func getDayPeriod(config types.Config, date, timeZone string) (statement.Period, error) {
	location, err := time.LoadLocation(timeZone)
	if err != nil {
		return statement.Period{}, fmt.Errorf("--time-zone=%q, expected an IANA name such as Europe/Berlin", timeZone)
	}
	day, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return statement.Period{}, fmt.Errorf("--date=%q, expected YYYY-MM-DD", date)
	}
	start, end := findDayStart(day, location), findDayStart(day.AddDate(0, 0, 1), location)
	firstSlot, lastSlot := config.SlotAt(start.UnixMilli()-1)+1, config.SlotAt(end.UnixMilli()-1)
	if lastSlot < 0 {
		return statement.Period{}, fmt.Errorf("--date=%s, expected %s, the day of the genesis, or later",
			date, statement.GetSlotTime(config, 0).Format(time.DateOnly))
	}
	return statement.Period{FromSlot: uint64(max(firstSlot, 0)), ToSlot: uint64(lastSlot)}, nil
}

// findDayStart returns the first instant at which location has the date of utcMidnight. A change of the clocks can skip or repeat 00:00.
func findDayStart(utcMidnight time.Time, location *time.Location) time.Time {
	const maxOffsetSeconds = 24 * 60 * 60
	earliest := utcMidnight.Unix() - maxOffsetSeconds
	seconds := sort.Search(2*maxOffsetSeconds, func(seconds int) bool {
		_, offsetSeconds := time.Unix(earliest+int64(seconds), 0).In(location).Zone()
		return seconds+offsetSeconds >= maxOffsetSeconds
	})
	return time.Unix(earliest+int64(seconds), 0)
}
