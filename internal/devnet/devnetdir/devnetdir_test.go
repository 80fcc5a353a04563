package devnetdir

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/reference/ed25519"
)

func TestMemberNodesStartWithItsOwn(t *testing.T) {
	manifest := Manifest{Nodes: []Node{{Index: 0}, {Index: 1, Member: 1}, {Index: 2}, {Index: 3, Member: 1}}}
	for member, expected := range map[uint64][]int{1: {1, 3, 2, 0}, 6: {2, 3, 0, 1}} {
		var indices []int
		for _, node := range manifest.GetMemberNodes(member) {
			indices = append(indices, node.Index)
		}
		if !slices.Equal(indices, expected) {
			t.Errorf("member=%d: nodes=%v, expected %v", member, indices, expected)
		}
	}
}

// Existing directories hold no account key, so the derivation is part of the format.
func TestKeyDerivationIsStable(t *testing.T) {
	const expected = "0x5a0e1e554c25948f26c37c3da87457d83cf38b0c852b81f45ba0dfd9879c2add"
	if publicKey := ed25519.GetPublicKey(DefaultSeed.DeriveProcessKey(0, NodeProcess)); publicKey.String() != expected {
		t.Errorf("public key=%s, expected %s", publicKey, expected)
	}
}

func TestOpenWithoutADevnet(t *testing.T) {
	if _, err := Open(t.TempDir()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error=%v, expected fs.ErrNotExist", err)
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"member_count":1,"clients":["heron"],"nodes":[{"index":0}]}`))
	f.Add([]byte(`{"format_version":1,"nodes":[]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if manifest, err := parseManifest(content); err == nil && len(manifest.GetMemberNodes(manifest.GetAccountMember(7))) == 0 {
			t.Error("an accepted manifest has no node")
		}
	})
}
