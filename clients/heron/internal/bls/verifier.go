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
	// running holds the verifications of VerifyOnce that are in progress.
	running map[Claim]func() bool
}

// NewVerifier returns a verifier with empty caches.
func NewVerifier() *Verifier {
	return &Verifier{
		messages: bounded.NewMap[[32]byte, Message](maxHashedMessages), validClaims: bounded.NewMap[Claim, struct{}](maxValidClaims),
		running: map[Claim]func() bool{},
	}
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

// VerifyOnce returns true for a claim that is known to be valid, and otherwise calls verify. Concurrent
// calls for one claim share the result, since a pushed block arrives on several links at once.
func (v *Verifier) VerifyOnce(claim Claim, verify func() bool) bool {
	v.mutex.Lock()
	if v.validClaims.Has(claim) {
		v.mutex.Unlock()
		return true
	}
	if v.running[claim] == nil {
		v.running[claim] = sync.OnceValue(func() bool {
			isValid := verify()
			v.mutex.Lock()
			defer v.mutex.Unlock()
			delete(v.running, claim)
			if isValid {
				v.validClaims.Put(claim, struct{}{})
			}
			return isValid
		})
	}
	getResult := v.running[claim]
	v.mutex.Unlock()
	return getResult()
}

// IsValid reports whether a claim is known to be valid.
func (v *Verifier) IsValid(claim Claim) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.validClaims.Has(claim)
}

// Check is the input of one verification.
type Check struct {
	Claim       Claim
	SigningRoot [32]byte
	Key         *PublicKey
	Signature   *Signature
}

// VerifyWithOthers verifies check. If others are valid too, it records their claims, for about half the cost of each alone.
func (v *Verifier) VerifyWithOthers(check Check, others []Check) bool {
	if len(others) > 0 {
		messages, keys, signatures := []Message{v.hashMessage(check.SigningRoot)}, []*PublicKey{check.Key}, []*Signature{check.Signature}
		for _, other := range others {
			messages, keys, signatures = append(messages, v.hashMessage(other.SigningRoot)), append(keys, other.Key), append(signatures, other.Signature)
		}
		if verifyJointly(messages, keys, signatures) {
			for _, other := range others {
				v.MarkValid(other.Claim)
			}
			return true
		}
	}
	return v.Verify(check.SigningRoot, check.Key, check.Signature)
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
