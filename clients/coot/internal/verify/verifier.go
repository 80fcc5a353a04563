// Package verify checks the signatures of protocol objects, and caches what is costly to repeat.
package verify

import (
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	messageCacheLength   = 64
	verifiedCacheLength  = 64
	committeeCacheLength = 4
)

// Verifier verifies signatures for one network. It is safe for concurrent use.
type Verifier struct {
	*types.Network
	// TransferCheckCount is the number of transfers' signatures so far.
	TransferCheckCount atomic.Uint64

	transfers    *edbatch.Verifier
	keys         *lru.Cache[types.BLSKey, *bls.PublicKey] // nil marks an invalid key.
	committees   *lru.Cache[types.Root, *committeeKeys]
	verified     *lru.Cache[signedMessage, struct{}]
	certificates *lru.Cache[[32]byte, struct{}]
	possessions  *lru.Cache[[32]byte, struct{}]
	headerChecks singleflight.Group
	// messageMutex makes concurrent users of one message share one hash to the curve.
	messageMutex sync.Mutex
	messages     *lru.Cache[types.Root, *bls.Message]
}

type signedMessage struct {
	key         types.BLSKey
	signingRoot types.Root
	signature   types.BLSSignature
}

// New returns a verifier with empty caches.
func New(network *types.Network) *Verifier {
	return &Verifier{
		Network: network, transfers: edbatch.NewVerifier(),
		keys:         limits.NewCache[types.BLSKey, *bls.PublicKey](types.MaxGroups),
		committees:   limits.NewCache[types.Root, *committeeKeys](committeeCacheLength),
		verified:     limits.NewCache[signedMessage, struct{}](verifiedCacheLength),
		certificates: limits.NewCache[[32]byte, struct{}](verifiedCacheLength),
		possessions:  limits.NewCache[[32]byte, struct{}](verifiedCacheLength),
		messages:     limits.NewCache[types.Root, *bls.Message](messageCacheLength),
	}
}

// GetUsage reports the caches.
func (v *Verifier) GetUsage() []limits.Usage {
	return []limits.Usage{
		limits.CountUsage("bls_keys", v.keys.Len(), types.MaxGroups, 288+8*committeeCacheLength),
		limits.CountUsage("bls_messages", v.messages.Len()+v.verified.Len()+v.certificates.Len(), messageCacheLength+2*verifiedCacheLength, 448),
		{Name: "ed25519_keys", Bytes: v.transfers.GetKeyCacheBytes(), LimitBytes: v.transfers.GetKeyCacheBytes()},
	}
}

func (v *Verifier) loadKey(encoded types.BLSKey) *bls.PublicKey {
	key, isCached := v.keys.Get(encoded)
	if !isCached {
		if parsed, err := bls.ParsePublicKey(encoded); err == nil {
			key = &parsed
		}
		v.keys.Add(encoded, key)
	}
	return key
}

func (v *Verifier) loadMessage(signingRoot types.Root) *bls.Message {
	v.messageMutex.Lock()
	defer v.messageMutex.Unlock()
	message, isCached := v.messages.Get(signingRoot)
	if !isCached {
		message = bls.HashMessage(signingRoot[:])
		v.messages.Add(signingRoot, message)
	}
	return message
}

// VerifyGroupSignature verifies one group's signature, and remembers recent successes.
func (v *Verifier) VerifyGroupSignature(key types.BLSKey, signingRoot types.Root, signature types.BLSSignature) bool {
	signed := signedMessage{key, signingRoot, signature}
	isValid := v.verified.Contains(signed) || v.VerifyUnderKeys([]types.BLSKey{key}, signingRoot, signature)
	if isValid {
		v.verified.Add(signed, struct{}{})
	}
	return isValid
}

// VerifyUnderKeys verifies a signature under the sum of keys (CRYPTO-BLS-1).
func (v *Verifier) VerifyUnderKeys(keys []types.BLSKey, signingRoot types.Root, encoded types.BLSSignature) bool {
	var sum bls.KeySum
	for _, encodedKey := range keys {
		key := v.loadKey(encodedKey)
		if key == nil {
			return false
		}
		sum.Add(key)
	}
	key := sum.GetKey()
	signature, err := bls.ParseSignature(encoded)
	return err == nil && bls.Verify(&key, v.loadMessage(signingRoot), &signature)
}

// GetHeaderSigningRoot returns the message that a proposer signs, which is bound to this chain (SIGN-1).
func (v *Verifier) GetHeaderSigningRoot(header *types.BlockHeader) types.Root {
	return v.Domains.Block.GetSigningRoot(types.ComputeRoot(header))
}

// GetVoteSigningRoot returns the message that a voter signs, which is bound to this chain (SIGN-1).
func (v *Verifier) GetVoteSigningRoot(vote *types.Vote) types.Root {
	return v.Domains.Vote.GetSigningRoot(types.ComputeRoot(vote))
}

// VerifyProposerSignature verifies a header under the key that a registry has for its proposer.
func (v *Verifier) VerifyProposerSignature(groups []types.Group, header *types.BlockHeader, signature types.BLSSignature) bool {
	return header.Proposer < uint64(len(groups)) &&
		v.VerifyGroupSignature(groups[header.Proposer].PublicKey, v.GetHeaderSigningRoot(header), signature)
}

// TransferCheck is a transfer's signature with what it must verify for.
type TransferCheck struct {
	Key       *types.EdKey
	Hash      *types.Root
	Signature *types.EdSignature
}

// FindInvalidTransfers returns the ascending indices of the checks that fail.
func (v *Verifier) FindInvalidTransfers(checks []TransferCheck) []int {
	v.TransferCheckCount.Add(uint64(len(checks)))
	chunks := make([]merkle.Chunk, 2*len(checks))
	for index, check := range checks {
		chunks[2*index], chunks[2*index+1] = *check.Hash, v.Domains.Transfer
	}
	signingRoots := merkle.HashLevel(chunks)
	items := make([]edbatch.Item, len(checks))
	for index, check := range checks {
		items[index] = edbatch.Item{PublicKey: (*[32]byte)(check.Key), Message: signingRoots[index][:], Signature: (*[64]byte)(check.Signature)}
	}
	return v.transfers.FindInvalid(items)
}

// HasWeakKey reports whether the check fails in version 2 whatever its signature. A key that does not decode fails in any version.
func (c TransferCheck) HasWeakKey() bool { return edbatch.HasSmallOrder(*c.Key) }

// FindRefusedTransfers is FindInvalidTransfers that also refuses weak keys, as a node does in every version (SUBMIT-4).
func (v *Verifier) FindRefusedTransfers(checks []TransferCheck) []int {
	refused := v.FindInvalidTransfers(checks)
	for index, check := range checks {
		if check.HasWeakKey() {
			refused = append(refused, index)
		}
	}
	slices.Sort(refused)
	return slices.Compact(refused)
}
