package architecture

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// listProjectImports returns the project packages that the non-test code of pattern imports.
// field is "Imports" for direct imports, or "Deps" for all.
func listProjectImports(t *testing.T, pattern, field string) map[string][]string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", "list", "-tags", "faults", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, pattern)
	command.Dir = repositoryRoot
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list %s: %v", pattern, err)
	}
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		var paths []string
		for path := range strings.FieldsSeq(line) {
			if relative, isProject := strings.CutPrefix(path, modulePrefix); isProject {
				paths = append(paths, relative+"/")
			}
		}
		imports[paths[0]] = paths[1:]
	}
	if len(imports) == 0 {
		t.Fatalf("pattern=%s matches no package", pattern)
	}
	return imports
}

func hasAnyPrefix(path string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	for _, layer := range []struct {
		pattern, field    string
		forbidden, exempt []string
	}{
		{pattern: "./protocol/...", field: "Deps", forbidden: []string{"reference/", "sdk/", "internal/"}},
		{pattern: "./reference/...", field: "Deps", forbidden: []string{"sdk/", "internal/"}},
		{pattern: "./sdk/...", field: "Deps", forbidden: []string{"internal/"}},
		// sdktest is a mock network, whose chain the executable spec builds.
		{pattern: "./sdk/...", field: "Deps", forbidden: []string{"reference/"}, exempt: []string{"sdk/sdktest/"}},
		{pattern: "./cmd/puddlewick-signer", field: "Deps", forbidden: []string{"reference/", "sdk/", "internal/testing/"}},
		{pattern: "./internal/...", field: "Imports", forbidden: []string{"internal/testing/"}, exempt: []string{"internal/testing/"}},
	} {
		for importer, imports := range listProjectImports(t, layer.pattern, layer.field) {
			for _, imported := range imports {
				if hasAnyPrefix(imported, layer.forbidden) && !hasAnyPrefix(importer, layer.exempt) {
					t.Errorf("%s depends on %s, expected none of %v", importer, imported, layer.forbidden)
				}
			}
		}
	}
}
