package node

import (
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestReorgWhileSyncingIsReportedWithTheNextHead(t *testing.T) {
	for _, isReorg := range []bool{false, true} {
		f := newFixture(t, 6)
		subscription, unsubscribe := f.Events.Subscribe([]string{"chain_reorg"})
		branch := f.builder
		if isReorg {
			branch = f.builder.Fork()
		}
		f.becomeReady()
		testchain.Check(t, f.Ledger.ImportFetched(f.builder.Extend(1, state.Candidates{}, nil)))
		f.Ledger.withLockAndPublish(func() { f.Ledger.machine.State = syncer.StateSyncing })
		for range 2 {
			testchain.Check(t, f.Ledger.ImportFetched(branch.Extend(2, state.Candidates{}, nil)))
		}
		f.becomeReady()
		testchain.Check(t, f.Ledger.ImportFetched(branch.Extend(1, state.Candidates{}, nil)))
		if (len(subscription) == 1) != isReorg || isReorg && !strings.Contains(<-subscription, `"depth":"1"`) {
			t.Errorf("is_reorg=%t: expected one event of depth 1 exactly after a reorg", isReorg)
		}
		unsubscribe()
	}
}

func TestEvidenceOfAnUnfinalizedBlockIsPooledAcrossARestart(t *testing.T) {
	f := newFixture(t, 2)
	testchain.Check(t, f.Ledger.ImportFetched(f.builder.Extend(1, state.Candidates{}, nil)))
	evidence := types.VoteEvidence{First: *f.builder.SignVote(3, true), Second: *f.builder.SignVote(3, false)}
	testchain.Check(t, f.Ledger.ImportFetched(f.builder.Extend(1, state.Candidates{VoteEvidence: []types.VoteEvidence{evidence}}, nil)))
	for start := range 2 {
		if count := len(f.Ledger.validator.GetCandidates(3).VoteEvidence); count != 1 {
			t.Errorf("start=%d: pooled evidence=%d, expected 1", start, count)
		}
		f.restartNode(t)
	}
}

func TestLocatorListsTheOldestBlockOfAPrunedPeerAndTheAnchor(t *testing.T) {
	f := newFixture(t, 1)
	f.importBlocks(t, 15, false)
	view := f.Ledger.GetView()
	var slots []uint64
	for _, root := range view.BuildLocator(3, view.Entries[5]) {
		slots = append(slots, f.Ledger.chain.GetEntry(root).Header.Slot)
	}
	if expected := []uint64{15, 14, 13, 11, 7, 5, 3, 0}; !slices.Equal(slots, expected) {
		t.Errorf("locator slots=%d, expected %d", slots, expected)
	}
}
