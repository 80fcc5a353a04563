// Package conformance_test runs the conformance suite against the built clients.
package conformance_test

import (
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/conformance"
	"puddlewick.example/puddlewick/tests/shell"
)

// TestClientsConform builds the programs, unless PUDDLEWICK_BIN_DIR names others.
func TestClientsConform(t *testing.T) {
	binDirectory := shell.PrepareBinDirectory(t)
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, client := range shell.GetClients() {
		// The cases mostly wait for slots, so the clients run at once whatever -parallel says.
		clients.Go(func() { t.Run(client, func(t *testing.T) { runSuite(t, filepath.Join(binDirectory, client)) }) })
	}
}

func runSuite(t *testing.T, program string) {
	report, err := conformance.Run(t.Context(), conformance.Options{
		Program: program, Timeout: conformance.DefaultTimeout, OutputDirectory: "../../output/conformance",
		WorkerCount: min(2+runtime.GOMAXPROCS(0), conformance.DefaultWorkerCount),
	})
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := len(report.Results), len(conformance.GetCaseNames()); actual != expected || actual == 0 {
		t.Fatalf("result count=%d, expected %d and at least 1", actual, expected)
	}
	for _, result := range report.Results {
		t.Run(result.Name, func(t *testing.T) {
			t.Logf("%.1f s", result.ElapsedSeconds)
			if len(result.Failures) > 0 {
				t.Errorf("%s\nlogs: %s\nto repeat: puddlewick conformance --client %s --case %s",
					strings.Join(result.Failures, "\n"), result.LogDirectory, program, result.Name)
			}
		})
	}
}
