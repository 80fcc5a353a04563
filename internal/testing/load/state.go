package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// stateTimeoutSlots bounds the wait for a node that serves a suitable state.
const stateTimeoutSlots = 16

// probeTimeout is short, so that a paused node does not cost the timeout of a whole state's download.
const probeTimeout = 5 * time.Second

// fetchFinalizedSnapshot returns a node's finalized state and the header of its block.
func fetchFinalizedSnapshot(ctx context.Context, client *sdk.Client) (*consensus.Snapshot, error) {
	state, _, err := client.GetState(ctx, sdk.Finalized)
	if err != nil {
		return nil, err
	}
	header, err := client.GetHeader(ctx, sdk.AtPosition(state.Core.Position))
	return &consensus.Snapshot{Block: &types.SignedBlock{Header: header.Header}, State: state}, err
}

// fetchInitialState starts the replay and the outboxes at the finalized state.
// It first gives the banks' own nodes time to finish syncing, as on a network that has just started.
func (r *runState) fetchInitialState(ctx context.Context) error {
	r.waitUntil(ctx, stateTimeoutSlots, func() bool {
		return !slices.ContainsFunc(r.BankNodes, func(nodes []Node) bool {
			status, err := r.getSyncStatus(ctx, nodes[0])
			return err == nil && status.State == sdk.NodeSyncing
		})
	})
	nodes, err := r.newPool(r.BankNodes[0], nil)
	if err != nil {
		return err
	}
	r.Initial, err = sdk.Call(ctx, nodes, func(client *sdk.Client) (*consensus.Snapshot, error) { return fetchFinalizedSnapshot(ctx, client) })
	if err != nil {
		return fmt.Errorf("no node served its state: %w", err)
	}
	return nil
}

// checkBalances compares every account of one node of each client with the replay.
func (r *runState) checkBalances(ctx context.Context) {
	isClientChecked := map[string]bool{}
	r.waitUntil(ctx, stateTimeoutSlots, func() bool {
		isAnyBehind := false
		for _, node := range r.BankNodes[0] {
			if isClientChecked[node.ClientName] || r.isFaulty(node.Index) {
				continue
			}
			err := r.checkNodeBalances(ctx, node)
			isAnyBehind = isAnyBehind || errors.Is(err, errNodeBehind)
			isClientChecked[node.ClientName] = err == nil
			if err == nil {
				report := &r.statistics.report
				report.BalanceChecks = append(report.BalanceChecks, BalanceCheck{node.Index, node.ClientName, r.ledger.position.GetSlot()})
			}
		}
		return !isAnyBehind
	})
}

var errNodeBehind = errors.New("the node's finalized block is older than the replay's")

// checkNodeBalances returns an error if the comparison could not be made.
func (r *runState) checkNodeBalances(ctx context.Context, node Node) error {
	if _, err := r.getSyncStatus(ctx, node); err != nil {
		return err
	}
	snapshot, err := fetchFinalizedSnapshot(ctx, node.API)
	if err != nil {
		return err
	}
	if snapshot.Block.Header.Position.IsBefore(r.ledger.position) {
		return errNodeBehind
	}
	finalized, err := r.Verifier.GetFinalizedHeader(ctx, node.API)
	if err != nil {
		return err
	}
	if err := r.replayThrough(ctx, node.API, finalized, snapshot.Block.Header.Position); err != nil {
		return err
	}
	err = r.ledger.compareAccounts(snapshot.State.Accounts)
	if root := snapshot.Block.Root(); root != r.ledger.root {
		err = fmt.Errorf("P1: block=%s, expected the proved block=%s", root, r.ledger.root)
	}
	if err != nil {
		r.addProblem(fmt.Errorf("finalized state of node=%d (%s) at position=%d: %w", node.Index, node.ClientName, snapshot.Block.Header.Position, err))
	}
	return nil
}

func (r *runState) getSyncStatus(ctx context.Context, node Node) (sdk.SyncStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return node.API.GetSyncStatus(ctx)
}
