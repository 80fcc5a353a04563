package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/member"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/keys"
)

func TestMoveNodePrintsTheCurrentKey(t *testing.T) {
	nodes := member.NodeOptions{Specs: []member.NodeSpec{{Client: "heron", Host: "fir.example", PeerPort: 9000}}, Stake: 1}
	fir, err := member.Create(filepath.Join(t.TempDir(), "fir"), member.Options{Name: "Fir", Nodes: nodes})
	if err != nil {
		t.Fatal(err)
	}
	keyPath := filepath.Join(fir.GetNodePath(0), nodeconfig.NodeKeyFileName)
	if err := os.Remove(keyPath); err != nil {
		t.Fatal(err)
	}
	key, err := member.GenerateKeyFile(keyPath)
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"member", "move-node", "--dir", fir.Path, "0", "n4.fir.example:9000"})
	root.SetOut(&output)
	expected := keys.GetPublicKey(key).String() + "@n4.fir.example:9000"
	if err := root.ExecuteContext(t.Context()); err != nil || !strings.Contains(output.String(), expected) {
		t.Errorf("output=%q and error=%v, expected %s", output.String(), err, expected)
	}
}
