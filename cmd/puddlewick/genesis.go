package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func newGenesisCommand() *cobra.Command {
	return newCommandGroup("genesis", "Assemble and verify the genesis of a real network", newGenesisAssembleCommand(), newGenesisVerifyCommand())
}

func newGenesisAssembleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "assemble CONTRIBUTION...",
		Short: "Build the network directory from the members' contribution files",
		Long: `Check every contribution and its proofs of possession, and build the network directory.
The same files and flags give the same genesis root on any machine, in any order.`,
		Example: "  puddlewick genesis assemble --output network --genesis-time 2030-01-02T09:00:00Z --currency EUR contributions/*.json",
		Args:    cobra.MinimumNArgs(1),
	}
	options, isJSON := devnet.NewOptions(), addJSONFlag(command)
	addProtocolFlags(command.Flags(), &options)
	outputPath := command.Flags().String("output", "", "the network `directory` to create")
	genesisTime := command.Flags().Time("genesis-time", time.Time{}, []string{time.RFC3339}, "the start of slot 0, such as 2030-01-02T09:00:00Z")
	currency := command.Flags().String("currency", "", "the ISO 4217 `code`")
	decimals := command.Flags().Uint8("currency-decimals", 2, "decimal places of the currency")
	var subnetCount uint64
	addDecimalFlag(command, &subnetCount, "vote-subnets", "vote subnets (default: one for 30 nodes, from 1 to 20)")
	requireFlags(command, "output", "genesis-time", "currency")
	command.RunE = func(command *cobra.Command, paths []string) error {
		contributions, err := genesis.ReadContributions(paths)
		if err != nil {
			return err
		}
		options.NodeCount = 0
		for _, contribution := range contributions {
			options.NodeCount += len(contribution.Nodes)
		}
		config := options.GetConfig()
		if len(*currency) != len(config.Currency) {
			return fmt.Errorf("currency=%q, expected three letters", *currency)
		}
		copy(config.Currency[:], strings.ToUpper(*currency))
		config.GenesisTime, config.CurrencyDecimals, config.VoteSubnetCount = uint64(genesisTime.Unix()), *decimals, cmp.Or(subnetCount, config.VoteSubnetCount)
		assembly, err := genesis.Assemble(config, contributions)
		if err != nil {
			return err
		}
		network, err := assembly.Write(*outputPath)
		if err != nil {
			return err
		}
		return printGenesis(command.OutOrStdout(), *isJSON, network, assembly, nil)
	}
	return command
}

func newGenesisVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Rebuild the genesis from its contributions, and have each client compute its root",
		Args:  cobra.NoArgs,
	}
	isJSON := addJSONFlag(command)
	networkPath := command.Flags().String("network-dir", "", "the `directory` that \"genesis assemble\" wrote")
	ownPath := command.Flags().String("contribution", "", "your own contribution `file`, which the genesis must contain")
	clients := command.Flags().StringSlice("clients", devnet.NewOptions().Clients, "the node programs to run")
	requireFlags(command, "network-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		network, err := networkdir.Open(*networkPath)
		if err != nil {
			return err
		}
		assembly, err := genesis.Verify(network)
		if err != nil {
			return err
		}
		if *ownPath != "" {
			own, err := genesis.ReadContribution(*ownPath)
			if err != nil {
				return err
			}
			if err := assembly.CheckIncluded(own); err != nil {
				return err
			}
		}
		for _, client := range *clients {
			program, err := devnet.FindProgram("", client)
			if err != nil {
				return err
			}
			if err := genesis.CheckWithClient(command.Context(), program, network); err != nil {
				return err
			}
		}
		return printGenesis(command.OutOrStdout(), *isJSON, network, assembly, *clients)
	}
	return command
}

func printGenesis(output io.Writer, isJSON bool, network *networkdir.Network, assembly *genesis.Assembly, agreeingClients []string) error {
	summary, config := assembly.Summarize(), network.Config
	if isJSON {
		return printJSON(output, struct {
			GenesisRoot types.Root             `json:"genesis_root"`
			Config      ssz.JSON[types.Config] `json:"config"`
			genesis.Summary
			AgreeingClients []string `json:"agreeing_clients,omitempty"`
		}{network.GenesisRoot, ssz.JSON[types.Config]{Value: config}, summary, agreeingClients})
	}
	c, table := connection{network: network}, tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEMBER\tNAME\tNODES\tSTAKE\tACCOUNTS\tBALANCE")
	var warnings []string
	for _, member := range summary.Members {
		accounts := "none"
		if member.AccountCount > 0 {
			accounts = fmt.Sprintf("%d-%d", member.FirstAccount, member.FirstAccount+member.AccountCount-1)
		}
		fmt.Fprintf(table, "%d\t%q\t%d\t%.1f%%\t%s\t%s\n", member.Index, member.Name, member.NodeCount, 100*float64(member.Stake)/float64(summary.TotalStake), accounts, c.formatMoney(member.Balance))
		if 3*member.Stake >= summary.TotalStake {
			warnings = append(warnings, fmt.Sprintf("%q holds a third of the stake or more, so finality is safe only while it is honest.", member.Name))
		}
	}
	if len(summary.StakeByClient) < 3 {
		warnings = append(warnings, fmt.Sprintf("The nodes with stake run only %d of the 3 clients that are needed to tolerate a bug in one.", len(summary.StakeByClient)))
	}
	for _, warning := range warnings {
		fmt.Fprintln(table, "Warning:", warning)
	}
	fmt.Fprintf(table, "Starts at %s, with slots of %d ms, a checkpoint every %d slots and up to %d transfers a block.\nGenesis root: %s\n",
		time.Unix(int64(config.GenesisTime), 0).UTC().Format(time.RFC3339), config.SlotDurationMs, config.SlotsPerCheckpoint, config.MaxTransfersPerBlock, network.GenesisRoot)
	if len(agreeingClients) > 0 {
		fmt.Fprintf(table, "The same root was computed by: %s\n", strings.Join(agreeingClients, ", "))
	}
	return table.Flush()
}
