package store

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// closedLogs lists in a marker the logs that Pebble has closed and not yet deleted. Pebble replays
// whichever logs it finds, and syncCounter proves only that the last one is whole (NODE-STORE-3).
type closedLogs struct {
	store  *Store
	marker vfs.File
	mutex  sync.Mutex
	listed logList
}

// logList fits a disk sector, and has room for more logs than Pebble leaves unflushed. Unused entries are zero.
type logList struct {
	Logs [16]filePrefix
}

func parseLogName(name string) (fileNumber uint64, isLog bool) {
	number, _, isLog := wal.ParseLogFilename(name)
	return uint64(number), isLog
}

// openMarker checks the listed logs, or empties the list if it isOutdated.
func (l *closedLogs) openMarker(s *Store, isOutdated bool) (err error) {
	l.store = s
	l.marker, err = s.openMarker(s.getPath("synced-logs"), &l.listed)
	if err != nil {
		return err
	}
	if isOutdated {
		l.listed = logList{}
		s.writeDurableMarker(l.marker, &l.listed)
	}
	for _, synced := range l.listed.Logs {
		if err := s.checkPrefix(fmt.Sprintf("%06d.log", synced.FileNumber), synced); err != nil {
			return err
		}
	}
	return nil
}

// addLog replaces an unused entry, or else the oldest.
func (l *closedLogs) addLog(synced filePrefix) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.SortFunc(l.listed.Logs[:], func(a, b filePrefix) int { return cmp.Compare(a.FileNumber, b.FileNumber) })
	l.listed.Logs[0] = synced
	l.store.writeDurableMarker(l.marker, &l.listed)
}

// forgetLog precedes the deletion or reuse of a file.
func (l *closedLogs) forgetLog(path string) {
	fileNumber, isLog := parseLogName(l.store.FS.PathBase(path))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, synced := range l.listed.Logs {
		if isLog && synced.FileNumber == fileNumber {
			l.listed.Logs[index] = filePrefix{}
			l.store.writeDurableMarker(l.marker, &l.listed)
		}
	}
}

func (l *closedLogs) wrapIfLog(file checkedFile, path string) vfs.File {
	if fileNumber, isLog := parseLogName(l.store.FS.PathBase(path)); isLog {
		return &logFile{file, filePrefix{FileNumber: fileNumber}}
	}
	return file
}

// logFile lists itself when it is closed. Pebble serializes the calls.
type logFile struct {
	checkedFile
	written filePrefix
}

func (f *logFile) Write(data []byte) (int, error) {
	f.written.appendBytes(data)
	return f.checkedFile.Write(data)
}

func (f *logFile) Close() error {
	f.store.checkError("fsync the log", f.File.SyncData())
	f.store.logs.addLog(f.written)
	return f.checkedFile.Close()
}
