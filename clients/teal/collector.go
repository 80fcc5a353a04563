package main

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	minGCPercent = 8
	maxGCPercent = 200
	// freePagePercent is the share of the heap that may stay mapped while it is free.
	freePagePercent = 5
)

// paceCollector makes each garbage collection start when the heap reaches getTargetBytes, or soon
// after the previous one if the live heap is near or above that. A backlog then takes the place of
// garbage instead of multiplying the peak (journal/teal-memory.md). Most of the heap has no
// pointers, so frequent collections are cheap.
func paceCollector(getTargetBytes func() int) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	liveBytes, overheadBytes := max(int(samples[0].Value.Uint64()), 1), int(samples[1].Value.Uint64())
	for _, sample := range samples[2:] {
		overheadBytes -= int(sample.Value.Uint64())
	}
	targetBytes := getTargetBytes()
	percent := min(max(100*(targetBytes-liveBytes)/liveBytes, minGCPercent), maxGCPercent)
	debug.SetGCPercent(percent)
	// The limit makes the runtime return free pages at once when a large allocation needs new ones.
	goalBytes := max(targetBytes, liveBytes*(100+percent)/100)
	debug.SetMemoryLimit(int64(overheadBytes + goalBytes*(100+freePagePercent)/100))
	// The object is unreachable, so its cleanup runs after the next collection.
	runtime.AddCleanup(new([64]byte), paceCollector, getTargetBytes)
}
