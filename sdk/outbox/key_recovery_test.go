package outbox_test

import (
	"crypto"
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
	runFixture(t, func(f *fixture) {
		keys, path, batch := &removableKeys{Keys: f.Network}, f.newPath(), newPayments(0, 1, 2)
		f.keys = keys
		box := f.open(path, 0)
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
