package pool

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// newStalledPool returns a pool that holds nothing, and includedCount+1 transfers of one sender, of which
// unfinalized blocks include all but the last. It calls beforeAppend before each write to the held-transfer log.
func newStalledPool(t *testing.T, fs vfs.FS, directory string, includedCount int, beforeAppend func()) (*testPool, []types.SignedTransfer) {
	config := fixture.NewConfig()
	config.MaxTransfersPerBlock = 500
	p := &testPool{Network: fixture.NewNetwork(t, config, 8), t: t}
	hookedFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/held/") {
			beforeAppend()
		}
		return nil
	}))
	p.Pool = New(p.OpenChainIn(t, hookedFS, directory, chain.Options{}), 0)
	transfers, head := p.MakeTransfers(1, nil, includedCount+1, 1), p.Genesis
	for included := range slices.Chunk(transfers[:includedCount], int(config.MaxTransfersPerBlock)) {
		head = p.ExtendChain(head, 1, false, included...)[0]
		p.importBlocks(head)
	}
	p.chain.Store.Sync()
	return p, transfers
}

func measureLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// HOLD-5 and NODE-MEMORY-1.
func TestSubmissionMemoryDoesNotGrowWithItsPredecessors(t *testing.T) {
	const includedCount, maxGrowthBytes = 40_000, 2 << 20
	var peakBytes int64
	// A log in a MemFS would count toward the heap.
	p, transfers := newStalledPool(t, vfs.Default, t.TempDir(), includedCount, func() { peakBytes = max(peakBytes, measureLiveHeapBytes()) })
	initialBytes := measureLiveHeapBytes()
	p.checkStatuses(p.Submit(transfers[includedCount:]), "pending")
	if peakBytes == 0 || peakBytes-initialBytes > maxGrowthBytes {
		t.Errorf("peak live heap=%d bytes, expected at most %d above %d", peakBytes, maxGrowthBytes, initialBytes)
	}
	p.checkQueueAfterReorg(transfers)
}

// checkQueueAfterReorg orphans every block, and compares the queue of sender 1 with expected.
func (p *testPool) checkQueueAfterReorg(expected []types.SignedTransfer) {
	p.t.Helper()
	p.importBlocks(p.ExtendChain(p.Genesis, int(p.chain.GetView().Head.Header.GetSlot())+1, false)...)
	if queued := p.ListQueue(1, 0, len(expected)+1); !slices.Equal(queued, expected) {
		p.t.Fatalf("the queue has %d transfers after a reorg, expected all %d", len(queued), len(expected))
	}
}

// HOLD-5: the search for predecessors ends at a held one, so a crash must leave no gap below it.
func TestResubmissionAfterACrashBetweenAppendsHoldsEveryPredecessor(t *testing.T) {
	const includedCount = 3*maxBufferedPredecessors + 7
	var crashedStates []*vfs.MemFS
	fs := vfs.NewCrashableMem()
	p, transfers := newStalledPool(t, fs, "/node", includedCount, func() {
		crashedStates = append(crashedStates, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
	})
	p.checkStatuses(p.Submit(transfers[includedCount:]), "pending")
	if len(crashedStates) < 2 {
		t.Fatalf("append count=%d, expected at least 2", len(crashedStates))
	}
	for _, crashed := range crashedStates {
		p.fs = crashed
		p.losePower()
		p.checkStatuses(p.Submit(transfers[includedCount:]), "pending")
		p.losePower()
		p.checkQueueAfterReorg(transfers)
	}
}

// NODE-MEMORY-1: on an overloaded node, dozens of submissions wait for the pool between two of their parts.
func TestWaitingSubmissionKeepsNoBlockEntriesOrPredecessors(t *testing.T) {
	const blockCount, maxRetainedBytes = 1000, 300 << 10
	p := &testPool{Network: fixture.NewNetwork(t, fixture.NewConfig(), 8), t: t}
	p.Pool = New(p.OpenChain(t, vfs.NewMem(), chain.Options{}), 0)
	transfers, head := p.MakeTransfers(1, nil, blockCount+1, 1), p.Genesis
	for _, included := range transfers[:blockCount] {
		head = p.ExtendChain(head, 1, false, included)[0]
		p.importBlocks(head)
	}
	// The pool reads the clock when it has been locked, before each part.
	var latestBytes, waitingBytes int64
	p.chain.Clock = fixture.HookedClock{Clock: p.Clock, BeforeRead: func() { latestBytes = measureLiveHeapBytes() }}
	batch := slices.Repeat(transfers[blockCount:], maxLockedSubmissions+1)
	statuses := p.SubmitIfReady(batch, func() error {
		waitingBytes = latestBytes
		return nil
	})
	retainedBytes := waitingBytes - measureLiveHeapBytes()
	t.Logf("retained_bytes=%d", retainedBytes)
	if waitingBytes == 0 || retainedBytes > maxRetainedBytes {
		t.Errorf("the waiting submission kept %d bytes, expected at most %d", retainedBytes, maxRetainedBytes)
	}
	p.checkStatuses(statuses[maxLockedSubmissions:], "pending")
	runtime.KeepAlive(batch)
}
