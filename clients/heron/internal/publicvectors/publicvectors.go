// Package publicvectors locates the third-party test vectors for tests.
package publicvectors

import (
	"os"
	"path/filepath"
	"testing"
)

// GetPath returns a path below $PUDDLEWICK_PUBLIC_VECTORS, and skips the test if it is unset.
func GetPath(t testing.TB, elements ...string) string {
	t.Helper()
	directory := os.Getenv("PUDDLEWICK_PUBLIC_VECTORS")
	if directory == "" {
		t.Skip("PUDDLEWICK_PUBLIC_VECTORS is unset")
	}
	return filepath.Join(append([]string{directory}, elements...)...)
}
