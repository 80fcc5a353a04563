//go:build !(amd64 && goexperiment.simd)

package edverify

// newFastestBackend returns the backend for large batches on this processor.
func newFastestBackend() backend { return new(libraryBackend) }

// getMinLargeBatchSize has no effect here, since both backends are the same.
func getMinLargeBatchSize() int { return 8 }
