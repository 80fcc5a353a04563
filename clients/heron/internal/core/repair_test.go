package core

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const firstBlockFilePath = "/node/blocks/000000000000"

func zeroFirstBlock(t *testing.T, database *store.Store) {
	file, err := database.FS.OpenReadWrite(firstBlockFilePath, vfs.WriteCategoryUnspecified)
	fixture.CheckError(t, err)
	_, err = file.WriteAt(make([]byte, database.GetCanonical(types.NewPlainPosition(1)).Length), 0)
	fixture.CheckError(t, errors.Join(err, file.Close()))
}

func flipBit(t *testing.T, fileSystem vfs.FS, path string, offset int64) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	fixture.CheckError(t, err)
	var data [1]byte
	_, err = file.ReadAt(data[:], offset)
	fixture.CheckError(t, err)
	_, err = file.WriteAt([]byte{data[0] ^ 1}, offset)
	fixture.CheckError(t, errors.Join(err, file.Close()))
}

// injectErrors makes operations of kind on the first block file fail with errno if they start below endOffset.
func injectErrors(database *store.Store, errno syscall.Errno, endOffset int64, kind errorfs.OpKind) *errorfs.Toggle {
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && operation.Path == firstBlockFilePath && operation.Offset < endOffset {
			return errno
		}
		return nil
	})}
	injector.On()
	database.FS = errorfs.Wrap(database.FS, injector)
	return injector
}

// servePeer returns the error of a peer's request. A fatal error fails the test.
func (n *testNode) servePeer(t *testing.T, kind byte, request any) error {
	defer func() {
		if fatalError := recover(); fatalError != nil {
			t.Fatalf("fatal error=%.300v for request kind=%d, expected none", fatalError, kind)
		}
	}()
	return n.ServeRequest(kind, wire.NewFrame(kind, request).Payload, func(int, io.Reader) error { return nil })
}

func (n *testNode) checkUnavailable(t *testing.T, kind byte, request any) {
	t.Helper()
	if err := n.servePeer(t, kind, request); !errors.Is(err, wire.ErrUnavailable) {
		t.Fatalf("error=%v for request kind=%d, expected unavailable", err, kind)
	}
}

// runRepairs repairs and backfills blocks for slotCount slots, and returns the fatal error or nil.
func (n *testNode) runRepairs(t *testing.T, slotCount int) (fatalError any) {
	defer func() { fatalError = recover() }()
	for range slotCount {
		n.runSlots(2)
		n.Fetcher.RepairBlocks(t.Context(), 0)
		n.runBackfill()
	}
	return nil
}

func TestDamagedFinalizedBlockIsFetchedAgain(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	transfers := network.MakeTransfers(1, nil, 1, 5)
	blocks := network.ExtendChain(network.Genesis, 5, true, transfers...)
	n := newTestNode(t, network, chain.Options{}, blocks, newTestNode(t, network, chain.Options{}, blocks))
	n.runSlots(1)
	database, ids := n.Chain.Store, []types.TransferID{fixture.GetID(&transfers[0])}
	zeroFirstBlock(t, database)
	if status := n.Pool.GetStatuses(ids, nil)[0]; rule.GetCode(status.Err) != rule.CodeHistoryUnavailable {
		t.Fatalf("status=%+v with a damaged block, expected history_unavailable", status)
	}
	n.Fetcher.RepairBlocks(t.Context(), 0)
	if status := n.Pool.GetStatuses(ids, nil)[0]; status.Stage != pool.StageFinalized {
		t.Fatalf("status=%+v after the repair, expected a finalized one", status)
	}
}

// A peer repeats its request after each restart, so an exit would repeat too (NODE-STORE-3).
func TestUnreadableBlockThatAPeerRequestsCausesNoExit(t *testing.T) {
	for name, test := range map[string]struct {
		errno                      syscall.Errno
		kind                       errorfs.OpKind
		endOffset                  int64
		hasPeer, isGap, isRepaired bool
	}{
		"bad sector":                {errno: syscall.EIO, kind: errorfs.OpFileReadAt, endOffset: 1, hasPeer: true, isRepaired: true},
		"unreadable copy":           {errno: syscall.EIO, kind: errorfs.OpFileReadAt, endOffset: math.MaxInt64, hasPeer: true, isGap: true},
		"file that does not open":   {errno: syscall.EACCES, kind: errorfs.OpOpen, endOffset: 1, hasPeer: true, isGap: true},
		"bad sector without a peer": {errno: syscall.EIO, kind: errorfs.OpFileReadAt, endOffset: 1, isGap: true},
		"out of memory":             {errno: syscall.ENOMEM, kind: errorfs.OpFileReadAt, endOffset: 1, hasPeer: true},
	} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := network.ExtendChain(network.Genesis, 21, true)
			n := newTestNode(t, network, chain.Options{}, blocks)
			if test.hasPeer {
				n.peers = []*testNode{newTestNode(t, network, chain.Options{}, blocks)}
			}
			n.runUntilSettled()
			database := n.Chain.Store
			checkAfterRepairs := func(isRepaired, isGap bool) {
				t.Helper()
				if fatalError := n.runRepairs(t, 10); fatalError != nil || len(n.banned) > 0 {
					t.Fatalf("fatal error=%v with %d bans, expected neither", fatalError, len(n.banned))
				}
				_, err := database.ReadBlock(database.GetCanonical(types.NewPlainPosition(1)))
				if slot := n.Chain.GetView().Earliest.Header.Position; (err == nil) != isRepaired || (slot.GetSlot() == 2) != isGap ||
					database.IsBlockUnavailable(blocks[0].Root) != isGap {
					t.Fatalf("read error=%v with earliest slot=%d, expected is_repaired=%t and is_gap=%t", err, slot, isRepaired, isGap)
				}
			}
			injector := injectErrors(database, test.errno, test.endOffset, test.kind)
			n.checkUnavailable(t, wire.RequestAncestors, &wire.AncestorsRequest{Root: blocks[0].Root, Count: 1})
			checkAfterRepairs(test.isRepaired, test.isGap)
			injector.Off()
			checkAfterRepairs(true, false)
		})
	}
}

func TestLastCopyOfADamagedBlockKeepsItsIntactTransfersAndItsRecord(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	transfers := network.MakeTransfers(1, nil, 2, 5)
	n := newTestNode(t, network, chain.Options{}, network.ExtendChain(network.Genesis, 21, true, transfers...))
	database, ids := n.Chain.Store, []types.TransferID{fixture.GetID(&transfers[0]), fixture.GetID(&transfers[1])}
	lastResultOffset := int64(database.GetCanonical(types.NewPlainPosition(1)).Length - 1)
	flipBit(t, database.FS, firstBlockFilePath, lastResultOffset)
	n.Pool.GetStatuses(ids, nil)
	if fatalError := n.runRepairs(t, 10); fatalError != nil {
		t.Fatal(fatalError)
	}
	if statuses := n.Pool.GetStatuses(ids, nil); statuses[0].Stage != pool.StageFinalized || rule.GetCode(statuses[1].Err) != rule.CodeHistoryUnavailable {
		t.Errorf("statuses=%+v, expected a finalized one and history_unavailable", statuses)
	}
	if slot := database.FindRecord(types.NewPlainPosition(1)).SourceHeader.Position; slot.GetSlot() != 1 {
		t.Errorf("the first record has source slot=%d, expected 1", slot)
	}
	flipBit(t, database.FS, firstBlockFilePath, lastResultOffset) // The operator restores the file.
	n.runBackfill()
	if status := n.Pool.GetStatuses(ids, nil)[1]; status.Stage != pool.StageFinalized || n.Chain.GetView().Earliest.Header.GetSlot() != 0 {
		t.Errorf("status=%+v with the restored file, expected a finalized one and no gap", status)
	}
}

func TestDamagedIndexThatAPeerRequestsCausesNoExit(t *testing.T) {
	network, fileSystem := fixture.NewNetwork(t, fixture.NewConfig(), 1), vfs.NewCrashableMem()
	blocks := network.ExtendChain(network.Genesis, 80, true)
	c := network.OpenChain(t, fileSystem, chain.Options{})
	fixture.ImportBlocks(t, c, blocks...)
	for name, test := range map[string]struct {
		storedValue, request any
		kind                 byte
	}{
		"record": {&c.Store.FindRecord(types.NewPlainPosition(30)).Proof.Commit.Signature,
			&wire.RecordAtRequest{Position: types.NewPlainPosition(30)}, wire.RequestRecordAt},
		"canonical entry": {&blocks[29].Signature, &wire.BlocksAfterRequest{Count: 1, Locator: []types.Root{blocks[28].Root}}, wire.RequestBlocksAfter},
	} {
		t.Run(name, func(t *testing.T) {
			damaged := fileSystem.CrashClone(vfs.CrashCloneCfg{})
			n := newTestNode(t, network, chain.Options{}, nil)
			n.Chain = network.OpenChain(t, damaged, chain.Options{}) // This writes the log to a table.
			names, err := damaged.List("/node/index")
			fixture.CheckError(t, err)
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
				file, err := damaged.Open("/node/index/" + name)
				fixture.CheckError(t, err)
				data, err := io.ReadAll(file)
				fixture.CheckError(t, errors.Join(err, file.Close()))
				if offset := bytes.LastIndex(data, ssz.Marshal(test.storedValue)); offset >= 0 {
					flipBit(t, damaged, "/node/index/"+name, int64(offset))
				}
			}
			n.checkUnavailable(t, test.kind, test.request)
			fixture.CheckError(t, n.servePeer(t, wire.RequestRecordAt, &wire.RecordAtRequest{Position: types.NewPlainPosition(60)}))
		})
	}
}

func TestUnreadableSnapshotThatAPeerRequestsStaysAndCausesNoExit(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	n := newTestNode(t, network, chain.Options{}, network.ExtendChain(network.Genesis, 21, true))
	database, intact := n.Chain.Store, n.Chain.Store.FS
	database.FS = errorfs.Wrap(intact, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	request := &wire.ChunksRequest{StateRoot: database.GetCanonical(types.NewPlainPosition(8)).Header.StateRoot, Indices: []uint64{0}}
	n.checkUnavailable(t, wire.RequestChunks, request)
	database.FS = intact
	fixture.CheckError(t, n.servePeer(t, wire.RequestChunks, request))
}

func TestDamagedBlockThatNoPeerHasBecomesAGapUntilItIsBackfilled(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	transfers := network.MakeTransfers(1, nil, 1, 5)
	blocks := network.ExtendChain(network.Genesis, 21, true, transfers...)
	n, ids := newTestNode(t, network, chain.Options{}, blocks), []types.TransferID{fixture.GetID(&transfers[0])}
	n.runSlots(1)
	zeroFirstBlock(t, n.Chain.Store)
	n.Pool.GetStatuses(ids, nil)
	if fatalError := n.runRepairs(t, 10); fatalError != nil {
		t.Fatal(fatalError)
	}
	reopened, err := chain.Open(n.Chain.Options, nil)
	fixture.CheckError(t, err)
	for _, c := range []*chain.Chain{n.Chain, reopened} {
		if slot := c.GetView().Earliest.Header.Position; slot.GetSlot() != 2 || !c.Store.IsBlockUnavailable(blocks[0].Root) {
			t.Fatalf("earliest slot=%d, expected 2 and a gap at slot=1", slot)
		}
	}
	blocks = append(blocks, network.ExtendChain(blocks[20], 12, true)...)
	n.peers = []*testNode{newTestNode(t, network, chain.Options{}, blocks)}
	n.runSlots(2)
	n.runBackfill()
	if status := n.Pool.GetStatuses(ids, nil)[0]; status.Stage != pool.StageFinalized || n.Chain.GetView().Earliest.Header.GetSlot() != 0 {
		t.Fatalf("status=%+v after the backfill, expected a finalized one and no gap", status)
	}
}

// The directory may hold acknowledged transfers, and the last copy of other blocks.
func TestRestartWithADamagedFinalizedBlockWarnsOfLostTransfers(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	c := newTestNode(t, network, chain.Options{}, network.ExtendChain(network.Genesis, 21, true)).Chain
	flipBit(t, c.Store.FS, firstBlockFilePath, int64(c.Store.GetCanonical(types.NewPlainPosition(17)).Offset))
	_, err := chain.Open(c.Options, nil)
	for _, expected := range []string{"position=17", "move the directory away", "resubmit"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected one with %q", err, expected)
		}
	}
}
