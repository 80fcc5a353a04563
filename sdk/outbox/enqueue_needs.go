package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/sdk"
)

// fetchNeeds runs outside the loop, and gets what decideBatch lacked.
func (a *admission) fetchNeeds(ctx context.Context) error {
	ctx, release := a.bindContext(ctx)
	defer release()
	var attemptedAt time.Time // The wait for a node is no part of a keyOutage.
	fetch := func() error {
		if err := a.fetchOwners(ctx); err != nil {
			return err
		}
		if err := a.checkMembers(ctx); err != nil {
			return err
		}
		attemptedAt = time.Now()
		if err := a.fetchKeys(ctx); err != nil {
			return err
		}
		if err := a.fetchTagKeys(ctx); err != nil {
			return err
		}
		return a.deriveTagKeys(ctx)
	}
	if !a.isStored && !a.isRetried {
		return fetch()
	}
	var outage keyOutage
	var keyError error
	err := a.nodes.Retry(ctx, a.warnings.addRetry, func() error {
		err := fetch()
		if _, isKeyError := errors.AsType[keyAccessError](err); !isKeyError {
			return err
		}
		keyError = err
		if a.options.DeliverAll { // As in handleSignError.
			outage.addFailure(attemptedAt, err)
		}
		if outage.failure != nil {
			return nil
		}
		return err
	})
	if _, isReported := errors.AsType[keyAccessError](err); err != nil && keyError != nil && !isReported {
		return fmt.Errorf("%w; earlier error: %w", err, keyError) // ctx may have ended the last attempt before it reached the key.
	}
	return cmp.Or(outage.failure, err)
}

// waitForDecisions returns when no UETR of a.undecided is queued.
func (a *admission) waitForDecisions(ctx context.Context) error {
	remaining := a.undecided
	_, err := waitForBlocks(ctx, a.Outbox, &a.outgoing.progress, time.Now().Add(math.MaxInt64), func() (_ struct{}, isFinal bool, _ error) {
		for len(remaining) > 0 && a.payments.entries[remaining[0].UETR] == nil {
			remaining = remaining[1:]
		}
		return struct{}{}, len(remaining) == 0, nil
	})
	if err != nil { // It must not wrap ErrConflict.
		return fmt.Errorf("%w: %s; %w: %w", sdk.ErrInconclusive, a.undecided[0].Error(), ErrUndecided, err)
	}
	return nil
}

// keyAccessError is a failure of a key's file or device. It does not show that the bank lacks the key.
type keyAccessError struct{ error }

func (e keyAccessError) Unwrap() error { return e.error }

func (a *admission) fetchOwners(ctx context.Context) error {
	if !a.needsOwners {
		return nil
	}
	err := a.nodes.RetryInconclusive(ctx, func() error {
		err := a.refreshOwners(ctx)
		coverage := sdk.Coverage{RequestTime: a.requestTime, FinalizedPosition: a.verifier.GetOwners().GetPosition()}
		if err != nil || a.highestAccount < a.verifier.GetOwners().GetAccountCount() {
			return err
		}
		return a.nodes.CheckAbsence(ctx, coverage)
	})
	a.hasOwners = err == nil
	return err
}

// checkMembers learns from proved blocks whether the senders' members have finalized a UETR of the batch that the file lacks.
func (a *admission) checkMembers(ctx context.Context) error {
	if len(a.staleMembers) == 0 {
		return nil
	}
	members := slices.Collect(maps.Keys(a.staleMembers))
	err := a.updateState(ctx, func() {
		for _, member := range members {
			a.outgoing.followMember(member)
		}
	})
	if err != nil {
		return err
	}
	wasStale := false
	err = a.nodes.RetryInconclusive(ctx, func() error {
		err := a.gate.checkHistory(ctx, members, a.requestTime, !a.isStored)
		isStale := errors.Is(err, sdk.ErrStaleProof)
		if isStale && wasStale { // Correct nodes finalize a block at slightly different times.
			a.nodes.ReportFailure(a.nodes.GetCurrent(), err)
		}
		wasStale = isStale
		return err
	})
	if gap, ok := errors.AsType[outgoingGapError](err); ok { // The payments may all be known by now.
		a.gapError = gap
	} else if err != nil {
		return err
	}
	return a.updateState(ctx, func() {
		for _, member := range members {
			a.checkedMembers = setElement(a.checkedMembers, member, true)
			if a.gapError == nil {
				a.gate.caughtUp[member] = true
			}
		}
	})
}

// fetchKeys asks a node only about a key that it does not find, which may have been rotated.
func (a *admission) fetchKeys(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(queryConcurrency)
	for sender, publicKey := range a.missingKeys {
		query := &accountQuery{sender: sender, publicKey: publicKey, needsKey: true}
		a.keys = setElement(a.keys, sender, query)
		group.Go(func() error {
			query.signer, query.keyError = a.querier.keys.findSigner(sender, publicKey)
			if query.keyError == nil {
				return nil
			}
			err := a.fetchHeadKey(ctx, query)
			if query.keyError != nil && !errors.Is(query.keyError, sdk.ErrKeyNotFound) {
				return keyAccessError{errors.Join(query.keyError, err)}
			}
			return err
		})
	}
	return group.Wait()
}

// deriveTagKeys completes the fetched signers, which only this call has so far.
func (a *admission) deriveTagKeys(ctx context.Context) error {
	if !slices.ContainsFunc(a.batch, Payment.hasDigest) {
		return nil
	}
	for sender, query := range a.keys {
		err := a.completeSigner(query.signer)
		if err == nil {
			continue
		}
		head := &accountQuery{sender: sender, needsKey: true} // The key may be a retired one.
		if a.fetchHeadKey(ctx, head) == nil && head.signer != nil && head.publicKey != query.publicKey {
			a.keys[sender], err = head, a.completeSigner(head.signer)
		}
		if err != nil {
			return keyAccessError{fmt.Errorf("account=%d: %w", sender, err)}
		}
	}
	return nil
}

// completeSigner derives the tag key of signer, which may be nil.
func (a *admission) completeSigner(signer *accountSigner) (err error) {
	if signer != nil && signer.tagKey == nil {
		signer.tagKey, err = deriveTagKey(signer, a.nodes.GetGenesisRoot())
	}
	return err
}

func (a *admission) fetchHeadKey(ctx context.Context, query *accountQuery) error {
	return a.callNode(ctx, func(client *sdk.Client) error { return a.querier.runQuery(ctx, client, query) })
}
