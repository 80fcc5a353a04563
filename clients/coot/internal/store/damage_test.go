package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func truncateTo(length int64) func(string) error {
	return func(path string) error { return os.Truncate(path, length) }
}

// expectRefusal opens twice, because a refused start must not remove the evidence of the damage.
func expectRefusal(t *testing.T, directory string) {
	t.Helper()
	for range 2 {
		if _, err := Open(directory, panicWith); !errors.Is(err, pagefile.ErrDamaged) {
			t.Fatalf("NODE-STORE-3: error=%v, expected damaged data", err)
		}
	}
}

// newHeldVolumes returns a store with three volumes of two records each.
func newHeldVolumes(t *testing.T) *fixture {
	f := newFixture(t, testchain.New(t, 1, 1), chain.Options{})
	for range 3 {
		f.store.Held.Rotate()
		f.store.Held.Append(make([]pool.LogEntry, 1))
		f.store.Held.Append(make([]pool.LogEntry, 1))
		f.store.Held.Sync()
	}
	return f
}

func TestLostHeldRecordsAreRefused(t *testing.T) {
	for _, test := range []struct {
		path   string
		damage func(path string) error
	}{
		{"held/00000001.log", os.Remove}, {"held/00000002.log", os.Remove}, {"held/00000003.log", os.Remove},
		{"held/00000001.log", truncateTo(0)}, {"held/00000002.log", truncateTo(pagefile.PageBytes)}, {"held/00000003.log", truncateTo(pagefile.PageBytes)},
		{"held", os.RemoveAll}, {"held/watermark", truncateTo(0)}, {"held/manifest", os.RemoveAll}, {"format", os.Remove},
	} {
		t.Run(test.path, func(t *testing.T) {
			f := newHeldVolumes(t)
			f.closeStore()
			mustSucceed(t, test.damage(filepath.Join(f.directory, test.path)))
			expectRefusal(t, f.directory)
		})
	}
}

func TestDeletedHeldVolumesAreNotDamage(t *testing.T) {
	f := newHeldVolumes(t)
	f.store.Held.Rotate()
	f.store.Held.DeleteVolume(1)
	f.store.Held.DeleteVolume(3)
	f.restartNode()
	if volumes := f.store.Held.ListVolumes(); !slices.Equal(volumes, []uint32{2, 4}) {
		t.Fatalf("volumes=%v, expected [2 4]", volumes)
	}
}

func TestLostChainDataIsRefused(t *testing.T) {
	const transactionIDOffset = 64
	for name, damage := range map[string]func([]byte) []byte{
		"empty table": func([]byte) []byte { return nil },
		"bucket name": func(content []byte) []byte { return bytes.ReplaceAll(content, bucketName, []byte("bhain")) },
		"newest meta page": func(content []byte) []byte {
			offset := transactionIDOffset
			if binary.NativeEndian.Uint64(content[offset+os.Getpagesize():]) > binary.NativeEndian.Uint64(content[offset:]) {
				offset += os.Getpagesize()
			}
			return flipByte(offset)(content)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
			f.extendChain(f.Genesis, f.newSenders(), 5, true, 1)
			f.store.flushRows()
			f.closeStore()
			damageFile(t, filepath.Join(f.directory, "chain", "table.db"), damage)
			expectRefusal(t, f.directory)
		})
	}
}

func TestMissingBlockVolumeIsRefused(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	senders := f.newSenders()
	blocks := f.extendChain(f.Genesis, senders, 3, true, 1)
	mustSucceed(t, f.store.blocks.Rotate())
	f.extendChain(getLast(blocks), senders, 3, true, 2)
	f.closeStore()
	mustSucceed(t, os.Remove(filepath.Join(f.directory, "chain", "blocks", "00000001.log")))
	expectRefusal(t, f.directory)
}

func TestDamagedSnapshotIsReportedWhenServed(t *testing.T) {
	f := newFixture(t, testchain.New(t, 64, 16), chain.Options{})
	tip := getLast(f.extendChain(f.Genesis, f.newSenders(), 20, true, 1))
	f.store.SyncSnapshots()
	older := f.chain.Tree.GetServedCheckpoints()[0]
	path := snapshotFile{id: chain.SnapshotID{Height: older.Header.Height, BlockRoot: older.Root}}.getPath(f.store.directory)
	damageFile(t, path, flipByte(-10))
	defer func() {
		failure := recover()
		if _, err := os.Stat(path); failure == nil || !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("NODE-STORE-3: failure=%v stat_error=%v, expected a fatal error and no file", failure, err)
		}
		f.restartNode()
		f.expectHead(tip)
	}()
	if source, err := f.chain.States.OpenSnapshot(older); err == nil {
		_ = state.WriteSSZ(io.Discard, source)
	}
}

func TestUnreadableFileIsFatalWhenServed(t *testing.T) {
	for name, read := range map[string]func(*fixture, *testchain.Tip){
		"block": func(f *fixture, block *testchain.Tip) {
			_, _ = f.chain.Tree.ReadPart(f.chain.Tree.GetEntry(block.Root), 0)
		},
		"transfer": func(f *fixture, block *testchain.Tip) {
			_, _ = f.chain.Tree.FindTransfers([]types.TransferID{testchain.GetID(block.Body.Transfers[0])})
		},
		"snapshot": func(f *fixture, _ *testchain.Tip) {
			_, _ = f.chain.States.OpenSnapshot(f.chain.Tree.GetServedCheckpoints()[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
			blocks := f.extendChain(f.Genesis, f.newSenders(), 20, true, 1)
			f.store.SyncSnapshots()
			older := f.chain.Tree.GetServedCheckpoints()[0]
			snapshotPath := snapshotFile{id: chain.SnapshotID{Height: older.Header.Height, BlockRoot: older.Root}}.getPath(f.store.directory)
			// A directory opens like a file, and each read of it fails.
			for _, path := range []string{snapshotPath, filepath.Join(f.directory, "chain", "blocks", "00000001.log")} {
				mustSucceed(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
			}
			defer func() {
				failure, _ := recover().(error)
				if _, err := os.Stat(snapshotPath); !errors.Is(failure, syscall.EISDIR) || err != nil {
					t.Fatalf("NODE-STORE-3: failure=%v stat_error=%v, expected a fatal EISDIR and no deletion", failure, err)
				}
			}()
			read(f, blocks[0])
		})
	}
}
