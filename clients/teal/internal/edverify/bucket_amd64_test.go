//go:build goexperiment.simd

package edverify

import "testing"

func TestTransposeBucketsExchangesBucketAndLaneIndices(t *testing.T) {
	requireAVX512(t)
	var targets, sources bucketSelection
	for index := range laneCount {
		targets[index], sources[index] = new(bucket), new(bucket)
		for row := range bucketRowCount {
			for lane := range laneCount {
				sources[index][row][lane] = float64(1 + (index*bucketRowCount+row)*laneCount + lane)
			}
		}
	}
	transposeBuckets(&targets, &sources)
	for index := range laneCount {
		for row := range bucketRowCount {
			for lane := range laneCount {
				if actual, expected := targets[index][row][lane], sources[lane][row][index]; actual != expected {
					t.Errorf("targets[%d][%d][%d] = %v, expected %v", index, row, lane, actual, expected)
				}
			}
		}
	}
}
