package devnetdir

import (
	"errors"
	"io/fs"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/ed25519"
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
	for expected, key := range map[string]ed25519.PrivateKey{
		"0x167e12ac6b5785b5d739a33163ba9e754b165ce60f53ed070ae4fdd95cb01706": DefaultSeed.DeriveAccountKey(0),
		"0x15f27fb5f9ddac11d5131ef0a79158c5efb366152250cf4c9fe8bb5cb217f6e0": DefaultSeed.DeriveProcessKey(0, NodeProcess),
	} {
		if publicKey := ed25519.GetPublicKey(key); publicKey.String() != expected {
			t.Errorf("public key=%s, expected %s", publicKey, expected)
		}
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
