package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/serve"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// damageValue flips a bit in each copy of value in a file of the chain directory.
func damageValue(t *testing.T, f *fixture, name string, value []byte) {
	damageFile(t, filepath.Join(f.directory, "chain", name), func(content []byte) []byte {
		return bytes.ReplaceAll(content, value, flipByte(0)(bytes.Clone(value)))
	})
}

// makeUnreadable replaces a file with a directory, which opens like a file and fails each read.
func makeUnreadable(t *testing.T, path string) {
	mustSucceed(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
}

func TestPeerRequestThatFindsDamageCausesNoExit(t *testing.T) {
	const volumeName = "blocks/00000001.log"
	for name, damage := range map[string]func(t *testing.T, f *fixture, finalized, unfinalized *testchain.Tip) wire.Frame{
		"record": func(t *testing.T, f *fixture, finalized, _ *testchain.Tip) wire.Frame {
			damageValue(t, f, "table.db", f.chain.Tree.FindRecord(finalized.Header.Position))
			return wire.NewFrame(wire.RequestRecordAt, &types.RecordAtRequest{Position: finalized.Header.Position})
		},
		"entry": func(t *testing.T, f *fixture, finalized, _ *testchain.Tip) wire.Frame {
			damageValue(t, f, "table.db", finalized.Signature[:])
			return wire.NewFrame(wire.RequestBlocksAfter, &types.BlocksAfterRequest{Locator: []types.Root{finalized.Header.ParentRoot}, Count: 1})
		},
		"finalized block": func(t *testing.T, f *fixture, finalized, _ *testchain.Tip) wire.Frame {
			damageValue(t, f, volumeName, finalized.Signature[:])
			return wire.NewFrame(wire.RequestAncestors, &types.AncestorsRequest{Root: finalized.Root, Count: 1})
		},
		"unreadable finalized block": func(t *testing.T, f *fixture, finalized, _ *testchain.Tip) wire.Frame {
			makeUnreadable(t, filepath.Join(f.directory, "chain", volumeName))
			return wire.NewFrame(wire.RequestAncestors, &types.AncestorsRequest{Root: finalized.Root, Count: 1})
		},
		"unreadable unfinalized block": func(t *testing.T, f *fixture, _, unfinalized *testchain.Tip) wire.Frame {
			makeUnreadable(t, filepath.Join(f.directory, "chain", volumeName))
			return wire.NewFrame(wire.RequestAncestors, &types.AncestorsRequest{Root: unfinalized.Root, Count: 1})
		},
		"unreadable chunk": func(t *testing.T, f *fixture, _, _ *testchain.Tip) wire.Frame {
			older := f.chain.Tree.GetServedCheckpoints()[0]
			makeUnreadable(t, snapshotFile{id: chain.SnapshotID{Height: older.Header.Height, BlockRoot: older.Root}}.getPath(f.store.directory))
			return wire.NewFrame(wire.RequestChunks, &types.ChunksRequest{StateRoot: older.Header.StateRoot, Indices: []uint64{0}})
		},
		"unreadable anchor": func(t *testing.T, f *fixture, _, _ *testchain.Tip) wire.Frame {
			latest := f.chain.GetView().Checkpoint
			makeUnreadable(t, snapshotFile{id: chain.SnapshotID{Height: latest.Header.Height, BlockRoot: latest.Root}}.getPath(f.store.directory))
			return wire.Frame{Kind: wire.RequestAnchor}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
			blocks := f.extendChain(f.Genesis, f.newSenders(), 20, true, 1)
			f.store.MaintainFiles()
			request := damage(t, f, blocks[4], getLast(blocks))
			server := serve.Server{Chain: f.chain, OpenCheckpointSync: func(types.Root) state.Source { return nil }}
			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("NODE-STORE-3: fatal error=%v, expected none", failure)
				}
			}()
			frameCount := 0
			err := server.Serve(request.Kind, request.Payload, func(payload wire.Payload) error {
				frameCount++
				_, err := io.ReadAll(payload)
				return err
			})
			if !errors.Is(err, wire.ErrUnavailable) || frameCount > 0 {
				t.Errorf("NODE-STORE-3: error=%v frame_count=%d, expected only unavailable", err, frameCount)
			}
			f.chain.SetFlag("no lock is left held")
		})
	}
}

func TestPeerRequestThatFindsNoValidMetaPageIsFatal(t *testing.T) {
	var fatalError, requestError error
	// The table is never closed: bbolt keeps its locks after this failure.
	opened, err := openTable(t.TempDir(), false, func(err error) { fatalError = err })
	mustSucceed(t, err)
	damageFile(t, opened.database.Path(), func(content []byte) []byte { return make([]byte, len(content)) })
	opened.newReader(func(err error) { requestError = err }).Get(commitCountKey)
	if !errors.Is(fatalError, pagefile.ErrDamaged) || requestError != nil {
		t.Fatalf("NODE-STORE-3: fatal_error=%v request_error=%v, expected only a fatal error", fatalError, requestError)
	}
}

func (f *fixture) requestBlock(block *testchain.Tip) (fatalError any, err error) {
	defer func() { fatalError = recover() }()
	return nil, (&serve.Server{Chain: f.chain}).Serve(wire.RequestAncestors,
		types.Encode(&types.AncestorsRequest{Root: block.Root, Count: 1}), func(wire.Payload) error { return nil })
}

func TestDamagedUnfinalizedBlockThatAPeerRequestsIsReplacedAfterOneExit(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	blocks := f.extendChain(f.Genesis, f.newSenders(), 6, false, 1)
	f.store.SyncSnapshots()
	f.chain.SyncBlocks()
	damageValue(t, f, "blocks/00000001.log", blocks[3].Signature[:])
	if fatalError, err := f.requestBlock(blocks[3]); fatalError == nil {
		t.Fatalf("NODE-STORE-3: error=%v, expected a fatal error", err)
	}
	f.restartNode()
	f.expectHead(blocks[2])
	f.ImportBlocks(f.chain, blocks[3:]...)
	f.restartNode()
	f.expectTransfers(blocks)
	if fatalError, err := f.requestBlock(blocks[3]); fatalError != nil || err != nil {
		t.Fatalf("NODE-STORE-3: fatal_error=%v error=%v after the repair, expected none", fatalError, err)
	}
}

// newDamagedStall returns 38 committed unfinalized blocks, with the latest snapshot at height 32 and damage in blocks[damagedIndex].
func newDamagedStall(t *testing.T, damagedIndex int, isIndexFlushed bool) (f *fixture, blocks []*testchain.Tip) {
	f = newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	blocks = f.extendChain(f.Genesis, f.newSenders(), 38, false, 1)
	f.store.SyncSnapshots()
	f.restartNode()
	if isIndexFlushed {
		mustSucceed(t, f.store.index.CompactRuns())
	}
	damageValue(t, f, "blocks/00000001.log", blocks[damagedIndex].Signature[:])
	return f, blocks
}

func TestDamagedUnfinalizedBlockThatNoRestartReadsCausesNoExit(t *testing.T) {
	for _, damagedIndex := range []int{3, 31} {
		f, blocks := newDamagedStall(t, damagedIndex, true)
		for restartCount := range 3 {
			if fatalError, err := f.requestBlock(blocks[damagedIndex]); fatalError != nil || !errors.Is(err, wire.ErrUnavailable) {
				t.Errorf("NODE-STORE-3: restart_count=%d fatal_error=%v error=%v, expected only unavailable", restartCount, fatalError, err)
			}
			f.restartNode()
			f.expectHead(getLast(blocks))
		}
		head := getLast(f.extendChain(getLast(blocks), f.newSenders(), 3, true, 2))
		f.restartNode()
		f.expectHead(head)
	}
}

func TestDamagedCommittedBlockAfterTheLatestSnapshotIsReplacedAfterOneExit(t *testing.T) {
	f, blocks := newDamagedStall(t, 32, true)
	if fatalError, err := f.requestBlock(blocks[32]); fatalError == nil {
		t.Fatalf("NODE-STORE-3: error=%v, expected a fatal error", err)
	}
	f.restartNode()
	f.expectHead(blocks[31])
	f.ImportBlocks(f.chain, blocks[32:]...)
	f.restartNode()
	if fatalError, err := f.requestBlock(blocks[32]); fatalError != nil || err != nil {
		t.Fatalf("NODE-STORE-3: fatal_error=%v error=%v after the repair, expected none", fatalError, err)
	}
	f.expectTransfers(blocks)
}

func TestDamagedCommittedBlockThatIsNotIndexedCausesAnExitAndARefusedStart(t *testing.T) {
	f, blocks := newDamagedStall(t, 3, false)
	if fatalError, err := f.requestBlock(blocks[3]); fatalError == nil {
		t.Fatalf("NODE-STORE-3: error=%v, expected a fatal error", err)
	}
	f.closeStore()
	if _, err := Open(f.directory, panicWith); !errors.Is(err, pagefile.ErrDamaged) || !strings.Contains(err.Error(), "to sync again") {
		t.Fatalf("NODE-STORE-3: error=%v, expected ErrDamaged with repair instructions", err)
	}
}
