//go:build !(amd64 && goexperiment.simd)

package edverify

// newFastestBackend returns the backend for large batches on this processor.
func newFastestBackend() backend { return new(libraryBackend) }
