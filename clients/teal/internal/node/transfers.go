package node

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxStatusAttempts = 3
	// minLargeRequestItems is the size from which a submission or a status query needs a permit. A
	// preempted request keeps its working memory, which is several MiB at 10,000 items.
	minLargeRequestItems = 256
)

// acquirePermit waits for a permit of semaphore unless itemCount is below minLargeRequestItems.
func acquirePermit(semaphore chan struct{}, itemCount int) (release func()) {
	if itemCount < minLargeRequestItems {
		return func() {}
	}
	semaphore <- struct{}{}
	return func() { <-semaphore }
}

// lockWithInclusions takes the mutex and returns the chain with the head's chain's transfers for
// ids. It reads blocks, and runs prepare, before that; it reads again under the mutex only what a
// new head has made uncertain. On error the mutex is not held.
func (n *Node) lockWithInclusions(ids []types.TransferID, schedule, prepare func()) (*pool.Chain, error) {
	n.lock()
	schedule()
	earlier, positions := n.snapshot.Load(), pool.ListUsedPositions(n.chain.GetHeadState(), ids)
	finalizedPositions := pool.ListUsedPositions(n.chain.GetFinalizedState(), ids)
	n.unlock()
	prepare()
	inclusions, err := earlier.FindTransfers(positions)
	if err != nil {
		return nil, err
	}
	n.lock()
	current := &pool.Chain{Head: n.chain.GetHeadState(), Finalized: n.chain.GetFinalizedState(), Inclusions: inclusions}
	if latest := n.snapshot.Load(); latest.GetHead() != earlier.GetHead() {
		// A new head does not make finalized history available, so that is not searched again.
		isUnavailable := map[types.Position]bool{}
		for _, position := range finalizedPositions {
			isUnavailable[position] = inclusions[position] == nil
		}
		positions = slices.DeleteFunc(pool.ListUsedPositions(current.Head, ids), func(position types.Position) bool { return isUnavailable[position] })
		current.Inclusions, err = latest.UpdateTransfers(inclusions, positions)
		if err != nil {
			n.unlock()
			return nil, err
		}
	}
	return current, nil
}

// SubmitTransfers implements the submission of transfers.md. It answers only once every accepted
// transfer is durable (HOLD-1).
func (n *Node) SubmitTransfers(transfers types.Transfers) ([]pool.Answer, error) {
	answers, err := n.acceptTransfers(transfers)
	if err == nil {
		n.CheckFatal(n.heldLog.Sync())
	}
	return answers, err
}

// acceptTransfers is SubmitTransfers without the fsync, which concurrent submissions share.
func (n *Node) acceptTransfers(transfers types.Transfers) ([]pool.Answer, error) {
	defer acquirePermit(n.submissionSemaphore, transfers.Len())()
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
	return answers, nil
}

// GetStatuses implements STATUS-1.
func (n *Node) GetStatuses(ids []types.TransferID) ([]pool.Answer, error) {
	defer acquirePermit(n.statusSemaphore, len(ids))()
	for attempt := 1; ; attempt++ {
		current, err := n.lockWithInclusions(ids, func() {}, func() {})
		if err != nil {
			return nil, err
		}
		snapshot, notReady := n.snapshot.Load(), GetNotReadyError(n.machine.State)
		query := n.pool.StartStatusQuery(current, ids, notReady)
		// The log is read without the mutex. If finality advances meanwhile, compaction may drop a
		// record, so the query is repeated; the last attempt keeps the mutex.
		isLast := attempt == maxStatusAttempts
		if !isLast {
			n.unlock()
		}
		answers, err := query.Finish()
		n.CheckFatal(err)
		if isLast {
			n.unlock()
		}
		for index := 0; !snapshot.IsPinned && index < len(ids); index++ { // SYNC-PIN-1
			answers[index] = pool.Answer{ID: ids[index], Err: notReady}
		}
		if isLast || !query.NeedsLog() || n.snapshot.Load().GetFinalized() == snapshot.GetFinalized() {
			return answers, nil
		}
	}
}
