//go:build interop

package keyloader

import (
	"crypto"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/pkcs11"

	"puddlewick.example/puddlewick/internal/testing/softhsm"
)

func TestDeviceKeySignsConcurrentlyAndAfterSessionLoss(t *testing.T) {
	uri := softhsm.CreateToken(t).ImportKey("account", testKey)
	withoutPIN, _, _ := strings.Cut(uri, "&pin-source")
	for invalidURI, expected := range map[string]string{
		withoutPIN:                     "invalid PKCS#11 URI",
		withoutPIN + "&pin-value=0000": "CKR_PIN_INCORRECT",
		strings.Replace(uri, "token=", "token=x", 1):        "0 tokens match",
		strings.Replace(uri, "object=", "object=x", 1):      "0 private Ed25519 keys",
		strings.Replace(uri, ";", ";model=other;", 1):       "0 tokens match",
		strings.Replace(uri, ";", ";slot-id=7;", 1):         "0 tokens match",
		strings.Replace(uri, ";", ";library-version=9;", 1): "0 tokens match",
		strings.Replace(uri, ";", ";seriel=1;", 1):          `no path attribute "seriel"`,
		strings.Replace(uri, ";", ";type=cert;", 1):         "expected private or public",
		strings.Replace(uri, ".so", ".missing", 1):          "cannot be loaded",
	} {
		requireRefusal(t, writeSecret(t, invalidURI), expected)
	}

	signer, err := Open(writeSecret(t, strings.Replace(uri, ";", ";model=SoftHSM%20v2;manufacturer=SoftHSM%20project;type=private;", 1)))
	requireNoError(t, err)
	device := signer.(*deviceKey)
	// The library reads SOFTHSM2_CONF only when it is initialized, which matters with -count.
	defer func() { requireNoError(t, device.module.Finalize()) }()
	var group sync.WaitGroup
	for amount := range uint64(32) {
		group.Go(func() { checkSignature(t, signer, amount) })
	}
	group.Wait()
	requireNoError(t, device.module.CloseSession(device.session))
	checkSignature(t, signer, 1)
}

// openDeviceKeys returns two keys of one token, and the path of their PIN.
func openDeviceKeys(t *testing.T, token *softhsm.Token) (signers []crypto.Signer, pinPath string) {
	for _, uri := range []string{token.ImportKey("first", testKey), token.ImportKey("second", testKey)} {
		signer, err := Open(writeSecret(t, uri))
		requireNoError(t, err)
		signers = append(signers, signer)
		_, pinPath, _ = strings.Cut(uri, "pin-source=")
	}
	t.Cleanup(func() { requireNoError(t, signers[0].(*deviceKey).module.Finalize()) })
	return signers, pinPath
}

func checkSignError(t *testing.T, signer crypto.Signer, expected string) {
	t.Helper()
	if _, err := signer.Sign(nil, []byte("message"), crypto.Hash(0)); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected one with %q", err, expected)
	}
}

// The refused PIN becomes the right one, so a second login with it would succeed.
func TestRefusedPINIsNotTriedAgainByAnyKey(t *testing.T) {
	token := softhsm.CreateToken(t)
	var paths []string
	for _, label := range []string{"a", "b"} {
		withoutPIN, _, _ := strings.Cut(token.ImportKey(label, testKey), "&pin-source")
		paths = append(paths, writeSecret(t, withoutPIN+"&pin-value=654321"))
	}
	validPath := writeSecret(t, token.ImportKey("c", testKey))
	requireRefusal(t, paths[0], "CKR_PIN_INCORRECT")
	signer, err := Open(validPath)
	requireNoError(t, err)
	defer func() { requireNoError(t, signer.(*deviceKey).module.Finalize()) }()
	token.ChangePIN("654321")
	for _, path := range paths {
		requireRefusal(t, path, "CKR_PIN_INCORRECT")
	}
}

func TestCorrectedPINFileNeedsNoRestart(t *testing.T) {
	token := softhsm.CreateToken(t)
	signers, pinPath := openDeviceKeys(t, token)
	token.ChangePIN("654321")
	checkSignError(t, signers[0], "CKR_PIN_INCORRECT")
	requireNoError(t, os.WriteFile(pinPath, []byte("654321\n"), 0o600))
	for _, signer := range signers {
		checkSignature(t, signer, 1)
	}
}

func TestKeysSignAfterTheirTokenWasAbsent(t *testing.T) {
	token := softhsm.CreateToken(t)
	signers, _ := openDeviceKeys(t, token)
	attach := token.Detach()
	checkSignError(t, signers[0], "0 tokens match")
	attach()
	time.Sleep(minResetInterval)
	var group sync.WaitGroup
	for amount := range uint64(32) {
		group.Go(func() { checkSignature(t, signers[amount%2], amount) })
	}
	group.Wait()
}

func TestKeyThatNeedsThePINForEachSignature(t *testing.T) {
	token := softhsm.CreateToken(t)
	uri := token.ImportKey("account", testKey)
	imported, err := Open(writeSecret(t, uri))
	requireNoError(t, err)
	device := imported.(*deviceKey)
	defer func() { requireNoError(t, device.module.Finalize()) }()
	token.ReplacePrivateKey("account", testKey, pkcs11.NewAttribute(pkcs11.CKA_ALWAYS_AUTHENTICATE, true))
	for amount := range uint64(2) {
		checkSignature(t, device, amount)
	}
	if !device.needsPINForEachSignature {
		t.Error("the key lacks CKA_ALWAYS_AUTHENTICATE")
	}
}
