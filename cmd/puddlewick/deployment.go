package main

import (
	"crypto/rand"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/deployment"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

func newDeploymentCommand() *cobra.Command {
	status := &cobra.Command{Use: "status DIR", Short: "Show every node of a deployment, from any machine", Args: cobra.ExactArgs(1)}
	status.RunE = runOnDeployment(&devnet.RunOptions{}, addStatusFlags(status))
	stop := &cobra.Command{Use: "stop HOST_DIR", Short: "Stop this host's nodes and signers", Args: cobra.ExactArgs(1)}
	stop.RunE = runOnHost(&devnet.RunOptions{}, stopNetwork)
	return newCommandGroup("deployment", "Run a test network on several machines", newDeploymentCreateCommand(), newDeploymentStartCommand(), stop, status)
}

func runOnDeployment(options *devnet.RunOptions, run func(*cobra.Command, *devnet.Network) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		flags := devnetFlags{path: arguments[0], runOptions: *options}
		return flags.runOnDevnet(run)(command, nil)
	}
}

func runOnHost(options *devnet.RunOptions, run func(*cobra.Command, *devnet.Network) error) func(*cobra.Command, []string) error {
	return runOnDeployment(options, func(command *cobra.Command, network *devnet.Network) error {
		if directory := network.GetDirectory(); directory.Host == "" {
			return fmt.Errorf("%s is not the directory of one host, expected hosts/HOST of a deployment", directory.Path)
		}
		return run(command, network)
	})
}

func newDeploymentCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create HOSTS_FILE",
		Short: "Write one self-contained directory for each host",
		Long: `Write one self-contained directory for each host under OUTPUT/hosts. HOSTS_FILE is a YAML list:

  - {host: 192.0.2.1, site: east, nodes: 3}
  - {host: node2.example, site: west, nodes: 3}

OUTPUT itself is what --devnet takes to reach the running network. Every key comes from one seed,
so this is for tests; "member init" starts a real network.`,
		Args: cobra.ExactArgs(1),
	}
	chain := &chainFlags{options: devnet.NewOptions()}
	chain.options.Seed, chain.options.GenesisDelay = "", 5*time.Minute
	command.Flags().AddFlagSet(newChainFlagSet(chain))
	command.Flags().Lookup("seed").Usage += " (default: random)"
	outputPath := command.Flags().String("output", "", "the `directory` to create")
	basePort := command.Flags().Int("base-port", 9000, "a host's node k uses this port + 3k (peers), + 3k + 1 (direct) and + 3k + 2 (API)")
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		hosts, err := deployment.ReadHosts(arguments[0])
		if err != nil {
			return err
		}
		options := chain.getOptions(command)
		if options.Seed == "" { // The ports are not on loopback, so the keys must not be public.
			options.Seed = devnetdir.Seed(rand.Text())
		}
		directory, err := deployment.Create(command.Context(), *outputPath, hosts, *basePort, options)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(),
			"Wrote %d nodes for %d hosts. Copy %s to each host, keeping the file modes, and before genesis at %s run there:\n  puddlewick deployment start DIR\n",
			len(directory.Nodes), len(hosts), deployment.GetHostPath(directory, "HOST"), time.Unix(int64(directory.GenesisTime), 0).Format(time.RFC3339))
		return nil
	}
	return command
}

func newDeploymentStartCommand() *cobra.Command {
	command := &cobra.Command{Use: "start HOST_DIR", Short: "Start this host's nodes and signers that are not running, and return", Args: cobra.ExactArgs(1)}
	options := &devnet.RunOptions{IsDetached: true}
	addResourceCheckFlag(command, options)
	dataPath := command.Flags().String("data-dir", "", "keep data in this `directory`, also in later starts (default HOST_DIR/data)")
	logPath := command.Flags().String("log-dir", "", "keep logs and signature logs in this `directory`, also in later starts (default HOST_DIR/logs)")
	shouldAssumeSynced := command.Flags().Bool("assume-synced", false, "for the first start of a whole network after its genesis time")
	command.RunE = runOnHost(options, func(command *cobra.Command, network *devnet.Network) error {
		if err := network.SetDirectories(*dataPath, *logPath); err != nil {
			return err
		}
		var nodeFlags []string
		if *shouldAssumeSynced {
			nodeFlags = append(nodeFlags, "--assume-synced")
		}
		if err := network.StartAll(command.Context(), nodeFlags...); err != nil {
			return err
		}
		directory := network.GetDirectory()
		fmt.Fprintf(command.OutOrStdout(), "The nodes of %s are running. Logs: %s\n", directory.Host, directory.GetLogDirectory())
		return nil
	})
	return command
}
