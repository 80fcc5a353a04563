package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/monitor"
	"puddlewick.example/puddlewick/sdk"
)

const (
	maxStatusRows = 24
	// reservedTerminalRows keeps the commands that `devnet up` printed on the screen.
	reservedTerminalRows = 10
	// pollTimePerNode slows the refresh of a large network, so that watching it costs little.
	pollTimePerNode = 5 * time.Millisecond
)

func newDevnetStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show each node's state, head and finalized root", Args: cobra.NoArgs}
	command.RunE = addDevnetFlags(command).runOnDevnet(addStatusFlags(command))
	return command
}

// addStatusFlags defines the flags of a status command and returns its body.
func addStatusFlags(command *cobra.Command) func(*cobra.Command, *devnet.Network) error {
	isJSON := addJSONFlag(command)
	shouldWatch := command.Flags().Bool("watch", false, "keep the table current until Ctrl-C, which leaves the network running")
	command.MarkFlagsMutuallyExclusive("json", "watch")
	return func(command *cobra.Command, network *devnet.Network) error {
		if *shouldWatch {
			return watchNetwork(command, network, nil)
		}
		var poller monitor.Monitor
		defer poller.Close()
		status, err := pollNetwork(command.Context(), &poller, network)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), status)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s%s\n", status.FormatTable(maxStatusRows), status.FormatSummary())
		return err
	}
}

func pollNetwork(ctx context.Context, poller *monitor.Monitor, network *devnet.Network) (monitor.Status, error) {
	if err := network.Refresh(); err != nil {
		return monitor.Status{}, err
	}
	return poller.Poll(ctx, network.GetDirectory())
}

// watchNetwork shows the status until the command is interrupted. demonstration may be nil.
func watchNetwork(command *cobra.Command, network *devnet.Network, demonstration *demonstrationLoad) error {
	ctx, cancel := context.WithCancel(command.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	if demonstration != nil {
		background.Go(func() { demonstration.runLoad(ctx, network.GetDirectory()) })
	}
	var poller monitor.Monitor
	defer poller.Close()
	display := statusDisplay{output: command.OutOrStdout()}
	for {
		status, err := pollNetwork(ctx, &poller, network)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		summary := status.FormatSummary()
		if demonstration != nil {
			summary += demonstration.getNotice()
		}
		display.showStatus(status, summary)
		_ = sdk.Sleep(ctx, max(time.Second, time.Duration(len(status.Nodes))*pollTimePerNode)) // The next poll sees the interruption.
	}
}

// statusDisplay redraws a table on a terminal, and prints each new summary line anywhere else.
type statusDisplay struct {
	output        io.Writer
	lastSummary   string
	lastLineCount int
}

func (d *statusDisplay) showStatus(status monitor.Status, summary string) {
	width, height, isTerminal := getTerminalSize(d.output)
	if !isTerminal {
		if summary != d.lastSummary {
			fmt.Fprintln(d.output, summary)
		}
		d.lastSummary = summary
		return
	}
	var frame strings.Builder
	if d.lastLineCount > 0 {
		fmt.Fprintf(&frame, "\r\x1b[%dA", d.lastLineCount) // To the first line of the last frame.
	}
	lines := strings.Split(status.FormatTable(max(height-reservedTerminalRows, 4))+summary, "\n")
	for _, line := range lines {
		fmt.Fprintf(&frame, "%.*s\x1b[K\n", width-1, line) // A wrapped line would break the count.
	}
	d.lastLineCount = len(lines)
	fmt.Fprint(d.output, frame.String(), "\x1b[J")
}

func getTerminalSize(output io.Writer) (width, height int, isTerminal bool) {
	file, isFile := output.(*os.File)
	if !isFile {
		return 0, 0, false
	}
	width, height, err := term.GetSize(int(file.Fd()))
	return width, height, err == nil && width > 0
}
