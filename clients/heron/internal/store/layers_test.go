package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// stateHistory changes a state at random, and stores a snapshot of each version.
type stateHistory struct {
	store   *Store
	state   *state.State
	random  *rand.Rand
	entries []*Entry
}

func newStateHistory(store *Store, accountCount int) *stateHistory {
	h := &stateHistory{store: store, random: rand.New(rand.NewPCG(1, 2))}
	h.state = state.DescribeChunks(&types.StateManifest{Core: types.StateCore{Members: make([]types.Member, 2)}}).BuildState().Clone()
	h.state.AdoptLedgers(6000)
	h.changeAccounts(accountCount, 0)
	return h
}

func (h *stateHistory) changeAccounts(addedCount, changedCount int) {
	h.state.Commit()
	h.state = h.state.Clone()
	for range addedCount {
		h.state.Accounts.Append(types.Account{PublicKey: types.EdKey{byte(h.random.Uint32())}})
	}
	for index := range changedCount {
		h.state.Accounts.EditTail(h.random.IntN(h.state.Accounts.Len())).Balance++
		if index < types.WindowLength {
			h.state.AddReference(uint64(index%2), types.NewWindowEntry(types.Reference{byte(index), byte(index >> 8), byte(len(h.entries)), 1}, 0, 1))
		}
	}
	entry := &Entry{Root: types.Root{byte(len(h.entries))}, Header: types.BlockHeader{Position: types.NewPlainPosition(uint64(len(h.entries)))}}
	entry.Header.StateRoot = h.state.Commit()
	h.entries = append(h.entries, entry)
}

// saveSnapshot returns the snapshot's number of deltas and the size of its new layer. Only the last two snapshots stay.
func (h *stateHistory) saveSnapshot(t testing.TB) (deltaCount int, writtenBytes int64) {
	entry := h.entries[len(h.entries)-1]
	h.store.WriteSnapshot(entry.GetSnapshotID(), h.state)
	if ids := h.store.ListSnapshots(); len(ids) > 2 {
		h.store.DeleteSnapshot(ids[2])
	}
	snapshot, err := h.store.OpenSnapshot(entry)
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	if len(snapshot.deltas) == 0 {
		return 0, snapshot.full.size
	}
	return len(snapshot.deltas), snapshot.deltas[len(snapshot.deltas)-1].size
}

func TestLayeredSnapshotsSurviveAPowerLossThroughMergesAndGrowth(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	h := newStateHistory(openInMemory(t, fileSystem), 3*4096-100)
	h.store.minLayeredBytes = 0
	_, fullBytes := h.saveSnapshot(t)
	for number := 1; number <= 66; number++ {
		h.changeAccounts(3, 10)
		deltaCount, writtenBytes := h.saveSnapshot(t)
		if expected := number/64 + number/8%8 + number%8; deltaCount != expected || writtenBytes > fullBytes/8 {
			t.Fatalf("snapshot %d has %d deltas and %d new bytes, expected %d and at most %d", number, deltaCount, writtenBytes, expected, fullBytes/8)
		}
		if number%7 == 1 { // LoadState checks each chunk against the header's state root.
			_, err := openInMemory(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})).LoadState(h.entries[number], nil)
			checkError(t, err)
		}
	}
	h.changeAccounts(0, 50_000)
	h.saveSnapshot(t)
	h.changeAccounts(0, 1)
	if deltaCount, _ := h.saveSnapshot(t); deltaCount != 0 {
		t.Fatalf("delta count=%d after most accounts have changed, expected a full layer", deltaCount)
	}
}

func TestDamagedLayerIsNeitherLoadedNorExtended(t *testing.T) {
	for name, damage := range map[string]func(directory string) error{
		"missing top":  func(directory string) error { return os.Remove(filepath.Join(directory, "7")) },
		"missing base": func(directory string) error { return os.Remove(filepath.Join(directory, "0")) },
		"changed patch": func(directory string) error {
			data, err := os.ReadFile(filepath.Join(directory, "3"))
			checkError(t, err)
			data[5] ^= 1
			return os.WriteFile(filepath.Join(directory, "3"), data, 0o600)
		},
	} {
		s, err := openDirectory(t.TempDir())
		checkError(t, err)
		s.minLayeredBytes = 0
		h := newStateHistory(s, 4096)
		for range deltasPerMerge {
			h.changeAccounts(0, 10)
			h.saveSnapshot(t)
		}
		damaged := h.entries[len(h.entries)-1]
		checkError(t, damage(s.getSnapshotPath(damaged.GetSnapshotID())))
		if _, err := s.LoadState(damaged, nil); err == nil || IsSystemError(err) {
			t.Errorf("%s: error=%v, expected damage", name, err)
		}
		h.changeAccounts(0, 10)
		if deltaCount, _ := h.saveSnapshot(t); deltaCount != 0 {
			t.Errorf("%s: delta count=%d, expected a full layer", name, deltaCount)
		}
		checkError(t, s.Close())
	}
}

func FuzzApplyPatch(f *testing.F) {
	chunks := newStateHistory(nil, 3).state.GetChunks()
	f.Add(append([]byte{2, 0}, make([]byte, ssz.GetSize(new(types.Account)))...))
	f.Fuzz(func(t *testing.T, patch []byte) {
		if data, err := chunks.ApplyPatch(0, nil, patch); err == nil && len(data) != chunks.GetChunkSize(0) {
			t.Fatalf("size=%d, expected %d", len(data), chunks.GetChunkSize(0))
		}
	})
}

// BenchmarkEpochSnapshot changes 100,000 of 10 million accounts, as an epoch of the standard load does at most.
func BenchmarkEpochSnapshot(b *testing.B) {
	s, err := openDirectory(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	h := newStateHistory(s, 10_000_000)
	startedAt := time.Now()
	_, fullBytes := h.saveSnapshot(b)
	fullDuration := time.Since(startedAt)
	var totalBytes int64
	for b.Loop() {
		b.StopTimer()
		h.changeAccounts(0, 100_000)
		b.StartTimer()
		_, writtenBytes := h.saveSnapshot(b)
		totalBytes += writtenBytes
	}
	entry := h.entries[len(h.entries)-1]
	h.state, startedAt = nil, time.Now()
	if _, err := s.LoadState(entry, nil); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(time.Since(startedAt).Seconds(), "load-s")
	b.ReportMetric(fullDuration.Seconds(), "full-s")
	b.ReportMetric(float64(fullBytes)/1e6, "full-MB")
	b.ReportMetric(float64(totalBytes)/1e6/float64(b.N), "MB/op")
}
