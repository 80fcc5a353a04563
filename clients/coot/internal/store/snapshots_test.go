package store

import (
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
	tip := getLast(f.extend(f.Genesis, senders, 4, true, 1))
	for range 4 {
		f.store.Maintain()
		tip = getLast(f.extend(tip, senders, 8, true, 1))
	}
	for range 2 {
		f.expectServedCheckpoints()
		f.restart()
		f.expectSnapshotFiles("16", "24")
		f.expectHead(tip)
	}
	f.store.Maintain()
	f.expectSnapshotFiles("24", "32")
	f.expectServedCheckpoints()
}

func TestBlockedSnapshotWriterBlocksNoImportAndKeepsTheDurableBase(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{RetainEpochs: 2})
	senders := f.newSenders()
	blocks := f.extend(f.Genesis, senders, 20, true, 1)
	f.store.Maintain()
	f.restart()
	f.store.syncMutex.Lock()
	defer f.store.syncMutex.Unlock()
	blocks = append(blocks, f.extend(getLast(blocks), senders, 90, true, 2)...)
	if pending := f.store.listPendingSnapshots(); len(pending) != 2 {
		t.Errorf("pending=%v, expected the 2 served checkpoints", pending)
	}
	// After this gap, the block that was already finalized becomes the checkpoint of both served epochs.
	tip := f.Extend(blocks[f.chain.GetView().Finalized.Header.Height-1], 161, types.BlockBody{})
	f.Import(f.chain, tip)
	tip = getLast(f.extend(tip, f.newSenders(), 5, true, 3))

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
	for _, id := range f.store.deleted {
		mustSucceed(t, os.RemoveAll(strings.Replace(f.store.getPath(id), f.directory, crashed.directory, 1)))
	}
	crashed.expectSnapshotFiles("16")
	crashed.open()
	defer crashed.close()
	crashed.expectHead(tip)
}
