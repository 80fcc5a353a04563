package simulation

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
)

// Disk is a node's storage. An adapter may implement it over its store's own test file system.
type Disk interface {
	// Snapshot returns an independent disk with what a power loss at this moment would leave, and does
	// not change the receiver. It is called between calls into the node, before Close.
	Snapshot(random *rand.Rand) (Disk, error)
}

// MemoryDisk is a set of named files whose unsynced changes a crash may lose. The zero value is empty.
type MemoryDisk struct{ files map[string]*memoryFile }

// memoryFile has the synced version of a file, then one for each later change. nil is an absent file.
type memoryFile struct{ versions []fileVersion }

type fileVersion struct {
	content []byte
	// appendedBytes is the length of the suffix that a crash may tear.
	appendedBytes int
}

// Read returns a file's current content, which the caller must not modify.
func (d *MemoryDisk) Read(name string) (content []byte, exists bool) {
	if file := d.files[name]; file != nil {
		content = file.versions[len(file.versions)-1].content
	}
	return slices.Clip(content), content != nil
}

// List returns the sorted names of the files that start with prefix.
func (d *MemoryDisk) List(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.files)), func(name string) bool {
		_, exists := d.Read(name)
		return !exists || !strings.HasPrefix(name, prefix)
	})
}

// Write creates or replaces a file atomically.
func (d *MemoryDisk) Write(name string, content []byte) {
	d.addVersion(name, fileVersion{content: append([]byte{}, content...)})
}

// Append adds data to a file, which it creates if need be. A crash may keep any prefix of unsynced data.
func (d *MemoryDisk) Append(name string, data []byte) {
	content, _ := d.Read(name)
	d.addVersion(name, fileVersion{content: append(append([]byte{}, content...), data...), appendedBytes: len(data)})
}

// Remove deletes a file.
func (d *MemoryDisk) Remove(name string) { d.addVersion(name, fileVersion{}) }

// Sync makes all changes to the files that start with prefix durable.
func (d *MemoryDisk) Sync(prefix string) {
	for name, file := range d.files {
		if len(file.versions) > 1 && strings.HasPrefix(name, prefix) {
			file.versions = []fileVersion{file.versions[len(file.versions)-1]}
		}
	}
}

func (d *MemoryDisk) addVersion(name string, version fileVersion) {
	if d.files == nil {
		d.files = map[string]*memoryFile{}
	}
	if d.files[name] == nil {
		d.files[name] = &memoryFile{versions: []fileVersion{{}}}
	}
	d.files[name].versions = append(d.files[name].versions, version)
}

// Snapshot implements Disk. Half of all crashes lose every unsynced change. In the others each file
// independently keeps a prefix of its changes, and the last append that it keeps may be torn.
func (d *MemoryDisk) Snapshot(random *rand.Rand) (Disk, error) {
	snapshot, losesEverything := &MemoryDisk{}, random.IntN(2) == 0
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		versions := d.files[name].versions
		content := versions[0].content
		if index := random.IntN(len(versions)); index > 0 && !losesEverything {
			content = versions[index].content
			if random.IntN(2) == 0 {
				content = content[:len(content)-random.IntN(versions[index].appendedBytes+1)]
			}
		}
		if content != nil {
			snapshot.Write(name, content)
		}
	}
	snapshot.Sync("")
	return snapshot, nil
}

// DirectoryDisk is a real directory, for a store that cannot run on anything else. A crash loses only
// what the process has not yet written to its files, so it does not test fsync.
type DirectoryDisk struct {
	// Path is the node's data directory.
	Path   string
	parent string
}

// NewDirectoryDisk creates an empty directory in parent, where its snapshots also go.
func NewDirectoryDisk(parent string) (*DirectoryDisk, error) {
	path, err := os.MkdirTemp(parent, "disk")
	return &DirectoryDisk{Path: path, parent: parent}, err
}

// Snapshot implements Disk by copying the directory, in which nothing may be writing.
func (d *DirectoryDisk) Snapshot(*rand.Rand) (Disk, error) {
	snapshot, err := NewDirectoryDisk(d.parent)
	if err != nil {
		return nil, err
	}
	return snapshot, os.CopyFS(snapshot.Path, os.DirFS(d.Path))
}
