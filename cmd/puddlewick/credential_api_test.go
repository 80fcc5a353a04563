package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/internal/nodeconfig"
)

func TestSetupAPIAsRootKeepsTheOwnerOfTheNodeDirectory(t *testing.T) {
	const ownerID = 1234
	directory := t.TempDir()
	configPath := filepath.Join(directory, nodeconfig.NodeFileName)
	if err := nodeconfig.WriteDurableFile(configPath, nodeconfig.NewNode("network", "node-data")); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Chown(directory, ownerID, ownerID), os.Chown(configPath, ownerID, ownerID)); err != nil {
		t.Skipf("this test needs root: %v", err)
	}
	root := newRootCommand()
	root.SetArgs([]string{"credential", "setup-api", directory, "--host", "n1.alder.example"})
	root.SetOut(io.Discard)
	if err := root.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{nodeconfig.NodeFileName, nodeconfig.CertificateFileName, nodeconfig.CertificateKeyFileName} {
		var status syscall.Stat_t
		if err := syscall.Stat(filepath.Join(directory, name), &status); err != nil || status.Uid != ownerID || status.Gid != ownerID {
			t.Errorf("%s: uid=%d gid=%d error=%v, expected both to be %d", name, status.Uid, status.Gid, err, ownerID)
		}
	}
}
