// Package publicvectors reads third-party test data for the tests of reference/.
package publicvectors

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// GetPath returns the path of name in the public vectors, or skips the test if they are not configured.
func GetPath(t *testing.T, name string) string {
	t.Helper()
	directory := os.Getenv("PUDDLEWICK_PUBLIC_VECTORS")
	if directory == "" {
		t.Skip("skipped: PUDDLEWICK_PUBLIC_VECTORS is unset")
	}
	return filepath.Join(directory, name)
}

// ReadFile returns the contents of the file at path.
func ReadFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// ReadJSON decodes the file at path into target.
func ReadJSON(t *testing.T, path string, target any) {
	t.Helper()
	if err := json.Unmarshal(ReadFile(t, path), target); err != nil {
		t.Fatalf("%s: %v", path, err)
	}
}
