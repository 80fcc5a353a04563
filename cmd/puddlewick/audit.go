package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/audit"
	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Replay a node's finalized history with the reference implementation",
		Long: "Verify a node's latest finality proof, and every signature, result and state root from the genesis on.\n" +
			"The node is the first one that is ready and has the whole history. The exit status is 0 only if everything is right, and current.\n" +
			"If none is ready, it replays what one of the others has finalized, and marks that as outdated.\n" +
			"With --archive and no --node, it replays the archive up to its last finality proof, and contacts no node.",
		Args: cobra.NoArgs,
	}
	flags, isJSON := addConnectionFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		runAudit := c.runAudit
		if len(c.archiveLocations) > 0 && len(c.nodeURLs) == 0 {
			runAudit = c.runArchiveAudit
		}
		summary, err := runAudit(command)
		if err != nil {
			return err
		}
		if *isJSON {
			return c.printAnswerJSON(command.OutOrStdout(), summary)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s\nblock root    %s\nstate root    %s\ntotal supply  %s\n%s",
			describeAudit(summary), summary.BlockRoot, summary.StateRoot, c.formatMoney(summary.TotalSupply), c.describeFreshness())
		return err
	}
	return command
}

// runAudit does not fail over once it has chosen a node: another node's right history must not hide a wrong one.
func (c *connection) runAudit(command *cobra.Command) (audit.Summary, error) {
	nodes, verifier, err := c.openVerifyingPool(0)
	if err != nil {
		return audit.Summary{}, err
	}
	client, err := c.selectAuditedNode(command.Context(), nodes, true)
	var readinessErr error
	if errors.Is(err, sdk.ErrSyncing) { // After conflicting finality, the nodes of one chain never become ready.
		readinessErr = err
		client, err = c.selectAuditedNode(command.Context(), nodes, false)
	}
	if err != nil {
		return audit.Summary{}, err
	}
	audited, err := sdk.NewPoolFromClients([]*sdk.Client{client}, sdk.Options{Verifier: verifier})
	if err != nil {
		return audit.Summary{}, err
	}
	summary, freshness, err := sdk.CallCurrent(command.Context(), audited, func(client *sdk.Client) (audit.Summary, types.Position, error) {
		onBlock, finish := showReplayProgress(command)
		defer finish()
		summary, err := audit.Run(command.Context(), c.network, client, onBlock)
		return summary, summary.Position, err
	})
	switch {
	case readinessErr != nil && (err == nil || errors.Is(err, sdk.ErrNotCurrent)): // Such a node may have rejected a later block.
		freshness.IsCurrent, err = false, fmt.Errorf("%w: %w", sdk.ErrNotCurrent, readinessErr)
	case health.IsNotReady(err):
		err = fmt.Errorf("%w\n%s", err, health.UnreadyNodeAdvice)
	}
	if err := c.recordFreshness(freshness, err); err != nil {
		return summary, errors.Join(fmt.Errorf("the audit of %s failed", client.URL()), err)
	}
	return summary, nil
}

// selectAuditedNode returns the first of nodes that has the history that the audit needs.
func (c *connection) selectAuditedNode(ctx context.Context, nodes *sdk.Pool, mustBeReady bool) (*sdk.Client, error) {
	return sdk.Call(ctx, nodes, func(client *sdk.Client) (*sdk.Client, error) {
		status, err := client.GetSyncStatus(ctx)
		if err == nil && mustBeReady && status.State != sdk.NodeReady {
			err = fmt.Errorf("%s: %w: state=%s and finalized_slot=%d, expected a node that has caught up",
				client.URL(), sdk.ErrSyncing, status.State, status.FinalizedSlot)
		}
		if err == nil && status.EarliestSlot > 1 && len(c.archiveLocations) == 0 {
			err = fmt.Errorf("%s: %w: earliest_slot=%d, expected a node that has every block since the genesis, or --archive",
				client.URL(), sdk.ErrHistoryUnavailable, status.EarliestSlot)
		}
		return client, err
	})
}

func (c *connection) runArchiveAudit(command *cobra.Command) (audit.Summary, error) {
	source, err := c.openArchive()
	if err != nil {
		return audit.Summary{}, err
	}
	onBlock, finish := showReplayProgress(command)
	defer finish()
	summary, err := audit.RunArchive(command.Context(), c.network, source, onBlock)
	if err != nil {
		return summary, errors.Join(fmt.Errorf("the audit of %s failed", source), err)
	}
	return summary, nil
}

// showReplayProgress ignores a failure to draw, which does not stop the audit.
func showReplayProgress(command *cobra.Command) (onBlock func(count, total uint64), finish func()) {
	bar := newProgressBar(command, 1, "replaying blocks")
	return func(count, total uint64) {
		bar.ChangeMax(int(total) + 1)
		_ = bar.Set(int(count))
	}, func() { _ = bar.Finish() }
}

func describeAudit(summary audit.Summary) string {
	return fmt.Sprintf("the reference reproduced every root of %s up to the finalized slot %d: %d blocks, %d transfers, %d operations",
		summary.GetSource(), summary.Slot, summary.BlockCount, summary.TransferCount, summary.OperationCount)
}
