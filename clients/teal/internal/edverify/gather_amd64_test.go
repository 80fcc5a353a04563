//go:build goexperiment.simd

package edverify

import "testing"

func TestGatherLanesPermutesAndNegatesPackedLanes(t *testing.T) {
	requireAVX512(t)
	references := [laneCount]pointReference{14, 0, 3, 5, 12, 9, 6, 11}
	var source, actual, expected affinePoint
	for index := range limbCount {
		for lane, reference := range references {
			value, sourceLane := int64(1+3*(index*laneCount+lane)), reference/2
			source.sum[index][sourceLane], source.difference[index][sourceLane], source.product[index][sourceLane] = value, value+1, value+2
			expected.sum[index][lane], expected.difference[index][lane], expected.product[index][lane] = value, value+1, value+2
			if reference%2 == 1 {
				expected.sum[index][lane], expected.difference[index][lane], expected.product[index][lane] = value+1, value, -value-2
			}
		}
	}
	points := make([]packedPoint, laneCount)
	source.packLanes(points)
	actual.gatherLanes(points, &references)
	if actual != expected {
		t.Errorf("gathered=%v, expected %v", actual, expected)
	}
}
