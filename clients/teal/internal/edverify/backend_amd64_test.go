//go:build goexperiment.simd

package edverify

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// compareBackends checks that both backends accept the same encodings and compute the same sum of
// scalars[i] times encodings[i], small-order component included.
func compareBackends(t *testing.T, tested backend, encodings, scalars [][32]byte) {
	t.Helper()
	var library libraryBackend
	isValid, isExpectedValid := make([]bool, len(encodings)), make([]bool, len(encodings))
	tested.loadPoints(encodings, 0, isValid)
	library.loadPoints(encodings, 0, isExpectedValid)
	var terms []term
	for index, expected := range isExpectedValid {
		if isValid[index] != expected {
			t.Fatalf("encoding=%x: isValid=%t, expected %t", encodings[index], isValid[index], expected)
		}
		if expected {
			terms = append(terms, term{scalars[index], index})
			terms[len(terms)-1].scalar[31] &= 0x7f
		}
	}
	if tested.sumTerms(terms).Equal(library.sumTerms(terms)) != 1 {
		t.Fatalf("the sum of %d terms differs from the library's; encodings[0]=%x", len(terms), encodings[0])
	}
}

func repeatByte(value byte) [32]byte { return [32]byte(bytes.Repeat([]byte{value}, 32)) }

func TestBackendsAgreeOnBoundaryEncodings(t *testing.T) {
	requireAVX512(t)
	var encodings [][32]byte
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
	}
	for offset := range byte(40) { // y near 0, 2^254 and p, with every non-canonical value.
		high := repeatByte(0xff)
		high[0] -= offset
		middle := high
		middle[31] = 0x3f
		encodings = append(encodings, [32]byte{offset}, middle, [32]byte{0: offset, 31: 0x40}, high)
	}
	tested := newFastestBackend()
	for _, encoding := range encodings {
		for range 2 {
			encoding[31] ^= 0x80
			compareBackends(t, tested, [][32]byte{encoding}, [][32]byte{{1}})
		}
	}
}

func TestBackendsAgreeAtEveryWindowWidth(t *testing.T) {
	requireAVX512(t)
	random, tested := rand.NewChaCha8([32]byte{}), newFastestBackend()
	for _, count := range []int{1200, 1, 15, 16, 17, 100, 600} { // Half of all encodings are valid.
		encodings, scalars, patterns := make([][32]byte, count), make([][32]byte, count), make([][32]byte, count)
		for index := range count {
			_, _ = random.Read(encodings[index][:])
			_, _ = random.Read(scalars[index][:])
			patterns[index] = repeatByte(^byte(index))
		}
		compareBackends(t, tested, encodings, patterns)
		compareBackends(t, tested, encodings, scalars)
		for index := range scalars {
			clear(scalars[index][halfScalarSize:])
		}
		compareBackends(t, tested, encodings, scalars)
	}
}

func FuzzBackends(f *testing.F) {
	requireAVX512(f)
	for _, value := range []byte{0, 0x7f, 0x80, 0x88, 0xff} {
		f.Add(slices.Concat(curve.ED25519_BASEPOINT_COMPRESSED[:], bytes.Repeat([]byte{value}, 32+64*17)))
	}
	tested := newFastestBackend()
	f.Fuzz(func(t *testing.T, data []byte) {
		var encodings, scalars [][32]byte
		for ; len(data) >= 64; data = data[64:] {
			encodings, scalars = append(encodings, [32]byte(data)), append(scalars, [32]byte(data[32:]))
		}
		compareBackends(t, tested, encodings, scalars)
	})
}
