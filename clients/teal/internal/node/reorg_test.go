package node

import (
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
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
		testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{}, nil)))
		f.Chain.withLockAndPublish(func() { f.Chain.state = syncer.StateSyncing })
		for range 2 {
			testchain.Check(t, f.Chain.ImportFetched(branch.Extend(2, state.Candidates{}, nil)))
		}
		f.becomeReady()
		testchain.Check(t, f.Chain.ImportFetched(branch.Extend(1, state.Candidates{}, nil)))
		if (len(subscription) == 1) != isReorg || isReorg && !strings.Contains(<-subscription, `"depth":"1"`) {
			t.Errorf("is_reorg=%t: expected one event of depth 1 exactly after a reorg", isReorg)
		}
		unsubscribe()
	}
}

// adoptCheckpoint performs a checkpoint sync to the latest checkpoint of source.
func (f *fixture) adoptCheckpoint(t *testing.T, source *fixture) (anchorSlot uint64) {
	anchor, err := source.EvaluateSnapshot().GetAnchor()
	testchain.Check(t, err)
	block, err := source.store.GetBlock(anchor.GetAnchorHeader().ComputeRoot())
	testchain.Check(t, err)
	var chunks []byte
	for index := range anchor.Manifest.GetChunkCount() {
		chunk, err := source.ReadCheckpointChunk(block.Header.StateRoot, index)
		testchain.Check(t, err)
		chunks = append(chunks, chunk...)
	}
	testchain.Check(t, f.Chain.UpdateChain(func(tree *chain.Chain) error {
		_, err := tree.AdoptAnchor(anchor, block, state.NewFromChunks(&anchor.Manifest, chunks), true)
		return err
	}))
	expectedSlot := block.Header.GetSlot()
	if !block.Header.IsFirstInSlot() { // The store lacks that slot's earlier segments.
		expectedSlot++
	}
	if slot := f.store.GetEarliestSlot(); slot != expectedSlot {
		t.Fatalf("earliest_slot=%d, expected %d", slot, expectedSlot)
	}
	return block.Header.GetSlot()
}

func TestCheckpointSyncClosesTheHeadAndReorgStreams(t *testing.T) {
	source, f := newFixture(t, 1), newFixture(t, 1)
	source.importBlocks(t, 12, true)
	f.becomeReady()
	testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{}, nil))) // source has another block in slot 1.
	f.Chain.withLockAndPublish(func() { f.Chain.state = syncer.StateSyncing })
	subscriptions := map[string]<-chan string{}
	for _, topic := range []string{"head", "chain_reorg", "block"} {
		subscription, unsubscribe := f.Events.Subscribe([]string{topic})
		t.Cleanup(unsubscribe)
		subscriptions[topic] = subscription
	}
	f.clockSlot.Store(12)
	f.lastTickSlot.Store(12)
	anchorSlot := f.adoptCheckpoint(t, source)
	childRoot, err := source.EvaluateSnapshot().GetRootAt(types.NewPlainPosition(anchorSlot + 1))
	testchain.Check(t, err)
	child, err := source.store.GetBlock(childRoot)
	testchain.Check(t, err)
	f.becomeReady()
	testchain.Check(t, f.Chain.ImportFetched(child))
	for topic, subscription := range subscriptions {
		select {
		case event, isOpen := <-subscription:
			if isOpenExpected := topic == "block"; isOpen != isOpenExpected {
				t.Errorf("topic=%s: is_open=%t with event=%q, expected is_open=%t", topic, isOpen, event, isOpenExpected)
			}
		default:
			t.Errorf("topic=%s: the stream is open and empty, expected an event or its end", topic)
		}
	}
}

func TestEvidenceOfAnUnfinalizedBlockIsPooledAcrossARestart(t *testing.T) {
	f := newFixture(t, 2)
	testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{}, nil)))
	evidence := types.VoteEvidence{First: *f.builder.SignVote(3, true), Second: *f.builder.SignVote(3, false)}
	testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{VoteEvidence: []types.VoteEvidence{evidence}}, nil)))
	for start := range 2 {
		if count := len(f.Chain.validator.GetCandidates(3).VoteEvidence); count != 1 {
			t.Errorf("start=%d: pooled evidence=%d, expected 1", start, count)
		}
		f.restartNode(t)
	}
}

func TestLocatorListsTheOldestBlockOfAPrunedPeerAndTheAnchor(t *testing.T) {
	f := newFixture(t, 1)
	f.importBlocks(t, 15, false)
	view := f.Chain.GetView()
	var slots []uint64
	for _, root := range view.BuildLocator(3, view.Entries[5]) {
		slots = append(slots, f.Chain.chain.GetEntry(root).Header.GetSlot())
	}
	if expected := []uint64{15, 14, 13, 11, 7, 5, 3, 0}; !slices.Equal(slots, expected) {
		t.Errorf("locator slots=%d, expected %d", slots, expected)
	}
}
