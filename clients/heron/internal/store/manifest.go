package store

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged record of its manifest for a torn write, and then deletes the tables that
// the record added. So a marker holds the length and the checksum of what was fsynced (NODE-STORE-3).

const manifestPrefix = "MANIFEST-"

type manifestPosition struct {
	FileNumber, ByteCount uint64
	Checksum              uint32
}

func parseManifestName(name string) (fileNumber uint64, isManifest bool) {
	digits, hasPrefix := strings.CutPrefix(name, manifestPrefix)
	fileNumber, err := strconv.ParseUint(digits, 10, 64)
	return fileNumber, hasPrefix && err == nil
}

// checkManifest runs before Pebble opens its directory. A later manifest may have replaced the synced one.
func (s *Store) checkManifest(synced manifestPosition) error {
	isIntact := synced.ByteCount == 0
	for _, name := range s.listDirectory(databaseDirectory) {
		fileNumber, isManifest := parseManifestName(name)
		if isManifest && fileNumber > synced.FileNumber {
			isIntact = true
		}
		if isManifest && fileNumber == synced.FileNumber {
			data, err := s.readFile(s.getPath(databaseDirectory, name), int64(synced.ByteCount))
			if err != nil {
				return err
			}
			isIntact = uint64(len(data)) == synced.ByteCount && computeChecksum(data) == synced.Checksum
			break
		}
	}
	if !isIntact {
		return s.newDamageError(fmt.Errorf("%s/%s%06d lacks the %d bytes that were fsynced", databaseDirectory, manifestPrefix, synced.FileNumber, synced.ByteCount))
	}
	return nil
}

// databaseFS is Pebble's view of the file system.
type databaseFS struct {
	vfs.FS
	store *Store
}

func (d databaseFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	checked := checkedFile{file, d.store}
	if fileNumber, isManifest := parseManifestName(d.PathBase(path)); isManifest {
		return &manifestFile{checked, manifestPosition{FileNumber: fileNumber}}, nil
	}
	return checked, nil
}

func (d databaseFS) OpenDir(path string) (vfs.File, error) {
	directory, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return checkedFile{directory, d.store}, nil
}

// checkedFile makes a failed fsync fatal (NODE-STORE-2). Pebble would panic at some of them.
type checkedFile struct {
	vfs.File
	store *Store
}

func (f checkedFile) Sync() error {
	f.store.check("fsync the index", f.File.Sync())
	return nil
}

func (f checkedFile) SyncData() error {
	f.store.check("fsync the index", f.File.SyncData())
	return nil
}

// manifestFile updates the marker after each fsync. Pebble serializes the calls.
type manifestFile struct {
	checkedFile
	written manifestPosition
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.written.ByteCount += uint64(len(data))
	f.written.Checksum = crc32.Update(f.written.Checksum, checksumTable, data)
	count, err := f.File.Write(data)
	f.store.check("write the manifest", err)
	return count, nil
}

func (f *manifestFile) Sync() error {
	f.store.check("fsync the manifest", f.File.Sync())
	f.store.syncDirectory(f.store.getPath(databaseDirectory))
	f.store.writeDurableMarker(f.store.manifestMarker, &f.written)
	return nil
}

func (f *manifestFile) SyncData() error { return f.Sync() }
