package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/paymentfile"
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
	currencyCode := command.Flags().String("currency", "", "the ISO 4217 `code`")
	decimals := command.Flags().Uint8("currency-decimals", 0, "decimal places of the currency, which must be those of ISO 4217 (default: those)")
	requireFlags(command, "output", "genesis-time", "currency")
	command.RunE = func(command *cobra.Command, paths []string) error {
		contributions, err := genesis.ReadContributions(paths)
		if err != nil {
			return err
		}
		currency, err := paymentfile.LookupCurrency(strings.ToUpper(*currencyCode))
		if err != nil {
			return err
		}
		if command.Flags().Changed("currency-decimals") && *decimals != currency.Decimals {
			return fmt.Errorf("currency-decimals=%d, expected %d, which ISO 4217 gives for %s", *decimals, currency.Decimals, currency.Code)
		}
		parameters, err := options.NewGenesis()
		if err != nil {
			return err
		}
		parameters.Config.GenesisTime = uint64(genesisTime.Unix())
		parameters.Config.Currency, parameters.Config.CurrencyDecimals = [3]byte([]byte(currency.Code)), currency.Decimals
		assembly, err := genesis.Assemble(*parameters, contributions)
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
			GenesisRoot       types.Root             `json:"genesis_root"`
			ProtocolVersion   uint64                 `json:"protocol_version"`
			SegmentIntervalMs uint64                 `json:"segment_interval_ms,omitempty"`
			Config            ssz.JSON[types.Config] `json:"config"`
			genesis.Summary
			AgreeingClients []string `json:"agreeing_clients,omitempty"`
		}{network.GenesisRoot, assembly.Genesis.GetProtocolVersion(), assembly.Genesis.SegmentIntervalMs,
			ssz.JSON[types.Config]{Value: config}, summary, agreeingClients})
	}
	c, table := connection{network: network}, tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MEMBER\tNAME\tNODES\tCLIENTS\tSTAKE\tACCOUNTS\tBALANCE")
	for _, member := range summary.Members {
		accounts := "none"
		if member.AccountCount > 0 {
			accounts = fmt.Sprintf("%d-%d", member.FirstAccount, member.FirstAccount+member.AccountCount-1)
		}
		fmt.Fprintf(table, "%d\t%q\t%d\t%d\t%.1f%%\t%s\t%s\n",
			member.Index, member.Name, member.NodeCount, len(member.Clients),
			100*float64(member.Stake)/float64(summary.TotalStake), accounts, c.formatMoney(member.Balance))
	}
	for _, warning := range summary.ListWarnings() {
		fmt.Fprintln(table, "Warning:", warning)
	}
	fmt.Fprintf(table, "Starts at %s with protocol version %d, slots of %d ms and up to %d transfers a block.\nGenesis root: %s\n",
		time.Unix(int64(config.GenesisTime), 0).UTC().Format(time.RFC3339), assembly.Genesis.GetProtocolVersion(),
		config.SlotDurationMs, config.MaxTransfersPerBlock, network.GenesisRoot)
	if intervalMs := assembly.Genesis.SegmentIntervalMs; intervalMs > 0 {
		fmt.Fprintf(table, "Its segment interval is %d ms.\n", intervalMs)
	}
	if len(agreeingClients) > 0 {
		fmt.Fprintf(table, "The same root was computed by: %s\n", strings.Join(agreeingClients, ", "))
	}
	return table.Flush()
}
