package main

import "testing"

func TestCollectorHeadroomCoversItsScanWork(t *testing.T) {
	const mebibyte = 1 << 20
	for _, stateMiB := range []int{15, 800} {
		for otherMiB := 1; otherMiB < 500; otherMiB++ {
			sizes := heapSizes{live: (stateMiB + otherMiB) * mebibyte, scannable: otherMiB * mebibyte / 2, state: stateMiB * mebibyte, block: mebibyte}
			headroom, expected := sizes.live*computeGCPercent(sizes)/100, max(sizes.scannable, 3*mebibyte)
			if headroom < expected || headroom > expected+32*mebibyte {
				t.Fatalf("sizes=%+v: headroom=%d, expected %d and at most 32 MiB more", sizes, headroom, expected)
			}
		}
	}
}

// A limit below the heap goal would make the runtime collect continuously.
func TestMemoryLimitDoesNotLowerHeapGoal(t *testing.T) {
	const mebibyte = 1 << 20
	for liveMiB := 16; liveMiB < 2000; liveMiB++ {
		sizes := heapSizes{live: liveMiB * mebibyte, scannable: liveMiB * mebibyte / 4,
			roots: mebibyte, overhead: 12 * mebibyte, state: 15 * mebibyte, block: mebibyte}
		goalBytes := sizes.live + (sizes.live+sizes.roots)*computeGCPercent(sizes)/100
		// The runtime subtracts its overhead from the limit, and then 3%.
		if limitGoalBytes := (computeMemoryLimit(sizes) - sizes.overhead) * 97 / 100; limitGoalBytes < goalBytes || limitGoalBytes > goalBytes*102/100+4*mebibyte {
			t.Fatalf("sizes=%+v: the limit allows a heap of %d bytes, expected %d and at most 2%% and 4 MiB more", sizes, limitGoalBytes, goalBytes)
		}
	}
}

func TestHighLoadGetsBoundedHeadroomExceptInAStall(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct {
		blockBytes, scannableMiB int
		isHealthy                bool
		expectedMiB              int
	}{
		{mebibyte / 4, 0, true, 10}, {2 * mebibyte, 0, true, 24}, {8 * mebibyte, 0, true, 48}, {8 * mebibyte, 0, false, 16},
		{0, 7, true, 14}, {0, 12, true, 16}, {0, 12, false, 12},
	} {
		sizes := heapSizes{live: 100 * mebibyte, state: 20 * mebibyte, scannable: test.scannableMiB * mebibyte, block: test.blockBytes, isHealthy: test.isHealthy}
		if actualMiB := computeGCPercent(sizes) - 1; actualMiB != test.expectedMiB {
			t.Errorf("sizes=%+v: headroom=%d MiB, expected %d", sizes, actualMiB, test.expectedMiB)
		}
	}
}
