package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// The garbage collector gets a soft memory limit: a small heap collects rarely, and a backlog or a
// reorg collects often and barely raises the peak. The limit rises with a live heap that does not
// fit it, so the collector never runs continuously (journal/heron-memory.md).
const (
	minBudgetBytes = 72 << 20
	// budgetBytesPerTransfer applies to the transfers of recent slots; it exceeds the minimum from 50,000.
	budgetBytesPerTransfer = 1536
	minHeadroomPercent     = 10
	// A slot's transfers above quietSlotTransfers each add headroomBytesPerTransfer, up to maxLoadHeadroomBytes. That exceeds
	// their garbage, so GOGC paces a busy node, and the runtime returns no page that the next segment would fault in again.
	quietSlotTransfers       = 4096
	headroomBytesPerTransfer = 3 << 10
	maxLoadHeadroomBytes     = 128 << 20
	// startHeadroomPercent applies until the first import. A heap that grows with 10% marks its final size eleven times.
	startHeadroomPercent = 30
	// The live heap above largeHeapBytes is a large state, and gets largeHeadroomPercent more. Marking it takes
	// seconds, and once the headroom is used up the imports have to do that work (journal/heron-snapshots.md).
	largeHeapBytes       = 256 << 20
	largeHeadroomPercent = 25
)

// chooseMemoryLimit returns the limit for the runtime's memory, of which overheadBytes holds no object and is not free.
func chooseMemoryLimit(blockTransferCount, liveBytes, overheadBytes, headroomPercent uint64) uint64 {
	headroomBytes := (liveBytes*headroomPercent + (max(liveBytes, largeHeapBytes)-largeHeapBytes)*largeHeadroomPercent) / 100
	loadHeadroomBytes := min(headroomBytesPerTransfer*(max(blockTransferCount, quietSlotTransfers)-quietSlotTransfers), maxLoadHeadroomBytes)
	return max(minBudgetBytes, budgetBytesPerTransfer*blockTransferCount, overheadBytes+liveBytes+max(headroomBytes, loadHeadroomBytes))
}

// runAfterEachCollection calls step now and after each garbage collection, until it returns false.
func runAfterEachCollection(step func() bool) {
	if step() {
		runtime.AddCleanup(new(*byte), runAfterEachCollection, step)
	}
}

// collectorTuner makes the memory limit follow the live heap and the size of recent blocks.
type collectorTuner struct {
	blockTransferCount atomic.Uint64
	headroomPercent    atomic.Uint64
	// slot is that of the latest import.
	slot uint64
}

// recordBlock takes the transfers of a slot's segments so far. The remembered count falls by a quarter with each
// smaller slot. Calls must not overlap.
func (t *collectorTuner) recordBlock(slot, transferCount uint64) {
	t.headroomPercent.Store(minHeadroomPercent)
	remembered := t.blockTransferCount.Load()
	if slot != t.slot {
		t.slot, remembered = slot, remembered*3/4
	}
	t.blockTransferCount.Store(max(transferCount, remembered))
}

// startCollectorTuner leaves the collector alone if GOGC or GOMEMLIMIT is set.
func startCollectorTuner() *collectorTuner {
	tuner := new(collectorTuner)
	tuner.headroomPercent.Store(startHeadroomPercent)
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return tuner
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	runAfterEachCollection(func() bool {
		metrics.Read(samples)
		overheadBytes := samples[1].Value.Uint64()
		for _, sample := range samples[2:] {
			overheadBytes -= sample.Value.Uint64()
		}
		debug.SetMemoryLimit(int64(chooseMemoryLimit(tuner.blockTransferCount.Load(), samples[0].Value.Uint64(), overheadBytes, tuner.headroomPercent.Load())))
		return true
	})
	return tuner
}
