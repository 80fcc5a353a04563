package outbox

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// tagKeySearch is what an admission has for tags from before or after a rotation of their account's key.
type tagKeySearch struct {
	// requestedKeys has each account whose other keys the loop needs.
	requestedKeys map[uint64]tagKeyRequest
	accountKeys   map[uint64]accountTagKeys
	// listedKeys are those of sdk.KeyLister, for any account.
	listedKeys []*tagKey
}

type tagKeyRequest struct {
	storedKey types.EdKey
	// undecided is nil in an account's first request. In the second, it is a transfer whose tag the first did not decide.
	undecided *sdk.TransferStatus
}

type accountTagKeys struct {
	keys []*tagKey
	// hasFailure is set if one of the account's keys did not sign.
	hasFailure bool
	// isFinal is set after the second request.
	isFinal bool
}

func compareUnderKeys(tagKeys []*tagKey, payment Payment, tag uint64) (isConfirmed, isConflict bool) {
	for _, key := range tagKeys {
		computed := key.computeTag(payment)
		if computed == tag {
			return true, false
		}
		isConflict = isConflict || areTagsInConflict(computed, tag)
	}
	return false, isConflict
}

// compareTag decides whether the tag of known is that of payment's details. Both
// results are false if no key can tell, or if it has noted a need for more keys.
func (a *admission) compareTag(payment Payment, known Result) (isConfirmed, isConflict bool) {
	account, isFetched := a.tagKeys.accountKeys[payment.Sender]
	if key := a.findTagKey(payment.Sender); key != nil {
		account.keys = append([]*tagKey{key}, account.keys...)
	} else if a.keys[payment.Sender] == nil {
		return false, false
	}
	isConfirmed, isConflict = compareUnderKeys(account.keys, payment, known.ExpirySlot)
	if isConfirmed || isConflict {
		return isConfirmed, isConflict
	}
	// Among thousands of listed keys, one may have a tag's 24 identifying bits by chance. A false
	// conflict invites a second payment, but for a match the worse error is to accept other details.
	isConfirmed, isLikelyConflict := compareUnderKeys(a.tagKeys.listedKeys, payment, known.ExpirySlot)
	if isConfirmed || account.isFinal || isFetched && !isLikelyConflict && !account.hasFailure {
		return isConfirmed, isLikelyConflict && a.isKnownOnly
	}
	request := tagKeyRequest{storedKey: a.findPublicKey(payment.Sender)}
	if isFetched {
		request.undecided = new(known.TransferStatus)
	}
	a.tagKeys.requestedKeys = setElement(a.tagKeys.requestedKeys, payment.Sender, request)
	return false, false
}

// fetchTagKeys runs outside the loop. A retired key may have been disabled, so a key's failure counts only if no other key decides.
func (a *admission) fetchTagKeys(ctx context.Context) error {
	search := &a.tagKeys
	for sender, request := range search.requestedKeys {
		publicKeys, err := a.listPublicKeys(ctx, sender, request)
		if err != nil {
			return err
		}
		derived, err := a.querier.keys.getAccountTagKeys(sender, publicKeys)
		if err != nil && request.undecided != nil {
			return keyAccessError{fmt.Errorf("account=%d: %w", sender, err)}
		}
		search.accountKeys = setElement(search.accountKeys, sender, accountTagKeys{keys: derived, hasFailure: err != nil, isFinal: request.undecided != nil})
	}
	if len(search.requestedKeys) > 0 {
		var err error
		search.listedKeys, err = a.querier.keys.listTagKeys()
		if err != nil { // It may be another account's device, which must not stop this one.
			a.warnings.addWarning("a key cannot compare business details", err)
		}
	}
	return nil
}

// listTagKeys is getTagKeys for every key that the bank has now. No node names a key between two rotations, and one may misreport the
// current key, so a search must not depend on the files that earlier requests have read.
func (k *keyring) listTagKeys() ([]*tagKey, error) {
	var reloadError error
	if reloader, ok := k.source.(sdk.KeyReloader); ok { // The zero key stands for the unread files in the stall monitor.
		_, reloadError = callKey(k, types.EdKey{}, func() (any, error) { return nil, reloader.ReloadKeys() })
	}
	derived, err := k.getTagKeys(k.listSigners())
	if reloadError != nil {
		err = errors.Join(fmt.Errorf("read the added keys: %w", reloadError), err)
	}
	return derived, err
}

// listPublicKeys returns the account's stored, head and opening keys, and the listed key that signed request.undecided.
func (o *Outbox) listPublicKeys(ctx context.Context, sender uint64, request tagKeyRequest) ([]types.EdKey, error) {
	head, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (types.EdKey, error) {
		account, err := client.GetHeadAccount(ctx, sender)
		return account.PublicKey, err
	})
	publicKeys := []types.EdKey{request.storedKey, head}
	if owners := o.verifier.GetOwners(); sender < owners.GetAccountCount() {
		publicKeys = append(publicKeys, owners.ReadPublicKey(sender))
	}
	if err != nil || request.undecided == nil {
		return publicKeys, err
	}
	block, err := sdk.Call(ctx, o.nodes, func(client *sdk.Client) (sdk.Block, error) {
		return o.verifier.GetFinalizedBlock(ctx, client, sdk.BlockID{Position: request.undecided.BlockPosition, Root: request.undecided.BlockRoot})
	})
	if errors.Is(err, sdk.ErrHistoryUnavailable) || errors.Is(err, sdk.ErrNotFound) { // The block is pruned.
		return publicKeys, nil
	}
	if err != nil || *request.undecided.Index >= uint64(len(block.Body.Transfers)) {
		return publicKeys, err
	}
	signed := block.Body.Transfers[*request.undecided.Index]
	for _, signer := range o.querier.keys.listSigners() {
		if publicKey := keys.GetPublicKey(signer); types.VerifyEd(publicKey, signed.Transfer, o.nodes.GetGenesisRoot(), signed.Signature) {
			return append(publicKeys, publicKey), nil
		}
	}
	return publicKeys, nil
}
