package wire

import (
	"cmp"
	"math"
	"slices"
	"time"
)

type clockSample struct {
	clockMs int64
	weight  uint64
}

// computeMedian is the weighted median of NET-STATUS-2: a tie is broken towards ownClockMs.
func computeMedian(samples []clockSample, ownClockMs int64) int64 {
	slices.SortFunc(samples, func(a, b clockSample) int { return cmp.Compare(a.clockMs, b.clockMs) })
	var total, cumulative uint64
	for _, sample := range samples {
		total += sample.weight
	}
	for _, sample := range samples {
		if 2*cumulative < total {
			ownClockMs = max(ownClockMs, sample.clockMs)
		}
		cumulative += sample.weight
		if 2*cumulative > total {
			return min(ownClockMs, sample.clockMs)
		}
	}
	return ownClockMs
}

// EstimateClockMs returns the peer's clock as of its latest status, advanced by the time since that arrived (NET-STATUS-2).
func (p *PeerStatus) EstimateClockMs() int64 {
	return int64(min(p.ClockMs, 1<<62)) + time.Since(p.ReceivedAt).Milliseconds()
}

// MemberClocks has the clock, in Unix milliseconds, of each member with a live peer.
type MemberClocks map[uint64]int64

// SampleClocks returns each member's median clock.
func SampleClocks(statuses []PeerStatus, ownClockMs int64) MemberClocks {
	samples, clocks := map[uint64][]clockSample{}, MemberClocks{}
	for index := range statuses {
		if status := &statuses[index]; status.IsLive {
			samples[status.Member] = append(samples[status.Member], clockSample{status.EstimateClockMs(), 1})
		}
	}
	for member := range samples {
		clocks[member] = computeMedian(samples[member], ownClockMs)
	}
	return clocks
}

// ComputePeerClockMs returns the median of the members' clocks plus the mean of the middle half of their differences from
// it, both weighted by stake. If half of the clocks are off, the median alone is either half's (NET-STATUS-2).
func (m MemberClocks) ComputePeerClockMs(getStake func(member uint64) uint64, ownClockMs int64, slotDurationMs uint64) int64 {
	const maxDifferenceDivisor = 6
	var samples []clockSample
	var totalWeight float64
	for member, clockMs := range m {
		samples = append(samples, clockSample{clockMs, getStake(member)})
		totalWeight += float64(getStake(member))
	}
	centerMs, maxDifferenceMs := computeMedian(samples, ownClockMs), int64(slotDurationMs/maxDifferenceDivisor)
	var cumulativeWeight, meanMs float64
	for _, sample := range samples { // computeMedian has sorted them.
		start := max(cumulativeWeight, totalWeight/4)
		cumulativeWeight += float64(sample.weight)
		if keptWeight := min(cumulativeWeight, totalWeight*3/4) - start; keptWeight > 0 {
			meanMs += float64(min(max(sample.clockMs-centerMs, -maxDifferenceMs), maxDifferenceMs)) * keptWeight / (totalWeight / 2)
		}
	}
	return centerMs + int64(math.Round(meanMs))
}
