package keyloader

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

var testKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))

func writeSecret(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "secret")
	requireNoError(t, os.WriteFile(path, []byte(content+"\n"), 0o600))
	return path
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireRefusal(t *testing.T, path, expected string) {
	t.Helper()
	signer, err := Open(path)
	if signer != nil || err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected one with %q", err, expected)
	}
}

// checkSignature relies on Ed25519 being deterministic.
func checkSignature(t *testing.T, signer crypto.Signer, amount uint64) {
	transfer := types.Transfer{Amount: amount}
	signature, err := keys.SignMessage(signer, transfer, types.Root{1})
	if err != nil || signature != types.SignEd(testKey, transfer, types.Root{1}) || keys.GetPublicKey(signer) != keys.GetPublicKey(testKey) {
		t.Errorf("signature=%s error=%v, expected the test key's signature", signature, err)
	}
}

func TestEncryptedKeyNeedsItsPassword(t *testing.T) {
	seedText := hex.EncodeToString(testKey.Seed())
	path := writeSecret(t, seedText)
	t.Setenv(PasswordFileVariable, writeSecret(t, ""))
	_, err := EncryptFile(path)
	if err == nil {
		t.Fatal("EncryptFile accepted an empty password")
	}
	signer, err := Open(path)
	requireNoError(t, err)
	checkSignature(t, signer, 1)

	t.Setenv(PasswordFileVariable, writeSecret(t, "password"))
	_, err = EncryptFile(path)
	requireNoError(t, err)
	content, err := os.ReadFile(path)
	if err != nil || strings.Contains(string(content), seedText) {
		t.Fatalf("error=%v content=%s, expected no plaintext seed", err, content)
	}
	signer, err = Open(path)
	requireNoError(t, err)
	checkSignature(t, signer, 1)

	t.Setenv(PasswordFileVariable, writeSecret(t, "other"))
	requireRefusal(t, path, "password is wrong")
	t.Setenv(PasswordFileVariable, "")
	requireRefusal(t, path, PasswordFileVariable+" is unset")
	requireNoError(t, os.Chmod(path, 0o640))
	requireRefusal(t, path, "mode=0640")
}

func TestEncryptedKeyKeepsItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	path := writeSecret(t, hex.EncodeToString(testKey.Seed()))
	t.Setenv(PasswordFileVariable, writeSecret(t, "password"))
	requireNoError(t, os.Chown(path, 1234, 5678))
	_, err := EncryptFile(path)
	requireNoError(t, err)
	var status syscall.Stat_t
	requireNoError(t, syscall.Stat(path, &status))
	if status.Uid != 1234 || status.Gid != 5678 || status.Mode&0o777 != 0o600 {
		t.Errorf("uid=%d, gid=%d and mode=%#o, expected 1234, 5678 and 0600", status.Uid, status.Gid, status.Mode&0o777)
	}
}
