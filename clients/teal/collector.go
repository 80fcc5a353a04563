package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	minGCPercent = 12
	maxGCPercent = 200
)

// paceCollector makes each garbage collection start when the heap reaches getTargetBytes, or soon
// after the previous one if the live heap is near or above that. A backlog then takes the place of
// garbage instead of multiplying the peak (journal/teal-memory.md). Most of the heap has no
// pointers, so frequent collections are cheap.
func paceCollector(getTargetBytes func() int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	liveBytes := max(int(samples[0].Value.Uint64()), 1)
	debug.SetGCPercent(min(max(100*(getTargetBytes()-liveBytes)/liveBytes, minGCPercent), maxGCPercent))
	// The object is unreachable, so its cleanup runs after the next collection.
	runtime.AddCleanup(new([64]byte), paceCollector, getTargetBytes)
}
