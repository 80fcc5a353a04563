package checker

import (
	"math"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

// sumCounters adds the readings of all nodes, each in full if it overlaps the window. It returns NaN if there is none.
func (a *audit) sumCounters(w window, getValue func(*recording.Event) float64) float64 {
	sum, isMeasured := 0.0, false
	for index := range a.Events {
		if event := &a.Events[index]; event.Kind == recording.KindCounters && w.overlapsPeriod(event.StartMs, event.TimeMs) {
			sum, isMeasured = sum+getValue(event), true
		}
	}
	if !isMeasured {
		return math.NaN()
	}
	return sum
}

// measureCounterRate returns a counter's mean increase for one node and one slot after genesis.
func (a *audit) measureCounterRate(w window, getValue func(*recording.Event) float64) float64 {
	getSlotCount := func(event *recording.Event) float64 {
		return a.toSlots(max(event.TimeMs-max(event.StartMs, a.config.SlotStartMs(1)), 0))
	}
	return a.sumCounters(w, getValue) / a.sumCounters(w, getSlotCount)
}

func (a *audit) countBannedPeers(w window) float64 {
	return a.sumCounters(w, func(event *recording.Event) float64 { return event.BannedPeerCount })
}

func (a *audit) countBannedLinks(w window) float64 {
	return a.sumCounters(w, func(event *recording.Event) float64 { return event.BannedLinkCount })
}

func (a *audit) measureGridFrames(w window) float64 {
	return a.measureCounterRate(w, func(event *recording.Event) float64 { return event.GridFrameCount })
}

func (a *audit) measureGridVerifications(w window) float64 {
	return a.measureCounterRate(w, func(event *recording.Event) float64 { return event.GridVerificationCount })
}

func (a *audit) measureOwnVoteCertificateShare(w window) float64 {
	fastCount := a.sumCounters(w, func(event *recording.Event) float64 { return event.FastCertificateCount })
	return fastCount / a.sumCounters(w, func(event *recording.Event) float64 { return event.CertificateCount })
}

// measureLiveHeap returns the highest reading, in MiB, of the nodes of one client without their signers.
func (a *audit) measureLiveHeap(w window, client string) float64 {
	var readings []float64
	for event := range a.getClientEvents(recording.KindCounters, client) {
		if w.containsSlot(uint64(max(a.config.SlotAt(event.TimeMs), 0))) && event.LiveHeapBytes > 0 {
			readings = append(readings, event.LiveHeapBytes/mebibyte)
		}
	}
	return getQuantile(readings, 1)
}

func (a *audit) compareLiveHeap(w window, client string) LiveHeap {
	earlierMiB, peakMiB := math.NaN(), a.measureLiveHeap(w, client)
	if w.fromSlot > a.Manifest.BaseSlot+1 {
		earlierMiB = a.measureLiveHeap(window{toSlot: w.fromSlot - 1}, client)
	}
	return LiveHeap{EarlierPeakMiB: Number(earlierMiB), PeakMiB: Number(peakMiB), Ratio: Number(peakMiB / earlierMiB)}
}
