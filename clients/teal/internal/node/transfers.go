package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	maxStatusAttempts = 3
	// minLargeRequestItems is the size from which a submission or a status query needs a permit. A
	// preempted request keeps its working memory, which is several MiB at 10,000 items.
	minLargeRequestItems = 256
	// A large request hashes and verifies on several cores, so fewer permits than cores keep them busy.
	coresPerPermit      = 2
	partRootCacheBlocks = 256
	// maxShortSearchBlocks is the number of unfinalized blocks above which a search for predecessors counts as long.
	maxShortSearchBlocks = 128
)

// TransferService answers the API about transfers.
type TransferService struct {
	node                                 *Node
	submissionSemaphore, statusSemaphore chan struct{}
	// partRoots has those of recently imported or requested blocks, by block root.
	partRoots    *lru.Cache[types.Root, []types.Root]
	missVerifier *history.MissVerifier
	// longSearchSemaphore has one permit, because one search for predecessors runs at a time.
	longSearchSemaphore chan struct{}
}

// acquirePermit waits for a permit of semaphore unless itemCount is below minLargeRequestItems.
func acquirePermit(ctx context.Context, semaphore chan struct{}, itemCount int) (release func(), err error) {
	if itemCount < minLargeRequestItems {
		return func() {}, nil
	}
	select {
	case semaphore <- struct{}{}:
		return func() { <-semaphore }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// inclusionSearch finds the head's chain's transfers for some ids. It reads blocks without the Ledger's
// lock, and under it only what a new head has made uncertain.
type inclusionSearch struct {
	ids                           []types.TransferID
	snapshot                      *Snapshot
	positions, finalizedPositions []types.Position
	finalizedNonces               []uint64 // The sender's nonce in the finalized state, for each of finalizedPositions.
	inclusions                    map[types.Position]*history.Inclusion
}

// start requires the Ledger's lock.
func (s *inclusionSearch) start(ledger *Ledger) {
	s.snapshot = ledger.node.snapshot.Load()
	s.positions = pool.ListUsedPositions(ledger.chain.GetHeadState(), s.ids)
	s.finalizedPositions = pool.ListUsedPositions(ledger.chain.GetFinalizedState(), s.ids)
	s.finalizedNonces = make([]uint64, len(s.finalizedPositions))
	for index, position := range s.finalizedPositions {
		s.finalizedNonces[index] = ledger.chain.GetFinalizedState().GetNonce(position.Sender)
	}
}

// readBlocks fails if the sender index lacks a transfer whose block the store must have (NODE-STORE-3).
func (s *inclusionSearch) readBlocks(ctx context.Context, verifier *history.MissVerifier) (err error) {
	earliestSlot := s.snapshot.Store.GetEarliestSlot()
	s.inclusions, err = s.snapshot.FindTransfers(s.positions)
	if err != nil {
		return err
	}
	var misses []history.IndexMiss
	for index, position := range s.finalizedPositions {
		if s.inclusions[position] == nil {
			misses = append(misses, history.IndexMiss{Position: position, FinalizedNonce: s.finalizedNonces[index]})
		}
	}
	return verifier.VerifyMisses(ctx, s.snapshot.Reader, max(earliestSlot, s.snapshot.Store.GetEarliestSlot()), misses)
}

// checkUnfinalizedFound fails if the sender index lacks a transfer of the unchanged head's unfinalized chain (NODE-STORE-3).
func (s *inclusionSearch) checkUnfinalizedFound(finalized *state.State) error {
	for _, position := range s.positions {
		if s.inclusions[position] == nil && !pool.IsUsed(finalized, position) {
			return history.NewIndexError(position)
		}
	}
	return nil
}

// finish requires the Ledger's lock, and its result is valid while that is held.
func (s *inclusionSearch) finish(ledger *Ledger) (current *pool.Chain, err error) {
	current = &pool.Chain{Head: ledger.chain.GetHeadState(), Finalized: ledger.chain.GetFinalizedState(), Inclusions: s.inclusions}
	latest := ledger.node.snapshot.Load()
	if latest.GetHead() == s.snapshot.GetHead() {
		return current, s.checkUnfinalizedFound(current.Finalized)
	}
	// A new head does not make finalized history available, so that is not searched again.
	isUnavailable := map[types.Position]bool{}
	for _, position := range s.finalizedPositions {
		isUnavailable[position] = s.inclusions[position] == nil
	}
	positions := slices.DeleteFunc(pool.ListUsedPositions(current.Head, s.ids), func(position types.Position) bool { return isUnavailable[position] })
	current.Inclusions, err = latest.UpdateTransfers(s.inclusions, slices.Clone(positions))
	if err != nil {
		return nil, err
	}
	hasNewBlocks := latest.Store.GetEarliestSlot() <= s.snapshot.GetFinalized().Header.Slot // False after a checkpoint sync.
	for _, position := range positions {
		_, wasFinalized := isUnavailable[position]
		if current.Inclusions[position] == nil && !wasFinalized && (hasNewBlocks || !pool.IsUsed(current.Finalized, position)) {
			return nil, history.NewIndexError(position)
		}
	}
	return current, nil
}

// SubmitTransfers implements the submission of transfers.md. It answers only once every accepted
// transfer is durable (HOLD-1).
func (t *TransferService) SubmitTransfers(ctx context.Context, transfers types.Transfers) ([]pool.Answer, error) {
	return t.submitWithPermit(ctx, t.submissionSemaphore, transfers)
}

// NeedsLongSearch reports whether submitting transfers would search a stall's blocks for their predecessors (HOLD-5).
// That search takes longer as the stall does, and cannot be cancelled once the transfers are queued.
func (t *TransferService) NeedsLongSearch(transfers types.Transfers) (isNeeded bool) {
	if len(t.node.snapshot.Load().Entries)-1 <= maxShortSearchBlocks {
		return false
	}
	ledger := t.node.Ledger
	ledger.withLock(func() {
		isNeeded = ledger.pool.MayNeedPredecessors(&pool.Chain{Head: ledger.chain.GetHeadState(), Finalized: ledger.chain.GetFinalizedState()}, transfers)
	})
	return isNeeded
}

// SubmitWithLongSearch is SubmitTransfers with a separate permit, so that other submissions do not queue behind the search.
func (t *TransferService) SubmitWithLongSearch(ctx context.Context, transfers types.Transfers) ([]pool.Answer, error) {
	return t.submitWithPermit(ctx, t.longSearchSemaphore, transfers)
}

func (t *TransferService) submitWithPermit(ctx context.Context, semaphore chan struct{}, transfers types.Transfers) ([]pool.Answer, error) {
	release, err := acquirePermit(ctx, semaphore, transfers.Len())
	if err != nil {
		return nil, err
	}
	release = sync.OnceFunc(release)
	defer release() // net/http recovers from a panic.
	answers, err := t.acceptTransfers(ctx, transfers)
	release()
	if err == nil {
		t.node.ExitOnError(t.node.heldLog.Sync())
	}
	return answers, err
}

// acceptTransfers is SubmitTransfers without the permit and the fsync, which concurrent submissions share.
func (t *TransferService) acceptTransfers(ctx context.Context, transfers types.Transfers) (answers []pool.Answer, err error) {
	ledger, batch := t.node.Ledger, pool.NewBatch(t.node.Network, transfers)
	search := &inclusionSearch{ids: batch.GetIDs()}
	ledger.withLock(func() {
		ledger.pool.ScheduleChecks(batch, ledger.chain.GetHeadState(), ledger.chain.GetFinalizedState())
		search.start(ledger)
	})
	batch.Verify()
	if err := search.readBlocks(ctx, t.missVerifier); err != nil {
		return nil, err
	}
	return t.enqueueWithPredecessors(search, batch)
}

// enqueueWithPredecessors reads the predecessors without the Ledger's lock. If their branch is deleted
// meanwhile, the batch is submitted again.
func (t *TransferService) enqueueWithPredecessors(search *inclusionSearch, batch *pool.Batch) (answers []pool.Answer, err error) {
	for n, ledger := t.node, t.node.Ledger; ; {
		var snapshot *Snapshot
		answers, err = nil, errStopped // The result if withLock does not call its action.
		ledger.withLock(func() {
			snapshot = n.snapshot.Load()
			answers, err = t.enqueueBatch(search, batch)
		})
		if err != nil || !batch.NeedsPredecessors() {
			return answers, err
		}
		if t.holdPredecessors(batch, snapshot) {
			return answers, nil
		}
	}
}

// holdPredecessors reports false if a predecessor is missing because a block of snapshot may have been deleted.
func (t *TransferService) holdPredecessors(batch *pool.Batch, snapshot *Snapshot) bool {
	n, ledger := t.node, t.node.Ledger
	err := ledger.pool.HoldPredecessors(batch, snapshot)
	if errors.Is(err, durable.ErrDamaged) && !ledger.HasAllEntries(snapshot.View) {
		return false
	}
	n.ExitOnError(err)
	ledger.withLock(func() { n.ExitOnError(ledger.pool.FinishPredecessors(ledger.chain.GetHeadState(), batch)) })
	return true
}

func (t *TransferService) enqueueBatch(search *inclusionSearch, batch *pool.Batch) ([]pool.Answer, error) {
	n := t.node
	current, err := search.finish(n.Ledger)
	if err := cmp.Or(err, n.GetSnapshot().CheckReady()); err != nil {
		return nil, err
	}
	countBefore := n.Ledger.pool.CountQueued()
	answers, err := n.Ledger.pool.Submit(current, batch)
	n.ExitOnError(err)
	if count := n.Ledger.pool.CountQueued() - countBefore; count > 0 {
		n.forwarding.noteAccepted(count)
	}
	return answers, nil
}

// GetStatuses looks up the status of each transfer id (STATUS-1). It reads the log without the Ledger's lock. If finality advances
// meanwhile, compaction may drop a record, so the query is repeated, at last with the lock.
func (t *TransferService) GetStatuses(ctx context.Context, ids []types.TransferID) ([]pool.Answer, error) {
	release, err := acquirePermit(ctx, t.statusSemaphore, len(ids))
	if err != nil {
		return nil, err
	}
	defer release()
	for attempt := 1; ; attempt++ {
		answers, err := t.queryStatuses(ctx, ids, attempt == maxStatusAttempts)
		if answers != nil || err != nil {
			return answers, err
		}
	}
}

// queryStatuses returns neither answers nor an error if it must be repeated.
func (t *TransferService) queryStatuses(ctx context.Context, ids []types.TransferID, keepsLock bool) (answers []pool.Answer, err error) {
	n, search := t.node, &inclusionSearch{ids: ids}
	n.Ledger.withLock(func() { search.start(n.Ledger) })
	if err := search.readBlocks(ctx, t.missVerifier); err != nil {
		return nil, err
	}
	var query *pool.StatusQuery
	var snapshot *Snapshot
	readLog := func() {
		answers, err = query.Finish()
		n.ExitOnError(err)
	}
	n.Ledger.withLock(func() {
		var current *pool.Chain
		current, err = search.finish(n.Ledger)
		if err != nil {
			return
		}
		snapshot = n.snapshot.Load()
		query = n.Ledger.pool.StartStatusQuery(current, ids, snapshot.CheckReady())
		if keepsLock {
			readLog()
		}
	})
	if err != nil {
		return nil, err
	}
	if !keepsLock {
		readLog()
		if query.NeedsLog() && n.snapshot.Load().GetFinalized() != snapshot.GetFinalized() {
			return nil, nil
		}
	}
	// A submission queues its transfers before their fsync (HOLD-1).
	if slices.ContainsFunc(answers, func(answer pool.Answer) bool { return answer.Err == nil && answer.Status == pool.StatusPending }) {
		n.ExitOnError(n.heldLog.Sync())
	}
	query.RefuseUnfinalized(n.CheckStillReady(snapshot))
	for index := 0; !snapshot.IsPinned && index < len(ids); index++ { // Nothing is final before the pin is established.
		answers[index] = pool.Answer{ID: ids[index], Err: snapshot.CheckReady()}
	}
	return answers, nil
}

// ReadQueue returns at most maxCount of a sender's queued transfers from firstNonce on, or
// chain.ErrNotFound for an unknown account.
func (t *TransferService) ReadQueue(sender, firstNonce uint64, maxCount int) (transfers types.Transfers, err error) {
	t.node.Ledger.ReadChain(func(tree *chain.Chain, snapshot *Snapshot) {
		err = snapshot.CheckReady()
		if err == nil && tree.GetHeadState().GetAccount(sender) == nil {
			err = chain.ErrNotFound
		}
		transfers = t.node.Ledger.pool.ReadQueue(sender, firstNonce, maxCount)
	})
	t.node.ExitOnError(t.node.heldLog.Sync()) // A submission queues its transfers before their fsync (HOLD-1).
	return transfers, err
}
