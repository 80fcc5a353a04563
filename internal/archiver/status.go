package archiver

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/archive"
)

// Status describes an archive.
type Status struct {
	FileCount int    `json:"file_count"`
	ByteCount uint64 `json:"byte_count"`
	// End follows the last file.
	End          types.Position  `json:"end"`
	Gaps         []archive.Range `json:"gaps"`
	DamagedFiles []string        `json:"damaged_files"`
}

// newStatus describes an archive that should have every block in from..last.
func newStatus(manifest *archive.Manifest, from, last types.Position) Status {
	status := Status{FileCount: len(manifest.Files), End: manifest.GetEnd(), DamagedFiles: []string{}}
	status.Gaps = append([]archive.Range{}, manifest.ListGaps(from, last)...)
	for _, entry := range manifest.Files {
		status.ByteCount += entry.Size
		if entry.IsDamaged {
			status.DamagedFiles = append(status.DamagedFiles, entry.Range.GetFileName())
		}
	}
	return status
}

// GetLastSlot returns the slot of the last block.
func (s Status) GetLastSlot() uint64 { return archive.Range{End: s.End}.GetLast().GetSlot() }

// ErrIncomplete reports an archive with a gap or a damaged file.
var ErrIncomplete = errors.New("the archive is incomplete")

// CheckComplete returns ErrIncomplete with the gaps and the damaged files, if there are any.
func (s Status) CheckComplete() error {
	if len(s.Gaps)+len(s.DamagedFiles) == 0 {
		return nil
	}
	const maxListedCount = 10
	return fmt.Errorf("%w: it has %d gaps %v and %d missing or damaged files %v; export with a --node that has those blocks, or with another member's --archive",
		ErrIncomplete, len(s.Gaps), s.Gaps[:min(len(s.Gaps), maxListedCount)], len(s.DamagedFiles), s.DamagedFiles[:min(len(s.DamagedFiles), maxListedCount)])
}
