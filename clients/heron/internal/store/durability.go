package store

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const syncMarkerBytes = 12

// syncCounter detects the loss of writes that were fsynced (NODE-STORE-3). Pebble takes damage
// near the end of its log for a torn write and drops the rest without an error. So each Sync
// numbers itself in the log and, once that is durable, in a marker file. The marker needs no
// fsync: it may lag the log, but it is never ahead of an intact one.
type syncCounter struct {
	mutex          sync.Mutex
	marker         vfs.File
	logged, marked uint64
}

func (s *Store) openSyncCounter() error {
	path, counter := s.getPath("synced"), &s.syncs
	if logged := load[uint64](s, []byte{keySyncCount}); logged != nil {
		counter.logged = *logged
	}
	data, err := s.readFile(path, syncMarkerBytes)
	if err != nil {
		return err
	}
	if len(data) == syncMarkerBytes && computeChecksum(data[:8]) == binary.LittleEndian.Uint32(data[8:]) {
		counter.marked = binary.LittleEndian.Uint64(data)
	}
	if counter.logged < counter.marked {
		return fmt.Errorf("NODE-STORE-3: the store in %s is damaged: its log ends at fsync %d, expected %d, so acknowledged transfers may be missing; delete the directory to sync again",
			s.Directory, counter.logged, counter.marked)
	}
	counter.marker, err = s.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	return err
}

// Sync makes all earlier writes durable. Concurrent calls share one fsync.
func (s *Store) Sync() {
	counter := &s.syncs
	counter.mutex.Lock()
	counter.logged++
	number := counter.logged
	s.Write(func(batch *Batch) {
		batch.putBytes([]byte{keySyncCount}, binary.LittleEndian.AppendUint64(nil, number))
	})
	counter.mutex.Unlock()
	s.check("fsync the log", s.db.LogData(nil, pebble.Sync))
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if number > counter.marked {
		counter.marked = number
		data := binary.LittleEndian.AppendUint64(nil, number)
		_, err := counter.marker.WriteAt(binary.LittleEndian.AppendUint32(data, computeChecksum(data)), 0)
		s.check("write the fsync marker", err)
	}
}
