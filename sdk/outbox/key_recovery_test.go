package outbox_test

import (
	"crypto"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

type removableKeys struct {
	sdk.Keys
	isRemoved atomic.Bool
}

func (k *removableKeys) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	if k.isRemoved.Load() {
		return nil, sdk.ErrKeyNotFound
	}
	return k.Keys.GetKey(account, publicKey)
}

func TestKeyFailureEndsWhenANewPaymentFindsTheKey(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		keys, path, batch := &removableKeys{Keys: f.Network}, f.newPath(), newPayments(0, 1, 2)
		f.keys = keys
		box := f.openOutbox(path, 0)
		f.enqueuePayments(box, batch[:1])
		f.requireNoError(box.Close())
		keys.isRemoved.Store(true)
		box = f.openWith(path, outbox.Options{DeliverAll: true})
		time.Sleep(3250 * time.Millisecond) // Between two retries.
		keys.isRemoved.Store(false)
		f.enqueuePayments(box, batch[1:])
		defer f.runHealthySlots()()
		results, err := box.WaitFor(f.t.Context(), batch, outbox.StageFinalized)
		f.requireNoError(err)
		f.requirePaidOnce(results)
	})
}

func TestMissingKeyFailsCheckSigning(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		keys := &removableKeys{Keys: f.Network}
		f.keys = keys
		box := f.openWith(f.newPath(), outbox.Options{DeliverAll: true})
		f.sendUntilFinalized(box, newPayments(0, 1, 1))
		f.RotateAccountKey(0)
		keys.isRemoved.Store(true)
		f.enqueuePayments(box, newPayments(0, 2, 1))
		defer f.runHealthySlots()()
		for _, expected := range []error{sdk.ErrKeyNotFound, nil} {
			time.Sleep(30 * time.Second)
			if err := box.CheckSigning(f.t.Context()); !errors.Is(err, expected) {
				f.t.Errorf("error=%v, expected %v", err, expected)
			}
			keys.isRemoved.Store(false)
		}
	})
}

// disabledKey is found, but does not sign.
type disabledKey struct {
	sdk.Keys
	crypto.Signer
	publicKey types.EdKey
}

func (k disabledKey) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	if publicKey == k.publicKey {
		return k, nil
	}
	return k.Keys.GetKey(account, publicKey)
}

func (disabledKey) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func TestRetiredKeyThatDoesNotSignIsReplaced(t *testing.T) {
	t.Parallel()
	for name, batch := range map[string][]outbox.Payment{"plain": newPayments(0, 1, 1), "details": newDigestBatch(1)} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.keys = disabledKey{f.Network, f.GetAccountKey(0), f.Genesis.Accounts[0].PublicKey}
				f.RotateAccountKey(0)
				f.requirePaidOnce(f.sendUntilFinalized(f.openWith(f.newPath(), outbox.Options{DeliverAll: true}), batch))
			})
		})
	}
}

func TestDisabledKeyFailsOnlyAComparisonThatNeedsIt(t *testing.T) {
	t.Parallel()
	for rotationCount, expected := range []error{errors.ErrUnsupported, nil} {
		runFixture(t, func(f *fixture) {
			keys := disabledKey{f.Network, f.GetAccountKey(0), f.Genesis.Accounts[0].PublicKey}
			first := f.openOutbox(f.newPath(), 0)
			for range rotationCount {
				f.RotateAccountKey(0)
				f.sendUntilFinalized(first, newPayments(0, 50, 1))
			}
			f.sendUntilFinalized(first, newDigestBatch(1))
			f.keys = listedKeys{keys, []crypto.Signer{keys, f.GetAccountKey(0)}[:rotationCount+1]}
			f.RotateAccountKey(0)
			defer f.runHealthySlots()()
			if _, err := f.openOutbox(f.newPath(), 0).Check(f.t.Context(), newDigestBatch(1)); !errors.Is(err, expected) {
				f.t.Errorf("error=%v for a tag after %d rotations, expected %v", err, rotationCount, expected)
			}
		})
	}
}
