package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// A smaller state than minDeltaBytes is always written whole. That is cheap, and a base would double its memory.
	minDeltaBytes = 32 << 20
	// A lineage has at most maxDeltaCount deltas, of which reading a chunk opens each, and at most half the state's size in them.
	maxDeltaCount = 64
)

// deltaBase is a durable snapshot with its state, which shares most of its memory with the head's.
type deltaBase struct {
	id    chain.SnapshotID
	state *state.State
}

// snapshots records saves and deletions in memory until SyncSnapshots applies them to the state files.
type snapshots struct {
	directory     string
	check         func(error)
	minDeltaBytes int
	// saveSignal starts limitPendingMemory.
	saveSignal limits.Signal
	// syncMutex serializes SyncSnapshots, and is taken before snapshotMutex.
	syncMutex sync.Mutex

	snapshotMutex sync.Mutex
	// sources has nil for a durable snapshot, and the state until then.
	sources map[chain.SnapshotID]state.Source
	// files also has the snapshots that are deleted, until SyncSnapshots finds that no other needs them.
	files snapshotFiles
	// latest is what the next delta applies to. Without its state, the next snapshot is whole.
	latest deltaBase
}

func openSnapshots(directory string, check func(error)) (*snapshots, error) {
	s := &snapshots{
		directory: directory, check: check, minDeltaBytes: minDeltaBytes, saveSignal: limits.NewSignal(),
		sources: map[chain.SnapshotID]state.Source{}, files: snapshotFiles{},
	}
	names, err := pagefile.OpenDirectory(directory)
	for _, name := range names {
		file, isValid := parseSnapshotName(name)
		if _, isReplaced := s.files[file.id]; isValid && isReplaced {
			// A crash has left a delta beside the whole state that replaced it, whose name sorts first.
			err = errors.Join(err, os.Remove(file.getPath(directory)))
		} else if isValid {
			s.sources[file.id], s.files[file.id] = nil, file
		}
	}
	return s, err
}

// listPendingSnapshots returns the snapshots that are not durable, newest first.
func (s *snapshots) listPendingSnapshots() (pending []chain.SnapshotID) {
	for id, isDurable := range s.ListSnapshots() {
		if !isDurable {
			pending = append(pending, id)
		}
	}
	slices.SortFunc(pending, func(left, right chain.SnapshotID) int { return cmp.Compare(right.Height, left.Height) })
	return pending
}

func (s *snapshots) editSources(edit func()) {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	edit()
}

func (s *snapshots) SaveSnapshot(id chain.SnapshotID, source state.Source) {
	s.editSources(func() { s.sources[id] = source })
	s.saveSignal.Notify()
}

// limitPendingMemory packs a single pending state, which then waits for MaintainFiles. Several are written at once.
func (s *snapshots) limitPendingMemory() {
	if pending := s.listPendingSnapshots(); len(pending) > 1 {
		s.SyncSnapshots()
	} else if len(pending) == 1 {
		s.packSnapshot(pending[0])
	}
}

func (s *snapshots) isDeltaSized(post *state.State) bool {
	return post.CountChunkBytes() >= s.minDeltaBytes
}

func (s *snapshots) packSnapshot(id chain.SnapshotID) {
	post, isUnpacked := s.getPendingSource(id).(*state.State)
	if !isUnpacked || s.isDeltaSized(post) {
		return
	}
	packed := post.Pack()
	s.editSources(func() {
		if s.sources[id] != nil {
			s.sources[id] = packed
		}
	})
}

func (s *snapshots) getPendingSource(id chain.SnapshotID) (source state.Source) {
	s.editSources(func() { source = s.sources[id] })
	return source
}

func (s *snapshots) DeleteSnapshot(id chain.SnapshotID) {
	s.editSources(func() { delete(s.sources, id) })
}

func (s *snapshots) NoteSnapshotState(id chain.SnapshotID, post *state.State) {
	s.editSources(func() {
		if _, hasFile := s.files[id]; hasFile && s.latest.state == nil && s.isDeltaSized(post) {
			s.latest = deltaBase{id, post}
		}
	})
}

// takeUnneededFiles forgets the files that neither a snapshot nor the base needs, and returns them.
func (s *snapshots) takeUnneededFiles() (unneeded []snapshotFile) {
	s.editSources(func() {
		needed := snapshotFiles{}
		for id := range s.files {
			if _, isListed := s.sources[id]; isListed || s.latest.state != nil && id == s.latest.id {
				for _, file := range s.files.listLineage(id) {
					needed[file.id] = file
				}
			}
		}
		for id, file := range s.files {
			if _, isNeeded := needed[id]; !isNeeded {
				unneeded = append(unneeded, file)
			}
		}
		s.files = needed
	})
	return unneeded
}

func (s *snapshots) removeFile(file snapshotFile) {
	if err := os.Remove(file.getPath(s.directory)); !errors.Is(err, os.ErrNotExist) {
		s.check(err)
	}
}

// SyncSnapshots deletes before it writes, which lowers the peak disk use. It writes the newest first.
func (s *snapshots) SyncSnapshots() {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	for _, file := range s.takeUnneededFiles() {
		s.removeFile(file)
	}
	for _, id := range s.listPendingSnapshots() {
		s.writeSnapshot(id)
	}
}

// encodeDelta returns nil if a snapshot is to be written whole.
func (s *snapshots) encodeDelta(id chain.SnapshotID, post *state.State) (delta []byte, parent chain.SnapshotID) {
	var base deltaBase
	var lineage []snapshotFile
	var isReplacement bool
	s.editSources(func() {
		base, lineage = s.latest, s.files.listLineage(s.latest.id)
		_, isReplacement = s.files[id] // The base may depend on that file.
	})
	if post == nil || base.state == nil || isReplacement || len(lineage) == 0 || len(lineage) > maxDeltaCount {
		return nil, parent
	}
	remainingBytes := int64(post.CountChunkBytes() / 2)
	for _, file := range lineage {
		info, err := os.Stat(file.getPath(s.directory))
		if err != nil {
			return nil, parent
		}
		if file.isDelta {
			remainingBytes -= info.Size()
		}
	}
	delta = post.EncodeDelta(base.state)
	if int64(len(delta)) > remainingBytes {
		return nil, parent
	}
	return delta, base.id
}

// writeSnapshot makes a snapshot durable, unless it was deleted meanwhile.
func (s *snapshots) writeSnapshot(id chain.SnapshotID) {
	source := s.getPendingSource(id)
	if source == nil {
		return
	}
	post, _ := source.(*state.State)
	delta, parent := s.encodeDelta(id, post)
	file, prefix := snapshotFile{id, parent, delta != nil}, pagefile.PrefixSize(types.Encode(source.GetManifest()))
	s.check(pagefile.Create(file.getPath(s.directory), func(writer io.Writer) error {
		if !file.isDelta {
			return state.WriteChunks(writer, prefix, source)
		}
		_, err := io.Copy(writer, io.MultiReader(bytes.NewReader(prefix), bytes.NewReader(delta)))
		return err
	}))
	var replaced snapshotFile
	s.editSources(func() {
		replaced, s.files[id] = s.files[id], file
		if _, isListed := s.sources[id]; isListed {
			s.sources[id] = nil
		}
		if post != nil && s.isDeltaSized(post) {
			s.latest = deltaBase{id, post}
		}
	})
	if replaced.isDelta {
		s.removeFile(replaced)
	}
}

func (s *snapshots) ListSnapshots() map[chain.SnapshotID]bool {
	listed := map[chain.SnapshotID]bool{}
	s.editSources(func() {
		for id, source := range s.sources {
			listed[id] = source == nil
		}
	})
	return listed
}

func (s *snapshots) OpenSnapshot(id chain.SnapshotID) (source state.Source, err error) {
	var lineage []snapshotFile
	s.editSources(func() {
		source, lineage = s.sources[id], s.files.listLineage(id)
		if source == nil && s.latest.state != nil && s.latest.id == id {
			source = s.latest.state
		}
	})
	if source != nil {
		return source, nil
	}
	source, err = openLineage(s.directory, lineage)
	if err != nil {
		return nil, s.noteReadError(id, err)
	}
	return storedSnapshot{source, s, id}, nil
}

// noteReadError returns err. After a failure the next snapshot is whole, since the base may need the same file.
func (s *snapshots) noteReadError(id chain.SnapshotID, err error) error {
	s.editSources(func() {
		if _, isListed := s.sources[id]; isListed && err != nil {
			s.latest = deltaBase{}
		}
	})
	return err
}

// storedSnapshot is a state.Source that reports its read errors.
type storedSnapshot struct {
	state.Source
	snapshots *snapshots
	id        chain.SnapshotID
}

func (s storedSnapshot) AppendChunk(output []byte, index int) ([]byte, error) {
	output, err := s.Source.AppendChunk(output, index)
	return output, s.snapshots.noteReadError(s.id, err)
}
