package main

import "testing"

func TestCollectorHeadroomCoversItsScanWork(t *testing.T) {
	const mebibyte = 1 << 20
	for _, stateMiB := range []int{15, 800} {
		for otherMiB := 1; otherMiB < 500; otherMiB++ {
			sizes := heapSizes{live: (stateMiB + otherMiB) * mebibyte, scannable: otherMiB * mebibyte / 2, state: stateMiB * mebibyte, maxBlock: mebibyte}
			headroom, expected := sizes.live*computeGCPercent(sizes)/100, max(sizes.scannable, 6*mebibyte)
			if headroom < expected || headroom > expected+32*mebibyte {
				t.Fatalf("sizes=%+v: headroom=%d, expected %d and at most 32 MiB more", sizes, headroom, expected)
			}
		}
	}
}
