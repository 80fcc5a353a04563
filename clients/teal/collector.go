package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The heap target has room for the head's state, networkBytes and targetBlockCount average recent blocks.
	networkBytes     = 18 << 20
	targetBlockCount = 4
	// minBlockRoomBytes makes the target the same for all blocks of up to 10,000 transfers, so a drain does not raise it.
	minBlockRoomBytes = 5 << 20
	// minHeadroomBytes is the least allocation between two collections.
	minHeadroomBytes = 3 << 20
	// headroomBlockCount keeps the allocation of one block from starting a collection by itself.
	headroomBlockCount = 2
	// Outside a stall and its drain, the headroom is also healthyHeadroomBlockCount such blocks, up to maxHealthyHeadroomBytes. A
	// slot allocates about ten times its transfers (journal/teal-cpu.md).
	healthyHeadroomBlockCount = 12
	maxHealthyHeadroomBytes   = 48 << 20
	// It is also twice what a collection scans, up to maxHealthyScanHeadroomBytes. That matters with the links of 600 nodes.
	maxHealthyScanHeadroomBytes = 16 << 20
	// liveHeadroomDivisor gives the least headroom as a share of the live heap without the state.
	liveHeadroomDivisor = 8
	// Free pages may take minFreePageBytes above the heap target, or this share above the heap goal.
	minFreePageBytes = 4 << 20
	freePageDivisor  = 24
)

// heapSizes describes the heap after a collection, in bytes.
type heapSizes struct {
	live, scannable, roots, overhead, state, block int
	isHealthy                                      bool
}

func (s heapSizes) computeHealthyHeadroomBytes() int {
	if !s.isHealthy {
		return 0
	}
	return max(min(healthyHeadroomBlockCount*s.block, maxHealthyHeadroomBytes), min(2*s.scannable, maxHealthyScanHeadroomBytes))
}

func (s heapSizes) computeTargetBytes() int {
	return s.state + networkBytes + max(minBlockRoomBytes, targetBlockCount*s.block)
}

// computeGCPercent aims the next collection at a fixed heap size, so that a backlog takes the place
// of garbage instead of multiplying the peak (journal/teal-memory.md). The headroom is never below
// what a collection scans, which bounds the collector's work for each allocated byte.
func computeGCPercent(sizes heapSizes) int {
	headroomBytes := max(sizes.computeTargetBytes()-sizes.live, minHeadroomBytes, headroomBlockCount*sizes.block,
		sizes.computeHealthyHeadroomBytes(), sizes.scannable, (sizes.live-sizes.state)/liveHeadroomDivisor)
	return 100*headroomBytes/max(sizes.live, 1) + 1
}

// computeMemoryLimit returns the runtime's soft limit: the heap goal of computeGCPercent, the runtime's
// overhead, and an allowance for free pages. At the limit the allocator releases free pages before it
// maps new ones. The allowance exceeds the 3% that the runtime reserves, so the limit does not lower the goal.
func computeMemoryLimit(sizes heapSizes) int {
	goalBytes := sizes.live + (sizes.live+sizes.roots)*computeGCPercent(sizes)/100
	// Large blocks fragment the heap, and each released page would soon fault again.
	freeBytes := max(goalBytes/freePageDivisor, sizes.computeHealthyHeadroomBytes()/4)
	return sizes.overhead + max(sizes.computeTargetBytes()+minFreePageBytes, goalBytes+freeBytes)
}

// paceCollector applies computeGCPercent and computeMemoryLimit now and after each collection.
func paceCollector(measureWorkingSet func() (stateBytes, blockBytes int, isHealthy bool)) {
	sizes := readHeapSizes()
	sizes.state, sizes.block, sizes.isHealthy = measureWorkingSet()
	debug.SetGCPercent(computeGCPercent(sizes))
	debug.SetMemoryLimit(int64(computeMemoryLimit(sizes)))
	// The object is unreachable, so its cleanup runs after the next collection.
	runtime.AddCleanup(new([64]byte), func(struct{}) { paceCollector(measureWorkingSet) }, struct{}{})
}

func readHeapSizes() heapSizes {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int { return int(samples[index].Value.Uint64()) }
	return heapSizes{
		live: getBytes(0), scannable: getBytes(1), roots: getBytes(2) + getBytes(3),
		overhead: getBytes(4) - getBytes(5) - getBytes(6) - getBytes(7),
	}
}
