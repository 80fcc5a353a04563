package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/config"
)

// logsVariable makes the test binary act as a node that only logs.
const logsVariable = "COOT_TEST_LOGS"

// Bugs 907 and 908.
func TestProcessOutlivesItsLogStream(t *testing.T) {
	if os.Getenv(logsVariable) != "" {
		logger, err := startLogging(&config.Settings{DebugLevel: "info", LogFormat: "text"})
		if err := errors.Join(err, syscall.Kill(os.Getpid(), syscall.SIGHUP)); err != nil {
			t.Fatal(err)
		}
		for range 100_000 {
			logger.Info("a line")
		}
		exitWithError(errors.New("the end of the test"))
	}
	for name, isClosed := range map[string]bool{"closed": true, "never read": false} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer writer.Close()
			defer reader.Close()
			if isClosed {
				reader.Close()
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			command := exec.CommandContext(ctx, os.Args[0], "-test.run=^TestProcessOutlivesItsLogStream$")
			command.Env, command.Stderr = append(os.Environ(), logsVariable+"=1"), writer
			if output, err := command.Output(); command.ProcessState.ExitCode() != 1 || len(output) > 0 {
				t.Fatalf("error=%v output=%q, expected the exit status 1 of its last step", err, output)
			}
		})
	}
}
