package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// A marker is a small file that records how much of a log was fsynced. It is written after the
// log's fsync and has none of its own: it may lag the log, but is never ahead of an intact one.

const checksumBytes = 4

// openMarker decodes the marker at path into value, unless it is missing or torn, and opens it for writing.
func (s *Store) openMarker(path string, value any) (vfs.File, error) {
	size := ssz.GetSize(value)
	data, err := s.readFile(path, int64(size+checksumBytes))
	if len(data) == size+checksumBytes && computeChecksum(data[:size]) == binary.LittleEndian.Uint32(data[size:]) {
		err = ssz.Unmarshal(data[:size], value)
	}
	if err != nil {
		return nil, err
	}
	return s.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

func (s *Store) writeMarker(marker vfs.File, value any) {
	data := ssz.Marshal(value)
	_, err := marker.WriteAt(binary.LittleEndian.AppendUint32(data, computeChecksum(data)), 0)
	s.check("write an fsync marker", err)
}
