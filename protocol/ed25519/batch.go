package ed25519

import (
	"runtime"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"puddlewick.example/puddlewick/protocol/parallel"
)

// The cost of a signature falls with the size of its batch, and the memory of a worker rises.
const (
	minBatchSize = 128
	maxBatchSize = 2048
)

// SignedDigest is a signature of a 32-byte message, with the key that it must verify under.
type SignedDigest struct {
	Key       PublicKey
	Digest    [32]byte
	Signature Signature
}

// FindInvalid returns the lowest index of items that Verify refuses, or -1. It verifies
// batches with secret random coefficients (CRYPTO-BATCH-1) on all cores.
func FindInvalid(items []SignedDigest) int {
	workerCount := runtime.GOMAXPROCS(0)
	batchSize := min(max((len(items)+workerCount-1)/workerCount, minBatchSize), maxBatchSize)
	start := 0
	for index := range parallel.Map(slices.Chunk(items, batchSize), workerCount, FindInvalidInBatch) {
		if index >= 0 {
			return start + index
		}
		start += batchSize
	}
	return -1
}

// FindInvalidInBatch is FindInvalid with one batch on the calling goroutine.
func FindInvalidInBatch(items []SignedDigest) int {
	options := &voi.Options{Verify: voi.VerifyOptionsZIP_215}
	verifier := voi.NewBatchVerifierWithCapacity(len(items))
	verifier.ForceNoPublicKeyExpansion()
	for index := range items {
		item := &items[index]
		verifier.AddWithOptions(item.Key[:], item.Digest[:], item.Signature[:], options)
	}
	if verifier.VerifyBatchOnly(nil) {
		return -1
	}
	return slices.IndexFunc(items, func(item SignedDigest) bool { return !Verify(item.Key, item.Digest[:], item.Signature) })
}
