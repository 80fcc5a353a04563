package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// stateTimeoutSlots bounds the wait for a node that serves a suitable state.
const stateTimeoutSlots = 16

// fetchFinalizedSnapshot returns a node's finalized state and the header of its block.
func fetchFinalizedSnapshot(ctx context.Context, client *sdk.Client) (*consensus.Snapshot, error) {
	state, _, err := client.GetState(ctx, sdk.Finalized)
	if err != nil {
		return nil, err
	}
	header, err := client.GetHeader(ctx, sdk.AtSlot(state.Core.Slot))
	return &consensus.Snapshot{Block: &types.SignedBlock{Header: header.Header}, State: state}, err
}

// fetchInitialState starts the replay at the finalized state, and the senders' chains at the head state.
// It first gives the banks' own nodes time to finish syncing, as on a network that has just started.
func (r *run) fetchInitialState(ctx context.Context) error {
	r.waitUntil(ctx, stateTimeoutSlots, func() bool {
		return !slices.ContainsFunc(r.BankNodes, func(nodes []Node) bool {
			status, err := nodes[0].API.GetSyncStatus(ctx)
			return err == nil && status.State == sdk.NodeSyncing
		})
	})
	var firstError error
	for _, node := range r.BankNodes[0] {
		head, _, err := node.API.GetState(ctx, sdk.Head)
		if err == nil {
			r.headAccounts = head.Accounts
			if r.Initial, err = fetchFinalizedSnapshot(ctx, node.API); err == nil {
				return nil
			}
		}
		firstError = cmp.Or(firstError, err)
	}
	return fmt.Errorf("no node served its state: %w", firstError)
}

// checkBalances compares every account of one node of each client with the replay.
func (r *run) checkBalances(ctx context.Context) {
	isClientChecked := map[string]bool{}
	r.waitUntil(ctx, stateTimeoutSlots, func() bool {
		isAnyBehind := false
		for _, node := range r.BankNodes[0] {
			if isClientChecked[node.ClientName] {
				continue
			}
			err := r.checkNodeBalances(ctx, node)
			isAnyBehind = isAnyBehind || errors.Is(err, errNodeBehind)
			if isClientChecked[node.ClientName] = err == nil; err == nil {
				report := &r.statistics.report
				report.BalanceChecks = append(report.BalanceChecks, BalanceCheck{node.Index, node.ClientName, r.ledger.slot})
			}
		}
		return !isAnyBehind
	})
}

var errNodeBehind = errors.New("the node's finalized block is older than the replay's")

// checkNodeBalances returns an error if the comparison could not be made.
func (r *run) checkNodeBalances(ctx context.Context, node Node) error {
	snapshot, err := fetchFinalizedSnapshot(ctx, node.API)
	if err != nil {
		return err
	}
	if snapshot.Block.Header.Slot < r.ledger.slot {
		return errNodeBehind
	}
	branch, err := r.blocks.getBranch(ctx, node.API, snapshot.Block.Root(), r.ledger.root, r.ledger.slot)
	if err == nil {
		r.replayBlocks(branch)
		err = r.ledger.compareAccounts(snapshot.State.Accounts)
	} else if !errors.Is(err, errNotDescendant) {
		return err
	}
	if err != nil {
		r.addProblem(fmt.Errorf("finalized state of node=%d (%s) at slot=%d: %w", node.Index, node.ClientName, snapshot.Block.Header.Slot, err))
	}
	return nil
}
