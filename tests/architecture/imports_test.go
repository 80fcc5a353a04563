// Package architecture checks the rules that keep the clients independent.
package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const (
	modulePrefix   = "puddlewick.example/puddlewick/"
	repositoryRoot = "../.."
	simulator      = "internal/testing/simulation"
)

// getClient returns the client that owns a repository-relative path, or "".
func getClient(path string) string {
	rest, isClient := strings.CutPrefix(path, "clients/")
	if !isClient {
		return ""
	}
	name, _, _ := strings.Cut(rest, "/")
	return name
}

// isImportAllowed reports whether file may import the project package imported.
func isImportAllowed(file, imported string) bool {
	if getClient(file) == getClient(imported) {
		return true
	}
	return imported == simulator && strings.HasSuffix(file, "_test.go")
}

func TestImportRuleSeparatesClients(t *testing.T) {
	for _, testCase := range []struct {
		file, imported string
		expected       bool
	}{
		{"clients/heron/main.go", "clients/heron/internal/store", true},
		{"clients/heron/main.go", "clients/coot/internal/store", false},
		{"clients/heron/main.go", "protocol/types", false},
		{"clients/heron/main_test.go", "protocol/types", false},
		{"clients/heron/main.go", simulator, false},
		{"clients/heron/main_test.go", simulator, true},
		{"cmd/puddlewick/main.go", "clients/teal", false},
		{"cmd/puddlewick/main.go", "protocol/types", true},
	} {
		if actual := isImportAllowed(testCase.file, testCase.imported); actual != testCase.expected {
			t.Errorf("isImportAllowed(%q, %q) = %t, expected %t", testCase.file, testCase.imported, actual, testCase.expected)
		}
	}
}

// TestSourcesFollowImportRule parses every file, so build tags hide nothing.
func TestSourcesFollowImportRule(t *testing.T) {
	fileCounts := map[string]int{}
	err := filepath.WalkDir(repositoryRoot, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		source, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		file := strings.TrimPrefix(filepath.ToSlash(path), repositoryRoot+"/")
		fileCounts[getClient(file)]++
		for _, declaration := range source.Imports {
			importPath, err := strconv.Unquote(declaration.Path.Value)
			if err != nil {
				return err
			}
			if imported, isProject := strings.CutPrefix(importPath, modulePrefix); isProject && !isImportAllowed(file, imported) {
				t.Errorf("%s imports %s: a client imports only its own packages, and nothing imports a client", file, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, client := range []string{"heron", "coot", "teal"} {
		if fileCounts[client] == 0 {
			t.Errorf("found no source file of client %s", client)
		}
	}
}
