// Package blockfile stores encoded blocks in append-only volume files. The files have no framing:
// the caller keeps each block's Location, so bytes that a crash leaves unreferenced are harmless.
package blockfile

import (
	"errors"
	"os"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
)

// volumeBytes is the size past which a new file starts. Retention deletes whole files.
const volumeBytes = 4 << 20

// Location identifies one stored block.
type Location struct {
	Volume uint32
	Extent durable.Extent
}

// Files is a directory of volumes. Read and GetPath are safe for concurrent use; the other methods are not.
type Files struct {
	directory string
	active    *os.File
	number    uint32
	size      int64
	isDirty   bool
	failure   error // A failed write or fsync is not repeated: the kernel may have dropped the pages.
}

// Open creates the directory if need be and continues its last volume.
func Open(directory string) (*Files, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	numbers, err := durable.ListVolumes(directory)
	if err != nil {
		return nil, err
	}
	files := &Files{directory: directory}
	if len(numbers) > 0 {
		files.number = numbers[len(numbers)-1]
	}
	return files, files.openActive()
}

func (f *Files) openActive() (err error) {
	f.active, err = os.OpenFile(durable.GetVolumePath(f.directory, f.number), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	information, err := f.active.Stat()
	if err != nil {
		return err
	}
	f.size = information.Size()
	return durable.SyncPaths(f.directory)
}

// Append writes data, and after it a trailer that the location does not cover. Both are durable
// after Sync.
func (f *Files) Append(data [][]byte, trailer []byte) (Location, error) {
	if f.size >= volumeBytes {
		if err := f.Close(); err != nil {
			return Location{}, err
		}
		f.number++
		if err := f.openActive(); err != nil {
			return Location{}, err
		}
	}
	location := Location{f.number, durable.NewExtent(f.size, data...)}
	for _, part := range append(data, trailer) {
		if len(part) > 0 && f.failure == nil {
			_, f.failure = f.active.Write(part)
			f.size, f.isDirty = f.size+int64(len(part)), true
		}
	}
	return location, f.failure
}

// Read returns the checked bytes at location.
func (f *Files) Read(location Location) ([]byte, error) {
	return location.Extent.Read(f.GetPath(location))
}

// GetPath returns the file that has location.
func (f *Files) GetPath(location Location) string {
	return durable.GetVolumePath(f.directory, location.Volume)
}

// Sync makes everything appended so far durable.
func (f *Files) Sync() error {
	if f.isDirty && f.failure == nil {
		f.failure = f.active.Sync()
		f.isDirty = false
	}
	return f.failure
}

// DeleteUnused removes the volumes that are not in used, except the active one.
func (f *Files) DeleteUnused(used map[uint32]bool) error {
	numbers, err := durable.ListVolumes(f.directory)
	for _, number := range numbers {
		if !used[number] && number != f.number {
			err = errors.Join(err, os.Remove(durable.GetVolumePath(f.directory, number)))
		}
	}
	return err
}

// Close syncs and closes the active volume.
func (f *Files) Close() error { return errors.Join(f.Sync(), f.active.Close()) }

// GetActiveVolume returns the number of the volume that Append extends.
func (f *Files) GetActiveVolume() uint32 { return f.number }
