// Package archive reads and encodes the files of spec/archive.md. It checks their form and their checksums, and no proof:
// pass an Archive as sdk.Options.Archive, and the sdk.Verifier proves its content as it does a node's.
package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"strings"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// ManifestName is the only file of an archive that changes.
	ManifestName = "manifest"
	// BlockDirectoryName has a directory of block files for each slotsPerDirectory slots.
	BlockDirectoryName = "blocks"

	slotsPerDirectory = 16384
	fileNameFormat    = BlockDirectoryName + "/%d/%d-%d.blocks"
	manifestMagic     = "puddlewick-archive-1"
	// manifestPrefixBytes are the magic and the checksum, which show whether a manifest has changed.
	manifestPrefixBytes = len(manifestMagic) + crc32.Size
	// maxManifestBytes has 10 million files, or 60 years of one file for each epoch.
	maxManifestBytes = 256 << 20
)

// FirstPosition is the earliest position of a block with a body.
var FirstPosition = types.NewPlainPosition(1)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(content []byte) uint32 { return crc32.Checksum(content, checksumTable) }

var (
	// ErrNotArchived reports history that no manifest lists.
	ErrNotArchived = errors.New("the archive does not have it")
	// ErrDamaged reports a file with a wrong size, form or checksum.
	ErrDamaged = errors.New("the file is damaged")
	// ErrUnavailable reports a failure of a server or of the connection to it, which says nothing about the file.
	ErrUnavailable = errors.New("the server has not delivered it")
	// ErrWrongChain reports a file of another genesis.
	ErrWrongChain = errors.New("the file is of another chain")
)

func describeDamage(format string, values ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, values...))
}

func checkGenesisRoot(actual, expected types.Root) error {
	if actual != expected {
		return fmt.Errorf("%w: genesis_root=%s, expected %s", ErrWrongChain, actual, expected)
	}
	return nil
}

// Range is the positions from From to before End.
type Range struct {
	From types.Position `json:"from"`
	End  types.Position `json:"end"`
}

// IsEmpty reports whether r has no position.
func (r Range) IsEmpty() bool { return !r.From.IsBefore(r.End) }

// GetLast returns the last position of r, which is not empty.
func (r Range) GetLast() types.Position { return types.DecodePosition(r.End.Encode() - 1) }

func (r Range) String() string {
	return fmt.Sprintf("slots %d..%d", r.From.GetSlot(), r.GetLast().GetSlot())
}

// GetFileName returns the path, relative to the archive, of the block file for r.
func (r Range) GetFileName() string {
	return fmt.Sprintf(fileNameFormat, r.From.GetSlot()/slotsPerDirectory, r.From, r.End)
}

// GetIndexCopyName returns the path of the second copy of the index of r's block file.
func (r Range) GetIndexCopyName() string {
	return strings.TrimSuffix(r.GetFileName(), ".blocks") + ".index"
}

// ParseFileName is the inverse of Range.GetFileName.
func ParseFileName(name string) (_ Range, isValid bool) {
	var directory, from, end uint64
	_, err := fmt.Sscanf(name, fileNameFormat, &directory, &from, &end)
	r := Range{types.DecodePosition(from), types.DecodePosition(end)}
	return r, err == nil && r.isValid() && r.GetFileName() == name
}

func (r Range) isValid() bool {
	return max(r.From.Encode(), r.End.Encode()) < 2*types.SegmentBase && !r.From.IsBefore(FirstPosition) && !r.IsEmpty()
}

// FileEntry describes a file that has every finalized block of Range.
type FileEntry struct {
	Range Range `json:"range"`
	// Size is that of the file that the writer had intact. A copy of the archive may have another one for Range.
	Size uint64 `json:"size"`
	// IsDamaged is set until the exporter has replaced the file. Its intact blocks remain readable.
	IsDamaged bool `json:"is_damaged"`
}

// Manifest lists the files of an archive in ascending order, and the handoffs that their records need.
type Manifest struct {
	GenesisRoot types.Root     `json:"genesis_root"`
	Files       []FileEntry    `json:"files" limit:"16777216"`
	Handoffs    types.Handoffs `json:"handoffs"`
}

// Encode returns the content of the file ManifestName.
func (m *Manifest) Encode() []byte {
	payload := ssz.MarshalUnchecked(m)
	return append(binary.LittleEndian.AppendUint32([]byte(manifestMagic), computeChecksum(payload)), payload...)
}

// DecodeManifest implements ARCHIVE-MANIFEST-1.
func DecodeManifest(encoded []byte, genesisRoot types.Root) (*Manifest, error) {
	if len(encoded) < manifestPrefixBytes || !bytes.HasPrefix(encoded, []byte(manifestMagic)) {
		return nil, describeDamage("it starts with %.20q, expected %q and a checksum", encoded, manifestMagic)
	}
	payload := encoded[manifestPrefixBytes:]
	if computeChecksum(payload) != binary.LittleEndian.Uint32(encoded[len(manifestMagic):]) {
		return nil, describeDamage("it has a wrong checksum")
	}
	var manifest Manifest
	if err := ssz.Unmarshal(payload, &manifest); err != nil {
		return nil, describeDamage("%v", err)
	}
	end := FirstPosition
	for index, entry := range manifest.Files {
		if !entry.Range.isValid() || entry.Range.From.IsBefore(end) || entry.Size > maxFileBytes {
			return nil, describeDamage("files[%d] has from=%d, end=%d and size=%d, expected a range from position=%d on",
				index, entry.Range.From, entry.Range.End, entry.Size, end)
		}
		end = entry.Range.End
	}
	return &manifest, checkGenesisRoot(manifest.GenesisRoot, genesisRoot)
}

// GetEnd returns the position after the last file.
func (m *Manifest) GetEnd() types.Position {
	if len(m.Files) == 0 {
		return FirstPosition
	}
	return m.Files[len(m.Files)-1].Range.End
}

// findFile returns the index of the first file that ends after position, and whether it covers position.
func (m *Manifest) findFile(position types.Position) (index int, isCovered bool) {
	index = sort.Search(len(m.Files), func(index int) bool { return m.Files[index].Range.End.IsAfter(position) })
	return index, index < len(m.Files) && !m.Files[index].Range.From.IsAfter(position)
}

// FindNextRange returns the range of the first file that ends after position.
func (m *Manifest) FindNextRange(position types.Position) (_ Range, exists bool) {
	if index, _ := m.findFile(position); index < len(m.Files) {
		return m.Files[index].Range, true
	}
	return Range{}, false
}

// HasFile reports whether the manifest has exactly entry.
func (m *Manifest) HasFile(entry FileEntry) bool {
	index, isCovered := m.findFile(entry.Range.From)
	return isCovered && m.Files[index] == entry
}

// PutFile adds entry, or replaces the one with its range. It returns false if entry overlaps another.
func (m *Manifest) PutFile(entry FileEntry) bool {
	index, _ := m.findFile(entry.Range.From)
	switch {
	case index == len(m.Files) || !m.Files[index].Range.From.IsBefore(entry.Range.End):
		m.Files = slices.Insert(m.Files, index, entry)
	case m.Files[index].Range == entry.Range:
		m.Files[index] = entry
	default:
		return false
	}
	return true
}

// ListGaps returns the ranges that no file covers, from the position from to last or to the end of the last file, whichever is later.
func (m *Manifest) ListGaps(from, last types.Position) (gaps []Range) {
	from = types.MaxPosition(from, FirstPosition)
	for _, entry := range m.Files {
		if from.IsBefore(entry.Range.From) {
			gaps = append(gaps, Range{from, entry.Range.From})
		}
		from = types.MaxPosition(from, entry.Range.End)
	}
	if !from.IsAfter(last) {
		gaps = append(gaps, Range{from, last.GetSuccessor()})
	}
	return gaps
}
