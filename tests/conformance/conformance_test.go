// Package conformance_test runs the conformance suite against the built clients.
package conformance_test

import (
	"cmp"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/conformance"
)

// TestClientsConform uses the programs in PUDDLEWICK_BIN_DIR or else in bin/, and the clients in
// PUDDLEWICK_CLIENTS or else all three.
func TestClientsConform(t *testing.T) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for client := range strings.SplitSeq(cmp.Or(os.Getenv("PUDDLEWICK_CLIENTS"), "heron,coot,teal"), ",") {
		// The cases mostly wait for slots, so the clients run at once whatever -parallel says.
		clients.Go(func() { t.Run(client, func(t *testing.T) { runSuite(t, client) }) })
	}
}

func runSuite(t *testing.T, client string) {
	program := filepath.Join(cmp.Or(os.Getenv("PUDDLEWICK_BIN_DIR"), "../../bin"), client)
	if _, err := os.Stat(program); err != nil {
		t.Skipf("run `make build` first: %v", err)
	}
	report, err := conformance.Run(t.Context(), conformance.Options{
		Program: program, Timeout: conformance.DefaultTimeout, OutputDirectory: "../../output/conformance",
		WorkerCount: min(2+runtime.GOMAXPROCS(0), conformance.DefaultWorkerCount),
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range report.Results {
		t.Run(result.Name, func(t *testing.T) {
			t.Logf("%.1f s", result.ElapsedSeconds)
			if len(result.Failures) > 0 {
				t.Errorf("%s\nlogs: %s\nto repeat: puddlewick conformance --client %s --case %s", strings.Join(result.Failures, "\n"), result.LogDirectory, program, result.Name)
			}
		})
	}
}
