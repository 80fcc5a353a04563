package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/member"
	"puddlewick.example/puddlewick/internal/nodeconfig"
)

func newMemberCommand() *cobra.Command {
	return newCommandGroup("member", "Generate a member's keys and configure its nodes", newMemberInitCommand(),
		newMemberAddNodeCommand(), newMemberMoveNodeCommand(), newMemberConfigureCommand())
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
	command.Flags().BoolVar(&options.AllowsFewerClients, "allow-fewer-clients", false, "allow key groups although the member runs fewer than three clients")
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
transfers) and PORT+2 (the API, on loopback). A member with stake runs all three clients.
With --member-key and --account-key it uses existing keys, such as those in a PKCS#11 device.
Only contribution.json leaves this machine.`,
		Example: `  puddlewick member init --dir alder --name "Alder Bank" --accounts 2 \
      heron@n1.alder.example:9000 coot@n2.alder.example:9000 teal@n3.alder.example:9000`,
	}
	path, parseNodes := addMemberDirectoryFlag(command), addNewNodeFlags(command)
	var options member.Options
	command.Flags().StringVar(&options.Name, "name", "", "the member's name, at most 32 bytes")
	command.Flags().IntVar(&options.AccountCount, "accounts", 1, "accounts to have at genesis")
	addDecimalFlag(command, &options.InitialBalance, "initial-balance", "each account's balance at genesis, in `minor-units`")
	command.Flags().StringVar(&options.MemberKeyPath, "member-key", "", "`file` with an existing member key, or with its PKCS#11 URI (default: a new key)")
	command.Flags().StringArrayVar(&options.AccountKeyPaths, "account-key", nil,
		"`file` with an existing key for a genesis account, or with its PKCS#11 URI; may be repeated")
	command.MarkFlagsMutuallyExclusive("accounts", "account-key")
	requireFlags(command, "name")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		keyPaths := slices.Clone(options.AccountKeyPaths)
		if command.Flags().Changed("member-key") {
			keyPaths = append(keyPaths, options.MemberKeyPath)
		}
		// An unset shell variable must not put a plain key on the disk.
		if slices.ContainsFunc(keyPaths, func(path string) bool { return path == "" || strings.HasPrefix(path, "pkcs11:") }) {
			return errors.New("--member-key or --account-key is empty or a URI, expected a key file with mode 0600, which may contain a PKCS#11 URI")
		}
		options.Nodes, err = parseNodes(arguments)
		if err != nil {
			return err
		}
		directory, err := member.Create(*path, options)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Member key: %s\nSend %s to the consortium. Back up the rest of %s, and keep it secret.\n",
			directory.Contribution.PublicKey, directory.GetContributionPath(), *path)
		return nil
	}
	return command
}

func newMemberAddNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "add-node CLIENT@HOST:PORT...",
		Short: "Generate the keys of more nodes and update the contribution file", Args: cobra.MinimumNArgs(1)}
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
		err = directory.AddNodes(options)
		for _, unlistedPath := range directory.UnlistedPaths {
			printWarning(command, "keys that the contribution does not list were moved to %s. If an interrupted add-node left them, delete that directory.",
				unlistedPath)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(),
			"%s now has %d nodes. `governance create change-set --add` registers the key groups of those with validators, "+
				"and `member configure` makes every node runnable.\n",
			directory.GetContributionPath(), len(directory.Contribution.Nodes))
		return nil
	}
	return command
}

func newMemberMoveNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "move-node N HOST:PORT",
		Short:   "Change the address of nodes/N in its node.yaml, in every signer.yaml and in the contribution file",
		Example: "  puddlewick member move-node --dir alder 1 n4.alder.example:9000",
		Args:    cobra.ExactArgs(2),
	}
	path := addMemberDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		index, err := parseDecimalArgument("node", arguments[0])
		if err != nil {
			return err
		}
		directory, err := member.Open(*path)
		if err != nil {
			return err
		}
		publicKey, writtenPaths, err := directory.MoveNode(index, arguments[1])
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Node %d is now %s@%s. Copy these files to their hosts, and restart their processes one at a time:\n",
			index, publicKey, directory.Contribution.Nodes[index].PeerAddress)
		for _, writtenPath := range writtenPaths {
			fmt.Fprintln(command.OutOrStdout(), " ", writtenPath)
		}
		return nil
	}
	return command
}

func newMemberConfigureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "configure",
		Short: "Write credentials and configuration files for the member's nodes and signers",
		Long: `Make each directory under DIR/nodes self-contained and runnable. Existing configuration files stay,
except a signer.yaml that lists other members' nodes or requires only one of several clients.
Credentials that expire within 30 days are renewed. After a rotation of the member key, the
contribution is signed again.
` + registrySourceHelp,
		Args: cobra.NoArgs,
	}
	path, flags, isJSON := addMemberDirectoryFlag(command), addRegistryFlags(command), addJSONFlag(command)
	lifetime := addCredentialLifetimeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := member.Open(*path)
		if err != nil {
			return err
		}
		options, err := readConfigureOptions(command, flags, lifetime)
		if err != nil {
			return err
		}
		configuration, err := directory.Configure(options)
		if err != nil {
			return err
		}
		clients := directory.Contribution.ListClients()
		hasSigner := slices.ContainsFunc(configuration.Nodes, func(node member.ConfiguredNode) bool { return node.GroupID != nil })
		if hasSigner && len(clients) < genesis.ExpectedClientCount {
			printWarning(command, "this member runs only %s, so a bug in one client can stop or mislead its signers. "+
				"`member add-node --validators 0` adds nodes without a set change.", strings.Join(clients, " and "))
		}
		if *isJSON {
			return flags.printAnswerJSON(command.OutOrStdout(), configuration)
		}
		printMemberConfiguration(command.OutOrStdout(), configuration)
		return nil
	}
	return command
}

func readConfigureOptions(command *cobra.Command, flags *registryFlags, lifetime lifetimeFlag) (member.ConfigureOptions, error) {
	expiryTime, err := lifetime.getExpiryTime()
	if err != nil {
		return member.ConfigureOptions{}, err
	}
	c, finalized, err := flags.openRegistryCore(command.Context())
	if err != nil {
		return member.ConfigureOptions{}, err
	}
	options := member.ConfigureOptions{
		Network: c.network, Finalized: finalized, Head: finalized,
		Now: time.Now(), ExpiryTime: uint64(expiryTime.Unix()), ExpiryJitterSeconds: lifetime.getJitterSeconds(),
	}
	options.MayLackRevocations = flags.usesGenesis() && c.network.Config.SlotAt(options.Now.UnixMilli()) > 0
	if len(flags.nodeURLs) == 0 {
		return options, nil
	}
	head, err := c.fetchHeadCore(command.Context(), finalized)
	if err != nil {
		printWarning(command, "only finalized key groups are configured, because the head state is unavailable: %v", err)
		return options, nil
	}
	options.Head = head
	return options, nil
}

func printMemberConfiguration(output io.Writer, configuration member.Configuration) {
	fmt.Fprintf(output, "This is member %d. Copy each node's directory to its host, and run there:\n", configuration.Member)
	for _, node := range configuration.Nodes {
		if node.IsNodeKeyMissing {
			fmt.Fprintf(output, "  # %s has no %s, so its node was not configured.\n", node.Path, nodeconfig.NodeKeyFileName)
		} else {
			fmt.Fprintf(output, "  %s --config-file %s\n", node.Client, quoteForShell(filepath.Join(node.Path, nodeconfig.NodeFileName)))
		}
		switch {
		case node.IsGroupUnregistered:
			fmt.Fprintln(output, "  # Its key group is not registered. Once a block has the set change, run this command again with --node.")
		case node.IsSignerKeyMissing:
			fmt.Fprintf(output, "  # %s has no %s, so the signer of group %d cannot run from it.\n", node.Path, nodeconfig.SignerKeyFileName, *node.GroupID)
		case node.GroupID != nil:
			fmt.Fprintf(output, "  puddlewick-signer --config-file %s    # group %d\n",
				quoteForShell(filepath.Join(node.Path, nodeconfig.SignerFileName)), *node.GroupID)
		}
		for _, warning := range node.Warnings {
			fmt.Fprintf(output, "  # Warning: %s.\n", warning)
		}
	}
}
