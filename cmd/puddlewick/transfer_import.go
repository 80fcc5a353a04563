package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/paymentbatch"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// Nearly all the heap of a large batch is live until its end, and the collector's default would double it.
const (
	minLargeBatch       = 100_000
	largeBatchGCPercent = 12
	// Parsing makes far more garbage, so it gets more room.
	minLargeFileBytes  = 64 << 20
	largeFileGCPercent = 40
)

// batchFlags are shared by the commands that deliver many payments.
type batchFlags struct {
	*connectionFlags
	wait, outputPath, format *string
	isJSON                   *bool
	requiresFunds            bool
	applyTimeout             func() (context.Context, context.CancelFunc)
}

func addBatchFlags(command *cobra.Command) *batchFlags {
	return &batchFlags{
		connectionFlags: addOutboxFlags(command), wait: addWaitFlag(command), isJSON: addJSONFlag(command), applyTimeout: addTimeoutFlag(command),
		outputPath: command.Flags().String("output", "", "write each payment's result to this `file`, or - for standard output"),
		format:     addChoiceFlag(command, "format", "csv", "format of --output", "csv", "pacs.002"),
	}
}

// batchSummary counts a file's payments. Known ones were in the outbox or on the chain before this run.
type batchSummary struct {
	// PaidCount and PaidTotal cover the settled payments, of this run or an earlier one. A dry run has neither.
	PaidCount *int   `json:"paid_count,omitempty"`
	PaidTotal string `json:"paid_total,omitempty"`

	IsDryRun     bool   `json:"dry_run"`
	PaymentCount int    `json:"payments"`
	Total        string `json:"total"`
	NewCount     int    `json:"new"`
	KnownCount   int    `json:"known"`
	// LateCount of the new payments are past their time limit.
	LateCount int `json:"late,omitempty"`
	// Statuses is empty in a dry run.
	Statuses map[sdk.Status]int `json:"statuses,omitempty"`
}

func newTransferImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Send the payments of a CSV, pacs.008 or pacs.009 file",
		Long: "Check a whole payment file, store it in the outbox and send it. One invalid row refuses the file.\n" +
			"Running the command again is safe: a UETR is paid once, and the rerun reports its result.\n" +
			"The exit status is 3 if a payment is rejected or expired, and 4 if one is unverified.",
		Example: "  puddlewick transfer import payments.csv --devnet DIR --output results.csv",
		Args:    cobra.ExactArgs(1),
	}
	flags := addBatchFlags(command)
	isDryRun := command.Flags().Bool("dry-run", false, "check the file, the accounts, the keys and the UETRs, and send nothing")
	command.Flags().BoolVar(&flags.requiresFunds, "require-funds", false, "refuse the file unless each sender's balance covers its new and its queued payments")
	mappingPath := addMappingFlag(command)
	separator := addDecimalSeparatorFlag(command)
	parties := addChoiceFlag(command, "parties", "", "elements of a pacs message that identify the accounts", "agents", "accounts")
	var options paymentfile.Options
	command.Flags().BoolVar(&options.AllowFutureDates, "allow-future-dates", false, "settle now even if the settlement date is after today")
	command.Flags().BoolVar(&options.AllowPastDates, "allow-past-dates", false, "settle now even if the settlement date is before today")
	command.Flags().StringArrayVar(&options.IgnoredColumns, "ignore-column", nil, "`name` of a CSV column that does not affect the payments; may be repeated")
	command.Flags().StringArrayVar(&options.ClearingSystems, "clearing-system", nil,
		"`code` in ClrSys or ClrChanl that your bank routes to this network; may be repeated")
	addMessageFlags(command, &options.SettlementTimeZone, &options.EnvelopeElements)
	addExpectedTotalFlags(command, &options)
	command.MarkFlagsMutuallyExclusive("dry-run", "output")

	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		defer flags.guardOutput(command, arguments[0], *mappingPath)(&err)
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		options.Currency, options.DecimalSeparator, options.Parties = c.getCurrency(), paymentfile.DecimalSeparator(*separator), paymentfile.Parties(*parties)
		options.Mapping, err = readMappingFile(*mappingPath)
		if err != nil {
			return err
		}
		options.GetFinalizedTime = func() time.Time { return c.readFinalizedTime(command.Context()) }
		if info, err := os.Stat(arguments[0]); err == nil && info.Size() >= minLargeFileBytes {
			setGCPercent(largeFileGCPercent)
		}
		file, err := readInputFile(arguments[0], func(input io.Reader) (*paymentfile.File, error) { return paymentfile.Read(input, options) })
		if err != nil {
			return err
		}
		inputPaths := []string{c.getOutboxPath(), arguments[0], *mappingPath}
		box, err := c.openOutbox(flags.applyTimeout, file.Payments[0].Sender, command.ErrOrStderr())
		if err != nil {
			return errors.Join(describeUnsentRun(err), flags.writeUnknownResults(command, c, file, inputPaths))
		}
		defer box.Close()
		if err := checkDistinctOutput(*flags.outputPath, inputPaths...); err != nil {
			return err
		}
		return flags.runBatch(command, c, box, paymentbatch.New(file, c.network.Config, time.Now()), *isDryRun)
	}
	return command
}

// readFinalizedTime returns the time of the latest block that a node proves, or zero. An import may queue payments while no node answers.
func (c *connection) readFinalizedTime(ctx context.Context) time.Time {
	nodes, _, err := c.openVerifyingPool(0)
	if err != nil {
		return time.Time{} // Opening the outbox reports it.
	}
	defer nodes.Close()
	sample, _ := nodes.SampleFinality(ctx) // It fails only if ctx has ended, which also ends the import.
	return paymentbatch.GetFinalizedTime(c.network.Config, sample.HighestPosition.GetSlot())
}

func addMappingFlag(command *cobra.Command) *string {
	return command.Flags().String("mapping", "", "CSV `file` that maps BICs and IBANs to accounts")
}

// readMappingFile returns the empty mapping for an empty path.
func readMappingFile(path string) (*paymentfile.Mapping, error) {
	if path == "" {
		return nil, nil
	}
	return readInputFile(path, paymentfile.ReadMapping)
}

func addDecimalSeparatorFlag(command *cobra.Command) *string {
	return addChoiceFlag(command, "decimal-separator", "", "resolves CSV numbers such as 1,234", "point", "comma")
}

func readInputFile[T any](path string, read func(io.Reader) (T, error)) (value T, err error) {
	input, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer input.Close()
	value, err = read(input)
	if err != nil {
		return value, fmt.Errorf("%s is invalid, and this run sent nothing:\n%w", path, err)
	}
	return value, nil
}

func newTransferResumeCommand() *cobra.Command {
	command := &cobra.Command{Use: "resume", Short: "Send every payment of the outbox that has no final result", Args: cobra.NoArgs}
	flags := addBatchFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		defer flags.guardOutput(command)(&err)
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		if _, err := os.Stat(c.outboxPath); c.outboxPath != "" && err != nil { // A new outbox would report that nothing is queued.
			return fmt.Errorf("--outbox must name an existing outbox: %w", err)
		}
		box, err := c.openOutbox(flags.applyTimeout, 0, command.ErrOrStderr())
		if err != nil {
			return err
		}
		defer box.Close()
		queued, err := box.ListQueued()
		if err := errors.Join(err, checkDistinctOutput(*flags.outputPath, c.getOutboxPath())); err != nil {
			return err
		}
		err = flags.runBatch(command, c, box, paymentbatch.FromQueue(queued, c.network.Config), false)
		ctx, cancel := flags.applyTimeout()
		defer cancel()
		return errors.Join(err, checkDroppedPayments(ctx, box, command.ErrOrStderr()))
	}
	return command
}

// runBatch enqueues and delivers a file. After an interrupt or a timeout it still writes the results so far.
func (f *batchFlags) runBatch(command *cobra.Command, c *connection, box *outbox.Outbox, batch *paymentbatch.Batch, isDryRun bool) (err error) {
	var output *outputFile
	if *f.outputPath != "" {
		output, err = createOutput(command, *f.outputPath)
		if err != nil {
			return err
		}
		defer output.discardContent()
	}
	if len(batch.Payments) >= minLargeBatch {
		setGCPercent(largeBatchGCPercent)
	}
	ctx, cancel := f.applyTimeout()
	defer cancel()
	// A run that ends without results must not leave those of an earlier file in --output.
	failRun := func(cause error) error {
		if _, isInvalid := errors.AsType[paymentfile.ValidationErrors](cause); isInvalid { // Its rows may be misread.
			return cause
		}
		return errors.Join(cause, f.commitResults(output, c, batch, listUnknownResults(batch.Payments)))
	}
	summary, err := f.admitBatch(ctx, c, box, batch, isDryRun)
	if errors.Is(err, outbox.ErrPossiblyQueued) {
		return failRun(fmt.Errorf("%w\nrun the command again to continue", err))
	}
	if err != nil {
		return failRun(describeUnsentRun(err))
	}
	if isDryRun {
		return f.printSummary(command, summary)
	}

	stage, bar := stageByName[*f.wait], newProgressBar(command, len(batch.Payments), "")
	results, deliveryError := box.DeliverLarge(ctx, batch.Payments, stage, func(progress outbox.Progress) {
		bar.Describe(fmt.Sprintf("%d acknowledged, %d included, %d finalized", progress.Acknowledged, progress.Included, progress.Finalized))
		_ = bar.Set(progress.GetCount(stage)) // A failure to draw does not stop the payments.
	})
	_ = bar.Finish()
	if deliveryError != nil {
		deliveryError = fmt.Errorf("%w\nthe payments are in the outbox and may still settle; run the command again to continue", deliveryError)
		if results == nil {
			return failRun(deliveryError)
		}
	}
	paidCount, paidTotal := paymentfile.SumPaid(batch.ConvertResults(results), c.getCurrency())
	summary.PaidCount, summary.PaidTotal = &paidCount, paidTotal+" "+c.getCurrency().Code
	summary.Statuses = map[sdk.Status]int{}
	for _, result := range results {
		summary.Statuses[result.Status]++
	}
	err = f.commitResults(output, c, batch, results)
	err = errors.Join(f.printSummary(command, summary), deliveryError, err)
	if count := summary.Statuses[outbox.StatusUnverified]; err == nil && count > 0 {
		return exitError{exitUnverified, fmt.Errorf(
			"%d of %d payments are unverified: %s\ndo not pay them again; import the file with the outbox that sent them, or find each UETR in your records",
			count, len(batch.Payments), paymentfile.UnverifiedExplanation)}
	}
	if count := summary.Statuses[sdk.StatusRejected] + summary.Statuses[sdk.StatusExpired]; err == nil && count > 0 {
		return exitError{exitRejected, fmt.Errorf("%d of %d payments are rejected or expired", count, len(batch.Payments))}
	}
	return err
}

func (f *batchFlags) admitBatch(ctx context.Context, c *connection, box *outbox.Outbox, batch *paymentbatch.Batch, isDryRun bool) (batchSummary, error) {
	summary := batchSummary{IsDryRun: isDryRun, PaymentCount: len(batch.Payments)}
	if batch.File.Total != 0 {
		summary.Total = c.formatMoney(batch.File.Total)
	}
	if *f.format == "pacs.002" {
		if err := batch.CheckISOAmounts(c.getCurrency()); err != nil {
			return summary, err
		}
	}
	var counts paymentbatch.Counts
	var err error
	if isDryRun || f.requiresFunds {
		counts, err = batch.Check(ctx, box)
	}
	if errors.Is(err, sdk.ErrInconclusive) && ctx.Err() == nil { // A node answers, but the proof may take epochs.
		counts, err = batch.CheckWithRetry(ctx, box)
	}
	if err == nil && f.requiresFunds {
		err = batch.CheckFunds(ctx, box, c.getCurrency(), c.readBalances)
	}
	if err == nil && !isDryRun {
		counts, err = batch.Enqueue(ctx, box)
	}
	summary.NewCount, summary.KnownCount, summary.LateCount = counts.NewCount, summary.PaymentCount-counts.NewCount, counts.LateCount
	return summary, err
}

func describeUnsentRun(cause error) error {
	return fmt.Errorf("this run sent nothing, but an earlier one may have:\n%w", cause)
}

// writeUnknownResults replaces the results of an earlier file in --output when runBatch cannot start.
func (f *batchFlags) writeUnknownResults(command *cobra.Command, c *connection, file *paymentfile.File, inputPaths []string) error {
	if err := checkDistinctOutput(*f.outputPath, inputPaths...); err != nil || *f.outputPath == "" {
		return err
	}
	batch := paymentbatch.New(file, c.network.Config, time.Now())
	return writeOutput(command, *f.outputPath, func(output io.Writer) error {
		return f.writeResults(output, c, batch, listUnknownResults(batch.Payments))
	})
}

func listUnknownResults(payments []outbox.Payment) iter.Seq2[int, outbox.Result] {
	return func(yield func(int, outbox.Result) bool) {
		for index, payment := range payments {
			if !yield(index, outbox.Result{Payment: payment, TransferStatus: sdk.TransferStatus{Status: sdk.Status(paymentfile.StatusUnknown)}}) {
				return
			}
		}
	}
}

// commitResults does nothing if output is nil.
func (f *batchFlags) commitResults(output *outputFile, c *connection, batch *paymentbatch.Batch, results iter.Seq2[int, outbox.Result]) error {
	if output == nil {
		return nil
	}
	if err := f.writeResults(output, c, batch, results); err != nil {
		return err
	}
	return output.commitContent()
}

func (f *batchFlags) writeResults(output io.Writer, c *connection, batch *paymentbatch.Batch, results iter.Seq2[int, outbox.Result]) error {
	if *f.format == "csv" {
		return paymentfile.WriteResultsCSV(output, c.getCurrency(), batch.ConvertResults(results))
	}
	return paymentfile.WriteResultsPacs002(output, c.getCurrency(), paymentfile.NewMessageHeader(), batch.File, batch.ConvertResults(results))
}

func (f *batchFlags) printSummary(command *cobra.Command, summary batchSummary) error {
	output := command.OutOrStdout()
	if *f.outputPath == "-" {
		output = command.ErrOrStderr()
	}
	if *f.isJSON {
		return printJSON(output, summary)
	}
	text := ""
	if summary.PaidCount != nil {
		text = fmt.Sprintf("paid      %d, total %s\n", *summary.PaidCount, summary.PaidTotal)
	}
	text += fmt.Sprintf("payments  %d (%d new, %d known from an earlier run)\n", summary.PaymentCount, summary.NewCount, summary.KnownCount)
	if summary.Total != "" {
		text += fmt.Sprintf("total     %s\n", summary.Total)
	}
	if summary.LateCount > 0 {
		text += fmt.Sprintf("late      %d (past their time limit, so they expire)\n", summary.LateCount)
	}
	for _, status := range []sdk.Status{sdk.StatusSettled, outbox.StatusUnverified, sdk.StatusRejected, sdk.StatusExpired, sdk.StatusIncluded, sdk.StatusPending} {
		if count := summary.Statuses[status]; count > 0 {
			text += fmt.Sprintf("%-9s %d\n", status, count)
		}
	}
	if summary.IsDryRun {
		text += "dry run: the file is valid, and nothing was sent\n"
	} else if summary.Statuses[sdk.StatusIncluded]+summary.Statuses[sdk.StatusPending] > 0 {
		text += "not all are finalized: run the command again with --wait finalized for the results\n"
	}
	_, err := io.WriteString(output, text)
	return err
}
