//go:build !(goexperiment.simd && amd64 && !go1.27)

package edbatch

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Building with GOEXPERIMENT=simd replaces this file with vector.go, which verifies about twice
// as fast on processors with AVX2 or AVX-512 (journal/heron-ed25519.md). It is off in a plain
// `go build` only because Go offers simd/archsimd as an experiment; turn it on for every release.
// That API is unstable, so Go 1.27 and later use this file until vector.go has been checked there.

func raiseElements(values []field.Element) { raisePortable(values) }

// multiplier needs no working memory in the portable build.
type multiplier struct{}

func (*multiplier) sumTerms(terms []term, shortCount int) *edwards25519.Point {
	return sumTermsPortable(terms, shortCount)
}
