package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// submissionFixture has a submission that has yet to read its predecessor from the head of submittedAt.
type submissionFixture struct {
	*fixture
	batch       *pool.Batch
	submittedAt *Snapshot
	exitErr     error
}

func newSubmissionFixture(t *testing.T) *submissionFixture {
	f := &submissionFixture{fixture: newFixture(t, 4)}
	f.Exit = func(err error) { f.exitErr = err }
	transfers := f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), 0, 0)
	testchain.Check(t, f.Chain.ImportFetched(f.builder.Fork().Extend(1, state.Candidates{}, transfers[:types.TransferSize])))
	f.becomeReady()
	f.batch = pool.NewBatch(f.Network, transfers[types.TransferSize:])
	search := &inclusionSearch{ids: f.batch.GetIDs()}
	f.Chain.withLock(func() {
		search.startSearch(f.Chain)
		_, err := f.Transfers.enqueueBatch(search, f.batch)
		testchain.Check(t, err)
	})
	f.submittedAt = search.snapshot
	return f
}

func (f *submissionFixture) checkRetried(t *testing.T) {
	if isHeld := f.Transfers.holdPredecessors(f.batch, f.submittedAt); isHeld || f.exitErr != nil {
		t.Errorf("is_held=%t and exit error=%v, expected a retry and no exit", isHeld, f.exitErr)
	}
}

func TestSubmissionIsRetriedWhileFinalityDeletesItsBranch(t *testing.T) {
	f, done := newSubmissionFixture(t), make(chan struct{})
	testchain.Check(t, f.Chain.UpdateChain(func(tree *chain.Chain) error {
		for range 4 {
			testchain.Check(t, tree.Import(f.builder.Extend(1, state.Candidates{Certificates: f.builder.CertifyBlock()}, nil), f.GetTimeMs()))
		}
		go func() {
			defer close(done)
			f.checkRetried(t)
		}()
		time.Sleep(50 * time.Millisecond) // The branch is deleted, and the next snapshot is not published yet.
		return nil
	}))
	<-done
}

func TestSubmissionIsRetriedAfterItsBranchExpires(t *testing.T) {
	f := newSubmissionFixture(t)
	for range 2 {
		testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(2, state.Candidates{}, nil)))
	}
	testchain.Check(t, f.Chain.UpdateChain(func(tree *chain.Chain) error { return tree.PruneBranches(f.Network.GetSlotStartMs(100)) }))
	f.checkRetried(t)
}

func TestSubmissionIsRetriedAfterACheckpointSync(t *testing.T) {
	source, f := newFixture(t, 1), newSubmissionFixture(t)
	source.importBlocks(t, 12, true)
	f.adoptCheckpoint(t, source)
	f.checkRetried(t)
}

func TestMissingPredecessorOfABlockInTheTreeIsDamage(t *testing.T) {
	f := newSubmissionFixture(t)
	testchain.Check(t, f.store.DeleteBlocks([]types.Root{f.submittedAt.GetHead().Root}))
	f.Transfers.holdPredecessors(f.batch, f.submittedAt)
	if !errors.Is(f.exitErr, durable.ErrDamaged) {
		t.Errorf("exit error=%v, expected %v", f.exitErr, durable.ErrDamaged)
	}
}

// blockingHistory reports a search on started, and ends it when finished is closed.
type blockingHistory struct {
	pool.History
	started, finished chan struct{}
}

func (h blockingHistory) FindTransfers([]types.SenderNonce) (map[types.SenderNonce]*history.Inclusion, error) {
	close(h.started)
	<-h.finished
	return nil, nil
}

func TestLongSearchDoesNotBlockOtherLargeSubmissions(t *testing.T) {
	f, random := newFixture(t, maxShortSearchBlocks+1), rand.New(rand.NewPCG(1, 2))
	for range maxShortSearchBlocks + 1 {
		testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{}, f.builder.SignSequence(random, 0))))
	}
	f.becomeReady()
	f.Transfers.submissionSemaphore = make(chan struct{}, 1)
	source := blockingHistory{started: make(chan struct{}), finished: make(chan struct{})}
	results := make(chan error, 3)
	go func() { results <- f.Chain.pool.HoldPredecessors(new(pool.Batch), source) }()
	<-source.started
	for sender, submitTransfers := range []func(context.Context, types.Transfers) ([]pool.Answer,
		error){f.Transfers.SubmitWithLongSearch, f.Transfers.SubmitTransfers} {
		transfers := f.builder.SignSequence(random, slices.Repeat([]uint64{uint64(sender)}, minLargeRequestItems)...)
		go func() {
			_, err := submitTransfers(t.Context(), transfers)
			results <- err
		}()
		testchain.WaitUntil(t, "the submission is queued", func() (isQueued bool) {
			f.Chain.withLock(func() { isQueued = f.Chain.pool.CountQueued() == (sender+1)*minLargeRequestItems })
			return isQueued
		})
	}
	testchain.Check(t, <-results) // That of the sender without predecessors.
	close(source.finished)
	testchain.Check(t, errors.Join(<-results, <-results))
}
