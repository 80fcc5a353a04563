package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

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

// inclusionSearch finds the head's chain's transfers for some ids. It reads blocks without the ChainService's
// lock, and under it only what a new head has made uncertain.
type inclusionSearch struct {
	startedAt                           time.Time
	ids                                 []types.TransferID
	snapshot                            *Snapshot
	senderNonces, finalizedSenderNonces []types.SenderNonce
	finalizedNonces                     []uint64 // The sender's nonce in the finalized state, for each of finalizedSenderNonces.
	inclusions                          map[types.SenderNonce]*history.Inclusion
}

// startSearch requires the ChainService's lock.
func (s *inclusionSearch) startSearch(service *ChainService) {
	s.snapshot = service.node.snapshot.Load()
	s.senderNonces = pool.ListUsedSenderNonces(service.chain.GetHeadState(), s.ids)
	s.finalizedSenderNonces = pool.ListUsedSenderNonces(service.chain.GetFinalizedState(), s.ids)
	s.finalizedNonces = make([]uint64, len(s.finalizedSenderNonces))
	for index, senderNonce := range s.finalizedSenderNonces {
		s.finalizedNonces[index] = service.chain.GetFinalizedState().GetNonce(senderNonce.Sender)
	}
}

// readBlocks fails if the sender index lacks a transfer whose block the store must have (NODE-STORE-3).
func (s *inclusionSearch) readBlocks(ctx context.Context, verifier *history.MissVerifier) (err error) {
	oldest := s.snapshot.Store.GetHistoryStart().Oldest
	s.inclusions, err = s.snapshot.FindTransfers(s.senderNonces)
	if err != nil {
		return err
	}
	var misses []history.IndexMiss
	for index, senderNonce := range s.finalizedSenderNonces {
		if s.inclusions[senderNonce] == nil {
			misses = append(misses, history.IndexMiss{SenderNonce: senderNonce, FinalizedNonce: s.finalizedNonces[index]})
		}
	}
	return verifier.VerifyMisses(ctx, s.snapshot.Reader, types.GetLater(oldest, s.snapshot.Store.GetHistoryStart().Oldest), misses)
}

// checkUnfinalizedFound fails if the sender index lacks a transfer of the unchanged head's unfinalized chain (NODE-STORE-3).
func (s *inclusionSearch) checkUnfinalizedFound(finalized *state.State) error {
	for _, senderNonce := range s.senderNonces {
		if s.inclusions[senderNonce] == nil && !pool.IsUsed(finalized, senderNonce) {
			return history.NewIndexError(senderNonce)
		}
	}
	return nil
}

// finishSearch requires the ChainService's lock, and its result is valid while that is held.
func (s *inclusionSearch) finishSearch(service *ChainService) (current *pool.Chain, err error) {
	current = &pool.Chain{Head: service.chain.GetHeadState(), Finalized: service.chain.GetFinalizedState(), Inclusions: s.inclusions}
	latest := service.node.snapshot.Load()
	if latest.GetHead() == s.snapshot.GetHead() {
		return current, s.checkUnfinalizedFound(current.Finalized)
	}
	// A new head does not make finalized history available, so that is not searched again.
	isUnavailable := map[types.SenderNonce]bool{}
	for _, senderNonce := range s.finalizedSenderNonces {
		isUnavailable[senderNonce] = s.inclusions[senderNonce] == nil
	}
	senderNonces := slices.DeleteFunc(pool.ListUsedSenderNonces(current.Head, s.ids),
		func(senderNonce types.SenderNonce) bool { return isUnavailable[senderNonce] })
	current.Inclusions, err = latest.UpdateTransfers(s.inclusions, slices.Clone(senderNonces))
	if err != nil {
		return nil, err
	}
	hasNewBlocks := !latest.Store.GetHistoryStart().Oldest.IsAfter(s.snapshot.GetFinalized().Header.Position) // False after a checkpoint sync.
	for _, senderNonce := range senderNonces {
		_, wasFinalized := isUnavailable[senderNonce]
		if current.Inclusions[senderNonce] == nil && !wasFinalized && (hasNewBlocks || !pool.IsUsed(current.Finalized, senderNonce)) {
			return nil, history.NewIndexError(senderNonce)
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
	service := t.node.Chain
	service.withLock(func() {
		isNeeded = service.pool.MayNeedPredecessors(&pool.Chain{Head: service.chain.GetHeadState(), Finalized: service.chain.GetFinalizedState()}, transfers)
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
	service, batch := t.node.Chain, pool.NewBatch(t.node.Network, transfers)
	search := &inclusionSearch{startedAt: time.Now(), ids: batch.GetIDs()}
	service.withLock(func() {
		service.pool.ScheduleChecks(batch, service.chain.GetHeadState(), service.chain.GetFinalizedState())
		search.startSearch(service)
	})
	batch.Verify()
	if err := search.readBlocks(ctx, t.missVerifier); err != nil {
		return nil, err
	}
	return t.enqueueWithPredecessors(search, batch)
}

// enqueueWithPredecessors reads the predecessors without the ChainService's lock. If their branch is deleted
// meanwhile, the batch is submitted again.
func (t *TransferService) enqueueWithPredecessors(search *inclusionSearch, batch *pool.Batch) (answers []pool.Answer, err error) {
	for n, service := t.node, t.node.Chain; ; {
		var snapshot *Snapshot
		answers, err = nil, errStopped // The result if withLock does not call its action.
		service.withLock(func() {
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
	n, service := t.node, t.node.Chain
	err := service.pool.HoldPredecessors(batch, snapshot)
	if errors.Is(err, durable.ErrDamaged) && !service.HasAllEntries(snapshot.View) {
		return false
	}
	n.ExitOnError(err)
	service.withLock(func() { n.ExitOnError(service.pool.FinishPredecessors(service.chain.GetHeadState(), batch)) })
	return true
}

func (t *TransferService) enqueueBatch(search *inclusionSearch, batch *pool.Batch) ([]pool.Answer, error) {
	n := t.node
	current, err := search.finishSearch(n.Chain)
	if err := cmp.Or(err, n.EvaluateSnapshot().CheckReady()); err != nil {
		return nil, err
	}
	countBefore := n.Chain.pool.CountQueued()
	answers, err := n.Chain.pool.Submit(current, batch)
	n.ExitOnError(err)
	n.Metrics.finality.noteAnswers(answers, search.startedAt)
	if count := n.Chain.pool.CountQueued() - countBefore; count > 0 {
		n.segments.notifyChange()
		n.forwarding.noteAccepted(count)
	}
	return answers, nil
}

// GetStatuses looks up the status of each transfer id (STATUS-1). It reads the log without the ChainService's lock. If finality advances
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
	n.Chain.withLock(func() { search.startSearch(n.Chain) })
	if err := search.readBlocks(ctx, t.missVerifier); err != nil {
		return nil, err
	}
	var query *pool.StatusQuery
	var snapshot *Snapshot
	readLog := func() {
		answers, err = query.Finish()
		n.ExitOnError(err)
	}
	n.Chain.withLock(func() {
		var current *pool.Chain
		current, err = search.finishSearch(n.Chain)
		if err != nil {
			return
		}
		snapshot = n.snapshot.Load()
		query = n.Chain.pool.StartStatusQuery(current, ids, snapshot.CheckReady())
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
	t.node.Chain.ReadChain(func(tree *chain.Chain, snapshot *Snapshot) {
		err = snapshot.CheckReady()
		if err == nil && tree.GetHeadState().GetAccount(sender) == nil {
			err = chain.ErrNotFound
		}
		transfers = t.node.Chain.pool.ReadQueue(sender, firstNonce, maxCount)
	})
	t.node.ExitOnError(t.node.heldLog.Sync()) // A submission queues its transfers before their fsync (HOLD-1).
	return transfers, err
}
