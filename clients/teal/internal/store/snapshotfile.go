package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// partialPrefix names a state file until it is complete.
	partialPrefix    = "partial-"
	maxTrailerBytes  = 64 << 20
	writeBufferBytes = 64 << 10
)

var errObsolete = errors.New("the snapshot is obsolete")

// snapshotFile is the trailer of a state file. The file has the state's chunks, this value sealed,
// and the sealed size as 4 bytes.
type snapshotFile struct {
	Header   types.BlockHeader
	Manifest types.StateManifest
	Chunks   []durable.Extent `max:"66048"`

	// With IsDelta, each of Chunks has only the records that may differ from the state with PreviousStateRoot.
	IsDelta           ssz.Extension
	PreviousStateRoot types.Root

	// path is empty while the state is deferred.
	path string
	// previous is the file of PreviousStateRoot, or nil.
	previous *snapshotFile
	isSynced atomic.Bool
}

func newSnapshotFile(snapshot *chain.Snapshot, path string) *snapshotFile {
	return &snapshotFile{Header: snapshot.Header, Manifest: *types.NewStateManifest(&snapshot.State.Core, &snapshot.ChunkRoots), path: path}
}

// listLayers returns the whole state that f builds on, and then each delta up to f.
func (f *snapshotFile) listLayers() (layers []*snapshotFile) {
	for ; f != nil; f = f.previous {
		layers = append(layers, f)
	}
	slices.Reverse(layers)
	return layers
}

func (f *snapshotFile) measureChunks() (size int) {
	for _, extent := range f.Chunks {
		size += int(extent.Size)
	}
	return size
}

// writeSnapshot creates the file and calls publish, unless snapshot becomes obsolete first. It does not fsync.
func (f *snapshotFile) writeSnapshot(snapshot *chain.Snapshot, publish func()) error {
	access := func(use func() error) (err error) {
		if snapshot.Access == nil {
			return use()
		}
		if !snapshot.Access(func() { err = use() }) {
			return errObsolete
		}
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(f.path), partialPrefix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	err = errors.Join(f.writeContents(bufio.NewWriterSize(file, writeBufferBytes), snapshot, access), file.Close())
	if err == nil {
		err = access(func() error {
			if err := os.Rename(file.Name(), f.path); err != nil {
				return err
			}
			publish()
			return nil
		})
	}
	if errors.Is(err, errObsolete) {
		return nil
	}
	return err
}

// writeContents writes the chunks of snapshot, records their extents in f, and then writes f.
func (f *snapshotFile) writeContents(output *bufio.Writer, snapshot *chain.Snapshot, access func(func() error) error) error {
	if f.previous != nil {
		f.IsDelta, f.PreviousStateRoot = true, f.previous.Header.StateRoot
	}
	var buffer []byte
	var offset int64
	for index := range f.Manifest.GetChunkCount() {
		err := access(func() error {
			if f.IsDelta {
				buffer = snapshot.State.AppendChunkDelta(buffer[:0], index, snapshot.Changes)
			} else {
				chunk := snapshot.State.ReadChunk(index, &buffer)
				buffer = append(buffer[:0], chunk...) // It may be the state's own memory.
			}
			return nil
		})
		if err != nil {
			return err
		}
		f.Chunks = append(f.Chunks, durable.NewExtent(offset, buffer))
		offset += int64(len(buffer))
		if _, err := output.Write(buffer); err != nil {
			return err
		}
	}
	sealed := durable.Seal(f)
	_, err := output.Write(binary.LittleEndian.AppendUint32(sealed, uint32(len(sealed))))
	return errors.Join(err, output.Flush())
}

// readCheckedTrailer returns the trailer of a file all of whose chunks are intact.
func readCheckedTrailer(path string) (*snapshotFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	trailer, err := readTrailer(file)
	var buffer []byte
	for index := 0; err == nil && index < len(trailer.Chunks); index++ {
		buffer, err = trailer.Chunks[index].ReadInto(buffer, file)
	}
	return trailer, err
}

func readTrailer(file *os.File) (*snapshotFile, error) {
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	readBackward := func(size int64) ([]byte, error) {
		end -= size
		if end < 0 || size > maxTrailerBytes {
			return nil, fmt.Errorf("%w: %s has no trailer", durable.ErrDamaged, file.Name())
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
		trailer.path = file.Name()
	}
	return trailer, err
}

// readChunks returns the concatenation of the state's chunks in [start, end).
func (f *snapshotFile) readChunks(start, end int) ([]byte, error) {
	if f.path == "" {
		return nil, ErrDeferred
	}
	if start == end {
		return nil, nil
	}
	last := f.Manifest.GetChunk(end - 1)
	data := make([]byte, last.Offset+last.Size-f.Manifest.GetChunk(start).Offset)
	for _, layer := range f.listLayers() {
		if err := layer.applyChunks(data, &f.Manifest, start, end); errors.Is(err, fs.ErrNotExist) {
			return nil, chain.ErrNotFound
		} else if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// applyChunks writes what f has of the chunks of target in [start, end) to data. The lists of target may have other lengths.
func (f *snapshotFile) applyChunks(data []byte, target *types.StateManifest, start, end int) error {
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	var buffer []byte
	for index := start; index < end; index++ {
		chunk := target.GetChunk(index)
		if ownIndex, found := f.Manifest.FindChunk(chunk.List, chunk.IndexInList); found {
			buffer, err = f.Chunks[ownIndex].ReadInto(buffer, file)
			switch {
			case err != nil:
				return err
			case bool(f.IsDelta):
				state.ApplyChunkDelta(data[:chunk.Size], buffer, chunk.RecordSize)
			default:
				copy(data[:chunk.Size], buffer)
			}
		}
		data = data[chunk.Size:]
	}
	return nil
}
