// Package edbatch verifies Ed25519 signatures under the ZIP-215 rules, in batches in which
// all signatures of one public key share one term of the multi-scalar multiplication.
package edbatch

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
)

const (
	// maxEquationLength bounds one equation and so the scratch memory, about 800 bytes a signature.
	maxEquationLength = 4096
	// minEquationLength is the length below which the fixed cost of an equation outweighs another core.
	minEquationLength = 1024
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Item is one signature to verify. The verifier does not retain or modify it.
type Item struct {
	PublicKey *[32]byte
	Message   []byte
	Signature *[64]byte
}

// Verify checks one signature.
func Verify(publicKey [32]byte, message []byte, signature [64]byte) bool {
	return ed25519.VerifyWithOptions(publicKey[:], message, signature[:], zip215Options)
}

// Verifier verifies batches and caches decompressed public keys. It is safe for concurrent use.
type Verifier struct {
	keys      keyCache
	equations sync.Pool
}

// NewVerifier returns a verifier with an empty key cache.
func NewVerifier() *Verifier {
	return &Verifier{keys: newKeyCache(), equations: sync.Pool{New: func() any { return newEquation() }}}
}

// FindInvalid returns the indices of the items whose signature is invalid, in ascending order.
// One invalid signature doubles the multi-scalar multiplication of its own equation only.
func (v *Verifier) FindInvalid(items []Item) []int {
	if len(items) == 0 {
		return nil
	}
	order := groupByKey(items)
	equationCount := max(divideRoundingUp(len(items), maxEquationLength), min(runtime.GOMAXPROCS(0), len(items)/minEquationLength))
	var mutex sync.Mutex
	var invalid []int
	parallel.RunRanges(len(items), divideRoundingUp(len(items), equationCount), 1, func(start, end int) {
		scratch := v.equations.Get().(*equation)
		found := scratch.findInvalid(&v.keys, items, order[start:end])
		v.equations.Put(scratch)
		mutex.Lock()
		defer mutex.Unlock()
		invalid = append(invalid, found...)
	})
	slices.Sort(invalid)
	return invalid
}

// groupByKey returns the indices of items, sorted by the first four bytes of their keys.
// Keys that share those bytes may interleave, which costs only additional terms.
func groupByKey(items []Item) []int32 {
	sortKeys := make([]uint64, len(items))
	for index := range items {
		sortKeys[index] = uint64(binary.LittleEndian.Uint32(items[index].PublicKey[:]))<<32 | uint64(index)
	}
	slices.Sort(sortKeys)
	order := make([]int32, len(items))
	for position, sortKey := range sortKeys {
		order[position] = int32(sortKey)
	}
	return order
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
