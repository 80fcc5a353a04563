package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// The heap target has room for the head's state, networkBytes and targetBlockCount full blocks.
	networkBytes     = 22 << 20
	targetBlockCount = 4
	// minHeadroomBytes is the least allocation between two collections.
	minHeadroomBytes = 6 << 20
	// liveHeadroomDivisor gives the least headroom as a share of the live heap without the state.
	liveHeadroomDivisor = 8
)

// heapSizes describes the heap after a collection, in bytes.
type heapSizes struct{ live, scannable, state, maxBlock int }

// computeGCPercent aims the next collection at a fixed heap size, so that a backlog takes the place
// of garbage instead of multiplying the peak (journal/teal-memory.md). The headroom is never below
// what a collection scans, which bounds the collector's work for each allocated byte.
func computeGCPercent(sizes heapSizes) int {
	targetBytes := sizes.state + networkBytes + targetBlockCount*sizes.maxBlock
	headroomBytes := max(targetBytes-sizes.live, minHeadroomBytes, sizes.scannable, (sizes.live-sizes.state)/liveHeadroomDivisor)
	return 100*headroomBytes/max(sizes.live, 1) + 1
}

// paceCollector applies computeGCPercent now and after each collection. It sets no memory limit: a
// limit that the live heap has passed makes the runtime collect continuously.
func paceCollector(getStateBytes func() int, maxBlockBytes int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(computeGCPercent(heapSizes{
		live: int(samples[0].Value.Uint64()), scannable: int(samples[1].Value.Uint64()), state: getStateBytes(), maxBlock: maxBlockBytes,
	}))
	// The object is unreachable, so its cleanup runs after the next collection.
	runtime.AddCleanup(new([64]byte), func(struct{}) { paceCollector(getStateBytes, maxBlockBytes) }, struct{}{})
}
