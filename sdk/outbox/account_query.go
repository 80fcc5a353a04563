package outbox

import (
	"context"
	"errors"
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

// accountQuery fetches what a senderQueue needs before its next submission: the node's queue, or else a signer.
type accountQuery struct {
	queue                *senderQueue
	sender, fromNonce    uint64
	needsQueue, needsKey bool
	// hasKeyFailed is set if publicKey did not sign. No node can refuse such a key as retired.
	hasKeyFailed bool

	isAnswered bool
	held       []types.SignedTransfer
	publicKey  types.EdKey
	signer     *accountSigner
	keyError   error
}

func newAccountQuery(q *senderQueue) accountQuery {
	return accountQuery{
		queue: q, sender: q.account.Index, fromNonce: q.getNonce(q.heldCount),
		needsQueue: q.needsQueue, needsKey: q.needsKey, publicKey: q.account.PublicKey,
		hasKeyFailed: !q.keyOutage.startedAt.IsZero(),
	}
}

// accountQuerier answers accountQueries outside the loop. It is safe for concurrent use.
type accountQuerier struct {
	*environment

	keys *keyring
}

func (a *accountQuerier) runQueries(ctx context.Context, client *sdk.Client, queries []accountQuery) error {
	var group errgroup.Group
	group.SetLimit(queryConcurrency)
	for index := range queries {
		group.Go(func() error {
			err := a.runQuery(ctx, client, &queries[index])
			queries[index].isAnswered = err == nil
			return err
		})
	}
	return group.Wait()
}

func (a *accountQuerier) runQuery(ctx context.Context, client *sdk.Client, query *accountQuery) (err error) {
	if query.needsQueue {
		query.held, err = client.GetQueue(ctx, query.sender, query.fromNonce)
		if errors.Is(err, sdk.ErrNotFound) {
			return nil // The senderQueue waits for a head, as with an empty queue.
		}
		return err
	}
	if !query.needsKey && !query.hasKeyFailed {
		query.signer, query.keyError = a.keys.findSigner(query.sender, query.publicKey)
	}
	if query.signer != nil {
		return nil
	}
	// The key may have been rotated (HOLD-4). Ids do not change, because a hash leaves out the signature.
	head, err := client.GetHeadAccount(ctx, query.sender)
	if err != nil {
		return err
	}
	query.publicKey = head.PublicKey
	query.signer, query.keyError = a.keys.findSigner(query.sender, query.publicKey)
	if errors.Is(query.keyError, sdk.ErrKeyNotFound) {
		a.findKeyAtOtherNodes(ctx, client, query)
	}
	return nil
}

// findKeyAtOtherNodes keeps one node from stopping an account by reporting a key that the bank lacks.
func (a *accountQuerier) findKeyAtOtherNodes(ctx context.Context, client *sdk.Client, query *accountQuery) {
	for _, publicKey := range a.nodes.ListHeadKeys(ctx, query.sender, client) {
		if publicKey == query.publicKey {
			continue
		}
		signer, err := a.keys.findSigner(query.sender, publicKey)
		if errors.Is(err, sdk.ErrKeyNotFound) {
			continue
		}
		if !a.isKeyFinalized(ctx, client, query.sender, query.publicKey) { // Otherwise the other node may report a retired key.
			query.publicKey, query.signer, query.keyError = publicKey, signer, err
		}
		return
	}
}

// isKeyFinalized reports whether client proves that account has publicKey, and no sampled node proves a later block.
func (a *accountQuerier) isKeyFinalized(ctx context.Context, client *sdk.Client, account uint64, publicKey types.EdKey) bool {
	sample, err := a.nodes.SampleFinality(ctx)
	if err != nil {
		return false
	}
	deadline := time.Now().Add(maxKeyProofLag)
	for {
		proved, err := a.verifier.GetAccount(ctx, client, account)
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
