// Command puddlewick is the command-line tool for banks, operators and the consortium.
//
// Each top-level command has its own file and one line in newRootCommand. A command writes to
// command.OutOrStdout, and command.Context is cancelled by SIGINT, SIGTERM and SIGHUP.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// version is set by the build with -X main.version.
var version = "0.1.0"

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "puddlewick",
		Short:         "Run a Puddlewick network and settle payments on it",
		Version:       version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		// One line for each top-level command.
		newDevnetCommand(),
		newScenarioCommand(),
		newDeploymentCommand(),
		newMemberCommand(),
		newKeysCommand(),
		newGenesisCommand(),
		newCredentialCommand(),
		newGovernanceCommand(),
		newCheckpointCommand(),
		newDoctorCommand(),
		newDashboardCommand(),
		newTransferCommand(),
		newGatewayCommand(),
		newOutboxCommand(),
		newAccountCommand(),
		newStatementCommand(),
		newFeedCommand(),
		newReceiptCommand(),
		newAuditCommand(),
		newLoadCommand(),
		newStateCommand(),
		newFuzzCommand(),
		newConformanceCommand(),
	)
	return root
}

func main() {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "puddlewick:", err)
		os.Exit(getExitStatus(err))
	}
}
