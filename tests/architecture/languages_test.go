package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"testing"
)

// TestProductHasNoCOrAssembly enforces that only libraries contain C or assembly.
func TestProductHasNoCOrAssembly(t *testing.T) {
	for _, directory := range []string{"clients", "cmd", "internal", "reference", "sdk"} {
		err := filepath.WalkDir(filepath.Join(repositoryRoot, directory), func(path string, _ fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			switch filepath.Ext(path) {
			case ".c", ".h", ".s", ".S", ".syso":
				t.Errorf("%s is not Go", path)
			case ".go":
				file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
				if err != nil {
					return err
				}
				for _, imported := range file.Imports {
					if imported.Path.Value == `"C"` {
						t.Errorf("%s uses cgo", path)
					}
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
