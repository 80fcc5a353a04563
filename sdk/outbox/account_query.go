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
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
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

func (s *submitter) runQueries(ctx context.Context, client *sdk.Client, queries []accountQuery) error {
	var group errgroup.Group
	group.SetLimit(queryConcurrency)
	for index := range queries {
		group.Go(func() error {
			err := s.runQuery(ctx, client, &queries[index])
			queries[index].isAnswered = err == nil
			return err
		})
	}
	return group.Wait()
}

func (s *submitter) runQuery(ctx context.Context, client *sdk.Client, query *accountQuery) (err error) {
	if query.needsQueue {
		query.held, err = client.GetQueue(ctx, query.sender, query.fromNonce)
		if errors.Is(err, sdk.ErrNotFound) {
			return nil // The senderQueue waits for a head, as with an empty queue.
		}
		return err
	}
	if !query.needsKey && !query.hasKeyFailed {
		query.signer, query.keyError = s.keys.findSigner(query.sender, query.publicKey)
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
	query.signer, query.keyError = s.keys.findSigner(query.sender, query.publicKey)
	if errors.Is(query.keyError, sdk.ErrKeyNotFound) {
		s.findKeyAtOtherNodes(ctx, client, query)
	}
	return nil
}

// findKeyAtOtherNodes keeps one node from stopping an account by reporting a key that the bank lacks.
func (s *submitter) findKeyAtOtherNodes(ctx context.Context, client *sdk.Client, query *accountQuery) {
	for _, publicKey := range s.nodes.ListHeadKeys(ctx, query.sender, client) {
		if publicKey == query.publicKey {
			continue
		}
		signer, err := s.keys.findSigner(query.sender, publicKey)
		if errors.Is(err, sdk.ErrKeyNotFound) {
			continue
		}
		if !s.isKeyFinalized(ctx, client, query.sender, query.publicKey) { // Otherwise the other node may report a retired key.
			query.publicKey, query.signer, query.keyError = publicKey, signer, err
		}
		return
	}
}

// isKeyFinalized reports whether client proves that account has publicKey, and no sampled node proves a later block.
func (s *submitter) isKeyFinalized(ctx context.Context, client *sdk.Client, account uint64, publicKey types.EdKey) bool {
	sample, err := s.nodes.SampleFinality(ctx)
	if err != nil {
		return false
	}
	deadline := time.Now().Add(maxKeyProofLag)
	for {
		proved, err := s.verifier.GetAccount(ctx, client, account)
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

func (s *submitter) applyQuery(query *accountQuery) {
	switch {
	case !query.isAnswered || query.queue.queuedCount == 0:
	case query.needsQueue:
		s.applyQueue(query.queue, query.held)
	default:
		s.applyKey(query)
	}
	s.scheduleQueue(query.queue)
}

// applyQueue continues q after the transfers that another outbox has submitted to the node.
func (s *submitter) applyQueue(q *senderQueue, held []types.SignedTransfer) {
	q.needsQueue = false
	s.applyBranch(q)
	lastIndex := -1
	for index, hash := range types.HashTransfers(held) {
		lastIndex = max(lastIndex, s.adoptTransfer(q, &held[index], hash))
	}
	if lastIndex < q.heldCount { // The other transfers are in a block that the outbox has not read, or further back.
		s.blockQueue(q)
		s.rewindQueue(q, q.includedCount)
		s.head.trigger.notify()
		return
	}
	q.markHeld(lastIndex + 1)
	s.session.contestedSender = nil // Both outboxes use this node.
}

func (s *submitter) applyKey(query *accountQuery) {
	q := query.queue
	q.needsKey, q.failure = false, nil
	s.setSigner(query.sender, query.signer)
	isRotated := query.publicKey != q.account.PublicKey
	if isRotated {
		account := *q.account
		account.PublicKey = query.publicKey
		s.store.PutMetadata(storage.Metadata{Accounts: []storage.Account{account}})
	}
	switch {
	case query.keyError != nil && !errors.Is(query.keyError, sdk.ErrKeyNotFound):
		s.handleSignError(q, time.Now(), query.keyError)
	case query.keyError != nil:
		q.failure = signingError{fmt.Errorf("sign the queued payments: %w", query.keyError)}
		s.warnings.addWarning("an account's key is missing", q.failure)
		q.keyOutage.addFailure(time.Now(), q.failure)
		s.blockQueue(q)
	case query.needsKey && !isRotated:
		s.leaveRefusingNode(q, fmt.Errorf("%w for account=%d, although its key is unchanged", sdk.ErrBadSignature, query.sender))
	}
}

// joinCompetitor moves to the node through which another outbox sends from the same account. On separate
// nodes their transfers compete for each nonce, and the busier outbox may win every time.
func (s *submitter) joinCompetitor(ctx context.Context) error {
	// The other outbox needs time to submit again. The delay is random, so that two do not swap nodes.
	if err := sdk.Sleep(ctx, s.slotDuration/4+rand.N(s.slotDuration/2)); err != nil {
		return err
	}
	var sender *uint64
	err := s.update(ctx, func() { sender, s.session.contestedSender = s.session.contestedSender, nil })
	if err != nil || sender == nil {
		return err
	}
	s.nodes.PreferNode(ctx, fmt.Errorf("another outbox sends from account=%d through that node", *sender), func(ctx context.Context, client *sdk.Client) bool {
		queue, err := client.GetQueue(ctx, *sender, 0)
		return err == nil && len(queue) > 0
	})
	return nil
}
