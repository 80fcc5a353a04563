//go:build install

// Package install checks that each way of installing the programs gives a working network
// outside the checkout. It rewrites bin/ and dist/: go test -tags install ./tests/install
package install

import (
	"debug/buildinfo"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// expectLicenceTexts checks that each module linked into the archive's programs has a licence file and a row in docs/licences.md.
func expectLicenceTexts(t *testing.T, prefix string) {
	table, err := os.ReadFile(filepath.Join(prefix, "docs", "licences.md"))
	if err != nil {
		t.Fatal(err)
	}
	programs, _ := filepath.Glob(filepath.Join(prefix, "bin", "*"))
	for _, program := range programs {
		info, err := buildinfo.ReadFile(program)
		if err != nil {
			t.Fatal(err)
		}
		for _, module := range info.Deps {
			files, _ := os.ReadDir(filepath.Join(prefix, "licences", module.Path))
			hasRow := strings.Contains(string(table), "| "+module.Path+" | "+module.Version+" |")
			if len(files) == 0 || !hasRow {
				t.Errorf("module=%s@%s has file_count=%d and has_row=%t, expected a licence file and a row in docs/licences.md",
					module.Path, module.Version, len(files), hasRow)
			}
		}
	}
}

func TestInstalledProgramsFinalizeATransfer(t *testing.T) {
	for name, script := range map[string]string{
		"make_install": `make install PREFIX="$TARGET"`,
		"make_dist":    `make dist && cd dist && sha256sum --check SHA256SUMS && tar -xzf *.tar.gz -C "$TARGET" --strip-components 1`,
		"go_install":   `GOEXPERIMENT= GOBIN="$TARGET/bin" go install ./...`,
	} {
		t.Run(name, func(t *testing.T) {
			prefix, workingDirectory := t.TempDir(), t.TempDir()
			build := exec.CommandContext(t.Context(), "sh", "-c", script)
			build.Dir, build.Env = filepath.Join("..", ".."), append(os.Environ(), "TARGET="+prefix)
			if output, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%s: %v\n%s", script, err, output)
			}
			if name == "make_dist" {
				expectLicenceTexts(t, prefix)
			}
			// The empty environment has no PATH, so puddlewick must find the other programs beside itself.
			runCommand := func(line string) []byte {
				var errorOutput strings.Builder
				command := exec.Command(filepath.Join(prefix, "bin", "puddlewick"), strings.Fields(line)...)
				command.Dir, command.Env, command.Stderr = workingDirectory, []string{}, &errorOutput
				output, err := command.Output()
				if err != nil {
					t.Fatalf("%s: %v\n%s", line, err, &errorOutput)
				}
				return output
			}
			defer runCommand("devnet down --dir net")
			runCommand("devnet up --dir net --nodes 4 --validators 64 --accounts 100 --slot-duration 1s --slots-per-checkpoint 1 --skip-resource-check --detach")
			output := runCommand("transfer send --devnet net --from 0 --to 1 --amount 2500 --wait finalized --timeout 2m --json")
			var result struct {
				Status    string
				Finalized bool
			}
			if err := json.Unmarshal(output, &result); err != nil || result.Status != "settled" || !result.Finalized {
				t.Errorf("output=%s error=%v, expected a finalized, settled transfer", output, err)
			}
		})
	}
}
