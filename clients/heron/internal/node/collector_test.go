package node

import (
	"runtime"
	"testing"
)

func TestMemoryLimitLeavesHeadroom(t *testing.T) {
	for _, c := range []struct{ maxTransfers, liveMiB, expectedMiB uint64 }{
		{10_000, 30, 72}, {10_000, 200, 240}, {10_000, 1000, 1306}, {4096, 60, 86}, {36_864, 60, 176}, {102_400, 100, 248}, {204_800, 100, 300},
	} {
		if limit := chooseMemoryLimit(c.maxTransfers, c.maxTransfers, c.liveMiB<<20, 20<<20, minHeadroomPercent); limit != c.expectedMiB<<20 {
			t.Errorf("%+v: limit=%d bytes", c, limit)
		}
	}
}

func TestLoadHeadroomIsWithheldInStallAndDrain(t *testing.T) {
	const blockLimit, loadCount = 40_000, 36_864
	const baseMiB, loadMiB = 86, 176
	tuner, slot := new(collectorTuner), uint64(100)
	for _, phase := range []struct {
		name                                                    string
		slotCount, unjustifiedSlots, transferCount, expectedMiB uint64
	}{
		{"healthy load", 8, 1, loadCount, loadMiB},
		{"stall without blocks", 8, 5, 0, baseMiB},
		{"stall with blocks", 8, 13, loadCount, baseMiB},
		{"start of the drain", 3, 1, loadCount, baseMiB},
		{"drain", 20, 1, blockLimit, baseMiB},
		{"absent proposers", 2, 2, 0, baseMiB},
		{"rest of the drain", 20, 1, blockLimit, baseMiB},
		{"grace period", 4, 1, loadCount, baseMiB},
		{"healthy load again", 8, 1, loadCount, loadMiB},
		{"full slots without a stall", 8, 1, blockLimit, 185},
	} {
		for range phase.slotCount {
			slot++
			tuner.recordClockSlot(int64(slot), slot-phase.unjustifiedSlots)
			if phase.transferCount > 0 {
				tuner.recordBlock(slot, phase.transferCount, phase.transferCount == blockLimit)
			}
			if limitMiB := tuner.computeLimit(60<<20, 20<<20) >> 20; limitMiB != phase.expectedMiB {
				t.Fatalf("%s, slot %d: limit=%d MiB, expected %d", phase.name, slot, limitMiB, phase.expectedMiB)
			}
		}
	}
}

func TestStepRunsAfterEachCollection(t *testing.T) {
	const expectedCount = 4
	counts, count := make(chan int, expectedCount), 0
	runAfterEachCollection(func() bool {
		count++
		counts <- count
		return count < expectedCount
	})
	for collectionCount := 0; len(counts) < expectedCount; collectionCount++ {
		runtime.GC()
		if collectionCount == 100_000 {
			t.Fatalf("the step ran %d times, expected %d", len(counts), expectedCount)
		}
	}
}
