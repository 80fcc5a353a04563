// Command teal is a Puddlewick node with one mutable state and undo logs.
package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/vectors"
)

var version = "0.4.0"

func main() {
	command := newRunCommand("teal/" + version)
	command.SilenceUsage, command.SilenceErrors = true, true
	command.SetVersionTemplate("{{.Version}}\n")
	command.CompletionOptions.DisableDefaultCmd = true
	command.AddCommand(newGenesisCommand(), &cobra.Command{
		Use: "vector-runner", Short: "Answer conformance vectors on standard input", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return vectors.Run(os.Stdin, os.Stdout) },
	})
	if err := command.Execute(); err != nil {
		exitWithError(err)
	}
}

// exitWithError ends the process with one line on standard error.
func exitWithError(err error) {
	time.AfterFunc(flushTimeout, func() { os.Exit(1) }) // The write blocks if nothing reads standard error.
	fmt.Fprintln(os.Stderr, "teal:", strings.ReplaceAll(err.Error(), "\n", "; "))
	os.Exit(1)
}

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{Use: "genesis", Short: "Print the genesis root and compare it with the pinned one", Args: cobra.NoArgs}
	path := command.Flags().String("network-dir", "", "directory with genesis.ssz and network.yaml")
	cobra.CheckErr(command.MarkFlagRequired("network-dir"))
	command.RunE = func(*cobra.Command, []string) error {
		directory, err := options.ReadNetworkDirectory(*path)
		if err != nil {
			return err
		}
		_, _, block, err := directory.BuildGenesis((*state.State).ComputeRoot)
		if err != nil {
			return err
		}
		fmt.Printf("%#x\n", block.Header.ComputeRoot())
		return directory.CheckRoot("genesis.ssz", block.Header.ComputeRoot())
	}
	return command
}
