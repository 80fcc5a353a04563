package sdk_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func writeKeyFile(t *testing.T, path string, seedByte byte) types.EdKey {
	seed := bytes.Repeat([]byte{seedByte}, ed25519.SeedSize)
	requireNoError(t, os.WriteFile(path, []byte(hex.EncodeToString(seed)), 0o600))
	return keys.GetPublicKey(ed25519.NewKeyFromSeed(seed))
}

func TestKeyFilesFindRotatedKeys(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "1.key")
	first := writeKeyFile(t, path, 1)
	files, err := sdk.OpenKeyFiles(directory)
	requireNoError(t, err)
	checkKey := func(description string, publicKey types.EdKey) {
		if key, err := files.GetKey(1, publicKey); err != nil || keys.GetPublicKey(key) != publicKey {
			t.Errorf("error=%v, expected the key %s", err, description)
		}
	}
	requireNoError(t, os.Rename(path, path+".old"))
	checkKey("with a reused file name", writeKeyFile(t, path, 2))
	unreadablePath := filepath.Join(directory, "0.key")
	requireNoError(t, os.WriteFile(unreadablePath, []byte("pkcs11:"), 0o600))
	checkKey("after an unreadable file", writeKeyFile(t, filepath.Join(directory, "2.key"), 3))
	checkKey("from before the rotations", first)

	if _, err := files.GetKey(1, types.EdKey{}); err == nil || errors.Is(err, sdk.ErrKeyNotFound) {
		t.Errorf("error=%v, expected that of the unreadable file, which may have the key", err)
	}
	requireNoError(t, os.Remove(unreadablePath))
	if _, err := files.GetKey(1, types.EdKey{}); !errors.Is(err, sdk.ErrKeyNotFound) {
		t.Errorf("error=%v, expected ErrKeyNotFound", err)
	}
}
