package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// A snapshot file holds a state's chunks, a snapshotFooter, and the footer's length and checksum.
type snapshotFooter struct {
	Version   uint64
	Manifest  types.StateManifest
	Checksums []uint32 `limit:"66048"`
}

const (
	snapshotVersion      = 1
	snapshotTrailerBytes = 8
	// maxUnsyncedSnapshotBytes bounds the data behind which the fsync of a block or a transfer can wait.
	maxUnsyncedSnapshotBytes = 1 << 20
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

// WriteSnapshot durably stores a state. Calls must not overlap.
func (s *Store) WriteSnapshot(id SnapshotID, postState *state.State) {
	temporaryPath, chunks := s.getPath(snapshotDirectory, "partial"), postState.GetChunks()
	s.writeFile(temporaryPath, true, func(file vfs.File) error {
		footer := snapshotFooter{Version: snapshotVersion, Manifest: *chunks.Manifest}
		var buffer []byte
		unsyncedBytes := 0
		for index := range chunks.Count() {
			buffer = chunks.AppendChunk(buffer[:0], index)
			footer.Checksums = append(footer.Checksums, computeChecksum(buffer))
			_, err := file.Write(buffer)
			unsyncedBytes += len(buffer)
			if err == nil && unsyncedBytes >= maxUnsyncedSnapshotBytes {
				unsyncedBytes, err = 0, file.SyncData()
			}
			if err != nil {
				return err
			}
		}
		buffer = ssz.Marshal(&footer)
		trailer := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(buffer))), computeChecksum(buffer))
		_, err := file.Write(append(buffer, trailer...))
		return err
	})
	s.check("rename a snapshot", s.FS.Rename(temporaryPath, s.getSnapshotPath(id)))
	s.syncDirectory(s.getPath(snapshotDirectory))
}

// DeleteSnapshot removes a snapshot. Open ones stay readable.
func (s *Store) DeleteSnapshot(id SnapshotID) {
	s.check("delete a snapshot", s.FS.RemoveAll(s.getSnapshotPath(id)))
}

// Snapshot is an open snapshot file. It implements state.Source.
type Snapshot struct {
	file      vfs.File
	chunks    *state.Chunks
	checksums []uint32
}

// OpenSnapshot opens the snapshot of entry's post-state and checks its manifest (NODE-STORE-3).
func (s *Store) OpenSnapshot(entry *Entry) (*Snapshot, error) {
	path := s.getSnapshotPath(entry.GetSnapshotID())
	file, err := s.FS.Open(path)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{file: file}
	if err := snapshot.readFooter(&entry.Header); err != nil {
		return nil, errors.Join(fmt.Errorf("snapshot %s: %w", path, err), file.Close())
	}
	return snapshot, nil
}

func (n *Snapshot) readFooter(header *types.BlockHeader) error {
	info, err := n.file.Stat()
	if err != nil {
		return err
	}
	var trailer [snapshotTrailerBytes]byte
	footerEnd := info.Size() - snapshotTrailerBytes
	if footerEnd < 0 {
		return fmt.Errorf("size=%d, expected at least %d", info.Size(), snapshotTrailerBytes)
	}
	if count, err := n.file.ReadAt(trailer[:], footerEnd); count < len(trailer) {
		return errors.Join(io.ErrUnexpectedEOF, err)
	}
	length := int64(binary.LittleEndian.Uint32(trailer[:]))
	if length > footerEnd {
		return fmt.Errorf("footer length=%d, expected at most %d", length, footerEnd)
	}
	data, err := readRange(n.file, uint64(footerEnd-length), uint64(length), binary.LittleEndian.Uint32(trailer[4:]))
	if err != nil {
		return err
	}
	footer, err := ssz.Decode[snapshotFooter](data)
	if err != nil {
		return err
	}
	n.chunks, err = state.NewChunks(&footer.Manifest, header)
	if err != nil {
		return err
	}
	n.checksums = footer.Checksums
	if footer.Version != snapshotVersion || len(n.checksums) != n.chunks.Count() {
		return fmt.Errorf("version=%d with %d checksums, expected %d with %d", footer.Version, len(n.checksums), snapshotVersion, n.chunks.Count())
	}
	return nil
}

// Close implements state.Source.
func (n *Snapshot) Close() error { return n.file.Close() }

// GetManifest implements state.Source.
func (n *Snapshot) GetManifest() *types.StateManifest { return n.chunks.Manifest }

// ReadChunk implements state.Source.
func (n *Snapshot) ReadChunk(index int) ([]byte, error) {
	return readRange(n.file, uint64(n.chunks.GetChunkOffset(index)), uint64(n.chunks.GetChunkSize(index)), n.checksums[index])
}

// LoadState reads and hashes a whole snapshot. It shares the chunks that similar, if any, has too.
func (s *Store) LoadState(entry *Entry, similar *state.State) (*state.State, error) {
	snapshot, err := s.OpenSnapshot(entry)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	if similar != nil {
		snapshot.chunks.Reuse(similar)
	}
	for _, index := range snapshot.chunks.ListMissing() {
		data, err := snapshot.ReadChunk(index)
		if err == nil {
			err = snapshot.chunks.Add(index, data)
		}
		if err != nil {
			return nil, fmt.Errorf("snapshot of block %s: %w", entry.Root, err)
		}
	}
	return snapshot.chunks.BuildState(), nil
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
		s.check("delete a chunk", s.FS.Remove(s.getPath(chunkDirectory, name)))
	}
}

// WriteDivergence saves the files of FC-DIVERGE-2 and returns their directory.
func (s *Store) WriteDivergence(block *types.Block, preState, postState *state.State) string {
	directory := s.getPath(divergedDirectory, block.Root.String())
	s.check("create a directory", s.FS.MkdirAll(directory, 0o700))
	for name, saved := range map[string]*state.State{"pre_state.ssz": preState, "post_state.ssz": postState} {
		s.writeFile(s.FS.PathJoin(directory, name), true, func(file vfs.File) error { return state.WriteEncoding(file, saved.GetChunks()) })
	}
	s.writeBytes(s.FS.PathJoin(directory, "block.ssz"), true, slices.Clone(block.GetEncoding()))
	return directory
}
