// Package testvectors locates the third-party test vectors. Only tests import it.
package testvectors

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// GetPath returns a path below PUDDLEWICK_PUBLIC_VECTORS and skips the test if that variable is unset.
func GetPath(t testing.TB, elements ...string) string {
	t.Helper()
	directory := os.Getenv("PUDDLEWICK_PUBLIC_VECTORS")
	if directory == "" {
		t.Skip("PUDDLEWICK_PUBLIC_VECTORS is unset")
	}
	return filepath.Join(append([]string{directory}, elements...)...)
}

// ReadFile returns the content of a file and fails the test on error.
func ReadFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// DecodeHex decodes hex with an optional 0x prefix and fails the test on error.
func DecodeHex(t testing.TB, text string) []byte {
	t.Helper()
	decoded, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}
