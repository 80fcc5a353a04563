package outbox

import (
	"bytes"
	"os"
	"sync"
	"syscall"

	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
)

// FaultyDisk models the device below one outbox file, whose real content stands for the page cache.
// As on Linux, a failed fsync leaves its writes readable, and no later fsync stores them.
type FaultyDisk struct {
	mutex   sync.Mutex
	faults  DiskFaults
	durable []byte
	dirty   []diskWrite
}

// DiskFaults is zero for a healthy disk.
type DiskFaults struct {
	// CapacityBytes, unless 0, bounds the file's size. OnFull, unless nil, runs before a write fails.
	CapacityBytes int64
	OnFull        func()
	// OnSync, unless nil, runs during each fsync and gives its result.
	OnSync func() error
	// OnWrite, unless nil, runs before each write returns.
	OnWrite func()
	// OnRead, unless nil, runs before each read.
	OnRead func()
}

type diskWrite struct {
	offset  int64
	content []byte
}

func (d *FaultyDisk) SetFaults(faults DiskFaults) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults = faults
}

// GetDurableContent returns the file after a power loss.
func (d *FaultyDisk) GetDurableContent() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return bytes.Clone(d.durable)
}

// GetOptions puts an outbox on the disk. What the file has at the first Open is durable.
func (d *FaultyDisk) GetOptions() Options {
	return Options{Testing: Testing{wrapFile: func(file storage.File) storage.File {
		if d.durable == nil {
			d.durable, _ = os.ReadFile(file.Name())
		}
		return faultyFile{file, d}
	}}}
}

type faultyFile struct {
	storage.File
	disk *FaultyDisk
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	onRead := f.disk.faults.OnRead
	f.disk.mutex.Unlock()
	if onRead != nil {
		onRead()
	}
	return f.File.ReadAt(buffer, offset)
}

func (f faultyFile) WriteAt(content []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	faults, accepted := f.disk.faults, content
	if faults.CapacityBytes > 0 {
		accepted = content[:min(int64(len(content)), max(faults.CapacityBytes-offset, 0))]
	}
	count, err := f.File.WriteAt(accepted, offset)
	f.disk.dirty = append(f.disk.dirty, diskWrite{offset, bytes.Clone(accepted)})
	f.disk.mutex.Unlock()
	if faults.OnWrite != nil {
		faults.OnWrite()
	}
	if len(accepted) == len(content) {
		return count, err
	}
	if faults.OnFull != nil {
		faults.OnFull()
	}
	return count, syscall.ENOSPC
}

func (f faultyFile) Sync() error {
	d := f.disk
	d.mutex.Lock()
	writes, onSync := d.dirty, d.faults.OnSync
	d.dirty = nil
	d.mutex.Unlock()
	if onSync != nil {
		if err := onSync(); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, write := range writes {
		d.durable = append(d.durable, make([]byte, max(int(write.offset)+len(write.content)-len(d.durable), 0))...)
		copy(d.durable[write.offset:], write.content)
	}
	return nil
}
