//go:build goexperiment.simd && amd64 && !go1.27

package edbatch

import "simd/archsimd"

// Go 1.27 renames the two array operations; lanes_go127.go has its names.

func loadLanes(lanes *[laneCount]uint64) archsimd.Uint64x8 { return archsimd.LoadUint64x8(lanes) }

func storeLanes(value archsimd.Uint64x8, lanes *[laneCount]uint64) { value.Store(lanes) }
