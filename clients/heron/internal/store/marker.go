package store

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// A marker is a small file that records how much of a log was fsynced. It is outside the
// log's directory, and is written after the log's fsync, so it is never ahead of an intact log.

const checksumBytes = 4

// readMarker decodes the marker at path into value, unless it is missing or torn.
func (s *Store) readMarker(path string, value any) error {
	size := ssz.GetSize(value)
	data, err := s.readFile(path, int64(size+checksumBytes))
	if len(data) == size+checksumBytes && computeChecksum(data[:size]) == binary.LittleEndian.Uint32(data[size:]) {
		err = ssz.Unmarshal(data[:size], value)
	}
	return err
}

// openMarker is readMarker, and opens the marker for writing until the store is closed.
func (s *Store) openMarker(path string, value any) (vfs.File, error) {
	if err := s.readMarker(path, value); err != nil {
		return nil, err
	}
	marker, err := s.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, marker)
	s.syncDirectory(s.Directory)
	return marker, nil
}

func (s *Store) writeMarker(marker vfs.File, value any) {
	data := ssz.Marshal(value)
	_, err := marker.WriteAt(binary.LittleEndian.AppendUint32(data, computeChecksum(data)), 0)
	s.checkError("write an fsync marker", err)
}

func (s *Store) writeDurableMarker(marker vfs.File, value any) {
	s.writeMarker(marker, value)
	s.checkError("fsync a marker", marker.SyncData())
}

// NewDamageError describes damage that the node cannot repair, and names the cure.
func (s *Store) NewDamageError(cause error) error {
	return fmt.Errorf("NODE-STORE-3: the store in %s is damaged: %w; "+
		"acknowledged transfers may be missing, so move the directory away to sync again, and resubmit them", s.Directory, cause)
}
