package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	headPrefix      = "head-"
	maxTrailerBytes = 64 << 20
)

// ErrDeferred marks a checkpoint state that is readable only after chain.Chain.WriteDeferredCheckpoint.
var ErrDeferred = errors.New("the checkpoint's state is not written yet")

// snapshotFile is the trailer of a state file. The file has the state's chunks, this value sealed,
// and the sealed size as 4 bytes.
type snapshotFile struct {
	Header   types.BlockHeader
	Manifest types.StateManifest
	Chunks   []durable.Extent `max:"66048"`

	path string
}

// snapshots is the directory of state files. The newest state of each kind is not fsynced when it is
// written, because the chain's lock is held; the one before it is durable, and a
// restart can replay from there.
type snapshots struct {
	directory   string
	mutex       sync.Mutex
	checkpoints []*snapshotFile // Newest first.
	heads       []*snapshotFile // Unfinalized states, newest first.
	deferred    *snapshotFile   // The newest checkpoint while it has no file, or nil.
}

func openSnapshots(directory string) (*snapshots, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	s := &snapshots{directory: directory}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		switch file, readErr := readCheckedTrailer(path); {
		case durable.IsLost(readErr):
			err = errors.Join(err, os.Remove(path))
		case readErr != nil:
			return nil, readErr
		case strings.HasPrefix(entry.Name(), headPrefix):
			s.heads = append(s.heads, file)
		default:
			s.addCheckpoint(file)
		}
	}
	slices.SortFunc(s.heads, compareNewestFirst)
	return s, err
}

// readCheckedTrailer is readTrailer for a file all of whose chunks are intact.
func readCheckedTrailer(path string) (*snapshotFile, error) {
	file, err := readTrailer(path)
	for index := 0; err == nil && index < len(file.Chunks); index++ {
		_, err = file.readChunk(index)
	}
	return file, err
}

func readTrailer(path string) (*snapshotFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	readBackward := func(size int64) ([]byte, error) {
		end -= size
		if end < 0 || size > maxTrailerBytes {
			return nil, fmt.Errorf("%w: %s has no trailer", durable.ErrDamaged, path)
		}
		data := make([]byte, size)
		_, err := file.ReadAt(data, end)
		return data, err
	}
	size, err := readBackward(4)
	if err != nil {
		return nil, err
	}
	sealed, err := readBackward(int64(binary.LittleEndian.Uint32(size)))
	if err != nil {
		return nil, err
	}
	trailer, err := durable.Unseal[snapshotFile](sealed)
	if err == nil {
		trailer.path = path
	}
	return trailer, err
}

func (s *snapshots) addCheckpoint(file *snapshotFile) {
	s.checkpoints = append(slices.DeleteFunc(s.checkpoints, func(other *snapshotFile) bool { return other.path == file.path }), file)
	slices.SortFunc(s.checkpoints, compareNewestFirst)
}

func compareNewestFirst(a, b *snapshotFile) int { return b.Header.Position.Compare(a.Header.Position) }

func newSnapshotFile(snapshot *chain.Snapshot) *snapshotFile {
	return &snapshotFile{Header: snapshot.Header, Manifest: *types.NewStateManifest(&snapshot.State.Core, &snapshot.ChunkRoots)}
}

func (s *snapshots) writeFile(name string, snapshot *chain.Snapshot) (*snapshotFile, error) {
	trailer := newSnapshotFile(snapshot)
	trailer.path = filepath.Join(s.directory, name)
	file, err := os.OpenFile(trailer.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	return trailer, errors.Join(trailer.write(file, snapshot.State), file.Close())
}

// write writes the chunks of source, records their extents in f, and then writes f.
func (f *snapshotFile) write(output io.Writer, source *state.State) error {
	var buffer []byte
	for index := range f.Manifest.GetChunkCount() {
		chunk := source.ReadChunk(index, &buffer)
		f.Chunks = append(f.Chunks, durable.NewExtent(int64(f.Manifest.GetChunk(index).Offset), chunk))
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	sealed := durable.Seal(f)
	_, err := output.Write(binary.LittleEndian.AppendUint32(sealed, uint32(len(sealed))))
	return err
}

// PutCheckpointState implements chain.Store. Finalize deletes the older states.
func (s *snapshots) PutCheckpointState(snapshot *chain.Snapshot) error {
	file, err := s.writeFile(fmt.Sprintf("checkpoint-%d", snapshot.Header.Position), snapshot)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.addCheckpoint(file)
		s.deferred = nil
	}
	return err
}

// DeferCheckpointState implements chain.Store.
func (s *snapshots) DeferCheckpointState(snapshot *chain.Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deferred = newSnapshotFile(snapshot)
}

// SyncCheckpointStates makes the newest written checkpoint state durable without delaying an import, and
// deletes all but two.
func (s *Store) SyncCheckpointStates() error {
	// A concurrent Finalize or Reset may have deleted the file.
	if err := s.syncCheckpoint(s.getCheckpoints()[0]); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.trimCheckpoints()
}

// PutHeadState implements chain.Store. It keeps the previous state and makes it durable, with its
// block, so that a restart replays at most two intervals.
func (s *Store) PutHeadState(snapshot *chain.Snapshot) error {
	previous := s.getHeads()
	kept := previous[:min(len(previous), 1)]
	err := s.Sync()
	for _, file := range kept {
		err = errors.Join(err, durable.SyncPaths(file.path, s.snapshots.directory))
	}
	for _, file := range previous[len(kept):] {
		err = errors.Join(err, os.Remove(file.path))
	}
	if err != nil || findState(kept, snapshot.Header.StateRoot) != nil {
		s.setHeads(kept)
		return err
	}
	file, err := s.writeFile(fmt.Sprintf("%s%x", headPrefix, snapshot.Header.StateRoot), snapshot)
	if err == nil {
		s.setHeads(append([]*snapshotFile{file}, kept...))
	}
	return err
}

// deleteHeadsUpTo deletes the unfinalized states that finalized has reached.
func (s *snapshots) deleteHeadsUpTo(finalized types.Position) (err error) {
	var kept []*snapshotFile
	for _, file := range s.getHeads() {
		if file.Header.Position.IsAfter(finalized) {
			kept = append(kept, file)
		} else {
			err = errors.Join(err, os.Remove(file.path))
		}
	}
	s.setHeads(kept)
	return err
}

func (s *snapshots) getHeads() []*snapshotFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.heads
}

func (s *snapshots) setHeads(heads []*snapshotFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heads = heads
}

func (s *snapshots) getCheckpoints() []*snapshotFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.checkpoints)
}

// listServedCheckpoints is getCheckpoints with the deferred one.
func (s *snapshots) listServedCheckpoints() (files []*snapshotFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deferred != nil {
		files = append(files, s.deferred)
	}
	return append(files, s.checkpoints...)
}

// syncCheckpoint makes a checkpoint state durable. After a failed fsync a later one would succeed without
// writing, so the file is then deleted if a restart can rebuild it from an older one.
func (s *snapshots) syncCheckpoint(checkpoint *snapshotFile) error {
	err := durable.SyncPaths(checkpoint.path, s.directory)
	if err != nil {
		return errors.Join(err, s.deleteCheckpoints(func(index int, file *snapshotFile) bool { return file == checkpoint && index+1 < len(s.checkpoints) }))
	}
	return err
}

// trimCheckpoints keeps the two newest checkpoint states that the committed finality covers, the older of which
// it makes durable. A restart cannot use the newer ones, so they do not count. It requires the store's mutex.
func (s *Store) trimCheckpoints() error {
	checkpoints, epochStart := s.getCheckpoints(), s.identity.Config.GetEpochStart(s.finalizedHorizon)
	lastKeptIndex := 1 + sort.Search(len(checkpoints), func(index int) bool { return !checkpoints[index].Header.Position.IsAfter(epochStart) })
	if len(checkpoints) <= lastKeptIndex+1 {
		return nil
	}
	if err := s.syncCheckpoint(checkpoints[lastKeptIndex]); err != nil {
		return err
	}
	return s.deleteCheckpoints(func(_ int, file *snapshotFile) bool {
		return file.Header.Position.IsBefore(checkpoints[lastKeptIndex].Header.Position)
	})
}

func (s *snapshots) deleteCheckpoints(isObsolete func(index int, file *snapshotFile) bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, file := range slices.Backward(s.checkpoints) {
		if isObsolete(index, file) {
			s.checkpoints = slices.Delete(s.checkpoints, index, index+1)
			err = errors.Join(err, os.Remove(file.path))
		}
	}
	return err
}

func listHeaders(files []*snapshotFile) (headers []types.BlockHeader) {
	for _, file := range files {
		headers = append(headers, file.Header)
	}
	return headers
}

// ListCheckpointStates implements chain.Archive.
func (s *snapshots) ListCheckpointStates() []types.BlockHeader {
	return listHeaders(s.listServedCheckpoints())
}

// ListHeadStates implements chain.Archive.
func (s *snapshots) ListHeadStates() []types.BlockHeader { return listHeaders(s.getHeads()) }

func findState(files []*snapshotFile, stateRoot types.Root) *snapshotFile {
	for _, file := range files {
		if file.Header.StateRoot == stateRoot {
			return file
		}
	}
	return nil
}

func (s *snapshots) findCheckpoint(stateRoot types.Root) *snapshotFile {
	return findState(s.listServedCheckpoints(), stateRoot)
}

// LoadState implements chain.Archive. The state has passed its checksums.
func (s *snapshots) LoadState(stateRoot types.Root) (*state.State, error) {
	file := s.findCheckpoint(stateRoot)
	if file == nil {
		file = findState(s.getHeads(), stateRoot)
	}
	if file == nil {
		return nil, chain.ErrNotFound
	}
	data := make([]byte, 0, file.Manifest.GetDataSize())
	for index := range file.Manifest.GetChunkCount() {
		chunk, err := file.readChunk(index)
		if err != nil {
			return nil, err
		}
		data = append(data, chunk...)
	}
	return state.NewFromChunks(&file.Manifest, data), nil
}

func (f *snapshotFile) readChunk(index int) ([]byte, error) {
	if f.path == "" {
		return nil, ErrDeferred
	}
	chunk, err := f.Chunks[index].Read(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, chain.ErrNotFound
	}
	return chunk, err
}

// HasIntactCheckpoint reports whether the file of any checkpoint state passes its checksums.
func (s *snapshots) HasIntactCheckpoint() bool {
	return slices.ContainsFunc(s.getCheckpoints(), func(file *snapshotFile) bool {
		_, err := readCheckedTrailer(file.path)
		return err == nil
	})
}

// GetManifest returns the manifest of a stored checkpoint state, or nil.
func (s *snapshots) GetManifest(stateRoot types.Root) *types.StateManifest {
	if file := s.findCheckpoint(stateRoot); file != nil {
		return &file.Manifest
	}
	return nil
}

// GetChunk returns a chunk of a stored checkpoint state. index must be within its manifest.
func (s *snapshots) GetChunk(stateRoot types.Root, index int) ([]byte, error) {
	if file := s.findCheckpoint(stateRoot); file != nil {
		return file.readChunk(index)
	}
	return nil, chain.ErrNotFound
}
