package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// A snapshot is one full layer, or a directory of layers: a full one named 0, and deltas that are numbered
// upward. Snapshots share layers as hard links, so deleting one needs no count of references.
//
// A layer's file holds a section for each chunk, a footer, and the footer's length and checksum. The sections
// of a full layer are the chunks' encodings, and those of a delta are patches (journal/heron-snapshots.md).

type fullFooter struct {
	Version   uint64
	Manifest  types.StateManifest
	Checksums []uint32 `limit:"66048"`
}

type deltaFooter struct {
	Version uint64
	// Depth is the layer's number. Tier is 0 for the changes of one snapshot, and one more with each merge.
	Depth, Tier uint64
	Manifest    types.StateManifest
	Sections    []deltaSection `limit:"66048"`
}

type deltaSection struct {
	Offset           uint64
	Length, Checksum uint32
	// LowerIndex is the chunk's index in the layer below, or noChunk.
	LowerIndex uint32
}

const (
	layerVersion      = 1
	layerTrailerBytes = 8
	noChunk           = math.MaxUint32
	// deltasPerMerge deltas of one tier become one of the next, so a change is rewritten about twice.
	deltasPerMerge = 8
	// maxUnsyncedLayerBytes bounds the data behind which the fsync of a block or a transfer can wait.
	maxUnsyncedLayerBytes = 1 << 20
)

type layerFile struct {
	vfs.File
	path string
	size int64
}

type fullLayer struct {
	layerFile
	fullFooter
	chunks *state.Chunks
}

type deltaLayer struct {
	layerFile
	deltaFooter
}

// layers holds a snapshot's open files. manifest is that of the top one.
type layers struct {
	full     fullLayer
	deltas   []*deltaLayer
	manifest *types.StateManifest
}

func (s *Store) getLayerPath(directory string, depth int) string {
	return s.FS.PathJoin(directory, strconv.Itoa(depth))
}

func (s *Store) openLayers(path string) (_ *layers, err error) {
	info, err := s.FS.Stat(path)
	if err != nil {
		return nil, err
	}
	paths := []string{path}
	if info.IsDir() {
		names, err := s.FS.List(path)
		if err != nil {
			return nil, err
		}
		paths = []string{s.getLayerPath(path, 0)}
		for depth := 1; depth < len(names); depth++ {
			paths = append(paths, s.getLayerPath(path, depth))
		}
	}
	opened := new(layers)
	if err := opened.openLayers(s.FS, paths); err != nil {
		return nil, errors.Join(fmt.Errorf("snapshot %s: %w", path, err), opened.Close())
	}
	return opened, nil
}

func (l *layers) openLayers(fileSystem vfs.FS, paths []string) error {
	if err := l.full.openFile(fileSystem, paths[0], &l.full.fullFooter); err != nil {
		return err
	}
	l.manifest, l.full.chunks = &l.full.Manifest, state.DescribeChunks(&l.full.Manifest)
	if l.full.Version != layerVersion || len(l.full.Checksums) != l.full.chunks.Count() {
		return fmt.Errorf("version=%d with %d checksums, expected %d with %d", l.full.Version, len(l.full.Checksums), layerVersion, l.full.chunks.Count())
	}
	for _, path := range paths[1:] {
		delta, lowerCount := new(deltaLayer), state.CountChunks(l.manifest)
		l.deltas = append(l.deltas, delta)
		if err := delta.openFile(fileSystem, path, &delta.deltaFooter); err != nil {
			return err
		}
		l.manifest = &delta.Manifest
		if delta.Version != layerVersion || delta.Depth != uint64(len(l.deltas)) || len(delta.Sections) != state.CountChunks(l.manifest) ||
			slices.ContainsFunc(delta.Sections, func(section deltaSection) bool {
				return section.LowerIndex != noChunk && int(section.LowerIndex) >= lowerCount
			}) {
			return fmt.Errorf("layer %d has version=%d, depth=%d and %d sections, which do not fit the layers below",
				len(l.deltas), delta.Version, delta.Depth, len(delta.Sections))
		}
	}
	return nil
}

// Close implements state.Source.
func (l *layers) Close() (err error) {
	files := []vfs.File{l.full.File}
	for _, delta := range l.deltas {
		files = append(files, delta.File)
	}
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// openFile also decodes the file's footer.
func (f *layerFile) openFile(fileSystem vfs.FS, path string, footer any) error {
	file, err := fileSystem.Open(path)
	if IsSystemError(err) {
		return err
	} else if err != nil { // A missing layer is damage, unlike a missing snapshot.
		return errors.New(err.Error())
	}
	f.File, f.path = file, path
	info, err := f.Stat()
	if err != nil {
		return err
	}
	f.size = info.Size()
	var trailer [layerTrailerBytes]byte
	footerEnd := f.size - layerTrailerBytes
	if footerEnd < 0 {
		return fmt.Errorf("size=%d, expected at least %d", f.size, layerTrailerBytes)
	}
	if count, err := f.ReadAt(trailer[:], footerEnd); count < len(trailer) {
		return errors.Join(io.ErrUnexpectedEOF, err)
	}
	length := int64(binary.LittleEndian.Uint32(trailer[:]))
	if length > footerEnd {
		return fmt.Errorf("footer length=%d, expected at most %d", length, footerEnd)
	}
	data, err := readRange(f, uint64(footerEnd-length), uint64(length), binary.LittleEndian.Uint32(trailer[4:]))
	if err != nil {
		return err
	}
	return ssz.Unmarshal(data, footer)
}

// readChunk uses the memory of buffer if that suffices.
func (l *fullLayer) readChunk(index int, buffer []byte) ([]byte, error) {
	size := l.chunks.GetChunkSize(index)
	data := slices.Grow(buffer[:0], size)[:size]
	return data, readInto(data, l, uint64(l.chunks.GetChunkOffset(index)), l.Checksums[index])
}

// readPatches returns the concatenated patches for chunk index of the top delta, and the chunk's index below the deltas. Both indices may be noChunk.
func readPatches(deltas []*deltaLayer, index uint32) (patch state.Patch, lowerIndex uint32, err error) {
	if len(deltas) == 0 || index == noChunk {
		return nil, index, nil
	}
	top := deltas[len(deltas)-1]
	section := top.Sections[index]
	patch, lowerIndex, err = readPatches(deltas[:len(deltas)-1], section.LowerIndex)
	if err != nil || section.Length == 0 {
		return patch, lowerIndex, err
	}
	data, err := readRange(top, section.Offset, uint64(section.Length), section.Checksum)
	return append(patch, data...), lowerIndex, err
}

// writeLayer writes the sections that getSection returns, and then footer, which getSection fills.
func (s *Store) writeLayer(path string, sectionCount int, getSection func(index int) []byte, footer any) {
	s.writeFile(path, true, func(file vfs.File) error {
		var unwritten []byte
		for index := range sectionCount {
			unwritten = append(unwritten, getSection(index)...)
			if len(unwritten) < maxUnsyncedLayerBytes {
				continue
			}
			_, err := file.Write(unwritten)
			if err = errors.Join(err, file.SyncData()); err != nil {
				return err
			}
			unwritten = unwritten[:0]
		}
		encoding := ssz.Marshal(footer)
		unwritten = binary.LittleEndian.AppendUint32(append(unwritten, encoding...), uint32(len(encoding)))
		_, err := file.Write(binary.LittleEndian.AppendUint32(unwritten, computeChecksum(encoding)))
		return err
	})
}

func (s *Store) writeFullLayer(path string, chunks *state.Chunks) {
	footer := &fullFooter{Version: layerVersion, Manifest: *chunks.Manifest}
	var buffer []byte
	s.writeLayer(path, chunks.Count(), func(index int) []byte {
		buffer = chunks.AppendChunk(buffer[:0], index)
		footer.Checksums = append(footer.Checksums, computeChecksum(buffer))
		return buffer
	}, footer)
}

// writeLayers fills directory with base's layers and a delta. It reports false if a full layer is due, or base, which may be nil, is unusable.
func (s *Store) writeLayers(directory string, chunks *state.Chunks, base *snapshotBase) (isWritten bool) {
	if base == nil || !chunks.Extends(base.chunks) {
		return false
	}
	s.snapshotMutex.RLock()
	defer s.snapshotMutex.RUnlock()
	lower, err := s.openLayers(s.getSnapshotPath(base.id))
	if err != nil {
		return false
	}
	defer lower.Close()
	var deltaBytes int64
	for _, delta := range lower.deltas {
		deltaBytes += delta.size
	}
	if deltaBytes > lower.full.size/2 || !bytes.Equal(ssz.Marshal(lower.manifest), ssz.Marshal(base.chunks.Manifest)) {
		return false
	}
	keptCount, tier := len(lower.deltas), uint64(0)
	for keptCount >= deltasPerMerge-1 && lower.deltas[keptCount-(deltasPerMerge-1)].Tier == tier {
		keptCount, tier = keptCount-(deltasPerMerge-1), tier+1
	}
	s.checkError("create a snapshot's directory", s.FS.MkdirAll(directory, 0o700))
	err = s.FS.Link(lower.full.path, s.getLayerPath(directory, 0))
	for index, delta := range lower.deltas[:keptCount] {
		err = errors.Join(err, s.FS.Link(delta.path, s.getLayerPath(directory, index+1)))
	}
	if err != nil { // The file system may lack hard links.
		return false
	}
	footer := &deltaFooter{Version: layerVersion, Depth: uint64(keptCount + 1), Tier: tier, Manifest: *chunks.Manifest}
	var offset uint64
	s.writeLayer(s.getLayerPath(directory, keptCount+1), chunks.Count(), func(index int) []byte {
		baseIndex := uint32(noChunk)
		if found, isFound := chunks.FindBaseIndex(index, base.chunks); isFound {
			baseIndex = uint32(found)
		}
		patch, lowerIndex, readErr := readPatches(lower.deltas[keptCount:], baseIndex)
		if err = errors.Join(err, readErr); err != nil {
			return nil
		}
		patch = chunks.CompactPatch(index, chunks.AppendPatch(patch, index, base.chunks))
		footer.Sections = append(footer.Sections, deltaSection{offset, uint32(len(patch)), computeChecksum(patch), lowerIndex})
		offset += uint64(len(patch))
		return patch
	}, footer)
	s.syncDirectory(directory)
	return err == nil
}
