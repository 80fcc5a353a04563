package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// protocolStatus says which nodes lack CheckedVersion: the scheduled version, or else the latest that this program knows.
type protocolStatus struct {
	health.Protocol
	ClockEpoch        uint64        `json:"clock_epoch"`
	CheckedVersion    uint64        `json:"checked_version"`
	SurveyedNodeCount int           `json:"surveyed_node_count"`
	LackingNodes      health.Survey `json:"lacking_nodes"`
	// UnsurveyedMembers have stake and no node in the survey.
	UnsurveyedMembers []uint64 `json:"unsurveyed_members"`
}

func newGovernanceStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "List the members, their key groups, the money supply and the protocol version",
		Long: `List the members, their key groups, the money supply, the protocol version and a scheduled upgrade.
It also lists the nodes that lack the latest version, among those of --node and their peers.`,
		Args: cobra.NoArgs,
	}
	flags, isJSON := addQueryFlags(command), addJSONFlag(command)
	state := addChoiceFlag(command, "state", "finalized", "the state to read", "finalized", "head")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		pool, err := c.openOperatorPool(0)
		if err != nil {
			return err
		}
		defer pool.Close()
		manifest, freshness, err := fetchManifest(command.Context(), pool, sdk.ID(*state))
		if err := c.recordFreshness(freshness, err); err != nil {
			return err
		}
		protocol, err := c.fetchProtocolStatus(command.Context(), &manifest.Core)
		if err != nil {
			return err
		}
		registry := governance.SummarizeRegistry(c.network.Config, &manifest.Core, manifest.AccountCount)
		if *isJSON {
			return c.printAnswerJSON(command.OutOrStdout(), struct {
				governance.Registry
				Protocol protocolStatus `json:"protocol"`
			}{registry, protocol})
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		c.printRegistry(table, registry)
		c.printProtocolStatus(table, protocol, &manifest.Core)
		fmt.Fprint(table, c.describeFreshness())
		return table.Flush()
	}
	return command
}

// fetchManifest returns the proved finalized manifest, or with sdk.Head the unproved head of the node that has served it.
func fetchManifest(ctx context.Context, pool *sdk.Pool, id sdk.ID) (*types.StateManifest, sdk.Freshness, error) {
	finalized, freshness, err := governance.FetchCurrentManifest(ctx, pool)
	if id == sdk.Finalized || finalized == nil {
		return finalized, freshness, err
	}
	head, headError := governance.FetchUnprovedHead(ctx, pool, finalized.Core.Position)
	return head, freshness, cmp.Or(headError, err)
}

func (c *connection) fetchProtocolStatus(ctx context.Context, core *types.StateCore) (protocolStatus, error) {
	nodeURLs, options, err := c.selectNodes(0)
	if err != nil {
		return protocolStatus{}, err
	}
	var clients []*sdk.Client
	for _, nodeURL := range nodeURLs {
		client, err := sdk.NewClient(nodeURL, options)
		if err != nil {
			return protocolStatus{}, err
		}
		defer client.Close()
		clients = append(clients, client)
	}
	survey := health.SurveyNetwork(ctx, clients)
	config := c.network.Config
	clockSlot := max(config.SlotAt(time.Now().UnixMilli()), 0)
	status := protocolStatus{Protocol: health.GetProtocol(config, core, clockSlot), ClockEpoch: config.Epoch(uint64(clockSlot)),
		SurveyedNodeCount: len(survey), UnsurveyedMembers: []uint64{}}
	status.CheckedVersion = max(status.GetRequiredVersion(), types.LatestVersion)
	status.LackingNodes = survey.SelectLacking(status.CheckedVersion)
	stakeByMember, _ := governance.SumStakeByMember(core)
	surveyedMembers := survey.ListMembers()
	for member := range uint64(len(core.Members)) {
		if stakeByMember[member] > 0 && !slices.Contains(surveyedMembers, member) {
			status.UnsurveyedMembers = append(status.UnsurveyedMembers, member)
		}
	}
	return status, nil
}

func (c *connection) printRegistry(table io.Writer, registry governance.Registry) {
	fmt.Fprintln(table, "MEMBER\tNAME\tACTIVE\tSTAKE\tALLOWANCE\tGROUPS")
	for _, member := range registry.Members {
		groups, allowance := fmt.Sprint(member.ActiveGroups), "-"
		if len(member.JoiningGroups) > 0 {
			groups += fmt.Sprintf(", joining %v", member.JoiningGroups)
		}
		if member.AccountAllowance != nil {
			allowance = fmt.Sprint(*member.AccountAllowance)
		}
		fmt.Fprintf(table, "%d\t%q\t%t\t%.1f%%\t%s\t%s\n",
			member.Index, member.Name, member.IsActive, health.GetPercent(member.Stake, registry.TotalStake), allowance, groups)
	}
	for _, member := range registry.Members {
		if member.Suspension != "" {
			fmt.Fprintf(table, "Member %d is suspended: its %s are rejected.\n", member.Index, member.Suspension)
		}
		if len(member.DebitBlocked)+len(member.CreditBlocked) > 0 {
			fmt.Fprintf(table, "Member %d blocks debits of the accounts %v, and credits of %v.\n", member.Index, member.DebitBlocked, member.CreditBlocked)
		}
	}
	if registry.SegmentIntervalMs > 0 {
		fmt.Fprintf(table, "The segment interval is %d ms. ", registry.SegmentIntervalMs)
	}
	fmt.Fprintf(table, "The segment limit of a slot is %d.\n", registry.SegmentLimit)
	fmt.Fprintf(table, "At slot %d: %d accounts hold %s. A block has up to %d transfers. Validator set %d; change pending: %t.\n",
		registry.Slot, registry.AccountCount, c.formatMoney(registry.TotalSupply), registry.BlockLimit, registry.SetNumber, registry.IsChangePending)
	fmt.Fprintf(table, "The next consortium operation has nonce %d and needs %d approvals.\n", registry.Nonce, registry.RequiredApprovals)
}

func (c *connection) printProtocolStatus(table io.Writer, status protocolStatus, core *types.StateCore) {
	if status.Version >= types.Version2 {
		fmt.Fprintln(table, "The approving members must hold two thirds of the stake.")
	}
	schedule := "No upgrade is scheduled."
	if status.IsUpgradeScheduled() {
		schedule = fmt.Sprintf("Version %d is scheduled for %s.", status.ScheduledVersion, governance.FormatEpoch(c.network.Config, status.ScheduledEpoch))
	}
	fmt.Fprintf(table, "Epoch %d has protocol version %d. %s\n", status.ClockEpoch, status.Version, schedule)
	fmt.Fprintf(table, "%d of the %d nodes seen lack version %d.\n", len(status.LackingNodes), status.SurveyedNodeCount, status.CheckedVersion)
	for _, node := range status.LackingNodes {
		fmt.Fprintf(table, "  %s\t%q\t%q\tversion %d\n", health.FormatMembers(core, node.Member), node.Client, node.Address, node.HighestVersion)
	}
	if len(status.UnsurveyedMembers) > 0 {
		fmt.Fprintf(table, "No node of these members was seen: %s.\n", health.FormatMembers(core, status.UnsurveyedMembers...))
	}
}
