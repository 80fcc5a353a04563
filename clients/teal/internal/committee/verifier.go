package committee

import (
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	messageCacheEntries   = 64
	signatureCacheEntries = 256
)

type signatureKey struct {
	key         bls.PublicKey
	signingRoot types.Root
	signature   types.BLSSignature
}

// Verifier checks the BLS signatures of one chain. It caches parsed keys, hashed messages and
// results, so that a signature seen twice costs one pairing. It is safe for
// concurrent use.
type Verifier struct {
	*types.Network
	keyMutex     sync.Mutex
	keys         map[types.BLSKey]*bls.PublicKey // The value is nil for an invalid key.
	messages     *lru.Cache[types.Root, *bls.Message]
	parsed       *lru.Cache[types.BLSSignature, *bls.Signature]
	verified     *lru.Cache[signatureKey, bool]
	memberKeys   *lru.Cache[types.Root, []*memberKeys] // By the committee's root.
	weakKeyLists *lru.Cache[types.Root, bool]

	possessionMutex      sync.Mutex // Makes a lookup and an insertion in possessions atomic.
	possessions          *lru.Cache[possessionKey, func() *bls.PublicKey]
	possessionCheckCount atomic.Uint64
}

// NewVerifier returns a verifier with empty caches.
func NewVerifier(network *types.Network) *Verifier {
	return &Verifier{
		Network: network, keys: map[types.BLSKey]*bls.PublicKey{},
		messages:     lru.New[types.Root, *bls.Message](messageCacheEntries),
		parsed:       lru.New[types.BLSSignature, *bls.Signature](signatureCacheEntries),
		verified:     lru.New[signatureKey, bool](signatureCacheEntries),
		memberKeys:   lru.New[types.Root, []*memberKeys](memberKeyCacheEntries),
		weakKeyLists: lru.New[types.Root, bool](weakKeyCacheEntries),
		possessions:  lru.New[possessionKey, func() *bls.PublicKey](possessionCacheEntries),
	}
}

// ParseKey returns the parsed form of a group key, or nil if it is invalid (GEN-KEYS-1).
func (v *Verifier) ParseKey(encoded *types.BLSKey) *bls.PublicKey {
	v.keyMutex.Lock()
	defer v.keyMutex.Unlock()
	key, found := v.keys[*encoded]
	if !found {
		if len(v.keys) >= 2*types.MaxGroups {
			clear(v.keys)
		}
		key, _ = bls.ParsePublicKey(encoded[:])
		v.keys[*encoded] = key
	}
	return key
}

// HashMessage returns the curve point of a signing root.
func (v *Verifier) HashMessage(signingRoot types.Root) *bls.Message {
	message, found := v.messages.Get(signingRoot)
	if !found {
		message = bls.HashMessage(signingRoot[:])
		v.messages.Add(signingRoot, message)
	}
	return message
}

// ParseSignature returns the parsed form of a signature, or nil if it is invalid.
func (v *Verifier) ParseSignature(encoded *types.BLSSignature) *bls.Signature {
	signature, found := v.parsed.Get(*encoded)
	if !found {
		signature, _ = bls.ParseSignature(encoded[:])
		v.parsed.Add(*encoded, signature)
	}
	return signature
}

// CachePoint spares ParseSignature the decompression of encoded, which must be the compressed form of point.
func (v *Verifier) CachePoint(encoded *types.BLSSignature, point *bls.Signature) {
	if !v.parsed.Contains(*encoded) && point.SigValidate(false) {
		v.parsed.Add(*encoded, point)
	}
}

// Claim states that Signature is the signature of SigningRoot by Key, which is nil if invalid.
type Claim struct {
	Key         *bls.PublicKey
	SigningRoot types.Root
	Signature   *types.BLSSignature
}

// VerifyClaim checks one signature.
func (v *Verifier) VerifyClaim(claim Claim) bool {
	if claim.Key == nil {
		return false
	}
	cacheKey := signatureKey{*claim.Key, claim.SigningRoot, *claim.Signature}
	isValid, found := v.verified.Get(cacheKey)
	if !found {
		point := v.ParseSignature(claim.Signature)
		isValid = point != nil && bls.Verify(claim.Key, v.HashMessage(claim.SigningRoot), point)
		v.verified.Add(cacheKey, isValid)
	}
	return isValid
}

// CacheClaims verifies those of claims that have no cached result with one multi-pairing. If that fails it caches
// nothing, and VerifyClaim finds the invalid one.
func (v *Verifier) CacheClaims(claims []Claim) {
	var terms []bls.Term
	var cacheKeys []signatureKey
	for _, claim := range claims {
		if claim.Key == nil || v.verified.Contains(signatureKey{*claim.Key, claim.SigningRoot, *claim.Signature}) {
			continue
		}
		point := v.ParseSignature(claim.Signature)
		if point == nil {
			return
		}
		terms = append(terms, bls.Term{Key: claim.Key, Message: v.HashMessage(claim.SigningRoot), Signature: point})
		cacheKeys = append(cacheKeys, signatureKey{*claim.Key, claim.SigningRoot, *claim.Signature})
	}
	if len(terms) > 0 && bls.VerifyBatch(terms) {
		for _, cacheKey := range cacheKeys {
			v.verified.Add(cacheKey, true)
		}
	}
}

// CacheBlockClaims is CacheClaims for a header's signature by key, and for the block's certificates by voters.
func (v *Verifier) CacheBlockClaims(key *types.BLSKey, voters *Committee, block *types.SignedBlock) {
	v.CacheClaims(append([]Claim{v.NewHeaderClaim(key, block)}, v.ListCertificateClaims(voters, block)...))
}

// NewHeaderClaim states that key has signed the block's header.
func (v *Verifier) NewHeaderClaim(key *types.BLSKey, block *types.SignedBlock) Claim {
	return Claim{v.ParseKey(key), v.BlockDomain.ComputeSigningRoot(&block.Header), &block.Signature}
}

// ListCertificateClaims returns the claims of the block's well-formed certificates by voters.
func (v *Verifier) ListCertificateClaims(voters *Committee, block *types.SignedBlock) (claims []Claim) {
	for index := range block.Body.Certificates {
		certificate := &block.Body.Certificates[index]
		if certificate.Data.SetsRoot != voters.Root || !AreBitsWellFormed(certificate.Commit.Bits, certificate.Plain.Bits, len(voters.Entries)) {
			continue
		}
		for _, aggregate := range []*types.Aggregate{&certificate.Commit, &certificate.Plain} {
			vote := types.Vote{Data: certificate.Data, Commit: aggregate == &certificate.Commit}
			claims = append(claims, Claim{v.SumKeys(voters, aggregate.Bits), v.VoteDomain.ComputeSigningRoot(&vote), &aggregate.Signature})
		}
	}
	return claims
}

// VerifyObject checks a group's signature of *pointer (SIGN-1).
func (v *Verifier) VerifyObject(key *types.BLSKey, domain types.Domain, pointer any, signature *types.BLSSignature) bool {
	return v.VerifyClaim(Claim{v.ParseKey(key), domain.ComputeSigningRoot(pointer), signature})
}

// VerifyHeader checks a header's signature.
func (v *Verifier) VerifyHeader(key *types.BLSKey, signed *types.SignedBlockHeader) bool {
	return v.VerifyObject(key, v.BlockDomain, &signed.Header, &signed.Signature)
}

// VerifyVote checks a vote's signature.
func (v *Verifier) VerifyVote(key *types.BLSKey, signed *types.SignedVote) bool {
	return v.VerifyObject(key, v.VoteDomain, &signed.Vote, &signed.Signature)
}

// VerifyAggregate checks the signature under the sum of the signers' keys, for a well-formed aggregate (SET-4).
func (v *Verifier) VerifyAggregate(committee *Committee, vote types.Vote, aggregate *types.Aggregate) bool {
	if aggregate.Bits.Count() == 0 {
		return aggregate.Signature == types.InfinitySignature
	}
	key := v.SumKeys(committee, aggregate.Bits)
	if key != nil && bls.IsInfinity(key) {
		return aggregate.Signature == types.InfinitySignature
	}
	return v.VerifyClaim(Claim{key, v.VoteDomain.ComputeSigningRoot(&vote), &aggregate.Signature})
}

// VerifyBothAggregates reports whether both well-formed aggregates of certificate verify.
func (v *Verifier) VerifyBothAggregates(committee *Committee, certificate *types.Certificate) bool {
	return v.VerifyAggregate(committee, types.Vote{Data: certificate.Data, Commit: true}, &certificate.Commit) &&
		v.VerifyAggregate(committee, types.Vote{Data: certificate.Data}, &certificate.Plain)
}

// VerifyCertificate checks a certificate's bits, quorum and signatures (STF-CERT-4 to STF-CERT-6).
func (v *Verifier) VerifyCertificate(committee *Committee, certificate *types.Certificate) error {
	if !AreBitsWellFormed(certificate.Commit.Bits, certificate.Plain.Bits, len(committee.Entries)) {
		return types.Reject("STF-CERT-4", types.CodeWrongCertificateBits, "bit lengths=%d and %d, expected %d each and no common bit",
			certificate.Commit.Bits.Len(), certificate.Plain.Bits.Len(), len(committee.Entries))
	}
	if !committee.IsQuorum(certificate.Commit.Bits, certificate.Plain.Bits) {
		return types.Reject("STF-CERT-5", types.CodeNoQuorum, "signers=%d of %d groups, expected two thirds of the stake",
			certificate.Commit.Bits.Count()+certificate.Plain.Bits.Count(), len(committee.Entries))
	}
	if !v.VerifyBothAggregates(committee, certificate) {
		return types.Reject("STF-CERT-6", types.CodeBadCertificateSignature, "an aggregate for position=%d does not verify", certificate.Data.Position)
	}
	return nil
}

// MeasureCaches returns the approximate bytes of the caches, and their limit.
func (v *Verifier) MeasureCaches() (size, limit int) {
	const keyBytes, entryBytes = 192, 640
	v.keyMutex.Lock()
	defer v.keyMutex.Unlock()
	return len(v.keys)*keyBytes + (v.messages.Len()+v.parsed.Len()+v.verified.Len()+v.possessions.Len())*entryBytes,
		2*types.MaxGroups*keyBytes + (messageCacheEntries+2*signatureCacheEntries+possessionCacheEntries)*entryBytes
}
