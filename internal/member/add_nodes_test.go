package member

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/keys"
)

func TestAddNodesAfterAnInterruptedCall(t *testing.T) {
	alder, options := createMember(t, "alder", "heron"), newNodeOptions("coot", "alder.example", 9003)
	unlisted, err := generateNode(alder.GetNodePath(1), options.Specs[0], options)
	requireNoError(t, err)
	requireNoError(t, alder.AddNodes(options))
	key, err := keys.ReadEd25519File(filepath.Join(alder.GetNodePath(1), nodeconfig.NodeKeyFileName))
	requireNoError(t, err)
	if keys.GetPublicKey(key) != alder.Contribution.Nodes[1].PublicKey {
		t.Error("node.key differs from the contribution's key, expected the same key")
	}
	paths, err := filepath.Glob(filepath.Join(alder.Path, "unlisted-*", "1", nodeconfig.NodeKeyFileName))
	if err != nil || len(paths) != 1 {
		t.Fatalf("paths=%v and error=%v, expected one moved key", paths, err)
	}
	key, err = keys.ReadEd25519File(paths[0])
	if err != nil || keys.GetPublicKey(key) != unlisted.PublicKey {
		t.Errorf("%s: error=%v, expected the interrupted call's key", paths[0], err)
	}
}

func TestAddNodesMovesNoNodeThatIsInUse(t *testing.T) {
	alder, options := createMember(t, "alder", "heron"), newNodeOptions("coot", "alder.example", 9003)
	stale, err := Open(alder.Path)
	requireNoError(t, err)
	requireNoError(t, alder.AddNodes(options))
	if err := stale.AddNodes(options); err == nil || !strings.Contains(err.Error(), "another command") {
		t.Errorf("error=%v, expected a refusal after a concurrent call", err)
	}
	requireNoError(t, stale.writeContribution())
	requireNoError(t, os.WriteFile(filepath.Join(alder.GetNodePath(1), nodeconfig.NodeFileName), nil, 0o600))
	if err := stale.AddNodes(options); err == nil || !strings.Contains(err.Error(), "restore") {
		t.Errorf("error=%v, expected a refusal for a configured node that the contribution lacks", err)
	}
}
