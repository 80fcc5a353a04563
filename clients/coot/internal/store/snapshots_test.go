package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func (f *fixture) expectSnapshotFiles(expectedHeights ...string) {
	f.t.Helper()
	entries, err := os.ReadDir(filepath.Join(f.directory, "chain", "snapshots"))
	mustSucceed(f.t, err)
	var heights []string
	for _, entry := range entries {
		height, _, _ := strings.Cut(entry.Name(), "-")
		heights = append(heights, height)
	}
	if !slices.Equal(heights, expectedHeights) {
		f.t.Errorf("snapshot files have heights=%v, expected %v", heights, expectedHeights)
	}
}

func (f *fixture) expectServedCheckpoints() {
	f.t.Helper()
	for _, checkpoint := range f.chain.Tree.GetServedCheckpoints() {
		source, err := f.chain.States.OpenSnapshot(checkpoint)
		if source == nil {
			f.t.Fatalf("REQ-CHUNKS-2: slot=%d error=%v, expected a state", checkpoint.Header.Position, err)
		}
		manifest := source.GetManifest()
		mustSucceed(f.t, state.VerifyManifest(manifest, checkpoint.Header.StateRoot))
		mustSucceed(f.t, state.VisitChunks(source, func(index int, chunk []byte) error { return state.VerifyChunk(manifest, index, chunk) }))
	}
}

func TestCheckpointIsServedBeforeMaintainWritesIt(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{RetainEpochs: 2})
	senders := f.newSenders()
	tip := getLast(f.extendChain(f.Genesis, senders, 4, true, 1))
	for range 4 {
		f.store.MaintainFiles()
		tip = getLast(f.extendChain(tip, senders, 8, true, 1))
	}
	for range 2 {
		f.expectServedCheckpoints()
		f.restartNode()
		f.expectSnapshotFiles("16", "24")
		f.expectHead(tip)
	}
	f.store.MaintainFiles()
	f.expectSnapshotFiles("24", "32")
	f.expectServedCheckpoints()
}

func TestBlockedSnapshotWriterBlocksNoImportAndKeepsTheDurableBase(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{RetainEpochs: 2})
	senders := f.newSenders()
	blocks := f.extendChain(f.Genesis, senders, 20, true, 1)
	f.store.MaintainFiles()
	f.restartNode()
	f.store.syncMutex.Lock()
	defer f.store.syncMutex.Unlock()
	blocks = append(blocks, f.extendChain(getLast(blocks), senders, 90, true, 2)...)
	if pending := f.store.listPendingSnapshots(); len(pending) != 2 {
		t.Errorf("pending=%v, expected the 2 served checkpoints", pending)
	}
	// After this gap, the block that was already finalized becomes the checkpoint of both served epochs.
	tip := f.ExtendChain(blocks[f.chain.GetView().Finalized.Header.Height-1], 161, types.BlockBody{})
	f.ImportBlocks(f.chain, tip)
	tip = getLast(f.extendChain(tip, f.newSenders(), 5, true, 3))

	// The worst crash is after all deletions and before any write.
	crashed := &fixture{Network: f.Network, t: t, directory: t.TempDir(), options: f.options}
	for _, name := range []string{"held", "chain/blocks", "chain/snapshots"} {
		mustSucceed(t, os.CopyFS(filepath.Join(crashed.directory, name), os.DirFS(filepath.Join(f.directory, name))))
	}
	for _, name := range []string{"client", "format", "chain/table.db"} {
		content, err := os.ReadFile(filepath.Join(f.directory, name))
		mustSucceed(t, err)
		mustSucceed(t, os.WriteFile(filepath.Join(crashed.directory, name), content, 0o600))
	}
	for _, file := range f.store.takeUnneededFiles() {
		mustSucceed(t, os.RemoveAll(file.getPath(filepath.Join(crashed.directory, "chain", "snapshots"))))
	}
	crashed.expectSnapshotFiles("16")
	crashed.openStore()
	defer crashed.closeStore()
	crashed.expectHead(tip)
}

// runEpochs imports epochs of 8 blocks, and writes each one's snapshot.
func (f *fixture) runEpochs(tip *testchain.Tip, senders []testchain.Sender, epochCount int) *testchain.Tip {
	for range epochCount {
		tip = getLast(f.extendChain(tip, senders, 8, true, tip.Header.Height))
		f.store.MaintainFiles()
	}
	return tip
}

func (f *fixture) countWholeSnapshots() (wholeCount int) {
	for _, file := range f.store.files {
		if !file.isDelta {
			wholeCount++
		}
	}
	return wholeCount
}

func newDeltaFixture(t *testing.T, accountCount uint64) *fixture {
	f := &fixture{Network: testchain.New(t, accountCount, 16), t: t, directory: t.TempDir(), writesDeltas: true}
	f.openStore()
	t.Cleanup(f.closeStore)
	return f
}

func TestEpochsWriteDeltasAcrossRestarts(t *testing.T) {
	f := newDeltaFixture(t, 400) // Half of its state has room for four deltas.
	senders := f.newSenders()
	tip := f.runEpochs(getLast(f.extendChain(f.Genesis, senders, 4, true, 1)), senders, 2)
	f.restartNode()
	tip = f.runEpochs(tip, senders, 2)
	f.expectSnapshotFiles("16", "24", "32", "8")
	if wholeCount := f.countWholeSnapshots(); wholeCount != 1 {
		t.Errorf("whole_count=%d, expected only the first snapshot", wholeCount)
	}
	for range 2 {
		tip = f.runEpochs(tip, senders, 1)
		f.expectServedCheckpoints()
		f.restartNode()
		f.expectHead(tip)
		f.expectServedCheckpoints()
	}
	f.runEpochs(tip, senders, 1)
	f.expectSnapshotFiles("48", "56")
}

func TestDamagedBaseIsReplacedByAWholeSnapshot(t *testing.T) {
	f := newDeltaFixture(t, 400)
	senders := f.newSenders()
	tip := f.runEpochs(getLast(f.extendChain(f.Genesis, senders, 4, true, 1)), senders, 3)
	older := f.chain.Tree.GetServedCheckpoints()[0]
	lineage := f.store.files.listLineage(chain.SnapshotID{Height: older.Header.Height, BlockRoot: older.Root})
	damageFile(t, lineage[0].getPath(f.store.directory), flipByte(-2000))
	defer func() {
		if failure := recover(); failure == nil || len(lineage) != 2 || f.countWholeSnapshots() != 2 {
			t.Fatalf("NODE-STORE-3: failure=%v files=%v, expected a fatal error after a new whole snapshot", failure, f.store.files)
		}
		f.restartNode()
		f.expectHead(tip)
	}()
	if source, err := f.chain.States.OpenSnapshot(older); err == nil {
		_ = state.WriteSSZ(io.Discard, source)
	}
}

func TestRestartRestoresBothServedCheckpoints(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, paths []string){
		"latest is damaged": func(t *testing.T, paths []string) { damageFile(t, paths[1], flipByte(100)) },
		"both are damaged": func(t *testing.T, paths []string) {
			damageFile(t, paths[0], flipByte(100))
			damageFile(t, paths[1], flipByte(100))
		},
		"neither was written": func(t *testing.T, paths []string) {
			mustSucceed(t, errors.Join(os.Remove(paths[0]), os.Remove(paths[1])))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
			f.extendChain(f.Genesis, f.newSenders(), 20, true, 1)
			f.store.SyncSnapshots()
			var paths []string
			for _, checkpoint := range f.chain.Tree.GetServedCheckpoints() {
				paths = append(paths, snapshotFile{id: chain.SnapshotID{Height: checkpoint.Header.Height, BlockRoot: checkpoint.Root}}.getPath(f.store.directory))
			}
			f.closeStore()
			damage(t, paths)
			f.openStore()
			f.expectServedCheckpoints()
		})
	}
}
