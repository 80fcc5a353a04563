package outbox

import (
	"context"
	"crypto"
	"errors"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
)

// minParallelSignatures cost more than starting a goroutine on every core.
const minParallelSignatures = 16

// accountSigner is a key that the bank has.
type accountSigner struct {
	crypto.Signer
	publicKey types.EdKey
	tagKey    *tagKey // Nil unless it was found for a payment with a digest.
}

// signBatch signs the transfers that have no signature yet, and passes the error of each attempt to reportAttempt, concurrently.
func (s *submitter) signBatch(ctx context.Context, b *batch, reportAttempt func(error)) (err error) {
	signTransfer := func(index int) (err error) {
		if signed := &b.transfers[index]; signed.Signature == (types.EdSignature{}) {
			signed.Signature, err = keys.SignMessage(b.items[index].signer, signed.Transfer, s.nodes.GetGenesisRoot())
			reportAttempt(err)
		}
		return err
	}
	if len(b.items) >= minParallelSignatures {
		return parallel.Run(ctx, len(b.items), signTransfer)
	}
	for index := 0; err == nil && index < len(b.items); index++ {
		err = signTransfer(index)
	}
	return err
}

// keyOutage is a series of failures of a key, without a success between them.
type keyOutage struct {
	startedAt time.Time
	// failure is the latest error, once the series has lasted for stallTimeout.
	failure error
}

func (k *keyOutage) addFailure(attemptedAt time.Time, cause error) {
	if k.startedAt.IsZero() {
		k.startedAt = attemptedAt
	}
	if time.Since(k.startedAt) >= stallTimeout {
		k.failure = cause
	}
}

// signingError is a senderQueue.failure that ends with the key's next signature.
type signingError struct{ error }

func (e signingError) Unwrap() error { return e.error }

func (q *senderQueue) clearKeyFailure() {
	if _, isSigningError := errors.AsType[signingError](q.failure); isSigningError {
		q.failure = nil
	}
}
