package store

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncCounter detects the loss of writes that were fsynced (NODE-STORE-3). Pebble takes damage
// near the end of its log for a torn write and drops the rest without an error. So each Sync
// numbers itself in the log and, once that is durable, in a marker file.
type syncCounter struct {
	mutex          sync.Mutex
	marker         vfs.File
	logged, marked uint64
}

func (s *Store) openSyncCounter() (err error) {
	counter := &s.syncs
	if logged := loadValue[uint64](s, []byte{keySyncCount}); logged != nil {
		counter.logged = *logged
	}
	counter.marker, err = s.openMarker(s.getPath("synced"), &counter.marked)
	if err == nil && counter.logged < counter.marked {
		return s.NewDamageError(fmt.Errorf("its log ends at fsync %d, expected %d", counter.logged, counter.marked))
	}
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
	s.checkError("fsync the log", s.db.LogData(nil, pebble.Sync))
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if number > counter.marked {
		counter.marked = number
		s.writeMarker(counter.marker, &number)
	}
}
