// Package testvectors gives tests access to the public conformance data.
package testvectors

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// GetPath returns a path under $PUDDLEWICK_PUBLIC_VECTORS, and skips the test if that is unset.
func GetPath(t testing.TB, elements ...string) string {
	t.Helper()
	directory := os.Getenv("PUDDLEWICK_PUBLIC_VECTORS")
	if directory == "" {
		t.Skip("PUDDLEWICK_PUBLIC_VECTORS is unset: skipping the public vectors")
	}
	return filepath.Join(append([]string{directory}, elements...)...)
}

// ReadFile returns the contents of path or fails the test.
func ReadFile(t testing.TB, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// ReadJSON decodes the file at path into target or fails the test.
func ReadJSON(t testing.TB, path string, target any) {
	t.Helper()
	if err := json.Unmarshal(ReadFile(t, path), target); err != nil {
		t.Fatalf("decode %s: %v", path, err)
	}
}

// DecodeHex decodes text, with or without the 0x prefix, or fails the test.
func DecodeHex(t testing.TB, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	if err != nil {
		t.Fatal(err)
	}
	return data
}
