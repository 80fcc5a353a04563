package bls

import (
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/digest"
)

const (
	maxHashedMessages = 32
	maxValidClaims    = 1024
)

// Claim identifies a verification by everything that determines its result.
type Claim [32]byte

// NewClaim hashes the inputs of a verification. At most one part may vary in length.
func NewClaim(kind byte, parts ...[]byte) Claim {
	return digest.SumParts(append([][]byte{{kind}}, parts...)...)
}

// Verifier remembers recently hashed messages and valid claims, so that nothing is verified
// twice. It is safe for concurrent use.
type Verifier struct {
	mutex       sync.Mutex
	messages    *bounded.Map[[32]byte, Message]
	validClaims *bounded.Map[Claim, struct{}]
}

// NewVerifier returns a verifier with empty caches.
func NewVerifier() *Verifier {
	return &Verifier{messages: bounded.NewMap[[32]byte, Message](maxHashedMessages), validClaims: bounded.NewMap[Claim, struct{}](maxValidClaims)}
}

func (v *Verifier) hashMessage(signingRoot [32]byte) Message {
	v.mutex.Lock()
	message, isCached := v.messages.Get(signingRoot)
	v.mutex.Unlock()
	if !isCached {
		message = HashMessage(signingRoot[:], SignatureTag)
		v.mutex.Lock()
		v.messages.Put(signingRoot, message)
		v.mutex.Unlock()
	}
	return message
}

// PrepareMessage hashes a signing root to the curve ahead of its first verification.
func (v *Verifier) PrepareMessage(signingRoot [32]byte) { v.hashMessage(signingRoot) }

// Verify checks one signature over a signing root.
func (v *Verifier) Verify(signingRoot [32]byte, key *PublicKey, signature *Signature) bool {
	return v.hashMessage(signingRoot).Verify(key, signature)
}

// VerifySum checks an aggregate under the result of AddKeys. Keys that cancel verify exactly the
// signature at infinity, so that a sum of valid aggregates is valid (SET-4).
func (v *Verifier) VerifySum(signingRoot [32]byte, keySum *PublicKey, signature *Signature) bool {
	if keySum != nil && *keySum == (PublicKey{}) {
		return signature != nil && *signature == (Signature{})
	}
	return v.Verify(signingRoot, keySum, signature)
}

// VerifyOnce returns true for a claim that is known to be valid, and otherwise calls verify.
func (v *Verifier) VerifyOnce(claim Claim, verify func() bool) bool {
	v.mutex.Lock()
	isKnown := v.validClaims.Has(claim)
	v.mutex.Unlock()
	if isKnown {
		return true
	}
	if !verify() {
		return false
	}
	v.MarkValid(claim)
	return true
}

// MarkValid records a claim that follows from verified ones.
func (v *Verifier) MarkValid(claim Claim) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.validClaims.Put(claim, struct{}{})
}

// GetUsage reports the caches' memory.
func (v *Verifier) GetUsage() []bounded.Usage {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return []bounded.Usage{v.messages.GetUsage("bls_messages", 384), v.validClaims.GetUsage("bls_claims", 160)}
}
