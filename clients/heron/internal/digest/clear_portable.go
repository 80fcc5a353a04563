//go:build !(goexperiment.simd && amd64 && !go1.27)

package digest

import "bytes"

// searched is long enough for the AVX2 path of bytes.IndexByte, which ends with VZEROUPPER.
var searched [64]byte

func clearUpperHalves() { _ = bytes.IndexByte(searched[:], 0) }
