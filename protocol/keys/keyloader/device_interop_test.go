//go:build interop

package keyloader

import (
	"strings"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/softhsm"
)

func TestDeviceKeySignsConcurrentlyAndAfterSessionLoss(t *testing.T) {
	uri := softhsm.CreateToken(t).ImportKey("account", testKey)
	withoutPIN, _, _ := strings.Cut(uri, "&pin-source")
	for invalidURI, expected := range map[string]string{
		withoutPIN:                     "invalid PKCS#11 URI",
		withoutPIN + "&pin-value=0000": "CKR_PIN_INCORRECT",
		strings.Replace(uri, "token=", "token=x", 1):   "0 tokens match",
		strings.Replace(uri, "object=", "object=x", 1): "0 private Ed25519 keys",
		strings.Replace(uri, ".so", ".missing", 1):     "cannot be loaded",
	} {
		requireRefusal(t, writeSecret(t, invalidURI), expected)
	}

	signer, err := Open(writeSecret(t, uri))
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
