package node

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// newConflictingFixtures returns two nodes with different finalized chains. The server's starts in firstSlot.
func newConflictingFixtures(t *testing.T, firstSlot uint64) (intact, server *fixture) {
	intact, server = newFixture(t, 1), newFixture(t, int64(firstSlot))
	intact.importBlocks(t, 5, true)
	testchain.Check(t, server.Chain.ImportFetched(server.builder.Extend(firstSlot, state.Candidates{}, nil)))
	server.importBlocks(t, 20, true)
	intact.clockSlot.Store(server.GetClockSlot())
	return intact, server
}

func TestConflictingAnchorIsRefused(t *testing.T) {
	for _, firstSlot := range []uint64{1, 80} {
		synctest.Test(t, func(t *testing.T) {
			intact, server := newConflictingFixtures(t, firstSlot)
			expected := intact.EvaluateSnapshot().GetFinalized().Header.Position
			var output strings.Builder
			intact.Logger = slog.New(slog.NewTextHandler(&output, nil))
			intact.setPeerPort(servingPorts{server: server})
			intact.runSyncer(t, 6)
			actual, errorCount := intact.EvaluateSnapshot().GetFinalized().Header.Position, strings.Count(output.String(), "conflicts with the finalized block")
			if actual != expected || errorCount != 1 {
				t.Errorf("first_slot=%d: finalized_slot=%d and error_count=%d, expected %d and 1", firstSlot, actual, errorCount, expected)
			}
			if isExpected := firstSlot > types.RecentRootCount; strings.Contains(output.String(), "damaged copy") != isExpected {
				t.Errorf("first_slot=%d: log=%q, expected names_damage=%t", firstSlot, output.String(), isExpected)
			}
		})
	}
}

func TestBackfillFailsAtAConflictWithEarlierHistory(t *testing.T) {
	for _, firstSlot := range []uint64{1, 10} {
		intact, server := newConflictingFixtures(t, firstSlot)
		intact.adoptCheckpoint(t, server)
		var err error
		for child := intact.EvaluateSnapshot().GetFinalized().Header; err == nil && child.Height > 1; {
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

// untestableServerPorts has one peer of each member. Only that of member 0 serves the anchor, and its
// earliest_slot is too high for step 2 of SYNC-JUMP-4. The others serve only ancestors.
type untestableServerPorts struct {
	servingPorts
	// peerErrors has the response of each member from 1 on. With wire.ErrTimeout the peer never responds.
	peerErrors []error
}

func (p untestableServerPorts) ListStatuses() []wire.PeerStatus {
	statuses := p.servingPorts.ListStatuses()
	for index := range p.peerErrors {
		status := statuses[0]
		status.Member, status.Key = uint64(index+1), types.EdKey{byte(index + 1)}
		statuses = append(statuses, status)
	}
	statuses[0].Member, statuses[0].EarliestSlot = 0, 80
	return statuses
}

func (p untestableServerPorts) Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func([]byte) error) error {
	switch member := key[0]; {
	case member == 0, kind == wire.RequestAncestors && p.peerErrors[member-1] == nil:
		return p.servingPorts.Request(ctx, key, kind, request, receive)
	case kind == wire.RequestAncestors && errors.Is(p.peerErrors[member-1], wire.ErrTimeout):
		<-ctx.Done()
		return ctx.Err()
	}
	return wire.ErrUnavailable
}

func TestAnchorOfAnUntestableServerIsCheckedWithOtherMembers(t *testing.T) {
	for name, test := range map[string]struct {
		isConflicting bool
		peerErrors    []error
	}{
		"conflicting chain":         {true, []error{nil, nil, wire.ErrTimeout}},
		"a quarter lacks the block": {false, []error{wire.ErrUnavailable, nil, nil}},
		"a quarter is unresponsive": {false, []error{wire.ErrTimeout, nil, nil}},
	} {
		synctest.Test(t, func(t *testing.T) {
			intact, server := newConflictingFixtures(t, 80)
			expected := intact.EvaluateSnapshot().GetFinalized().Header.Position
			if !test.isConflicting {
				server = newFixture(t, 1)
				server.importBlocks(t, 100, true)
				expected = server.EvaluateSnapshot().GetFinalized().Header.Position
			}
			intact.setPeerPort(untestableServerPorts{servingPorts{server: server}, test.peerErrors})
			intact.runSyncer(t, 6)
			if actual := intact.EvaluateSnapshot().GetFinalized().Header.Position; actual != expected {
				t.Errorf("%s: finalized_slot=%d, expected %d", name, actual, expected)
			}
		})
	}
}

func TestAnchorWithAnUnfinalizedParentIsAdopted(t *testing.T) {
	server, returning := newFixture(t, 1), newFixture(t, 1)
	server.importBlocks(t, 12, true)
	returning.importBlocks(t, int(server.EvaluateSnapshot().Checkpoint.Height-1), true)
	returning.adoptCheckpoint(t, server)
	for child := returning.EvaluateSnapshot().GetFinalized().Header; returning.store.GetEarliestSlot() > 0; {
		block, err := server.store.GetBlock(child.ParentRoot)
		testchain.Check(t, err)
		testchain.Check(t, returning.store.PutAncestor(child.ComputeRoot(), block))
		child = block.Header
	}
}
