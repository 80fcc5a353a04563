package outbox

import (
	"context"
	"crypto"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/google/uuid"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// A payment with a digest and without an expiry carries a tag in its transfer's expiry_slot, so that another
// outbox can compare business details (docs/implementer/payment-encodings.md). From the most significant bit, a tag has
// the bits 10, which put it beyond any slot, 24 bits that identify the tagKey, and macBits of a MAC.
// Tags stay on the chain, so neither this layout nor the derivation may change.
const (
	tagPrefix    = 0b10
	macBits      = 38
	tagKeyDomain = "puddlewick/1/details-tag"
)

// StatusUnverified replaces sdk.StatusSettled for a payment with a Digest if a transfer with its UETR, accounts and
// amount has settled, but that transfer's business details are unknown. See also Options.HasMappedAccounts.
// It is final, and does not permit paying again.
const StatusUnverified sdk.Status = "unverified"

// tagKey is secret, so that other members cannot test guesses of the details against a tag.
type tagKey [sha256.Size]byte

// deriveTagKey hashes a signature, which Ed25519 makes deterministic, because a device does not export
// its key. The message is longer than a signing root, so no signature on the chain reveals the result.
func deriveTagKey(signer crypto.Signer, genesisRoot types.Root) (*tagKey, error) {
	signature, err := signer.Sign(rand.Reader, append([]byte(tagKeyDomain), genesisRoot[:]...), crypto.Hash(0))
	if err != nil {
		return nil, fmt.Errorf("derive the key for business details: %w", err)
	}
	return new(tagKey(sha256.Sum256(signature))), nil
}

func (k *tagKey) computeMAC(message []byte) uint64 {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(message)
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (k *tagKey) computeTag(payment Payment) uint64 {
	keyID := k.computeMAC(payment.UETR[:]) >> (2 + macBits)
	mac := k.computeMAC(append(payment.UETR[:], payment.Digest[:]...)) >> (64 - macBits)
	return tagPrefix<<62 | keyID<<macBits | mac
}

func (p Payment) hasTag() bool { return p.ExpirySlot>>62 == tagPrefix }

func (p Payment) hasDigest() bool { return p.Digest != Digest{} }

// areTagsInConflict reports whether expirySlot is a tag of other details under the same key as tag.
func areTagsInConflict(tag, expirySlot uint64) bool {
	return tag>>macBits == expirySlot>>macBits && tag != expirySlot
}

// hasOtherDetails reports whether two payments with one UETR are known to differ in their business details.
func (p Payment) hasOtherDetails(other Payment) bool {
	if p.hasDigest() && other.hasDigest() {
		return p.Digest != other.Digest
	}
	return p.hasDigest() && p.hasTag() && areTagsInConflict(p.ExpirySlot, other.ExpirySlot)
}

// deriveMatchUETR is the key of a match record: a copy of a tagged transfer's record with the first digest of BindDigests,
// if no key could compare that. It is apart from the transfer's own record, because Enqueue must not take it for the sender's.
func (p Payment) deriveMatchUETR() UETR {
	return UETR(uuid.NewHash(sha256.New(), uuid.UUID(p.UETR), []byte("puddlewick/1/match"), 8))
}

// resolveVerdicts runs on the caller's goroutine after d has finished. It compares the payments that another outbox's transfers have
// finalized, for which the loop had no claim or no key. If that fails, they stay unverified. It returns an error for an unread decision.
func (o *Outbox) resolveVerdicts(ctx context.Context, d *delivery) (err error) {
	var indices []int
	comparison := &admission{Outbox: o}
	for index, payment := range d.batch {
		if d.isUnfinalized(index) || !payment.hasDigest() && d.entries[index].transfer != nil {
			continue
		}
		switch _, v := o.compareEntry(payment, d.entries[index]); {
		case v == verdictUnverified:
			indices, comparison.batch = append(indices, index), append(comparison.batch, payment)
		case v == verdictUnread && err == nil:
			err = &PaymentError{index, payment.UETR, errUnreadDecision}
		}
	}
	_, _ = comparison.collectResults(ctx) // A conflict is among the results too.
	if comparison.isDetached {
		return err
	}
	for offset, result := range comparison.results {
		if result.Finalized {
			d.resolvedResults = setElement(d.resolvedResults, uint64(indices[offset]), result)
		}
	}
	return err
}

// findTagKey returns nil if the bank lacks the sender's key, or if it has noted a need for it.
func (a *admission) findTagKey(sender uint64) *tagKey {
	signer := a.sequencer.signers[sender]
	query, isFetched := a.keys[sender]
	if isFetched {
		signer = query.signer
	}
	if signer != nil && signer.tagKey != nil {
		return signer.tagKey
	}
	_, isKnown := a.findMember(sender)
	a.needsOwners = a.needsOwners || !isKnown && !a.hasOwners
	if isKnown && !isFetched {
		a.requestKey(sender)
	}
	return nil
}
