//go:build goexperiment.simd && amd64 && go1.27 && !go1.28

package edbatch

import "simd/archsimd"

func loadLanes(lanes *[laneCount]uint64) archsimd.Uint64x8 { return archsimd.LoadUint64x8Array(lanes) }

func storeLanes(value archsimd.Uint64x8, lanes *[laneCount]uint64) { value.StoreArray(lanes) }
