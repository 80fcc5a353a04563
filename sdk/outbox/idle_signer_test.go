package outbox_test

import (
	"crypto"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// lookupCountingKeys counts the calls of GetKey by account.
type lookupCountingKeys struct {
	sdk.Keys
	lookupCounts [sdktest.AccountCount]atomic.Int32
}

func (k *lookupCountingKeys) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	k.lookupCounts[account].Add(1)
	return k.Keys.GetKey(account, publicKey)
}

func TestOnlyIdleSignersAreEvicted(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		const idleSender, busySender = 0, sdktest.MemberCount
		keys := &lookupCountingKeys{Keys: f.keys}
		f.keys = keys
		box := f.openOutbox(f.newPath(), 0)
		batch := append(newPayments(idleSender, 0, 2), newPayments(busySender, 2, 2)...)
		for index := range batch {
			batch[index].Digest[0] = 1 // Its tag needs the signer at admission.
		}
		f.sendUntilFinalized(box, batch[:1])
		f.sendUntilAcknowledged(box, batch[2:3])
		f.requireNoError(box.EvictIdleSigners())
		f.sendUntilFinalized(box, batch)
		if idleCount, busyCount := keys.lookupCounts[idleSender].Load(), keys.lookupCounts[busySender].Load(); idleCount != 2 || busyCount != 1 {
			f.t.Errorf("%d lookups of the idle sender's key and %d of the busy one's, expected 2 and 1", idleCount, busyCount)
		}
	})
}
