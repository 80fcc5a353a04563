package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// measureStateFiles returns the sizes of the state files, in ascending order.
func (f *fixture) measureStateFiles() (sizes []int64) {
	paths, _ := filepath.Glob(filepath.Join(f.directory, "states", "*"))
	for _, path := range paths {
		information, err := os.Stat(path)
		testchain.Check(f.t, err)
		sizes = append(sizes, information.Size())
	}
	slices.Sort(sizes)
	return sizes
}

// checkStoredCheckpoints compares each written checkpoint, as a whole and chunk by chunk, with its header.
func (f *fixture) checkStoredCheckpoints() {
	f.t.Helper()
	testchain.Check(f.t, errors.Join(f.WriteDeferredCheckpoint(runAction), f.store.SyncCheckpointStates()))
	for _, header := range f.store.ListCheckpointStates() {
		stored, err := f.store.LoadState(header.StateRoot)
		testchain.Check(f.t, err)
		manifest := f.store.GetManifest(header.StateRoot)
		if root, expected := stored.ComputeRoot(), types.NewStateManifest(&stored.Core, new(stored.ComputeChunkRoots())); root != header.StateRoot ||
			ssz.ComputeRoot(manifest) != ssz.ComputeRoot(expected) {
			f.t.Fatalf("position=%d: state_root=%x, expected %x and the same manifest", header.Position, root, header.StateRoot)
		}
		for index := range manifest.GetChunkCount() {
			if chunk, err := f.store.GetChunk(header.StateRoot, index); err != nil || !slices.Equal(chunk, stored.ReadChunk(index, nil)) {
				f.t.Fatalf("position=%d: chunk=%d differs from the state, with error=%v", header.Position, index, err)
			}
		}
	}
}

func TestDeltasFollowReorgsNewAccountsAndRestarts(t *testing.T) {
	head := testchain.New(t, 5*types.ChunkElements-40, 4, 100)
	f := newFixture(t, head)
	for round := range 4 {
		f.store.EnableDeltas()
		head = f.importRandomBranches(head, 8)
		for range 12 { // Finality lags, so the head has accounts that the checkpoint lacks.
			member := f.random.Uint64N(testchain.MemberCount)
			operation := head.SignOperation(types.KindOpenAccounts, member, &types.OpenAccounts{PublicKeys: []types.EdKey{head.NewKey("opened")}})
			candidates := state.Candidates{Certificates: head.CertifyBlock(), Operations: []types.SignedOperation{operation}}
			testchain.Check(t, f.Import(head.Extend(1, candidates, head.SignSequence(f.random, head.DrawSenders(f.random, 1)...)), nowMs))
		}
		if round%2 == 1 {
			testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(func() {})))
		}
		f.checkStoredCheckpoints()
		if sizes := f.measureStateFiles(); round == 0 && sizes[len(sizes)-2] > sizes[len(sizes)-1]/20 {
			t.Fatalf("file sizes=%d, expected one whole state and small deltas", sizes)
		}
	}
}

func TestWholeStateReplacesTheDeltasOnceTheyAreAsLarge(t *testing.T) {
	builder := testchain.New(t, 60, 1, 100)
	f := newFixture(t, builder)
	f.store.EnableDeltas()
	var fileCounts []int
	for range 16 {
		f.extendChain(builder, 4, true)
		f.checkStoredCheckpoints()
		fileCounts = append(fileCounts, len(f.measureStateFiles()))
	}
	if slices.Max(fileCounts) < 3 || slices.Max(fileCounts) > 8 {
		t.Errorf("file counts=%d, expected a maximum from 3 to 8", fileCounts)
	}
}

func TestCheckpointThatIsSupersededDuringItsWriteLeavesNoPartialFile(t *testing.T) {
	builder := testchain.New(t, 50, 1, 100)
	f := newFixture(t, builder)
	f.store.EnableDeltas()
	f.extendChain(builder, 16, true)
	lockCount := 0
	testchain.Check(t, f.WriteDeferredCheckpoint(func(action func()) {
		lockCount++
		if lockCount == 3 {
			f.extendChain(builder, 8, true)
		}
		action()
	}))
	f.checkStoredCheckpoints()
	if paths, _ := filepath.Glob(filepath.Join(f.directory, "states", "partial-*")); len(paths) > 0 || lockCount < 3 {
		t.Errorf("partial files=%q after lock_count=%d, expected none after at least 3", paths, lockCount)
	}
}
