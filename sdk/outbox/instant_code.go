package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/sdk"
)

const acceptanceDomain = "puddlewick/1/accept"

func (k *tagKey) computeCode(payment InstantPayment) uint32 {
	return uint32(k.computeMAC(append([]byte(acceptanceDomain), payment.ContentHash[:]...)) >> (64 - codeBits))
}

// ComputeAcceptanceCode returns the code that the recipient's bank gives to the payer only if it accepts payment.
// Every outbox with the recipient's key computes the same one. Its errors are those of CheckKey.
func (o *Outbox) ComputeAcceptanceCode(ctx context.Context, payment InstantPayment) (uint32, error) {
	key, err := o.getAcceptanceKey(ctx, payment.Terms.Recipient)
	if err != nil {
		return 0, err
	}
	return key.computeCode(payment), nil
}

// CheckKey returns sdk.ErrKeyNotFound unless the bank has a key of account. After its first success it needs neither a node nor a device.
func (o *Outbox) CheckKey(ctx context.Context, account uint64) error {
	_, err := o.getAcceptanceKey(ctx, account)
	return err
}

// getAcceptanceKey keeps an account's first key until Close. After a rotation, hasAcceptanceCode still finds it among the retired ones.
func (o *Outbox) getAcceptanceKey(ctx context.Context, account uint64) (*tagKey, error) {
	cache := &o.querier.keys.acceptanceKeys
	if cached, exists := cache.Load(account); exists {
		return cached.(*tagKey), nil
	}
	query := &accountQuery{sender: account, needsKey: true}
	if err := o.callNode(ctx, func(client *sdk.Client) error { return o.querier.runQuery(ctx, client, query) }); err != nil {
		return nil, err
	}
	if query.keyError != nil {
		return nil, query.keyError
	}
	key, err := deriveTagKey(query.signer, o.nodes.GetGenesisRoot())
	repeated, repeatError := deriveTagKey(query.signer, o.nodes.GetGenesisRoot())
	if err := errors.Join(err, repeatError); err != nil {
		return nil, err
	}
	if *key != *repeated {
		return nil, fmt.Errorf("%w for account=%d that signs deterministically, which instant payments need", sdk.ErrKeyNotFound, account)
	}
	cache.Store(account, key)
	return key, nil
}

// hasAcceptanceCode reports whether any of the bank's keys gives code for payment. A key's failure counts only if no other key does.
func (o *Outbox) hasAcceptanceCode(ctx context.Context, payment InstantPayment, code uint32) (bool, error) {
	recipient, keys := payment.Terms.Recipient, o.querier.keys
	hasCode := func(key *tagKey) bool { return key.computeCode(payment) == code }
	current, currentError := o.getAcceptanceKey(ctx, recipient)
	if currentError == nil && hasCode(current) {
		return true, nil
	}
	if errors.Is(currentError, sdk.ErrKeyNotFound) {
		currentError = nil
	}
	publicKeys, nodeError := o.listPublicKeys(ctx, recipient, tagKeyRequest{})
	accountKeys, accountError := keys.getAccountTagKeys(recipient, publicKeys[1:]) // The first is the request's, which has none.
	if slices.ContainsFunc(accountKeys, hasCode) {
		return true, nil
	}
	listedKeys, listError := keys.listTagKeys()
	if slices.ContainsFunc(listedKeys, hasCode) {
		return true, nil
	}
	return false, errors.Join(currentError, nodeError, accountError, listError)
}
