package node

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// newRetainingFixture returns a node with --retain-epochs 2 on a chain with 8-slot epochs.
func newRetainingFixture(t *testing.T, edits ...func(*types.Genesis)) *fixture {
	f := newFixture(t, 1, edits...)
	f.Options.RetainEpochs = 2
	f.restartNode(t)
	return f
}

func (f *fixture) expectRetention(t *testing.T, description string, expectedSlot uint64) {
	t.Helper()
	newScheduler(f.Node).runEpochMaintenance(f.EvaluateSnapshot())
	if limit, earliest := f.GetRetentionSlot(f.EvaluateSnapshot()), f.store.GetEarliestSlot(); limit != expectedSlot || earliest > limit || earliest+1 < limit {
		t.Errorf("%s: retention limit=%d and earliest_slot=%d, expected %d and that or the slot before", description, limit, earliest, expectedSlot)
	}
}

// No reading of the clock may matter: not a slow one during a catch-up, its correction at a restart, or a fast one.
func TestRetentionFollowsFinalizedProgressWhateverTheClock(t *testing.T) {
	for name, edit := range map[string]func(*types.Genesis){"version 2": testchain.UseVersion2, "version 3": testchain.UseVersion3} {
		t.Run(name, func(t *testing.T) {
			f := newRetainingFixture(t, edit)
			f.importBlocks(t, 39, false)
			f.importBlocks(t, 24, true) // Epochs 5 to 7 have proofs, the first of which finalizes the stall.
			f.expectRetention(t, "three epochs count", 0)
			for _, clockSlot := range []int64{3, 100_000} {
				f.clockSlot.Store(clockSlot)
				f.restartNode(t)
				f.expectRetention(t, fmt.Sprintf("clock_slot=%d", clockSlot), 0)
			}
			f.importBlocks(t, 3, true)
			f.expectRetention(t, "four epochs count, and the first proof may have been signed in the second", 0)
			f.importBlocks(t, 8, true)
			f.expectRetention(t, "five epochs count", 32)
			f.restartNode(t)
			f.importBlocks(t, 16, true)
			f.expectRetention(t, "seven epochs count", 48)
		})
	}
}

// The node is down from before a stall until after it, and returns by checkpoint sync.
func TestReturningNodeBackfillsAStallWithinItsRetention(t *testing.T) {
	const stallStart = 41
	for name, hasCertificate := range map[string]bool{"no certificate in the stall": false, "one certificate in the stall": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := newFixture(t, 1, testchain.UseVersion3)
				server.importBlocks(t, stallStart-1, true)
				server.importBlocks(t, 40, false)
				if hasCertificate { // Without commit bits it proves no finality.
					certificate := server.builder.CertifyWithoutCommit()
					server.clockSlot.Add(1)
					testchain.Check(t, server.Chain.ImportFetched(server.builder.Extend(1, state.Candidates{Certificates: certificate}, nil)))
				}
				server.importBlocks(t, 40, false)
				server.importBlocks(t, 18, true)

				returning := newRetainingFixture(t, testchain.UseVersion3)
				returning.clockSlot.Store(server.clockSlot.Load())
				returning.lastTickSlot.Store(server.clockSlot.Load())
				returning.adoptCheckpoint(t, server)
				returning.runSyncerUntil(t, server, func() bool { return returning.GetRetentionSlot(returning.EvaluateSnapshot()) > 0 })
				limit := returning.GetRetentionSlot(returning.EvaluateSnapshot())
				if earliest := returning.store.GetEarliestSlot(); limit >= stallStart || earliest > limit {
					t.Errorf("backfill_slot=%d and earliest_slot=%d, expected both before the stall at slot=%d", limit, earliest, stallStart)
				}
			})
		})
	}
}

// runSyncerUntil lets the node fetch from server, for at most ten minutes of the bubble's time.
func (f *fixture) runSyncerUntil(t *testing.T, server *fixture, isDone func() bool) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		syncer.New(f.Chain, servingPorts{server: server}, syncer.SystemClock{}, f.store, f.verifier, f.Logger).Run(ctx)
	})
	for range 600 {
		time.Sleep(time.Second)
		synctest.Wait()
		if isDone() {
			return
		}
	}
	t.Fatalf("the syncer has not finished: state=%s, earliest_slot=%d", f.EvaluateSnapshot().State, f.store.GetEarliestSlot())
}
