package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/member"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newMemberCommand() *cobra.Command {
	return newCommandGroup("member", "Generate a member's keys and configure its nodes", newMemberInitCommand(), newMemberAddNodeCommand(), newMemberConfigureCommand())
}

func addMemberDirectoryFlag(command *cobra.Command) *string {
	path := command.Flags().String("dir", "", "the member's `directory` of keys")
	requireFlags(command, "dir")
	return path
}

// addNewNodeFlags defines the flags for nodes that are given as arguments, and returns their parser.
func addNewNodeFlags(command *cobra.Command) func(arguments []string) (member.NodeOptions, error) {
	options := member.NodeOptions{Stake: 32}
	command.Flags().IntVar(&options.ValidatorCount, "validators", 32, "validators in each node's key group; 0 for nodes without stake")
	addDecimalFlag(command, &options.Stake, "stake", "the stake of each validator")
	return func(arguments []string) (member.NodeOptions, error) {
		for _, argument := range arguments {
			spec, err := member.ParseNodeSpec(argument)
			if err != nil {
				return options, err
			}
			options.Specs = append(options.Specs, spec)
		}
		return options, nil
	}
}

func newMemberInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init [CLIENT@HOST:PORT...]",
		Short: "Generate a member's keys and its public contribution file",
		Long: `Generate the member key, account keys, and for each node a node key, a signer key and a key group.
HOST:PORT is where other members reach the node. It also uses PORT+1 (signers and forwarded
transfers) and PORT+2 (the API, on loopback). Only contribution.json leaves this machine.`,
		Example: `  puddlewick member init --dir alder --name "Alder Bank" --accounts 2 heron@n1.alder.example:9000 coot@n2.alder.example:9000`,
	}
	path, parseNodes := addMemberDirectoryFlag(command), addNewNodeFlags(command)
	var options member.Options
	command.Flags().StringVar(&options.Name, "name", "", "the member's name, at most 32 bytes")
	command.Flags().IntVar(&options.AccountCount, "accounts", 1, "accounts to have at genesis")
	addDecimalFlag(command, &options.InitialBalance, "initial-balance", "each account's balance at genesis, in `minor-units`")
	requireFlags(command, "name")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Nodes, err = parseNodes(arguments); err != nil {
			return err
		}
		directory, err := member.Create(*path, options)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Member key: %s\nSend %s to the consortium. Back up the rest of %s, and keep it secret.\n", directory.Contribution.PublicKey, directory.GetContributionPath(), *path)
		return nil
	}
	return command
}

func newMemberAddNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "add-node CLIENT@HOST:PORT...", Short: "Generate the keys of more nodes and update the contribution file", Args: cobra.MinimumNArgs(1)}
	path, parseNodes := addMemberDirectoryFlag(command), addNewNodeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := parseNodes(arguments)
		if err != nil {
			return err
		}
		directory, err := member.Open(*path)
		if err != nil {
			return err
		}
		if err := directory.AddNodes(options); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "%s now has %d nodes. `governance create change-set --add` registers their key groups, and `member configure` makes them runnable.\n",
			directory.GetContributionPath(), len(directory.Contribution.Nodes))
		return nil
	}
	return command
}

func newMemberConfigureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "configure",
		Short: "Write credentials and configuration files for the member's nodes and signers",
		Long: `Make each directory under DIR/nodes self-contained and runnable. Existing configuration files stay.
It works offline from the genesis. With --node it uses that node's finalized state instead, which
a member or a key group that was added later needs.`,
		Args: cobra.NoArgs,
	}
	path, flags, isJSON := addMemberDirectoryFlag(command), addConnectionFlags(command), addJSONFlag(command)
	lifetime := addLifetimeFlag(command, defaultCredentialLifetime)
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, openErr := member.Open(*path)
		expiryTime, expiryErr := getExpiryTime(*lifetime)
		c, err := flags.openConnection()
		if err := errors.Join(openErr, expiryErr, err); err != nil {
			return err
		}
		core, err := c.getRegistryState(command)
		if err != nil {
			return err
		}
		configuration, err := directory.Configure(c.network, core, uint64(expiryTime.Unix()))
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), configuration)
		}
		printMemberConfiguration(command.OutOrStdout(), configuration)
		return nil
	}
	return command
}

// getRegistryState returns the finalized state of --node, or else the genesis state.
func (c *connection) getRegistryState(command *cobra.Command) (*types.StateCore, error) {
	if len(c.nodeURLs) == 0 {
		_, snapshot, err := c.network.BuildGenesis()
		if err != nil {
			return nil, err
		}
		return &snapshot.State.Core, nil
	}
	manifest, err := c.fetchManifest(command, sdk.Finalized)
	if err != nil {
		return nil, err
	}
	return &manifest.Core, nil
}

func printMemberConfiguration(output io.Writer, configuration member.Configuration) {
	fmt.Fprintf(output, "This is member %d. Move each node's directory to its host, and run there:\n", configuration.Member)
	for _, node := range configuration.Nodes {
		fmt.Fprintf(output, "  %s --config-file %s\n", node.Client, quoteForShell(filepath.Join(node.Path, nodeconfig.NodeFileName)))
		if node.GroupID != nil {
			fmt.Fprintf(output, "  puddlewick-signer --config-file %s    # group %d\n", quoteForShell(filepath.Join(node.Path, nodeconfig.SignerFileName)), *node.GroupID)
		} else if node.IsGroupUnregistered {
			fmt.Fprintln(output, "  # Its key group is not registered. After the set change, run this command again with --node.")
		}
	}
}
