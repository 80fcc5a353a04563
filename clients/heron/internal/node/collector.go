package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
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
	// A drain gets no such headroom. It ends after drainGraceSlots without a stall or a bulk segment, since forwarding
	// needs some slots to reach the block limit, and proposers may be absent.
	drainGraceSlots = 4
	// startHeadroomPercent applies until the first import. A heap that grows with 10% marks its final size eleven times.
	startHeadroomPercent = 30
	// The live heap above largeHeapBytes is a large state, and gets largeHeadroomPercent more. Marking it takes
	// seconds, and once the headroom is used up the imports have to do that work (journal/heron-snapshots.md).
	largeHeapBytes       = 256 << 20
	largeHeadroomPercent = 25
)

// chooseMemoryLimit returns the limit for the runtime's memory, of which overheadBytes holds no object and is not free.
// loadTransferCount is blockTransferCount without the slots of a stall and its drain.
func chooseMemoryLimit(blockTransferCount, loadTransferCount, liveBytes, overheadBytes, headroomPercent uint64) uint64 {
	headroomBytes := (liveBytes*headroomPercent + (max(liveBytes, largeHeapBytes)-largeHeapBytes)*largeHeadroomPercent) / 100
	loadHeadroomBytes := min(headroomBytesPerTransfer*(max(loadTransferCount, quietSlotTransfers)-quietSlotTransfers), maxLoadHeadroomBytes)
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
	mutex                                 sync.Mutex
	blockTransferCount, loadTransferCount uint64
	headroomPercent                       uint64
	// slot is that of the latest import.
	slot uint64
	// drainEndSlot is the first slot after the latest stall and its drain.
	drainEndSlot uint64
}

// recordBlock takes the transfers of a slot's segments so far, and whether the head is bulk (SEGMENT-BULK-1).
// The remembered counts fall by a quarter with each smaller slot.
func (t *collectorTuner) recordBlock(slot, transferCount uint64, isBulk bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.headroomPercent = minHeadroomPercent
	if slot != t.slot {
		t.slot, t.blockTransferCount, t.loadTransferCount = slot, t.blockTransferCount*3/4, t.loadTransferCount*3/4
	}
	t.blockTransferCount = max(t.blockTransferCount, transferCount)
	if slot >= t.drainEndSlot {
		t.loadTransferCount = max(t.loadTransferCount, transferCount)
	} else if isBulk {
		t.extendDrain(slot)
	}
}

// recordClockSlot withholds the load's headroom if the head's justifiedSlot shows a stall (NET-PEERS-4).
func (t *collectorTuner) recordClockSlot(clockSlot int64, justifiedSlot uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if types.IsOlder(justifiedSlot, clockSlot, readiness.StallSlots) {
		t.extendDrain(uint64(clockSlot))
	}
}

// extendDrain requires t.mutex.
func (t *collectorTuner) extendDrain(slot uint64) {
	t.loadTransferCount, t.drainEndSlot = 0, max(t.drainEndSlot, slot+1+drainGraceSlots)
}

func (t *collectorTuner) computeLimit(liveBytes, overheadBytes uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return chooseMemoryLimit(t.blockTransferCount, t.loadTransferCount, liveBytes, overheadBytes, t.headroomPercent)
}

// startCollectorTuner leaves the collector alone if GOGC or GOMEMLIMIT is set.
func startCollectorTuner() *collectorTuner {
	tuner := &collectorTuner{headroomPercent: startHeadroomPercent}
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
		debug.SetMemoryLimit(int64(tuner.computeLimit(samples[0].Value.Uint64(), overheadBytes)))
		return true
	})
	return tuner
}
