package main

import (
	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/types"
)

func newScheduleUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "schedule-upgrade",
		Short: "Move the chain to the next protocol version at an epoch",
		Long: `Move the chain to the next protocol version at the first slot of an epoch. The epoch must be at
least two after the one in which a block includes the operation; "governance status" shows the
current one. A later operation can move the date until that slot.`,
		Args: cobra.NoArgs,
	}
	var payload types.ScheduleUpgrade
	addDecimalFlag(command, &payload.Version, "protocol-version", "the new `version`, one above the current one")
	addDecimalFlag(command, &payload.Epoch, "epoch", "the first `epoch` of the new version")
	requireFlags(command, "protocol-version", "epoch")
	return newDraftCommand(command, consortiumAuthority, func(draftInput) (types.Payload, error) { return payload, nil })
}

func newSetAccountAllowanceCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-account-allowance INDEX", Short: "Set how many more accounts a member may open", Args: cobra.ExactArgs(1)}
	var allowance uint64
	addDecimalFlag(command, &allowance, "allowance", "the `count` of accounts; it replaces the member's remaining allowance")
	requireFlags(command, "allowance")
	return newDraftCommand(command, consortiumAuthority, func(input draftInput) (types.Payload, error) {
		member, err := parseDecimalArgument("member", input.arguments[0])
		return types.SetAccountAllowance{Member: member, Allowance: allowance}, err
	})
}

func newSetBlockLimitCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-block-limit", Short: "Set the maximum number of transfers in a block", Args: cobra.NoArgs}
	var payload types.SetBlockLimit
	addDecimalFlag(command, &payload.BlockLimit, "max-transfers-per-block", "the new `limit`")
	requireFlags(command, "max-transfers-per-block")
	return newDraftCommand(command, consortiumAuthority, func(draftInput) (types.Payload, error) { return payload, nil })
}

func newSetSegmentIntervalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-segment-interval",
		Short: "Set the shortest time between the segments of a slot's block",
		Long: `Set the shortest time between the segments of a slot's block, of which a slot has at most 31.
An interval of one slot gives one signed block and one proposer a slot.`,
		Args: cobra.NoArgs,
	}
	interval := command.Flags().Duration("interval", 0, "the new interval, such as 375ms")
	requireFlags(command, "interval")
	return newDraftCommand(command, consortiumAuthority, func(input draftInput) (types.Payload, error) {
		intervalMs, err := genesis.ConvertSegmentInterval(input.network.Config, *interval)
		return types.SetSegmentInterval{SegmentIntervalMs: intervalMs}, err
	})
}
