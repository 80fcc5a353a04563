package outbox

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// keyring calls the bank's keys, whose files and devices may hang. It is safe for concurrent use, and the loop never waits for it.
type keyring struct {
	// ctx ends when the outbox stops.
	ctx         context.Context
	source      sdk.Keys
	genesisRoot types.Root
	// tagKeyCache maps a types.EdKey to its *tagKey.
	tagKeyCache sync.Map
	// acceptanceKeys maps an account to the *tagKey of its acceptance codes.
	acceptanceKeys sync.Map
	stalls         stallMonitor[types.EdKey]
	// A search for a key does not wait for the permits of devices that are signing.
	deviceJobs, keyJobs deviceJobLimiter
}

func newKeyring(ctx context.Context, source sdk.Keys, genesisRoot types.Root) *keyring {
	k := &keyring{ctx: ctx, source: source, genesisRoot: genesisRoot}
	k.deviceJobs.permits = make(chan struct{}, maxDeviceJobs)
	k.keyJobs.permits = make(chan struct{}, queryConcurrency)
	return k
}

// callKey does not wait for a key that has stalled, and starts no further call until it answers.
func callKey[T any](k *keyring, publicKey types.EdKey, call func() (T, error)) (T, error) {
	checkProgress := func() error {
		if k.stalls.isStalled(publicKey) {
			return fmt.Errorf("the device or file of public_key=%s has not answered for %s; if it works again, restart this program", publicKey, stallTimeout)
		}
		return context.Cause(k.ctx)
	}
	if err := checkProgress(); err != nil {
		return *new(T), err
	}
	k.stalls.startCall(publicKey)
	return runAbandonable(func() (T, error) {
		defer k.stalls.endCall(publicKey)
		return call()
	}, checkProgress)
}

// monitoredSigner signs through callKey.
type monitoredSigner struct {
	crypto.Signer
	keys      *keyring
	publicKey types.EdKey
}

func (s monitoredSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	return callKey(s.keys, s.publicKey, func() ([]byte, error) { return s.Signer.Sign(random, message, options) })
}

func (k *keyring) getKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	return callKey(k, publicKey, func() (crypto.Signer, error) { return k.source.GetKey(account, publicKey) })
}

// findSigner may read a file or a device, so the loop never calls it.
func (k *keyring) findSigner(account uint64, publicKey types.EdKey) (*accountSigner, error) {
	signer, err := k.getKey(account, publicKey)
	if err != nil {
		return nil, err
	}
	if key, isInMemory := signer.(ed25519.PrivateKey); isInMemory {
		signer = voi.PrivateKey(key) // The same signatures in less time (journal/load-generator.md).
	} else {
		signer = monitoredSigner{signer, k, publicKey}
	}
	return &accountSigner{Signer: signer, publicKey: publicKey}, nil
}

func (k *keyring) listSigners() []crypto.Signer {
	if lister, ok := k.source.(sdk.KeyLister); ok {
		return lister.ListKeys()
	}
	return nil
}

// getAccountTagKeys is getTagKeys for those of publicKeys that the bank has.
func (k *keyring) getAccountTagKeys(sender uint64, publicKeys []types.EdKey) (_ []*tagKey, failure error) {
	var signers []crypto.Signer
	for _, publicKey := range publicKeys {
		signer, err := k.getKey(sender, publicKey)
		if err == nil {
			signers = append(signers, signer)
		} else if !errors.Is(err, sdk.ErrKeyNotFound) {
			failure = err
		}
	}
	derived, err := k.getTagKeys(signers)
	return derived, cmp.Or(failure, err)
}

// getTagKeys signs once with each key. With an error it still returns the tag keys that it could derive.
func (k *keyring) getTagKeys(signers []crypto.Signer) (derived []*tagKey, failure error) {
	for _, signer := range signers {
		publicKey := keys.GetPublicKey(signer)
		if cached, exists := k.tagKeyCache.Load(publicKey); exists {
			derived = append(derived, cached.(*tagKey))
			continue
		}
		key, err := deriveTagKey(monitoredSigner{signer, k, publicKey}, k.genesisRoot)
		if err != nil {
			failure = err
			continue
		}
		k.tagKeyCache.Store(publicKey, key)
		derived = append(derived, key)
	}
	return derived, failure
}
