package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// SnapshotID names the block whose post-state a snapshot holds.
type SnapshotID struct {
	Position types.Position
	Root     types.Root
}

// GetSnapshotID returns the id of the snapshot of the entry's post-state.
func (e *Entry) GetSnapshotID() SnapshotID { return SnapshotID{e.Header.Position, e.Root} }

func (s *Store) getSnapshotPath(id SnapshotID) string {
	return s.getPath(snapshotDirectory, fmt.Sprintf("%012d-%s", id.Position, id.Root))
}

// ListSnapshots returns the stored snapshots, newest first.
func (s *Store) ListSnapshots() (ids []SnapshotID) {
	for _, name := range s.listDirectory(snapshotDirectory) {
		positionText, rootText, _ := strings.Cut(name, "-")
		encoding, err := strconv.ParseUint(positionText, 10, 64)
		id := SnapshotID{Position: types.DecodePosition(encoding)}
		if err == nil && id.Root.UnmarshalText([]byte(rootText)) == nil {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b SnapshotID) int {
		return cmp.Or(b.Position.Compare(a.Position), slices.Compare(a.Root[:], b.Root[:]))
	})
	return ids
}

// minLayeredBytes is the size of a state from which snapshots share layers. Smaller ones are
// cheap to write whole, and one can then replace another that is damaged (journal/heron-snapshots.md).
const minLayeredBytes = 32 << 20

// snapshotBase is a stored state that is still in memory, so that the next snapshot can hold only the changes.
type snapshotBase struct {
	id     SnapshotID
	chunks *state.Chunks
}

func (s *Store) newSnapshotBase(id SnapshotID, chunks *state.Chunks) *snapshotBase {
	if chunks.GetTotalSize() < s.minLayeredBytes {
		return nil
	}
	return &snapshotBase{id, chunks}
}

// WriteSnapshot durably stores a state. Calls must not overlap.
func (s *Store) WriteSnapshot(id SnapshotID, postState *state.State) {
	temporaryPath, chunks := s.getPath(snapshotDirectory, "partial"), postState.GetChunks()
	s.checkError("delete a partial snapshot", s.FS.RemoveAll(temporaryPath))
	isLayered := s.writeLayers(temporaryPath, chunks, s.snapshotBase.Load())
	if !isLayered {
		s.checkError("delete a partial snapshot", s.FS.RemoveAll(temporaryPath))
		s.writeFullLayer(temporaryPath, chunks)
	}
	if slices.Contains(s.ListSnapshots(), id) { // A rename cannot replace a directory.
		s.DeleteSnapshot(id)
	}
	s.checkError("rename a snapshot", s.FS.Rename(temporaryPath, s.getSnapshotPath(id)))
	s.syncDirectory(s.getPath(snapshotDirectory))
	s.snapshotBase.Store(s.newSnapshotBase(id, chunks))
}

// DeleteDamagedSnapshot is DeleteSnapshot, and makes the next snapshot share no layer with the others.
func (s *Store) DeleteDamagedSnapshot(id SnapshotID) {
	s.snapshotBase.Store(nil)
	s.DeleteSnapshot(id)
}

// DeleteSnapshot removes a snapshot. Open ones stay readable.
func (s *Store) DeleteSnapshot(id SnapshotID) {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	// The rename is atomic, so no reader and no restart finds only some of its layers.
	deletedPath := s.getPath(snapshotDirectory, "deleted")
	s.checkError("delete a snapshot", s.FS.RemoveAll(deletedPath))
	if err := s.FS.Rename(s.getSnapshotPath(id), deletedPath); !errors.Is(err, fs.ErrNotExist) {
		s.checkError("delete a snapshot", err)
		s.syncDirectory(s.getPath(snapshotDirectory))
		s.checkError("delete a snapshot", s.FS.RemoveAll(deletedPath))
	}
}

// Snapshot is an open snapshot. It implements state.Source.
type Snapshot struct {
	layers
	chunks *state.Chunks
}

// OpenSnapshot opens the snapshot of entry's post-state and checks its manifest (NODE-STORE-3).
func (s *Store) OpenSnapshot(entry *Entry) (*Snapshot, error) {
	s.snapshotMutex.RLock()
	defer s.snapshotMutex.RUnlock()
	path := s.getSnapshotPath(entry.GetSnapshotID())
	opened, err := s.openLayers(path)
	if err != nil {
		return nil, err
	}
	chunks, err := state.NewChunks(opened.manifest, &entry.Header)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("snapshot %s: %w", path, err), opened.Close())
	}
	return &Snapshot{*opened, chunks}, nil
}

// GetManifest implements state.Source.
func (n *Snapshot) GetManifest() *types.StateManifest { return n.chunks.Manifest }

// ReadChunk implements state.Source.
func (n *Snapshot) ReadChunk(index int) ([]byte, error) { return n.readChunk(index, nil) }

func (n *Snapshot) readChunk(index int, buffer []byte) (data []byte, err error) {
	patch, fullIndex, err := readPatches(n.deltas, uint32(index))
	if err == nil && fullIndex != noChunk {
		data, err = n.full.readChunk(int(fullIndex), buffer)
	}
	if err != nil {
		return nil, err
	}
	return n.chunks.ApplyPatch(index, data, patch)
}

// LoadState reads and hashes a whole snapshot, on all cores. It shares the chunks that similar, if any, has too.
func (s *Store) LoadState(entry *Entry, similar *state.State) (*state.State, error) {
	snapshot, err := s.OpenSnapshot(entry)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	if similar != nil {
		snapshot.chunks.Reuse(similar)
	}
	buffers := sync.Pool{New: func() any { return new([state.MaxChunkBytes]byte) }}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, index := range snapshot.chunks.ListMissing() {
		workers.Go(func() error {
			buffer := buffers.Get().(*[state.MaxChunkBytes]byte)
			defer buffers.Put(buffer)
			data, err := snapshot.readChunk(index, buffer[:])
			if err != nil {
				return err
			}
			return snapshot.chunks.Add(index, data)
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, fmt.Errorf("snapshot of block %s: %w", entry.Root, err)
	}
	loaded := snapshot.chunks.BuildState()
	s.snapshotBase.CompareAndSwap(nil, s.newSnapshotBase(entry.GetSnapshotID(), loaded.GetChunks()))
	return loaded, nil
}

// SaveChunk keeps a verified chunk of a download (SYNC-JUMP-3). It is verified again when it is
// read, so it needs no fsync.
func (s *Store) SaveChunk(root types.Root, data []byte) {
	s.writeBytes(s.getPath(chunkDirectory, root.String()), false, data)
}

// ReadSavedChunk returns the unverified bytes that SaveChunk wrote, or nil.
func (s *Store) ReadSavedChunk(root types.Root) []byte {
	data, _ := s.readFile(s.getPath(chunkDirectory, root.String()), state.MaxChunkBytes) // An unreadable chunk is downloaded again.
	return data
}

// DeleteSavedChunks removes what SaveChunk wrote.
func (s *Store) DeleteSavedChunks() {
	for _, name := range s.listDirectory(chunkDirectory) {
		s.checkError("delete a chunk", s.FS.Remove(s.getPath(chunkDirectory, name)))
	}
}

// WriteDivergence saves the files of FC-DIVERGE-2 and returns their directory.
func (s *Store) WriteDivergence(block *types.Block, preState, postState *state.State) string {
	directory := s.getPath(divergedDirectory, block.Root.String())
	s.checkError("create a directory", s.FS.MkdirAll(directory, 0o700))
	for name, saved := range map[string]*state.State{"pre_state.ssz": preState, "post_state.ssz": postState} {
		s.writeFile(s.FS.PathJoin(directory, name), true, func(file vfs.File) error { return state.WriteEncoding(file, saved.GetChunks()) })
	}
	s.writeBytes(s.FS.PathJoin(directory, "block.ssz"), true, slices.Clone(block.GetEncoding()))
	return directory
}
