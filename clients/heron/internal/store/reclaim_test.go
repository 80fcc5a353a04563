package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// crashingFS records what a power loss would leave at the latest opening of path for writing.
type crashingFS struct {
	*vfs.MemFS
	path    string
	crashed *vfs.MemFS
}

func (f *crashingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if name == f.path {
		f.crashed = f.CrashClone(vfs.CrashCloneCfg{})
	}
	return f.MemFS.OpenReadWrite(name, category, options...)
}

// NODE-STORE-2: a hole can reach the disk at once, so the deletion of its entry must be there first.
func TestPowerLossRestoresNoEntryOfFreedBlock(t *testing.T) {
	for name, freeBlock := range map[string]func(*Store, *Entry){
		"pruned":   func(s *Store, entry *Entry) { s.FreePrunedBlock(entry, entry.Header.GetSlot()+1) },
		"orphaned": func(s *Store, _ *Entry) { s.FreeOrphanedBlocks(slotsPerBlockFile) },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := &crashingFS{MemFS: vfs.NewCrashableMem()}
			s := openInMemory(t, fileSystem)
			entry := s.AppendBlock(types.NewBlock(&types.SignedBlock{Header: types.BlockHeader{Position: types.NewPlainPosition(1)}}, nil))
			s.Write(func(batch *Batch) { batch.PutEntry(entry) })
			s.Sync()
			s.Write(func(batch *Batch) { batch.DeleteEntry(entry) })
			fileSystem.path = s.getBlockFilePath(entry.Header.GetSlot())
			freeBlock(s, entry)
			if fileSystem.crashed == nil {
				t.Fatalf("block file=%s was not opened, expected its block to be freed", fileSystem.path)
			}
			if openInMemory(t, fileSystem.crashed).GetEntry(entry.Root) != nil {
				t.Fatalf("freed block %s has an entry after a power loss, expected none", entry.Root)
			}
		})
	}
}
