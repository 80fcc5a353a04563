package store

import (
	"errors"
	"fmt"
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
	headPrefix = "head-"
	// A smaller state is always written whole, which is cheap, and lets either stored checkpoint replace a damaged other one.
	defaultMinDeltaStateBytes = 32 << 20
	// maxDeltaDepth bounds the files that a read of one chunk visits.
	maxDeltaDepth = 64
)

// ErrDeferred marks a checkpoint state that is readable only after chain.Chain.WriteDeferredCheckpoint.
var ErrDeferred = errors.New("the checkpoint's state is not written yet")

// snapshots is the directory of state files. The newest state of each kind is not fsynced when it is
// written, because the chain's lock is held; the one before it is durable, and a
// restart can replay from there.
type snapshots struct {
	directory          string
	minDeltaStateBytes int
	mutex              sync.Mutex
	checkpoints        []*snapshotFile // Newest first.
	heads              []*snapshotFile // Unfinalized states, newest first.
	deferred           *snapshotFile   // The newest checkpoint while it has no file, or nil.
}

func openSnapshots(directory string) (*snapshots, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	s := &snapshots{directory: directory, minDeltaStateBytes: defaultMinDeltaStateBytes}
	var checkpoints []*snapshotFile
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		switch file, readErr := readCheckedTrailer(path); {
		case durable.IsLost(readErr) || strings.HasPrefix(entry.Name(), partialPrefix):
			err = errors.Join(err, os.Remove(path))
		case readErr != nil:
			return nil, readErr
		case strings.HasPrefix(entry.Name(), headPrefix):
			s.heads = append(s.heads, file)
		default:
			checkpoints = append(checkpoints, file)
		}
	}
	slices.SortFunc(s.heads, compareNewestFirst)
	slices.SortFunc(checkpoints, compareNewestFirst)
	for _, file := range slices.Backward(checkpoints) {
		if file.IsDelta {
			file.previous = findState(s.checkpoints, file.PreviousStateRoot)
		}
		if bool(file.IsDelta) && file.previous == nil {
			err = errors.Join(err, os.Remove(file.path))
		} else {
			file.isSynced.Store(true) // Open has synced the directory's files.
			s.addCheckpoint(file)
		}
	}
	return s, err
}

func (s *snapshots) addCheckpoint(file *snapshotFile) {
	s.checkpoints = append(slices.DeleteFunc(s.checkpoints, func(other *snapshotFile) bool { return other.path == file.path }), file)
	slices.SortFunc(s.checkpoints, compareNewestFirst)
}

func compareNewestFirst(a, b *snapshotFile) int { return b.Header.Position.Compare(a.Header.Position) }

// findDeltaBase returns the checkpoint against which snapshot should be written, or nil to write it whole. The deltas
// since a whole state stay smaller than it, so all writes together are at most twice the changes, plus 1/maxDeltaDepth of
// the state for each epoch.
func (s *snapshots) findDeltaBase(snapshot *chain.Snapshot, stateBytes int) *snapshotFile {
	previous := findState(s.getCheckpoints(), snapshot.PreviousStateRoot)
	if snapshot.Changes == nil || previous == nil || stateBytes < s.minDeltaStateBytes {
		return nil
	}
	maxDepth, maxBytes := maxDeltaDepth, stateBytes
	if snapshot.Access == nil { // The chain waits for this write, so a later one should be the whole one.
		maxDepth, maxBytes = 2*maxDepth, 2*maxBytes
	}
	files, deltaBytes := previous.listLayers(), snapshot.Changes.MeasureDelta()
	for _, file := range files[1:] {
		deltaBytes += file.measureChunks()
	}
	if len(files) > maxDepth || deltaBytes >= maxBytes {
		return nil
	}
	return previous
}

// PutCheckpointState implements chain.Store. Finalize deletes the older states.
func (s *snapshots) PutCheckpointState(snapshot *chain.Snapshot) error {
	file := newSnapshotFile(snapshot, filepath.Join(s.directory, fmt.Sprintf("checkpoint-%d", snapshot.Header.Position)))
	file.previous = s.findDeltaBase(snapshot, file.Manifest.GetDataSize())
	return file.writeSnapshot(snapshot, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.addCheckpoint(file)
		s.deferred = nil
	})
}

// DeferCheckpointState implements chain.Store.
func (s *snapshots) DeferCheckpointState(snapshot *chain.Snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deferred = newSnapshotFile(snapshot, "")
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
	file := newSnapshotFile(snapshot, filepath.Join(s.snapshots.directory, fmt.Sprintf("%s%x", headPrefix, snapshot.Header.StateRoot)))
	return file.writeSnapshot(snapshot, func() { s.setHeads(append([]*snapshotFile{file}, kept...)) })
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

// syncCheckpoint makes a checkpoint state durable, with the files that it is a delta of. After a failed fsync a later one
// would succeed without writing, so the file is then deleted if a restart can rebuild it from an older one.
func (s *snapshots) syncCheckpoint(checkpoint *snapshotFile) error {
	for _, layer := range checkpoint.listLayers() {
		if layer.isSynced.Load() {
			continue
		}
		if err := durable.SyncPaths(layer.path, s.directory); err != nil {
			return errors.Join(err, s.deleteCheckpoints(func(index int, file *snapshotFile) bool {
				return slices.Contains(file.listLayers(), layer) && index+1 < len(s.checkpoints)
			}))
		}
		layer.isSynced.Store(true)
	}
	return nil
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

// deleteCheckpoints stops listing checkpoints, and deletes the files that the remaining ones do not need.
func (s *snapshots) deleteCheckpoints(isObsolete func(index int, file *snapshotFile) bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unusedPaths := map[string]bool{}
	for index, file := range slices.Backward(s.checkpoints) {
		if isObsolete(index, file) {
			s.checkpoints = slices.Delete(s.checkpoints, index, index+1)
			for _, layer := range file.listLayers() {
				unusedPaths[layer.path] = true
			}
		}
	}
	for _, file := range s.checkpoints {
		for _, layer := range file.listLayers() {
			delete(unusedPaths, layer.path)
		}
	}
	for path := range unusedPaths {
		err = errors.Join(err, os.Remove(path))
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
	data, err := file.readChunks(0, file.Manifest.GetChunkCount())
	if err != nil {
		return nil, err
	}
	return state.NewFromChunks(&file.Manifest, data), nil
}

// HasIntactCheckpoint reports whether the file of any checkpoint state passes its checksums.
func (s *snapshots) HasIntactCheckpoint() bool {
	return slices.ContainsFunc(s.getCheckpoints(), func(file *snapshotFile) bool {
		return !slices.ContainsFunc(file.listLayers(), func(layer *snapshotFile) bool {
			_, err := readCheckedTrailer(layer.path)
			return err != nil
		})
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
		return file.readChunks(index, index+1)
	}
	return nil, chain.ErrNotFound
}
