package store

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// A snapshot's file has the length of its manifest (4 bytes), the manifest, and then all chunks or a state delta.
// The name of a delta's file continues with deltaSeparator and the snapshot to which it applies.
const (
	snapshotFormat = "%d-%x"
	deltaSeparator = "+"
)

// snapshotFile is one file of the directory.
type snapshotFile struct {
	id, parent chain.SnapshotID
	isDelta    bool
}

func parseSnapshotID(text string) (id chain.SnapshotID, isValid bool) {
	var root []byte
	_, err := fmt.Sscanf(text, snapshotFormat, &id.Height, &root)
	return id, err == nil && copy(id.BlockRoot[:], root) == len(root) && len(root) == len(id.BlockRoot)
}

func parseSnapshotName(name string) (file snapshotFile, isValid bool) {
	idText, parentText, isDelta := strings.Cut(name, deltaSeparator)
	id, isValid := parseSnapshotID(idText)
	parent, hasParent := parseSnapshotID(parentText)
	return snapshotFile{id, parent, isDelta}, isValid && isDelta == hasParent
}

func (f snapshotFile) getPath(directory string) string {
	name := fmt.Sprintf(snapshotFormat, f.id.Height, f.id.BlockRoot[:])
	if f.isDelta {
		name += deltaSeparator + fmt.Sprintf(snapshotFormat, f.parent.Height, f.parent.BlockRoot[:])
	}
	return filepath.Join(directory, name)
}

// snapshotFiles has the file of each snapshot.
type snapshotFiles map[chain.SnapshotID]snapshotFile

// listLineage returns the files that a snapshot needs, from the whole state to its own. If some are missing, the first is a delta.
func (files snapshotFiles) listLineage(id chain.SnapshotID) (lineage []snapshotFile) {
	for file, isFound := files[id]; isFound && len(lineage) < len(files); file, isFound = files[file.parent] {
		lineage = append(lineage, file)
		if !file.isDelta {
			break
		}
	}
	slices.Reverse(lineage)
	return lineage
}

// openLineage returns the state of a lineage's last file.
func openLineage(directory string, lineage []snapshotFile) (state.Source, error) {
	if len(lineage) == 0 || lineage[0].isDelta {
		return nil, fmt.Errorf("%s lacks a file that a snapshot needs: %w", directory, os.ErrNotExist)
	}
	base, err := openWholeSnapshot(lineage[0].getPath(directory))
	if err != nil || len(lineage) == 1 {
		return base, err
	}
	manifest, _, err := readSnapshotManifest(lineage[len(lineage)-1].getPath(directory))
	return &state.PatchedSource{Manifest: manifest, Base: base, VisitDeltas: func(use func(io.ReaderAt) error) error {
		for _, file := range lineage[1:] {
			if err := useDelta(file.getPath(directory), use); err != nil {
				return err
			}
		}
		return nil
	}}, err
}

func useDelta(path string, use func(io.ReaderAt) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	delta, err := pagefile.NewReader(file).SkipSized()
	if err != nil {
		return err
	}
	return use(delta)
}

// readSnapshotManifest also returns the offset of the rest of the file.
func readSnapshotManifest(path string) (manifest *types.StateManifest, end int64, err error) {
	encoded, err := pagefile.ReadSized(path)
	if err == nil {
		manifest, err = types.Decode[types.StateManifest](encoded)
	}
	return manifest, int64(pagefile.SizeBytes + len(encoded)), err
}

// wholeSnapshot is a state.Source that reads each chunk on demand.
type wholeSnapshot struct {
	path         string
	manifest     *types.StateManifest
	chunksOffset int64
}

func openWholeSnapshot(path string) (*wholeSnapshot, error) {
	manifest, chunksOffset, err := readSnapshotManifest(path)
	return &wholeSnapshot{path, manifest, chunksOffset}, err
}

func (f *wholeSnapshot) GetManifest() *types.StateManifest { return f.manifest }

func (f *wholeSnapshot) AppendChunk(output []byte, index int) ([]byte, error) {
	offset, length := state.GetChunkExtent(f.manifest, index)
	output = slices.Grow(output, length)[:len(output)+length]
	return output, pagefile.ReadPath(f.path, output[len(output)-length:], f.chunksOffset+offset)
}
