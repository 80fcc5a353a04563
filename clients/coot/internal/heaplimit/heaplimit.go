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
	"time"
)

const (
	// While the live heap is small, the limit is near what the standard load uses anyway, so that a stall's garbage does not
	// raise the peak. That grows with the connections, for which the goroutines stand.
	minFloorBytes, maxFloorBytes = 52 << 20, 68 << 20
	floorBytesPerGoroutine       = 32 << 10
	// Above that, the heap may grow between two collections by a fifth of the live heap beyond baseLiveBytes, and at least minGrowthBytes.
	growthDivisor  = 5
	baseLiveBytes  = 40 << 20
	minGrowthBytes = 4 << 20
	// Very large blocks take the live heap beyond largeLiveBytes, and collections would take a sixth of the CPU time.
	// Twice that excess is allowed as further growth. It fades over collections, because the live heap falls after each block.
	largeLiveBytes     = 96 << 20
	excessDecayDivisor = 32
	// Under a high load, those few MiB would last a tenth of a second, and collections would take a quarter of the CPU time.
	// So while finality is current, the heap may grow by what is allocated in collectionInterval, up to maxLoadBytes.
	// In a stall or a backlog that allowance does not change, so neither raises the peak.
	collectionInterval = 1500 * time.Millisecond
	maxLoadBytes       = 192 << 20
	// rateWindow is the time constant of the mean allocation rate.
	rateWindow = 3 * time.Second
)

// Start adjusts the limit after each collection, unless GOGC or GOMEMLIMIT is set.
// isHealthy reports whether finality is current and there is no backlog. It must not block.
func Start(isHealthy func() bool) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		adjustLimit(&limiter{isHealthy: isHealthy})
	}
}

// limiter is the state between two collections.
type limiter struct {
	isHealthy func() bool
	// allocatedBytes is the runtime's counter at adjustedAt.
	adjustedAt             time.Time
	allocatedBytes, excess uint64
	bytesPerSecond         float64
}

// computeGrowth returns the bytes by which the heap may grow until the next collection.
func (l *limiter) computeGrowth(liveBytes, allocatedBytes uint64, now time.Time) uint64 {
	if seconds := now.Sub(l.adjustedAt).Seconds(); !l.adjustedAt.IsZero() && seconds > 0 && l.isHealthy() {
		l.bytesPerSecond += (float64(allocatedBytes-l.allocatedBytes)/seconds - l.bytesPerSecond) * min(1, seconds/rateWindow.Seconds())
	}
	small := min(liveBytes, largeLiveBytes)
	l.adjustedAt, l.allocatedBytes, l.excess = now, allocatedBytes, max(liveBytes-small, l.excess-l.excess/excessDecayDivisor)
	growth := max((small-min(small, baseLiveBytes))/growthDivisor, minGrowthBytes) + 2*l.excess
	return max(growth, min(uint64(l.bytesPerSecond*collectionInterval.Seconds()), maxLoadBytes))
}

// GetLiveBytes returns the heap that survived the last collection.
func GetLiveBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func adjustLimit(l *limiter) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/sched/goroutines:goroutines"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	live, overhead := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, sample := range samples[4:] {
		overhead -= sample.Value.Uint64()
	}
	growth := l.computeGrowth(live, samples[3].Value.Uint64(), time.Now())
	floorBytes := min(minFloorBytes+floorBytesPerGoroutine*samples[2].Value.Uint64(), maxFloorBytes)
	debug.SetMemoryLimit(int64(max(floorBytes, overhead+live+growth)))
	// The object is garbage at once, so its cleanup runs after the next collection.
	runtime.AddCleanup(new([64]byte), adjustLimit, l)
}
