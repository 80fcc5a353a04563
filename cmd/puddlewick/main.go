// Command puddlewick is the command-line tool for banks, operators and the consortium.
//
// Each top-level command has its own file and one entry in newRootCommand. A command writes to
// command.OutOrStdout, and command.Context is cancelled by SIGINT, SIGTERM and, except in the gateway, SIGHUP.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/interrupt"
)

// version is set by the build with -X main.version.
var version = "0.4.0"

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "puddlewick",
		Short:         "Run a Puddlewick network and settle payments on it",
		Version:       version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addHelpGroup(root, "For banks:",
		newTransferCommand(), newGatewayCommand(), newOutboxCommand(), newAccountCommand(), newStatementCommand(), newFeedCommand(), newReceiptCommand())
	addHelpGroup(root, "For node operators:",
		newMemberCommand(), newKeysCommand(), newCredentialCommand(), newCheckpointCommand(),
		newArchiveCommand(), newDoctorCommand(), newDashboardCommand(), newStateCommand())
	addHelpGroup(root, "For the consortium:",
		newGenesisCommand(), newGovernanceCommand(), newAuditCommand())
	addHelpGroup(root, "For development and testing:",
		newDevnetCommand(), newDeploymentCommand(), newScenarioCommand(), newLoadCommand(), newConformanceCommand(), newFuzzCommand())
	return root
}

// addHelpGroup adds commands, which root's help lists under title.
func addHelpGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

func main() {
	ctx, stop := interrupt.NewContext()
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "puddlewick:", err)
		os.Exit(getExitStatus(err))
	}
}
