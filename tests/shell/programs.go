package shell

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

var buildProgramsOnce = sync.OnceValues(buildPrograms)

// GetClients returns the clients in PUDDLEWICK_CLIENTS, or else all three.
func GetClients() []string {
	return strings.Split(cmp.Or(os.Getenv("PUDDLEWICK_CLIENTS"), "heron,coot,teal"), ",")
}

// PrepareBinDirectory returns the absolute path of PUDDLEWICK_BIN_DIR. If that is unset, it builds this
// checkout's programs and their fault-injection builds in bin/tests, and returns that directory.
func PrepareBinDirectory(t testing.TB) string {
	t.Helper()
	prepare := buildProgramsOnce
	if override := os.Getenv("PUDDLEWICK_BIN_DIR"); override != "" {
		prepare = func() (string, error) { return filepath.Abs(override) }
	}
	binDirectory, err := prepare()
	if err != nil {
		t.Fatal(err)
	}
	return binDirectory
}

func buildPrograms() (binDirectory string, err error) {
	moduleDirectory, err := runGo("", "list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return "", err
	}
	binDirectory = filepath.Join(moduleDirectory, "bin", "tests")
	if err := os.MkdirAll(binDirectory, 0o755); err != nil {
		return "", err
	}
	// Test packages run as concurrent processes. The first builds, and the others find the programs up to date.
	lock, err := os.Open(binDirectory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", binDirectory, err)
	}
	faultPackages := []string{"./cmd/puddlewick-signer", "./clients/heron", "./clients/coot", "./clients/teal"}
	packages := append([]string{"./cmd/puddlewick"}, faultPackages...)
	builds := [][]string{slices.Concat([]string{"-o", binDirectory}, packages)}
	for _, packagePath := range faultPackages {
		builds = append(builds, []string{"-tags", "faults", "-o", filepath.Join(binDirectory, path.Base(packagePath)+"-faults"), packagePath})
	}
	for _, arguments := range builds {
		if _, err := runGo(moduleDirectory, append([]string{"build", "-trimpath"}, arguments...)...); err != nil {
			return "", err
		}
	}
	return binDirectory, registerSources(moduleDirectory, packages)
}

// registerSources reads the source directories of packages. `go test` sees what a test reads but not
// what its subprocesses read, so it would otherwise repeat a cached result after a program has changed.
func registerSources(moduleDirectory string, packages []string) error {
	const format = `{{if and .Module .Module.Main}}{{.Dir}}{{range .EmbedFiles}}{{"\n"}}{{$.Dir}}/{{.}}{{end}}{{end}}`
	paths, err := runGo(moduleDirectory, append([]string{"list", "-deps", "-tags", "faults", "-f", format}, packages...)...)
	if err != nil {
		return err
	}
	for _, sourcePath := range append(strings.Split(paths, "\n"), filepath.Join(moduleDirectory, "go.mod")) {
		source, err := os.Open(sourcePath)
		if err != nil {
			return err
		}
		if err := source.Close(); err != nil {
			return err
		}
	}
	return nil
}

// runGo returns the standard output of the go command, without surrounding white space.
func runGo(workingDirectory string, arguments ...string) (string, error) {
	var errorOutput strings.Builder
	command := exec.Command("go", arguments...)
	command.Dir, command.Stderr = workingDirectory, &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, &errorOutput)
	}
	return strings.TrimSpace(string(output)), nil
}
