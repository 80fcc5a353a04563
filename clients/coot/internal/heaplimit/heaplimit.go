// Package heaplimit sets Go's soft memory limit from the live heap.
//
// With GOGC alone, memory is a multiple of the live heap, so a backlog or a deep reorg multiplies into the peak.
// With a fixed limit alone, a large state would make the collector run without pause.
package heaplimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// standardFloorBytes is the limit while the live heap is small. With the signer, it fits the 100 MiB of the standard load.
	standardFloorBytes = 68 << 20
	// Larger blocks allocate more in each slot, and would spend a tenth of the CPU on collections under that limit.
	standardBlockTransfers = 10_000
	floorBytesPerTransfer  = 1 << 10
	// Above that, the heap may grow by a fifth of the live heap, and at least minGrowthBytes, between two collections.
	growthDivisor  = 5
	minGrowthBytes = 8 << 20
)

// Start adjusts the limit after each collection, unless GOGC or GOMEMLIMIT is set.
func Start(maxTransfersPerBlock uint64) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		adjustLimit(standardFloorBytes + floorBytesPerTransfer*(max(maxTransfersPerBlock, standardBlockTransfers)-standardBlockTransfers))
	}
}

// computeGrowth returns the new memory that the heap may take until the next collection. Small objects fill the unused
// slots of existing spans first, so half of unusedBytes counts as room, in place of up to half of the growth.
func computeGrowth(liveBytes, unusedBytes uint64) uint64 {
	growth := max(liveBytes/growthDivisor, minGrowthBytes)
	return growth - min(growth, unusedBytes)/2
}

func adjustLimit(floorBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	live, unused, overhead := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	for _, sample := range samples[3:] {
		overhead -= sample.Value.Uint64()
	}
	debug.SetMemoryLimit(int64(max(floorBytes, overhead+live+computeGrowth(live, unused))))
	// The object is garbage at once, so its cleanup runs after the next collection.
	runtime.AddCleanup(new([64]byte), adjustLimit, floorBytes)
}
