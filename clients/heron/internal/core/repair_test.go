package core

import (
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const firstSegmentPath = "/node/blocks/000000000000"

func zeroFirstBlock(t *testing.T, database *store.Store) {
	segment, err := database.FS.OpenReadWrite(firstSegmentPath, vfs.WriteCategoryUnspecified)
	fixture.Check(t, err)
	_, err = segment.WriteAt(make([]byte, database.GetCanonical(1).Length), 0)
	fixture.Check(t, errors.Join(err, segment.Close()))
}

// injectReadErrors makes reads of the first segment fail with errno if they start below endOffset, and reads the first block.
func injectReadErrors(t *testing.T, database *store.Store, errno syscall.Errno, endOffset int64) {
	database.FS = errorfs.Wrap(database.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == firstSegmentPath && operation.Offset < endOffset {
			return errno
		}
		return nil
	}))
	if _, err := database.ReadBlock(database.GetCanonical(1)); !errors.Is(err, errno) {
		t.Fatalf("error=%v, expected %v", err, errno)
	}
}

// runRepairs repairs blocks for slotCount slots, and returns the fatal error or nil.
func (n *testNode) runRepairs(t *testing.T, slotCount int) (fatalError any) {
	defer func() { fatalError = recover() }()
	for range slotCount {
		n.runSlots(2)
		n.Fetcher.RepairBlocks(t.Context(), 0)
	}
	return nil
}

func TestDamagedFinalizedBlockIsFetchedAgain(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	transfers := network.MakeTransfers(1, nil, 1, 5)
	blocks := network.Extend(network.Genesis, 5, true, transfers...)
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

func TestUnreadableBlockIsFetchedAgainOrFatal(t *testing.T) {
	for name, test := range map[string]struct {
		errno                        syscall.Errno
		endOffset                    int64
		hasPeer, isFatal, isRepaired bool
	}{
		"bad sector":                {errno: syscall.EIO, endOffset: 1, hasPeer: true, isRepaired: true},
		"unreadable copy":           {errno: syscall.EIO, endOffset: math.MaxInt64, hasPeer: true, isFatal: true},
		"bad sector without a peer": {errno: syscall.EIO, endOffset: 1, isFatal: true},
		"out of memory":             {errno: syscall.ENOMEM, endOffset: 1, hasPeer: true},
	} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := network.Extend(network.Genesis, 21, true)
			n := newTestNode(t, network, chain.Options{}, blocks)
			if test.hasPeer {
				n.peers = []*testNode{newTestNode(t, network, chain.Options{}, blocks)}
			}
			database := n.Chain.Store
			injectReadErrors(t, database, test.errno, test.endOffset)
			fatalError := n.runRepairs(t, 10)
			if cause, _ := fatalError.(error); errors.Is(cause, test.errno) != test.isFatal || fatalError != nil && !test.isFatal {
				t.Fatalf("fatal error=%v, expected is_fatal=%t", fatalError, test.isFatal)
			}
			entry := database.GetCanonical(1)
			if entry == nil {
				t.Fatal("entry=nil, expected a block that may be intact to stay stored")
			}
			if _, err := database.ReadBlock(entry); (err == nil) != test.isRepaired {
				t.Fatalf("read error=%v, expected is_repaired=%t", err, test.isRepaired)
			}
		})
	}
}

func TestDamagedBlockThatNoPeerHasBecomesAGapUntilItIsBackfilled(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	transfers := network.MakeTransfers(1, nil, 1, 5)
	blocks := network.Extend(network.Genesis, 21, true, transfers...)
	n, ids := newTestNode(t, network, chain.Options{}, blocks), []types.TransferID{fixture.GetID(&transfers[0])}
	n.runSlots(1)
	zeroFirstBlock(t, n.Chain.Store)
	n.Pool.GetStatuses(ids, nil)
	if fatalError := n.runRepairs(t, 10); fatalError != nil {
		t.Fatal(fatalError)
	}
	reopened, err := chain.Open(n.Chain.Options, nil)
	fixture.Check(t, err)
	for _, c := range []*chain.Chain{n.Chain, reopened} {
		if slot := c.GetView().Earliest.Header.Slot; slot != 2 || c.FindBlockAtOrBefore(1) != nil {
			t.Fatalf("earliest slot=%d, expected 2 and a gap at slot=1", slot)
		}
	}
	blocks = append(blocks, network.Extend(blocks[20], 12, true)...)
	n.peers = []*testNode{newTestNode(t, network, chain.Options{}, blocks)}
	n.runSlots(2)
	n.backfill()
	if status := n.Pool.GetStatuses(ids, nil)[0]; status.Stage != pool.StageFinalized || n.Chain.GetView().Earliest.Header.Slot != 0 {
		t.Fatalf("status=%+v after the backfill, expected a finalized one and no gap", status)
	}
}
