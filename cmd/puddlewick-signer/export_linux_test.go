package main

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"
)

// A test cannot mount a read-only file system, so this one watches for what such a file system refuses.
func TestExportOpensNothingInDatadirForWriting(t *testing.T) {
	f := newFixture(t)
	f.readRecord("data") // This creates the record.
	watcher := must(syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC))
	defer syscall.Close(watcher)
	// A copy, because another test's child process may still hold the original's descriptor until its exec.
	check(exec.Command("cp", "-r", f.getPath("data"), f.getPath("copy")).Run())
	must(syscall.InotifyAddWatch(watcher, f.getPath("copy"), syscall.IN_CLOSE_WRITE|syscall.IN_CREATE))
	f.requireExit(f.startSigner(productionBinary, "slashing-protection", "export", f.getPath("export.json"), "--datadir", f.getPath("copy")), 0, "last_vote_slot=")
	events := make([]byte, 4096)
	if length, err := syscall.Read(watcher, events); !errors.Is(err, syscall.EAGAIN) {
		t.Errorf("inotify events=%q and error=%v, expected none", events[:max(length, 0)], err)
	}
}
