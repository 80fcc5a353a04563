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
	"sync/atomic"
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
	// With hundreds of connections, collections at that interval still take a fifth of the CPU time. So from minHighRate to
	// maxHighRate transfers a second the interval rises to highLoadInterval. Their mean over transferWindow stays below that
	// in the standard load's bursts and bulk file, whose peak memory therefore does not change.
	minHighRate, maxHighRate = 4000, 6000
	highLoadInterval         = 8 * time.Second
	transferWindow           = 10 * time.Second
)

// Start adjusts the limit after each collection, unless GOGC or GOMEMLIMIT is set.
// isHealthy reports whether finality is current and there is no backlog. It must not block.
func Start(isHealthy func() bool, importedTransfers *atomic.Uint64) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		adjustLimit(&limiter{isHealthy: isHealthy, importedTransfers: importedTransfers})
	}
}

// limiter is the state between two collections.
type limiter struct {
	isHealthy         func() bool
	importedTransfers *atomic.Uint64
	// allocatedBytes and transferCount are the two counters at adjustedAt.
	adjustedAt                            time.Time
	allocatedBytes, transferCount, excess uint64
	bytesPerSecond, transfersPerSecond    float64
}

// computeGrowth returns the bytes by which the heap may grow until the next collection.
func (l *limiter) computeGrowth(liveBytes, allocatedBytes uint64, now time.Time) uint64 {
	transferCount := l.importedTransfers.Load()
	if seconds := now.Sub(l.adjustedAt).Seconds(); !l.adjustedAt.IsZero() && seconds > 0 && l.isHealthy() {
		l.bytesPerSecond += (float64(allocatedBytes-l.allocatedBytes)/seconds - l.bytesPerSecond) * min(1, seconds/rateWindow.Seconds())
		l.transfersPerSecond += (float64(transferCount-l.transferCount)/seconds - l.transfersPerSecond) * min(1, seconds/transferWindow.Seconds())
	}
	l.transferCount = transferCount
	small := min(liveBytes, largeLiveBytes)
	l.adjustedAt, l.allocatedBytes, l.excess = now, allocatedBytes, max(liveBytes-small, l.excess-l.excess/excessDecayDivisor)
	growth := max((small-min(small, baseLiveBytes))/growthDivisor, minGrowthBytes) + 2*l.excess
	return max(growth, min(uint64(l.bytesPerSecond*collectionInterval.Seconds()), maxLoadBytes))
}

// getHighLoadGrowth returns the growth that a sustained high load allows, or 0.
func (l *limiter) getHighLoadGrowth() uint64 {
	share := min(max((l.transfersPerSecond-minHighRate)/(maxHighRate-minHighRate), 0), 1)
	return min(uint64(l.bytesPerSecond*share*highLoadInterval.Seconds()), maxLoadBytes)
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
	// That growth is left to GOGC, below the limit. At the limit, the runtime returns pages that the next block faults in again.
	highLoadGrowth := l.getHighLoadGrowth()
	growth = max(growth, highLoadGrowth*3/2)
	debug.SetGCPercent(int(max(100, 100*highLoadGrowth/max(live, minGrowthBytes))))
	floorBytes := min(minFloorBytes+floorBytesPerGoroutine*samples[2].Value.Uint64(), maxFloorBytes)
	debug.SetMemoryLimit(int64(max(floorBytes, overhead+live+growth)))
	// The object is garbage at once, so its cleanup runs after the next collection.
	runtime.AddCleanup(new([64]byte), adjustLimit, l)
}
