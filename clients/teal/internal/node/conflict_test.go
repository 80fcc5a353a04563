package node

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

// newConflictingFixtures returns two nodes with different finalized chains. The server's starts in firstSlot.
func newConflictingFixtures(t *testing.T, firstSlot uint64) (intact, server *fixture) {
	intact, server = newFixture(t, 1), newFixture(t, int64(firstSlot))
	intact.importBlocks(t, 5, true)
	testchain.Check(t, server.Ledger.ImportFetched(server.builder.Extend(firstSlot, state.Candidates{}, nil)))
	server.importBlocks(t, 20, true)
	intact.clockSlot.Store(server.GetClockSlot())
	return intact, server
}

func TestConflictingAnchorIsRefused(t *testing.T) {
	for _, firstSlot := range []uint64{1, 80} {
		synctest.Test(t, func(t *testing.T) {
			intact, server := newConflictingFixtures(t, firstSlot)
			expected := intact.GetSnapshot().GetFinalized().Header.Slot
			var output strings.Builder
			intact.Logger = slog.New(slog.NewTextHandler(&output, nil))
			intact.setPeerPort(servingPorts{server: server})
			intact.runSyncer(t, 6)
			actual, errorCount := intact.GetSnapshot().GetFinalized().Header.Slot, strings.Count(output.String(), "conflicts with the finalized block")
			if actual != expected || errorCount != 1 {
				t.Errorf("first_slot=%d: finalized_slot=%d and error_count=%d, expected %d and 1", firstSlot, actual, errorCount, expected)
			}
		})
	}
}

func TestBackfillFailsAtAConflictWithEarlierHistory(t *testing.T) {
	for _, firstSlot := range []uint64{1, 10} {
		intact, server := newConflictingFixtures(t, firstSlot)
		intact.adoptCheckpoint(t, server)
		var err error
		for child := intact.GetSnapshot().GetFinalized().Header; err == nil && child.Height > 1; {
			block, readErr := server.store.GetBlock(child.ParentRoot)
			testchain.Check(t, readErr)
			err = intact.store.PutAncestor(child.ComputeRoot(), block)
			child = block.Header
		}
		if !errors.Is(err, chain.ErrFinalityConflict) {
			t.Errorf("first_slot=%d: error=%v, expected %v", firstSlot, err, chain.ErrFinalityConflict)
		}
	}
}
