package load

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/reference/types"
	"puddlewick.example/puddlewick/sdk"
)

// stateTimeoutSlots bounds the wait for a node that serves a suitable state.
const stateTimeoutSlots = 16

// fetchFinalizedSnapshot returns a node's finalized state and the header of its block.
func fetchFinalizedSnapshot(ctx context.Context, client *sdk.Client) (*transition.Snapshot, error) {
	state, _, err := client.GetState(ctx, sdk.Finalized)
	if err != nil {
		return nil, err
	}
	header, err := client.GetHeader(ctx, sdk.AtSlot(state.Core.Slot))
	return &transition.Snapshot{Block: &types.SignedBlock{Header: header.Header}, State: state}, err
}

// fetchInitialState starts the replay at the finalized state, and the senders' chains at the head state.
func (r *run) fetchInitialState(ctx context.Context) error {
	var err error
	r.waitUntil(ctx, stateTimeoutSlots, func() bool {
		for _, node := range r.BankNodes[0] {
			var head *types.State
			if head, _, err = node.API.GetState(ctx, sdk.Head); err != nil {
				continue
			}
			if r.Initial, err = fetchFinalizedSnapshot(ctx, node.API); err == nil {
				r.headAccounts = head.Accounts
				return true
			}
		}
		return sdk.IsPermanent(err)
	})
	if err != nil {
		return fmt.Errorf("no node served its state: %w", err)
	}
	return nil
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
