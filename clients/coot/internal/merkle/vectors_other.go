//go:build !amd64 || !goexperiment.simd

package merkle

// PrepareHashing has nothing to do in this build.
func PrepareHashing() {}
