package genesis

import (
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestReadKeyFileRefusesAnyDevnetOnRealNetwork(t *testing.T) {
	for name, testCase := range map[string]struct {
		key       ed25519.PrivateKey
		isRefused bool
	}{
		"another seed and size": {devnetdir.Seed("other").DeriveProcessKey(70_000, devnetdir.SignerProcess), true},
		"default member":        {devnetdir.DefaultSeed.DeriveMemberKey(3), true},
		"generated":             {ed25519.NewKeyFromSeed([32]byte{1}), false},
	} {
		path := filepath.Join(t.TempDir(), "key")
		if err := keys.WriteEd25519File(path, testCase.key, keys.Unsynced); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadKeyFile(path, types.Config{}); (err != nil && strings.Contains(err.Error(), "devnet key")) != testCase.isRefused {
			t.Errorf("%s: error=%v, expected refusal=%t", name, err, testCase.isRefused)
		}
		if _, err := ReadKeyFile(path, types.Config{IsDevelopment: true}); err != nil {
			t.Errorf("%s: error=%v on a devnet, expected none", name, err)
		}
	}
}
