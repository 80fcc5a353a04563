package node

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// lockWithInclusions takes the mutex and returns the chain with the head's chain's transfers for
// ids. It reads blocks, and runs prepare, before that; it reads again under the mutex only what a
// new head has made uncertain. On error the mutex is not held.
func (n *Node) lockWithInclusions(ids []types.TransferID, schedule, prepare func()) (*pool.Chain, error) {
	n.lock()
	schedule()
	earlier, positions := n.snapshot.Load(), pool.ListUsedPositions(n.chain.GetHeadState(), ids)
	n.unlock()
	prepare()
	inclusions, err := earlier.FindTransfers(positions)
	if err != nil {
		return nil, err
	}
	n.lock()
	current := &pool.Chain{Head: n.chain.GetHeadState(), Finalized: n.chain.GetFinalizedState(), Inclusions: inclusions}
	if latest := n.snapshot.Load(); latest.GetHead() != earlier.GetHead() {
		if current.Inclusions, err = latest.UpdateTransfers(inclusions, pool.ListUsedPositions(current.Head, ids)); err != nil {
			n.unlock()
			return nil, err
		}
	}
	return current, nil
}

// SubmitTransfers implements the submission of transfers.md. It answers only once every accepted
// transfer is durable (HOLD-1).
func (n *Node) SubmitTransfers(transfers types.Transfers) ([]pool.Answer, error) {
	batch := pool.NewBatch(n.Network, transfers)
	schedule := func() { n.pool.ScheduleChecks(batch, n.chain.GetHeadState(), n.chain.GetFinalizedState()) }
	current, err := n.lockWithInclusions(batch.GetIDs(), schedule, batch.Verify)
	if err != nil {
		return nil, err
	}
	if err := GetNotReadyError(n.machine.State); err != nil {
		n.unlock()
		return nil, err
	}
	answers, err := n.pool.Submit(current, batch)
	n.CheckFatal(err)
	if slices.ContainsFunc(answers, func(answer pool.Answer) bool { return answer.Err == nil && answer.Status == pool.StatusPending }) {
		n.scheduleForwarding()
	}
	n.unlock()
	n.CheckFatal(n.heldLog.Sync())
	return answers, nil
}

// GetStatuses implements STATUS-1.
func (n *Node) GetStatuses(ids []types.TransferID) ([]pool.Answer, error) {
	current, err := n.lockWithInclusions(ids, func() {}, func() {})
	if err != nil {
		return nil, err
	}
	defer n.unlock()
	notReady := GetNotReadyError(n.machine.State)
	answers, err := n.pool.GetStatuses(current, ids, notReady)
	n.CheckFatal(err)
	if !n.isPinned { // SYNC-PIN-1
		for index, id := range ids {
			answers[index] = pool.Answer{ID: id, Err: notReady}
		}
	}
	return answers, nil
}
