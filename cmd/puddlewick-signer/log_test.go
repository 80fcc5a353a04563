package main

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"
)

// Bugs 907 and 908. Only SIGTERM may end the signer, with status 0.
func TestSignerSignsDespiteSIGHUPAndALogThatIsClosedOrBlocked(t *testing.T) {
	for name, damageLog := range map[string]func(reader, writer *os.File){
		"closed": func(reader, _ *os.File) { check(reader.Close()) },
		"blocked": func(_, writer *os.File) {
			check(writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond)))
			if _, err := writer.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("error=%v, expected a full pipe", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			reader, writer, err := os.Pipe()
			check(err)
			defer reader.Close()
			damageLog(reader, writer)
			p := f.startSignerWithLog(writer, productionBinary)
			check(writer.Close())
			f.waitForSignatures()
			check(p.Process.Signal(syscall.SIGHUP))
			f.waitForSignatures()
			check(p.Process.Signal(syscall.SIGTERM))
			f.requireExit(p, 0, "")
		})
	}
}
