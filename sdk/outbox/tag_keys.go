package outbox

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// tagKeySearch is what an admission has for tags from before or after a rotation of their account's key.
type tagKeySearch struct {
	// requestedKeys has the stored public key of each account whose other keys the loop needs.
	requestedKeys map[uint64]types.EdKey
	accountKeys   map[uint64][]*tagKey
	// listedKeys are those of sdk.KeyLister, for any account.
	listedKeys []*tagKey
}

// compareTag decides whether tag is that of payment's details. Both results
// are false if no key can tell, or if it has noted a need for more keys.
func (a *admission) compareTag(payment Payment, tag uint64) (isConfirmed, isConflict bool) {
	accountKeys, isFetched := a.tagKeys.accountKeys[payment.Sender]
	if key := a.findTagKey(payment.Sender); key != nil {
		accountKeys = append([]*tagKey{key}, accountKeys...)
	} else if a.keys[payment.Sender] == nil {
		return false, false
	}
	for _, key := range accountKeys {
		computed := key.computeTag(payment)
		isConfirmed, isConflict = isConfirmed || computed == tag, isConflict || areTagsInConflict(computed, tag)
	}
	switch {
	case isConfirmed || isConflict:
		return isConfirmed, !isConfirmed
	case !isFetched:
		owner, _ := a.findOwner(payment.Sender)
		a.tagKeys.requestedKeys = setElement(a.tagKeys.requestedKeys, payment.Sender, owner.PublicKey)
		return false, false
	}
	// A listed key can only confirm. Among thousands, one may have a tag's 24 identifying bits by chance.
	return slices.ContainsFunc(a.tagKeys.listedKeys, func(key *tagKey) bool { return key.computeTag(payment) == tag }), false
}

// fetchTagKeys runs outside the loop. It finds the keys that the requested accounts had at their opening and have at the head.
func (a *admission) fetchTagKeys(ctx context.Context) error {
	search := &a.tagKeys
	for sender, storedKey := range search.requestedKeys {
		head, err := sdk.Call(ctx, a.nodes, func(client *sdk.Client) (types.EdKey, error) {
			account, err := client.GetHeadAccount(ctx, sender)
			return account.PublicKey, err
		})
		if err != nil {
			return err
		}
		publicKeys := []types.EdKey{storedKey, head}
		if owners := a.verifier.GetOwners(); sender < uint64(len(owners)) {
			publicKeys = append(publicKeys, owners[sender].PublicKey)
		}
		var signers []crypto.Signer
		for _, publicKey := range publicKeys {
			signer, err := a.getKey(sender, publicKey)
			if err == nil {
				signers = append(signers, signer)
			} else if !errors.Is(err, sdk.ErrKeyNotFound) {
				return keyAccessError{err}
			}
		}
		derived, err := a.getTagKeys(signers)
		if err != nil {
			return keyAccessError{fmt.Errorf("account=%d: %w", sender, err)}
		}
		search.accountKeys = setElement(search.accountKeys, sender, derived)
	}
	if lister, ok := a.options.Keys.(sdk.KeyLister); ok && len(search.requestedKeys) > 0 {
		var err error
		search.listedKeys, err = a.getTagKeys(lister.ListKeys())
		if err != nil { // It may be another account's device, which must not stop this one.
			a.warnings.addWarning("a key cannot compare business details", err)
		}
	}
	return nil
}

// getTagKeys signs once with each key. With an error it still returns the tag keys that it could derive.
func (o *Outbox) getTagKeys(signers []crypto.Signer) (derived []*tagKey, failure error) {
	for _, signer := range signers {
		publicKey := keys.GetPublicKey(signer)
		if cached, exists := o.tagKeyCache.Load(publicKey); exists {
			derived = append(derived, cached.(*tagKey))
			continue
		}
		key, err := deriveTagKey(monitoredSigner{signer, o, publicKey}, o.nodes.GetGenesisRoot())
		if err != nil {
			failure = err
			continue
		}
		o.tagKeyCache.Store(publicKey, key)
		derived = append(derived, key)
	}
	return derived, failure
}
