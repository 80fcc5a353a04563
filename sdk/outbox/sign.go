package outbox

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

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

// isSignedByOwnKey does not use the account's stored key, which may be only a node's word.
func (o *Outbox) isSignedByOwnKey(signed *types.SignedTransfer) bool {
	signer := o.signers[signed.Transfer.Sender]
	return signer != nil && types.VerifyEd(signer.publicKey, signed.Transfer, o.nodes.GetGenesisRoot(), signed.Signature)
}

// callKey does not wait for a key that has stalled, and starts no further call until it answers.
func callKey[T any](o *Outbox, publicKey types.EdKey, call func() (T, error)) (T, error) {
	checkProgress := func() error {
		if o.keyStalls.isStalled(publicKey) {
			return fmt.Errorf("the device or file of public_key=%s has not answered for %s; if it works again, restart this program", publicKey, stallTimeout)
		}
		return context.Cause(o.ctx)
	}
	if err := checkProgress(); err != nil {
		return *new(T), err
	}
	o.keyStalls.startCall(publicKey)
	return runAbandonable(func() (T, error) {
		defer o.keyStalls.endCall(publicKey)
		return call()
	}, checkProgress)
}

// monitoredSigner signs through callKey.
type monitoredSigner struct {
	crypto.Signer
	outbox    *Outbox
	publicKey types.EdKey
}

func (s monitoredSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	return callKey(s.outbox, s.publicKey, func() ([]byte, error) { return s.Signer.Sign(random, message, options) })
}

func (o *Outbox) getKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	return callKey(o, publicKey, func() (crypto.Signer, error) { return o.options.Keys.GetKey(account, publicKey) })
}

// findSigner may read a file or a device, so the loop never calls it.
func (o *Outbox) findSigner(account uint64, publicKey types.EdKey) (*accountSigner, error) {
	signer, err := o.getKey(account, publicKey)
	if err != nil {
		return nil, err
	}
	if key, isInMemory := signer.(ed25519.PrivateKey); isInMemory {
		signer = voi.PrivateKey(key) // The same signatures in less time (journal/load-generator.md).
	} else {
		signer = monitoredSigner{signer, o, publicKey}
	}
	return &accountSigner{Signer: signer, publicKey: publicKey}, nil
}

// signBatch signs the transfers that have no signature yet, and passes the error of each attempt to reportAttempt, concurrently.
func (o *Outbox) signBatch(ctx context.Context, b *batch, reportAttempt func(error)) (err error) {
	signTransfer := func(index int) (err error) {
		if signed := &b.transfers[index]; signed.Signature == (types.EdSignature{}) {
			signed.Signature, err = keys.SignMessage(b.items[index].signer, signed.Transfer, o.nodes.GetGenesisRoot())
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

// signingError is a chain.failure that ends with the key's next signature.
type signingError struct{ error }

func (e signingError) Unwrap() error { return e.error }

func (c *chain) clearKeyFailure() {
	if _, isSigningError := errors.AsType[signingError](c.failure); isSigningError {
		c.failure = nil
	}
}

// handleSignError retries later: a device may fail for a while. Only a service's callers get the
// error, since they can turn to another. A command would exit, and leave its payments unsent.
func (o *Outbox) handleSignError(c *chain, attemptedAt time.Time, cause error) {
	cause = fmt.Errorf("sign for account=%d: %w", c.account.Index, cause)
	o.warnings.addWarning("retrying after a failure to sign", cause)
	c.keyOutage.addFailure(attemptedAt, cause)
	if o.options.DeliverAll && c.keyOutage.failure != nil {
		c.failure = signingError{cause}
	}
	delete(o.signers, c.account.Index)
	o.blockChain(c)
}

// CheckSigning fails while the key of an account with queued payments has failed, or not answered, for 5 s.
func (o *Outbox) CheckSigning(ctx context.Context) error {
	var failure error
	err := o.update(ctx, func() {
		for _, c := range o.chains {
			failure = cmp.Or(failure, c.keyOutage.failure)
		}
	})
	return cmp.Or(err, failure)
}
