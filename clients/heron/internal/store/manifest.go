package store

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged record of its manifest for a torn write, and then deletes the tables that
// the record added. So a marker holds the length and the checksum of what was fsynced (NODE-STORE-3).

const manifestPrefix = "MANIFEST-"

// filePrefix describes the first ByteCount bytes of one of Pebble's files.
type filePrefix struct {
	FileNumber, ByteCount uint64
	Checksum              uint32
}

// parseManifestName exists because Pebble exports a parser only for the names of its logs.
func parseManifestName(name string) (fileNumber uint64, isManifest bool) {
	digits, hasPrefix := strings.CutPrefix(name, manifestPrefix)
	fileNumber, err := strconv.ParseUint(digits, 10, 64)
	return fileNumber, hasPrefix && err == nil
}

func (p *filePrefix) appendBytes(data []byte) {
	p.ByteCount, p.Checksum = p.ByteCount+uint64(len(data)), crc32.Update(p.Checksum, checksumTable, data)
}

func (s *Store) checkPrefix(name string, synced filePrefix) error {
	data, err := s.readFile(s.getPath(databaseDirectory, name), int64(synced.ByteCount))
	if err == nil && (uint64(len(data)) != synced.ByteCount || computeChecksum(data) != synced.Checksum) {
		return s.NewDamageError(fmt.Errorf("%s/%s lacks the %d bytes that were fsynced", databaseDirectory, name, synced.ByteCount))
	}
	return err
}

// checkDatabaseFiles opens the markers of the manifest and the logs, and checks those files before Pebble opens them.
func (s *Store) checkDatabaseFiles() (err error) {
	var synced filePrefix
	s.manifestMarker, err = s.openMarker(s.getPath("synced-manifest"), &synced)
	if err != nil {
		return err
	}
	// A crash before its first fsync, or a release without these markers, leaves a later manifest.
	isOutdated := slices.ContainsFunc(s.listDirectory(databaseDirectory), func(name string) bool {
		fileNumber, isManifest := parseManifestName(name)
		return isManifest && fileNumber > synced.FileNumber
	})
	if err := s.logs.openMarker(s, isOutdated); err != nil || isOutdated {
		return err
	}
	return s.checkPrefix(fmt.Sprintf("%s%06d", manifestPrefix, synced.FileNumber), synced)
}

// databaseFS is Pebble's view of the file system, in which a failed write is fatal (NODE-STORE-2).
// Pebble panics at some such errors, and after others its Open frees what its background jobs still use.
type databaseFS struct {
	vfs.FS
	store *Store
}

func (d databaseFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	d.store.checkError("create a file of the index", err)
	checked := checkedFile{file, d.store}
	if fileNumber, isManifest := parseManifestName(d.PathBase(path)); isManifest {
		return &manifestFile{checked, filePrefix{FileNumber: fileNumber}}, nil
	}
	return d.store.logs.wrapIfLog(checked, path), nil
}

func (d databaseFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.store.logs.forgetLog(oldPath)
	file, err := d.FS.ReuseForWrite(oldPath, newPath, category)
	d.store.checkError("reuse a log", err)
	return d.store.logs.wrapIfLog(checkedFile{file, d.store}, newPath), nil
}

func (d databaseFS) Rename(oldPath, newPath string) error {
	d.store.checkError("rename a file of the index", d.FS.Rename(oldPath, newPath))
	return nil
}

func (d databaseFS) Remove(path string) error {
	d.store.logs.forgetLog(path)
	return d.FS.Remove(path)
}

func (d databaseFS) OpenDir(path string) (vfs.File, error) {
	directory, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return checkedFile{directory, d.store}, nil
}

// checkedFile makes a failed write, fsync or close fatal.
type checkedFile struct {
	vfs.File
	store *Store
}

func (f checkedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.store.checkError("write the index", err)
	return count, nil
}

func (f checkedFile) Close() error {
	f.store.checkError("close a file of the index", f.File.Close())
	return nil
}

func (f checkedFile) Sync() error {
	f.store.checkError("fsync the index", f.File.Sync())
	return nil
}

func (f checkedFile) SyncData() error {
	f.store.checkError("fsync the index", f.File.SyncData())
	return nil
}

// manifestFile updates the marker after each fsync. Pebble serializes the calls.
type manifestFile struct {
	checkedFile
	written filePrefix
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.written.appendBytes(data)
	return f.checkedFile.Write(data)
}

func (f *manifestFile) Sync() error {
	f.store.checkError("fsync the manifest", f.File.Sync())
	f.store.syncDirectory(f.store.getPath(databaseDirectory))
	f.store.writeDurableMarker(f.store.manifestMarker, &f.written)
	return nil
}

func (f *manifestFile) SyncData() error { return f.Sync() }
