package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/archiver"
	"puddlewick.example/puddlewick/internal/servicelog"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
)

func newArchiveCommand() *cobra.Command {
	return newCommandGroup("archive", "Keep the history that nodes prune", newArchiveExportCommand(), newArchiveVerifyCommand())
}

type archiveExportFlags struct {
	*connectionFlags
	options                     archiver.Options
	metricsAddress              string
	isFollowing, checksAllFiles bool
	isJSON                      *bool
}

func newArchiveExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --output DIRECTORY",
		Short: "Write the finalized history as files that any static HTTP server can serve",
		Long: "Write the finalized history as immutable files that verify against the genesis. It continues an existing archive,\n" +
			"fills its gaps and replaces damaged files, from the nodes or from another member's --archive.\n" +
			"The exit status is 0 only if the archive is complete and current.",
		Args: cobra.NoArgs,
	}
	flags := &archiveExportFlags{connectionFlags: addConnectionFlags(command), isJSON: addJSONFlag(command)}
	command.Flags().StringVar(&flags.options.Path, "output", "", "the archive's `directory`; created if it does not exist")
	command.Flags().BoolVar(&flags.isFollowing, "follow", false, "keep running, and write a file for each epoch")
	command.Flags().BoolVar(&flags.checksAllFiles, "check-all", false, "first verify the checksums of every file, instead of up to 1 GiB of them")
	command.Flags().StringVar(&flags.metricsAddress, "metrics-address", "", "`HOST:PORT` at which --follow serves Prometheus's metrics, without TLS")
	addDecimalFlag(command, &flags.options.FromSlot, "from-slot", "first `slot` that the archive should have")
	addDecimalFlag(command, &flags.options.FileSlots, "file-slots",
		"`count` of slots in one file, which must be well below what the nodes keep (default: an epoch)")
	requireFlags(command, "output")
	command.MarkFlagsMutuallyExclusive("follow", "json")
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runExport(command) }
	return command
}

func (f *archiveExportFlags) checkValues() error {
	switch {
	case f.options.Path == "" || strings.Contains(f.options.Path, "://"):
		return fmt.Errorf("--output=%q, expected a local directory; copy that to the server", f.options.Path)
	case max(f.options.FromSlot, f.options.FileSlots) > math.MaxInt32:
		return fmt.Errorf("--from-slot=%d and --file-slots=%d, expected both at most %d", f.options.FromSlot, f.options.FileSlots, math.MaxInt32)
	case f.metricsAddress != "" && !f.isFollowing:
		return errors.New("--metrics-address needs --follow")
	}
	return nil
}

func (f *archiveExportFlags) runExport(command *cobra.Command) error {
	if err := f.checkValues(); err != nil {
		return err
	}
	f.archiveLocations = append([]string{f.options.Path}, f.archiveLocations...)
	c, err := f.openConnection()
	if err != nil {
		return err
	}
	log := command.ErrOrStderr()
	if f.isFollowing {
		servicelog.IgnoreStreamSignals()
		queue := servicelog.StartQueue(log, maxQueuedLogLines, slog.NewTextHandler(log, nil))
		defer queue.FlushLines()
		log = queue
	}
	options := f.options
	options.Chain, options.Logger, options.ScrubBytes = c.network.GetChain(), slog.New(slog.NewTextHandler(log, nil)), archiver.DefaultScrubBytes
	if f.checksAllFiles {
		options.ScrubBytes = math.MaxUint64
	}
	options.Nodes, _, err = c.openVerifyingPool(0)
	if err != nil {
		return err
	}
	ctx := command.Context()
	exporter, err := archiver.Open(ctx, options)
	if err != nil {
		return err
	}
	defer exporter.Close()
	if f.isFollowing {
		return followWithMetrics(ctx, exporter, f.metricsAddress)
	}
	requestTime := time.Now()
	last, err := options.Nodes.WaitForCurrentProof(ctx, requestTime)
	freshness := options.Nodes.GetFreshness(last, requestTime)
	if errors.Is(err, sdk.ErrInconclusive) {
		err = fmt.Errorf("%w: the archive ends at %s: %w", sdk.ErrNotCurrent, freshness.FormatFinality(), err)
	}
	if err := c.recordFreshness(freshness, err); err != nil {
		return err
	}
	if options.FromSlot > max(last.GetSlot(), 1) {
		return fmt.Errorf("--from-slot=%d, expected at most the finalized slot=%d; --follow waits for a later one", options.FromSlot, last.GetSlot())
	}
	if err := exporter.ExportUntil(ctx, last); err != nil {
		return err
	}
	status := exporter.GetStatus()
	if *f.isJSON {
		return errors.Join(c.printAnswerJSON(command.OutOrStdout(), status), status.CheckComplete())
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n%s", describeArchive(options.Path, status), c.describeFreshness())
	return errors.Join(err, status.CheckComplete())
}

func followWithMetrics(ctx context.Context, exporter *archiver.Exporter, metricsAddress string) error {
	if metricsAddress != "" {
		listener, err := net.Listen("tcp", metricsAddress)
		if err != nil {
			return fmt.Errorf("--metrics-address: %w", err)
		}
		server := &http.Server{Handler: exporter.NewMetricsHandler(ctx), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
		go func() { _ = server.Serve(listener) }() // An alert reports a failure.
		defer server.Close()
	}
	exporter.FollowChain(ctx)
	return nil
}

func describeArchive(location string, status archiver.Status) string {
	return fmt.Sprintf("%s has file_count=%d and %d bytes, up to the finalized slot %d", location, status.FileCount, status.ByteCount, status.GetLastSlot())
}

func newArchiveVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify DIRECTORY|URL",
		Short: "Verify every file of an archive against the genesis, without a node",
		Long: "Verify every checksum, block root, proposer signature and finality proof of an archive, and list its gaps and damaged files.\n" +
			"It executes no transfer: audit --archive does. The exit status is 0 only if the archive is complete up to its last file.",
		Args: cobra.ExactArgs(1),
	}
	flags, isJSON := addNetworkFlags(command), addJSONFlag(command)
	var fromSlot uint64
	addDecimalFlag(command, &fromSlot, "from-slot", "first `slot` that the archive should have")
	command.Flags().StringVar(&flags.caPath, "ca-file", "", "PEM `file` that verifies the server's certificate (default: the system's roots)")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		flags.archiveLocations = arguments
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		source, err := c.openArchive()
		if err != nil {
			return err
		}
		verifier, err := sdk.NewVerifier(c.network)
		if err != nil {
			return err
		}
		bar := newProgressBar(command, 1, "verifying files")
		result, err := archiver.VerifyFiles(command.Context(), source, c.network.GetChain(),
			verifier.GetGenesisState().Core.Sets.Active, min(fromSlot, types.SegmentBase-1), func(count, total int) {
				bar.ChangeMax(total + 1)
				_ = bar.Set(count) // A failure to draw does not stop the verification.
			})
		_ = bar.Finish()
		if err != nil {
			return err
		}
		if fromSlot > max(result.GetLastSlot(), 1) {
			err = fmt.Errorf("--from-slot=%d, expected at most the archive's last slot=%d", fromSlot, result.GetLastSlot())
		}
		return errors.Join(printVerification(command.OutOrStdout(), arguments[0], result, *isJSON), result.CheckComplete(), err)
	}
	return command
}

func printVerification(output io.Writer, location string, result archiver.Verification, isJSON bool) error {
	if isJSON {
		return printJSON(output, result)
	}
	lines := append(result.Failures, describeArchive(location, result.Status),
		fmt.Sprintf("%d blocks with %d transfers are verified", result.BlockCount, result.TransferCount))
	_, err := fmt.Fprintln(output, strings.Join(lines, "\n"))
	return err
}

// openArchive returns nil without --archive. It trusts the system's roots and --ca-file, which may have only the nodes' certificates.
func (c *connection) openArchive() (*archive.Archive, error) {
	if len(c.archiveLocations) == 0 {
		return nil, nil
	}
	options := archive.Options{GenesisRoot: c.network.GenesisRoot}
	if c.caPath != "" {
		content, err := os.ReadFile(c.caPath)
		if err == nil {
			options.RootCAs, err = x509.SystemCertPool()
		}
		if err != nil {
			return nil, fmt.Errorf("read certificates: %w", err)
		}
		options.RootCAs.AppendCertsFromPEM(content)
	}
	return archive.Open(c.archiveLocations, options)
}
