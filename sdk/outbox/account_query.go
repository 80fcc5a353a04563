package outbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// queryConcurrency is the number of account queries in flight.
	queryConcurrency = 8
	// maxAccountQueries bounds how long they delay the next submission.
	maxAccountQueries = 64
	// maxKeyProofLag allows for correct nodes that finalize a block at slightly different times.
	maxKeyProofLag = time.Second
)

// accountQuery fetches what a chain needs before its next submission: the node's queue, or else a signer.
type accountQuery struct {
	chain                *chain
	sender, fromNonce    uint64
	needsQueue, needsKey bool
	// hasKeyFailed is set if publicKey did not sign. No node can refuse such a key as retired.
	hasKeyFailed bool

	isAnswered bool
	queue      []types.SignedTransfer
	publicKey  types.EdKey
	signer     *accountSigner
	keyError   error
}

func newAccountQuery(c *chain) accountQuery {
	return accountQuery{
		chain: c, sender: c.account.Index, fromNonce: c.getNonce(c.heldCount),
		needsQueue: c.needsQueue, needsKey: c.needsKey, publicKey: c.account.PublicKey,
		hasKeyFailed: !c.keyOutage.startedAt.IsZero(),
	}
}

func (o *Outbox) runQueries(ctx context.Context, client *sdk.Client, queries []accountQuery) error {
	var group errgroup.Group
	group.SetLimit(queryConcurrency)
	for index := range queries {
		group.Go(func() error {
			err := o.runQuery(ctx, client, &queries[index])
			queries[index].isAnswered = err == nil
			return err
		})
	}
	return group.Wait()
}

func (o *Outbox) runQuery(ctx context.Context, client *sdk.Client, q *accountQuery) (err error) {
	if q.needsQueue {
		q.queue, err = client.GetQueue(ctx, q.sender, q.fromNonce)
		if errors.Is(err, sdk.ErrNotFound) {
			return nil // The chain waits for a head, as with an empty queue.
		}
		return err
	}
	if !q.needsKey && !q.hasKeyFailed {
		q.signer, q.keyError = o.findSigner(q.sender, q.publicKey)
	}
	if q.signer != nil {
		return nil
	}
	// The key may have been rotated (HOLD-4). Ids do not change, because a hash leaves out the signature.
	head, err := client.GetHeadAccount(ctx, q.sender)
	if err != nil {
		return err
	}
	q.publicKey = head.PublicKey
	q.signer, q.keyError = o.findSigner(q.sender, q.publicKey)
	if errors.Is(q.keyError, sdk.ErrKeyNotFound) {
		o.findKeyAtOtherNodes(ctx, client, q)
	}
	return nil
}

// findKeyAtOtherNodes keeps one node from stopping an account by reporting a key that the bank lacks.
func (o *Outbox) findKeyAtOtherNodes(ctx context.Context, client *sdk.Client, q *accountQuery) {
	for _, publicKey := range o.nodes.ListHeadKeys(ctx, q.sender, client) {
		if publicKey == q.publicKey {
			continue
		}
		signer, err := o.findSigner(q.sender, publicKey)
		if errors.Is(err, sdk.ErrKeyNotFound) {
			continue
		}
		if !o.isKeyFinalized(ctx, client, q.sender, q.publicKey) { // Otherwise the other node may report a retired key.
			q.publicKey, q.signer, q.keyError = publicKey, signer, err
		}
		return
	}
}

// isKeyFinalized reports whether client proves that account has publicKey, and no sampled node proves a later block.
func (o *Outbox) isKeyFinalized(ctx context.Context, client *sdk.Client, account uint64, publicKey types.EdKey) bool {
	sample, err := o.nodes.SampleFinality(ctx)
	if err != nil {
		return false
	}
	deadline := time.Now().Add(maxKeyProofLag)
	for {
		proved, err := o.verifier.GetAccount(ctx, client, account)
		if err != nil || proved.PublicKey != publicKey {
			return false
		}
		if !proved.Position.IsBefore(sample.HighestPosition) {
			return true
		}
		if time.Now().After(deadline) || sdk.Sleep(ctx, sdk.PollInterval) != nil {
			return false
		}
	}
}

func (o *Outbox) applyQuery(q *accountQuery) {
	switch {
	case !q.isAnswered || q.chain.queuedCount == 0:
	case q.needsQueue:
		o.applyQueue(q.chain, q.queue)
	default:
		o.applyKey(q)
	}
	o.scheduleChain(q.chain)
}

// applyQueue continues the chain after the transfers that another outbox has submitted to the node.
func (o *Outbox) applyQueue(c *chain, queue []types.SignedTransfer) {
	c.needsQueue = false
	o.applyBranch(c)
	lastPosition := -1
	for index, hash := range types.HashTransfers(queue) {
		lastPosition = max(lastPosition, o.adoptTransfer(c, &queue[index], hash))
	}
	if lastPosition < c.heldCount { // The other transfers are in a block that the outbox has not read, or further back.
		o.blockChain(c)
		o.rewindChain(c, c.includedCount)
		o.headSignal.notify()
		return
	}
	c.markHeld(lastPosition + 1)
	o.contestedSender = nil // Both outboxes use this node.
}

func (o *Outbox) applyKey(q *accountQuery) {
	c := q.chain
	c.needsKey, c.failure = false, nil
	o.signers[q.sender] = q.signer
	c.needsBranch = true // Another outbox's transfers can be verified only with the key.
	isRotated := q.publicKey != c.account.PublicKey
	if isRotated {
		account := *c.account
		account.PublicKey = q.publicKey
		o.store.putMetadata(metadata{Accounts: []accountState{account}})
	}
	switch {
	case q.keyError != nil && !errors.Is(q.keyError, sdk.ErrKeyNotFound):
		o.handleSignError(c, time.Now(), q.keyError)
	case q.keyError != nil:
		c.failure = signingError{fmt.Errorf("sign the queued payments: %w", q.keyError)}
		o.warnings.addWarning("an account's key is missing", c.failure)
		c.keyOutage.addFailure(time.Now(), c.failure)
		o.blockChain(c)
	case q.needsKey && !isRotated:
		o.leaveRefusingNode(c, fmt.Errorf("%w for account=%d, although its key is unchanged", sdk.ErrBadSignature, q.sender))
	}
}

// joinCompetitor moves to the node through which another outbox sends from the same account. On separate
// nodes their transfers compete for each nonce, and the busier outbox may win every time.
func (o *Outbox) joinCompetitor(ctx context.Context) error {
	// The other outbox needs time to submit again. The delay is random, so that two do not swap nodes.
	if err := sdk.Sleep(ctx, o.slotDuration/4+rand.N(o.slotDuration/2)); err != nil {
		return err
	}
	var sender *uint64
	err := o.update(ctx, func() { sender, o.contestedSender = o.contestedSender, nil })
	if err != nil || sender == nil {
		return err
	}
	o.nodes.PreferNode(ctx, fmt.Errorf("another outbox sends from account=%d through that node", *sender), func(ctx context.Context, client *sdk.Client) bool {
		queue, err := client.GetQueue(ctx, *sender, 0)
		return err == nil && len(queue) > 0
	})
	return nil
}
